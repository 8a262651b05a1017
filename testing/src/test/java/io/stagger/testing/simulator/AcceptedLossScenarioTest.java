package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.JobView;
import io.stagger.transport.proto.InputSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs jobs on an input with a manifest, after one job has accepted the loss of a shard. */
class AcceptedLossScenarioTest extends CoordinatorScenario {
  private MachineLocalDirectory shards;

  @BeforeEach
  void acceptLossOfLastShard(@TempDir Path directory) throws IOException {
    startCluster(8, 4, 1L << 32);
    shards = new MachineLocalDirectory(directory, cluster);
    long nowMillis = cluster.listWorkers().getFirst().getProcess().currentTimeMillis();
    for (int shard = 0; shard < 4; shard++) {
      Path file = shards.mountHost("host-" + shard).resolve("part-" + shard);
      Files.copy(Path.of(workload.createSpec().getInput().getLocation()), file);
      Files.setLastModifiedTime(file, FileTime.fromMillis(nowMillis));
    }
    Files.writeString(
        shards.mountHost("host-0").resolve("_MANIFEST"), "part-0\npart-1\npart-2\npart-3\n");
    simulator.runFor(Duration.ofSeconds(1));
    assertThat(runJob(Map.of()).getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
    Files.delete(shards.mountHost("host-3").resolve("part-3"));
    assertThat(runWithCount("3").getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
  }

  @Test
  void aSecondJobAcceptsTheSameLoss() {
    assertThat(runWithCount("3").getSummary().getMetricsMap()).containsEntry("inputFileCount", 3.0);
  }

  @Test
  void aJobWithoutACountIsRejected() {
    assertThat(runJob(Map.of()).getFailure().getMessage())
        .contains("lacks 1 of the 4 files", "--file-count 3");
    assertThat(runWithCount("any").getFailure().getMessage()).contains("lacks 1 of the 4 files");
  }

  @ParameterizedTest
  @ValueSource(strings = {"retired-host", "host-1", "host-3"})
  void theOptionOfAStoredJobAcceptsNoLoss(String host) {
    assertThat(runJob(Map.of("accept-lost-shards", host)).getFailure().getMessage())
        .contains("lacks 1 of the 4 files");
  }

  @Test
  void aLossOnAnotherHostIsRejected() throws IOException {
    Files.delete(shards.mountHost("host-2").resolve("part-2"));

    assertThat(runWithCount("3").getFailure().getMessage())
        .contains("has 2 files, but file-count states 3");
  }

  private JobView runWithCount(String fileCount) {
    return runJob(Map.of("file-count", fileCount));
  }

  private JobView runJob(Map<String, String> inputOptions) {
    InputSpec.Builder input =
        InputSpec.newBuilder().setLocation(shards.getPath().toString()).putAllOptions(inputOptions);
    return awaitEnd(submitJob(workload.createSpec().setInput(input)));
  }
}
