package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.metadata.BlockTable;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.transport.grid.UnitSlots;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.SyncMode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/** Both slots of a unit go, one after the other, and the attempt continues on a third. */
class SlotReplacementScenarioTest extends ShortageScenario {
  private static final int WORKER_COUNT = 12;

  enum Job {
    EAGER_PAGERANK,
    BARRIER_PAGERANK,
    KMEANS
  }

  enum FirstLoss {
    HOME,
    STANDBY
  }

  enum SecondLoss {
    SUDDEN,
    WITH_NOTICE
  }

  private String jobId;

  @CartesianTest
  void theAttemptOutlivesBothSlotsOfAUnit(
      @CartesianTest.Enum Job job,
      @CartesianTest.Enum FirstLoss firstLoss,
      @CartesianTest.Enum SecondLoss secondLoss,
      @TempDir Path directory)
      throws IOException {
    workload = new PageRankWorkload(directory, simulator.createRandom(), 2_000);
    startIteration(job);
    UnitSlots units = getStage().getUnitSlots();
    int firstSlot = firstLoss == FirstLoss.HOME ? units.homes()[0] : units.standbys()[0];
    int secondSlot = firstLoss == FirstLoss.HOME ? units.standbys()[0] : units.homes()[0];

    getWorker(firstSlot).losePower();
    runUntil(() -> !getStage().getSlots().isLive(firstSlot));
    runUntil(this::isInputReplicated);
    if (secondLoss == SecondLoss.SUDDEN) {
      getWorker(secondSlot).losePower();
    } else {
      getWorker(secondSlot).requestStop();
    }
    runUntil(() -> getStage().getAttempt().getChangesList().getLast().getReplacementsCount() > 0);
    if (secondLoss == SecondLoss.WITH_NOTICE) {
      assertThat(getStage().getSlots().isLeaving(secondSlot)).isTrue();
    }
    runUntil(() -> !getStage().getSlots().isLive(secondSlot));
    cluster.listWorkers().subList(WORKER_COUNT, WORKER_COUNT + 2).forEach(NodeSlot::startIfStopped);
    runUntil(() -> getStage().getLiveMembers().cardinality() == WORKER_COUNT);
    cluster.listWorkers().forEach(worker -> worker.setComputeSlowdown(1));

    assertThat(awaitEnd(jobId).getStages(1).getAttemptCount()).isEqualTo(1);
    (job == Job.KMEANS ? kMeans : workload).checkFinalResult(client.readRound(jobId, false));
  }

  private void startIteration(Job job) {
    createCluster(WORKER_COUNT + 2, WORKER_COUNT + 2, LARGE_MEMORY_BYTES);
    cluster.setThreadCount(1);
    cluster.listWorkers().forEach(worker -> worker.setEphemeral(true));
    cluster.listCoordinators().forEach(NodeSlot::startIfStopped);
    cluster.listWorkers().subList(0, WORKER_COUNT).forEach(NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(1));
    JobSpec.Builder spec =
        job == Job.KMEANS
            ? attachCentroids(kMeans.createSpec())
            : workload.createSpec().putTuning("group-size", "6");
    if (job == Job.BARRIER_PAGERANK) {
      spec.setSyncMode(SyncMode.SYNC_MODE_BARRIER);
    }
    // k-means has few rounds, and backups continue them until the first loss is declared.
    int slowdown = job == Job.KMEANS ? 300 : 100;
    cluster.listWorkers().forEach(worker -> worker.setComputeSlowdown(slowdown));
    jobId = submitJob(spec.putTuning("split-bytes", "4000"));
    runUntil(() -> getJob(jobId).getAccepted() && getJob(jobId).getSummary().getRounds() > 0);
  }

  private boolean isInputReplicated() {
    BlockTable blocks = cluster.findLeader().getState().getBlocks();
    return getStage().listRequiredInputs().stream()
        .flatMap(manifest -> BlockTable.listBlockIds(manifest).stream())
        .noneMatch(blocks::isUnderReplicated);
  }

  private JobStage getStage() {
    assertThat(getLastStage(jobId).isRunning()).as("the iteration is running").isTrue();
    return getLastStage(jobId);
  }

  private WorkerSlot getWorker(int slot) {
    return cluster.listWorkers().get(getStage().getSlots().getWorker(slot).getPort());
  }
}
