package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.metadata.BlockTable;
import io.stagger.coordinator.proto.StageRecord;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.WorkerInfo;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Workers keep joining and failing, which must postpone no repair, job or checkpoint for ever. */
class WorkerChurnScenarioTest extends ShortageScenario {
  private static final Duration JOIN_INTERVAL = Duration.ofSeconds(1);

  @Test
  void repairProceedsWhileWorkersJoin() {
    startFourWorkers();
    importDataset(workload.createSpec());
    startJoins();

    cluster.listWorkers().getFirst().losePower();
    runUntil(() -> !listUnderReplicatedBlocks().isEmpty());
    simulator.runFor(Duration.ofSeconds(3));

    assertThat(listUnderReplicatedBlocks()).isEmpty();
    cluster.listWorkers().get(1).losePower();
    assertCompletesCorrectly(submitJob(createStoredSpec(workload)));
  }

  @Test
  void aJobStartsAndItsResultGetsAThirdCopyWhileWorkersJoin() {
    startFourWorkers();
    cluster.listWorkers().getFirst().losePower();
    startJoins();
    simulator.runFor(JOIN_INTERVAL.multipliedBy(2));

    String jobId = submitJob(workload.createSpec());
    simulator.runFor(Duration.ofSeconds(20));

    assertThat(getJob(jobId).getEndMillis()).isPositive();
    assertCompletesCorrectly(jobId);
    assertThat(getBlocks().listBlocks())
        .isNotEmpty()
        .allMatch(block -> getBlocks().countSchedulableCopies(block) == 3);
  }

  @Test
  void copiesThatKeepFailingDoNotPostponeTheOthers() {
    startCluster(4, LARGE_MEMORY_BYTES);
    for (int index = 0; index < 20; index++) {
      awaitEnd(submitJob(workload.createSpec().clearAlgorithm().setDatasetName("d" + index)));
    }
    // The leader still hears this worker, so it remains a source and a target of copies.
    String isolatedHost = cluster.listWorkers().getFirst().getHost();
    for (WorkerSlot worker : cluster.listWorkers().subList(1, 4)) {
      cluster.getNetwork().cutLink(isolatedHost, worker.getHost());
      cluster.getNetwork().cutLink(worker.getHost(), isolatedHost);
    }

    cluster.listWorkers().getLast().losePower();
    simulator.runFor(Duration.ofMinutes(5));

    assertThat(listUnderReplicatedBlocks())
        .hasSizeGreaterThan(6)
        .flatMap(block -> getBlocks().listLiveHolders(block))
        .extracting(WorkerInfo::getHost)
        .containsOnly(isolatedHost);
  }

  /** A restart that includes the returned worker discards the running round. */
  @Test
  void aRoundCommitsWhileAWorkerKeepsFailingAndReturning() {
    startCluster(3, LARGE_MEMORY_BYTES);
    importDataset(kMeans.createSpec());
    setSlowdown(2_000);
    String jobId = submitJob(attachCentroids(createStoredSpec(kMeans)));

    for (int restart = 0; restart < 60 && getJob(jobId).getEndMillis() == 0; restart++) {
      simulator.runFor(Duration.ofSeconds(4));
      restartWorker(cluster.listWorkers().getLast(), LARGE_MEMORY_BYTES);
    }

    StageRecord stage = getLastStage(jobId).getRecord();
    assertThat(stage.hasCheckpoint() || stage.hasResult()).isTrue();
    setSlowdown(1);
    assertThat(awaitEnd(jobId).getFailure().getMessage()).isEmpty();
    kMeans.checkFinalResult(client.readRound(jobId, false));
  }

  private void startFourWorkers() {
    createCluster(40, 40, LARGE_MEMORY_BYTES);
    cluster.listCoordinators().forEach(SimulatedCluster.NodeSlot::startIfStopped);
    cluster.listWorkers().subList(0, 4).forEach(WorkerSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(1));
  }

  private void startJoins() {
    List<WorkerSlot> workers = cluster.listWorkers();
    for (int index = 4; index < workers.size(); index++) {
      simulator.schedule(JOIN_INTERVAL.multipliedBy(index - 4), workers.get(index)::startIfStopped);
    }
  }

  private BlockTable getBlocks() {
    return cluster.findLeader().getState().getBlocks();
  }

  private List<BlockId> listUnderReplicatedBlocks() {
    return getBlocks().listBlocks().stream().filter(getBlocks()::isUnderReplicated).toList();
  }
}
