package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.api.ErrorCode;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Admission sees the workers' real free space, also after an election or a deletion. */
class FreeSpaceScenarioTest extends ShortageScenario {
  @BeforeEach
  void importPoints() {
    startCluster(3, LARGE_MEMORY_BYTES);
    importDataset(kMeans.createSpec());
    simulator.runFor(Duration.ofSeconds(40));
  }

  @Test
  void aJobThatExceedsTheDisksIsNotAcceptedWhileAWorkerIsSilentAfterAnElection() {
    cluster.listWorkers().forEach(worker -> setFreeBytes(worker, 0));
    simulator.runFor(Duration.ofSeconds(5));
    failLeaderAndWorker();

    var submission = cluster.findLeader().getService().submitJob(createStoredSpec(kMeans).build());
    runUntil(submission::isDone);

    assertThat(submission).isCompletedExceptionally();
    assertThat(submission.exceptionNow()).extracting("code").isEqualTo(ErrorCode.UNAVAILABLE);
    simulator.runFor(Duration.ofSeconds(20));
    var retry = cluster.findLeader().getService().submitJob(createStoredSpec(kMeans).build());
    runUntil(retry::isDone);
    assertThat(retry.exceptionNow()).hasMessageContaining("of disk with replicas");
  }

  @Test
  void aJobThatFitsIsAcceptedWhileAWorkerIsSilentAfterAnElection() {
    failLeaderAndWorker();

    var submission = cluster.findLeader().getService().submitJob(createStoredSpec(kMeans).build());
    runUntil(submission::isDone);

    assertThat(submission).isCompleted();
  }

  /** A deleted file keeps its space until a collection has released its mappings. */
  @Test
  void anIdleWorkerReleasesItsMappingsAfterADeletion() {
    List<WorkerSlot> workers = cluster.listWorkers();
    List<Integer> initialCounts = workers.stream().map(WorkerSlot::getMemoryReleaseCount).toList();

    client.call(service -> service.deleteDataset("stored", 0).thenApply(_ -> "stored"));
    simulator.runFor(Duration.ofSeconds(40));

    assertThat(workers)
        .zipSatisfy(
            initialCounts,
            (worker, count) -> assertThat(worker.getMemoryReleaseCount()).isEqualTo(count + 1));
  }

  private void failLeaderAndWorker() {
    cluster.listWorkers().getLast().getProcess().pause();
    cluster.findLeader().losePower();
    simulator.runFor(Duration.ofSeconds(3));
  }
}
