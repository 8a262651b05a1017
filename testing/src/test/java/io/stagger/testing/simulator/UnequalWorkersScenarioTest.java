package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A job uses the memory of all workers, and not only as much of each as the smallest has. */
class UnequalWorkersScenarioTest extends ShortageScenario {
  @Test
  void aDatasetRunsOnWorkersThatCannotHoldEqualShares() {
    createCluster(4, 4, LARGE_MEMORY_BYTES);
    cluster.setThreadCount(1);
    cluster.listNodes().forEach(SimulatedCluster.NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(1));
    long datasetBytes = importDataset(workload.createSpec());
    List<WorkerSlot> workers = cluster.listWorkers();
    workers.forEach(worker -> restartWorker(worker, datasetBytes / 8));
    restartWorker(workers.getLast(), datasetBytes);
    simulator.runFor(Duration.ofSeconds(5));

    setSlowdown(100);
    String jobId = submitJob(createStoredSpec(workload));
    runUntil(() -> getLastStage(jobId).isRunning());

    List<Integer> homes = getLastStage(jobId).getAssignment().getGrid().getHomeSlotsList();
    assertThat(Collections.frequency(homes, 3)).isGreaterThanOrEqualTo(homes.size() / 2);
    assertThat(homes).contains(0, 1, 2);
    assertCompletesCorrectly(jobId);
  }
}
