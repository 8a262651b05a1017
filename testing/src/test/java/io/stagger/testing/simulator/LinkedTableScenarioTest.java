package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.proto.JobView;
import io.stagger.formats.output.ExportOptions;
import io.stagger.transport.proto.ExportSpec;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each machine's table of an output on the workers is moved out of it, and linked back. */
class LinkedTableScenarioTest extends CoordinatorScenario {
  private static final int HOST_COUNT = 4;

  @Test
  void aJobNeedsEveryPartOfALinkedTable(@TempDir Path root) throws IOException {
    startCluster(HOST_COUNT, 1L << 32);
    var disks = new MachineLocalDirectory(root, cluster);
    Path output = disks.getPath().resolve("out");
    ExportSpec.Builder export =
        ExportSpec.newBuilder()
            .setSourceJobId(awaitEnd(submitJob(workload.createSpec())).getId())
            .setLocation(output.toString())
            .putAllOptions(Map.of(ExportOptions.ON_WORKERS, "true", ExportOptions.JOB_JSON, "{}"));
    awaitEnd(submitJob(JobSpec.newBuilder().setExport(export)));
    Path table = output.resolve("ranks");
    for (int host = 0; host < HOST_COUNT; host++) {
      Path moved = disks.mountHost("host-" + host).resolve("moved");
      Files.createSymbolicLink(table, Files.move(table, moved));
    }
    assertThat(runOnLocation(table.toString(), Map.of()).getFailure().getMessage()).isEmpty();
    JobView globJob =
        runOnLocation(disks.getPath() + "/o*/ranks/part-*", Map.of("file-count", "any"));
    assertThat(globJob.getFailure().getMessage()).isEmpty();

    // A name and a host. Unlike a deleted part, a truncated one leaves no gap in the numbers.
    List<String> fields =
        List.of(Files.readAllLines(output.resolve("_GENERATION_PARTS")).getFirst().split("\t", -1));
    disks.mountHost(fields.get(1));
    Files.writeString(output.resolve(fields.getFirst()), "1\t1\n");

    assertThat(runOnLocation(table.toString(), Map.of()).getFailure().getMessage())
        .contains("lacks 1 of the parts");
  }

  private JobView runOnLocation(String location, Map<String, String> options) {
    InputSpec.Builder input =
        InputSpec.newBuilder()
            .setLocation(location)
            .putAllOptions(options)
            .putAllOptions(Map.of("ids", "string", "header", "false"));
    return awaitEnd(submitJob(workload.createSpec().setInput(input)));
  }
}
