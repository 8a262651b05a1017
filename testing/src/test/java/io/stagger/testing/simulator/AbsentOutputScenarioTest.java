package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.core.OutputQuery;
import io.stagger.formats.output.ExportOptions;
import io.stagger.formats.output.OutputGenerations;
import io.stagger.testing.disk.SimulatedDisk;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.transport.proto.ExportSpec;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No host that is up has the output, whatever their histories. Worker i is on host i mod 4. */
class AbsentOutputScenarioTest extends CoordinatorScenario {
  private MachineLocalDirectory disks;
  private String location;

  @BeforeEach
  void createStoppedWorkers(@TempDir Path root) throws IOException {
    createCluster(8, 4, 1L << 32);
    cluster.listCoordinators().forEach(NodeSlot::startIfStopped);
    disks = new MachineLocalDirectory(root, cluster);
    location = disks.getPath() + "/out";
  }

  @Test
  void hostsThatJoinedBeforeACancelledOverwriteDoNotHideTheOutput() throws IOException {
    startOnlyWorkers(2, 3);
    long generation = exportResult();
    startOnlyWorkers(0, 1, 2, 3);
    String exportId = submitExport();
    assertThat(
            simulator.tryRunUntil(
                () -> cluster.findLeader().getState().getOutputs().isPublishing(exportId),
                Duration.ofMinutes(1)))
        .isTrue();
    startOnlyWorkers();
    client.call(service -> service.cancelJob(exportId));

    startOnlyWorkers(0, 1);

    assertThat(findGeneration()).isEqualTo(generation);
  }

  @Test
  void replacementMachinesWithFewerWorkersDoNotHideTheOutput() throws IOException {
    startOnlyWorkers(0, 1, 2, 3, 4, 5, 6, 7);
    long generation = exportResult();
    startOnlyWorkers();
    for (int host = 0; host < 2; host++) {
      Path output = disks.mountHost("host-" + host).resolve("out");
      Files.move(output, output.resolveSibling("old-disk"));
      cluster.listWorkers().get(host).replaceDisk(new SimulatedDisk());
    }

    startOnlyWorkers(0, 1);

    assertThat(findGeneration()).isEqualTo(generation);
  }

  private long exportResult() throws IOException {
    assertThat(awaitEnd(submitExport()).hasFailure()).isFalse();
    return OutputGenerations.findGeneration(disks.mountHost("host-2").resolve("out"))
        .orElseThrow()
        .number();
  }

  private String submitExport() {
    ExportSpec.Builder export =
        ExportSpec.newBuilder()
            .setSourceJobId(awaitEnd(submitJob(workload.createSpec())).getId())
            .setLocation(location)
            .putOptions(ExportOptions.ON_WORKERS, "true")
            .putOptions(ExportOptions.OVERWRITE, "true")
            .putOptions(ExportOptions.JOB_JSON, "{\"globalRounds\": 1}");
    return submitJob(JobSpec.newBuilder().setExport(export));
  }

  private long findGeneration() {
    var query = new OutputQuery.ByPath(List.of(location), false, false);
    return client.call(service -> service.listOutputs(query)).getFirst().output().getGeneration();
  }

  /** Stops all workers, and starts those at {@code indexes}. */
  private void startOnlyWorkers(int... indexes) {
    cluster.listWorkers().forEach(NodeSlot::losePower);
    IntStream.of(indexes).forEach(index -> cluster.listWorkers().get(index).startIfStopped());
    simulator.runFor(Duration.ofSeconds(15));
  }
}
