package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.JobView;
import io.stagger.formats.ReadOptions;
import io.stagger.transport.proto.InputSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A warm start names ranks that a client downloaded to the disk of a worker's machine. */
class DownloadWarmStartScenarioTest extends CoordinatorScenario {
  private MachineLocalDirectory disks;

  @BeforeEach
  void startClusterWithDownload(@TempDir Path directory) throws IOException {
    startCluster(4, 1L << 32);
    disks = new MachineLocalDirectory(directory, cluster);
    writeDownload("host-0", "2027-01-01", "1\t0.5\n2\t0.5\n");
  }

  @Test
  void acceptsOneDownload() {
    assertWarmStartCompletes();
  }

  @Test
  void acceptsDifferentDownloadsOnTwoHosts() throws IOException {
    writeDownload("host-1", "2027-01-02", "1\t0.25\n2\t0.75\n");

    assertWarmStartCompletes();
  }

  @Test
  void acceptsADownloadWithOtherPartsThanAnEarlierOne() throws IOException {
    writeDownload("host-3", "2027-01-02", "1\t0.25\n2\t0.75\n");
    Path table = disks.mountHost("host-0").resolve("out/ranks");
    Files.move(table.resolve("part-00000.tsv"), table.resolve("part-00001.tsv"));

    assertWarmStartCompletes();
  }

  private void writeDownload(String host, String date, String rows) throws IOException {
    Path table = Files.createDirectories(disks.mountHost(host).resolve("out/ranks"));
    Files.writeString(table.resolve("part-00000.tsv"), rows);
    Files.writeString(
        table.resolveSibling("job.json"),
        "{\"state\": \"COMPLETE\", \"vertexCount\": 2, \"exportSubmitTime\": \"%sT00:00:00Z\"}"
            .formatted(date));
  }

  private void assertWarmStartCompletes() {
    InputSpec warmStart =
        InputSpec.newBuilder()
            .setLocation(disks.getPath() + "/out/ranks")
            .putAllOptions(ReadOptions.RESULT_TABLE_OPTIONS)
            .build();

    JobView job =
        awaitEnd(submitJob(workload.createSpec().putVertexValues("warm-start", warmStart)));

    assertThat(job.getFailure().getMessage()).isEmpty();
    assertThat(job.getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
  }
}
