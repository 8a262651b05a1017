package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.JobView;
import io.stagger.testing.disk.SimulatedDisk;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A machine or its input disk is lost for good. */
class LostShardScenarioTest extends LostMachineScenario {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobFailsWithoutTheShardOfARemovedMachine(boolean wasListed) {
    if (wasListed) {
      assertCompletesCorrectly(submitJob(createSpec()));
    }
    killMachine();
    removeMachine();

    assertRefusesLoss();
    ClusterState state = cluster.findLeader().getState();
    assertThat(ClusterState.fromSnapshot(state.toSnapshot()).toSnapshot())
        .isEqualTo(state.toSnapshot());
  }

  @Test
  void aWaitingJobFailsWhenTheMachineReturnsWiped() throws IOException {
    killMachine();
    String jobId = submitJob(createSpec());
    simulator.runFor(Duration.ofSeconds(5));
    deleteLastShard();
    for (var worker : listMachineWorkers()) {
      worker.replaceDisk(new SimulatedDisk());
      worker.startIfStopped();
    }

    assertLacksFiles(jobId, 3, 4);
    assertRefusesLoss();
  }

  @Test
  void aJobFailsWhenAMachineHasLostOnlyItsInputDisk() throws IOException {
    assertCompletesCorrectly(submitJob(createSpec()));
    deleteLastShard();

    assertRefusesLoss();
  }

  @Test
  void aMachineKeepsItsShardsWhileItsWorkersAreWipedInTurn() {
    for (var worker : listMachineWorkers()) {
      worker.losePower();
      worker.replaceDisk(new SimulatedDisk());
      worker.startIfStopped();
      simulator.runFor(Duration.ofSeconds(1));

      assertCompletesCorrectly(submitJob(createSpec()));
    }
  }

  @Test
  void aCountAcceptsAKnownLossButNotTheNextOne() throws IOException {
    killMachine();
    removeMachine();

    assertRefusesLoss();
    JobView job = awaitEnd(submitJob(createSpec(3)));
    assertThat(job.getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
    assertThat(job.getSummary().getMetricsOrThrow("inputFileCount")).isEqualTo(3);

    Files.delete(shards.mountHost("host-2").resolve("part-2"));
    assertLacksFiles(submitJob(createSpec(3)), 2, 3);
  }

  @Test
  void inputThatIsWrittenAfterTheLossIsComplete() throws IOException {
    assertCompletesCorrectly(submitJob(createSpec()));
    killMachine();
    removeMachine();
    simulator.runFor(Duration.ofSeconds(5));
    writeShards(3);

    String jobId = submitJob(createSpec());

    assertCompletesCorrectly(jobId);
    assertThat(awaitEnd(jobId).getSummary().getMetricsMap())
        .containsEntry("inputFileCount", 4.0)
        .containsEntry("inputBytes", (double) Files.size(getEdgeFile()))
        .containsEntry("inputRowCount", (double) Files.readAllLines(getEdgeFile()).size());
  }

  @Test
  void aManifestProvesTheInputCompleteWithoutTheMachine() throws IOException {
    writeManifest();
    writeShard(3, "host-1");
    killMachine();
    assertCompletesCorrectly(submitJob(createSpecWithoutCount().setDeadlineMillis(5_000)));
    removeMachine();
    assertCompletesCorrectly(submitJob(createSpecWithoutCount()));

    Files.delete(shards.mountHost("host-1").resolve("part-3"));
    assertThat(runWithoutCount()).contains("lacks 1 of the 4 files");
  }

  @Test
  void onlyACountAcceptsAGapInTheNames() throws IOException {
    for (int shard = 0; shard < 4; shard++) {
      Path file = shards.mountHost("host-" + shard).resolve("part-" + shard);
      Files.move(file, file.resolveSibling("part-%d-of-5".formatted(shard)));
    }
    assertThat(runWithoutCount()).contains("state 5 shards, but only 4 exist", "--file-count 4");
    assertCompletesCorrectly(submitJob(createSpec(4)));
    killMachine();
    removeMachine();

    assertThat(runWithoutCount()).contains("state 5 shards, but only 3 exist");
    assertLacksFiles(submitJob(createSpec(4)), 3, 4);
    assertThat(awaitEnd(submitJob(createSpec(3))).getState())
        .isEqualTo(JobState.JOB_STATE_COMPLETE);
  }

  @Test
  void anAcceptedEmptyHostDoesNotExplainTheMissingShardOfAnotherHost() throws IOException {
    assertFailsWithoutShardOfAnotherHost();
  }

  @Test
  void anAcceptedAbsentHostDoesNotExplainTheMissingShardOfAnotherHost() throws IOException {
    killMachine();
    assertFailsWithoutShardOfAnotherHost();
  }

  /**
   * A stored job has accepted the loss of host-3, which has no shard. The missing one was on
   * host-2.
   */
  private void assertFailsWithoutShardOfAnotherHost() throws IOException {
    deleteLastShard();
    writeShard(3, "host-2");
    for (int shard = 0; shard < 4; shard++) {
      Path file = shards.mountHost("host-" + Math.min(shard, 2)).resolve("part-" + shard);
      Files.move(file, file.resolveSibling("part-%d-of-4".formatted(shard)));
    }
    Files.delete(shards.mountHost("host-2").resolve("part-3-of-4"));

    JobSpec.Builder spec = createSpecWithoutCount();
    spec.getInputBuilder().putOptions("accept-lost-shards", "host-3");

    assertThat(awaitEnd(submitJob(spec)).getFailure().getMessage())
        .contains("state 4 shards, but only 3 exist");
    assertLacksFiles(submitJob(createSpec()), 3, 4);
  }

  @Test
  void aListingAcceptsALoss() throws IOException {
    writeManifest();
    assertCompletesCorrectly(submitJob(createSpec()));
    deleteLastShard();
    assertThat(awaitEnd(submitJob(createSpec(3))).getState())
        .isEqualTo(JobState.JOB_STATE_COMPLETE);
    JobSpec.Builder listing = createSpecWithoutCount().clearAlgorithm().setListingOnly(true);

    assertThat(awaitEnd(submitJob(listing)).getSummary().getMetricsMap())
        .containsKey("inputDigest");
  }
}
