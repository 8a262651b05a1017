package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.proto.JobState;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.Manifest;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** An attempt of a graph job starts while both holders of a checkpoint block are down. */
class PartialCheckpointScenarioTest extends RecomputeScenario {
  private String jobId;

  @Test
  void aJobWithAToleranceKeepsTheReadableBlocks() {
    Manifest checkpoint = restartWithoutBlock(workload.createSpec());

    Manifest restored = getLastStage(jobId).getAssignment().getCheckpoint();
    assertThat(restored.getEntriesCount()).isBetween(1, checkpoint.getEntriesCount() - 1);
    assertThat(restored.getSummary()).isEqualTo(checkpoint.getSummary());
    setSlowdown(1);
    assertCompletesCorrectly(jobId);
  }

  @Test
  void aJobWithAFixedRoundCountNeedsEveryBlock() {
    restartWithoutBlock(workload.createSpec().putParameters("rounds", "30"));

    assertThat(getLastStage(jobId).getAssignment().hasCheckpoint()).isFalse();
    setSlowdown(1);
    assertThat(awaitEnd(jobId).getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
  }

  /** Returns the checkpoint of the earlier attempt, once the next one has started. */
  private Manifest restartWithoutBlock(JobSpec.Builder spec) {
    jobId = startIteration(spec.putTuning("checkpoint-interval-millis", "100"));
    runUntil(() -> getLastStage(jobId).getRecord().hasCheckpoint());
    Manifest checkpoint = getLastStage(jobId).getRecord().getCheckpoint();
    List<Set<String>> datasetHosts = listHolderHosts(getDataset(jobId));
    Set<String> lostHosts =
        listHolderHosts(checkpoint).stream()
            .filter(hosts -> datasetHosts.stream().noneMatch(hosts::containsAll))
            .findFirst()
            .orElseThrow();
    long attemptId = getLastStage(jobId).getAttemptId();
    cluster.listWorkers().forEach(WorkerSlot::losePower);
    runUntil(() -> cluster.findLeader().getState().getWorkers().listSchedulable().isEmpty());
    cluster.listWorkers().stream()
        .filter(worker -> !lostHosts.contains(worker.getHost()))
        .forEach(WorkerSlot::startIfStopped);
    runUntil(
        () -> getLastStage(jobId).isRunning() && getLastStage(jobId).getAttemptId() != attemptId);
    return checkpoint;
  }
}
