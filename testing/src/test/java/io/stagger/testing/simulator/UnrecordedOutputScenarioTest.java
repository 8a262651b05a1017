package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.core.OutputQuery;
import io.stagger.formats.output.ExportOptions;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.testing.simulator.SimulatedConsensus.Backup;
import io.stagger.transport.proto.ExportSpec;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An output lacks its list of parts, or the coordinators lack its publication. */
class UnrecordedOutputScenarioTest extends CoordinatorScenario {
  private static final String JOB_JSON = "{\"globalRounds\": 1}";

  private MachineLocalDirectory disks;
  private Path output;

  @BeforeEach
  void startFourHosts(@TempDir Path root) throws IOException {
    startCluster(4, 1L << 32);
    disks = new MachineLocalDirectory(root, cluster);
    output = disks.getPath().resolve("out");
  }

  @Test
  @ExpectedToFail(
      "No node that is up has seen the lost history, so the restore looks like a restart.")
  void aLookupAfterARestoreSkipsAReplacedGeneration() throws IOException {
    exportOnHostPair(0, JOB_JSON);
    Backup backup = cluster.getConsensus().takeBackup();
    exportOnHostPair(2, JOB_JSON);
    cluster.listNodes().forEach(NodeSlot::losePower);
    cluster.getConsensus().restoreBackup(backup);
    cluster.listCoordinators().forEach(NodeSlot::startIfStopped);
    startHostPair(0);
    String replacedGeneration =
        Files.readString(disks.mountHost("host-0").resolve("out/_GENERATION")).strip();

    var query = new OutputQuery.ByPath(List.of(output.toString()), false, true);

    assertThat(query.selectOutputs(cluster.findLeader().getState()))
        .noneMatch(match -> replacedGeneration.equals("" + match.output().getGeneration()));
  }

  @Test
  void aWarmStartWithoutAListOfPartsSkipsATruncatedParquetPart() throws IOException {
    exportOnHostPair(0, JOB_JSON);
    String partList = Files.readString(disks.mountHost("host-0").resolve("out/_GENERATION_PARTS"));
    for (String host : List.of("host-0", "host-1")) {
      Files.delete(disks.mountHost(host).resolve("out/_GENERATION_PARTS"));
    }
    String[] firstLine = partList.split("\t", -1);
    Path part = disks.mountHost(firstLine[1]).resolve("out").resolve(firstLine[0]);
    Files.write(part, Arrays.copyOf(Files.readAllBytes(part), (int) Files.size(part) / 2));
    InputSpec warmStart = InputSpec.newBuilder().setLocation(output.toString()).build();

    String jobId = submitJob(workload.createSpec().putVertexValues("warm-start", warmStart));

    assertThat(awaitEnd(jobId).getFailure().getMessage()).isEmpty();
  }

  private void exportOnHostPair(int firstHost, String jobJson) {
    startHostPair(firstHost);
    ExportSpec.Builder export =
        ExportSpec.newBuilder()
            .setSourceJobId(awaitEnd(submitJob(workload.createSpec())).getId())
            .setLocation(output.toString())
            .putAllOptions(
                Map.of(
                    ExportOptions.FORMAT, "parquet",
                    ExportOptions.OVERWRITE, "true",
                    ExportOptions.ON_WORKERS, "true",
                    ExportOptions.JOB_JSON, jobJson));
    assertThat(awaitEnd(submitJob(JobSpec.newBuilder().setExport(export))).hasFailure()).isFalse();
  }

  private void startHostPair(int firstHost) {
    cluster.listWorkers().forEach(NodeSlot::losePower);
    cluster.listWorkers().subList(firstHost, firstHost + 2).forEach(NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(15));
  }
}
