package io.stagger.testing.simulator;

import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Workers that are too small for a job's model cannot stand in for an excluded one. */
class UndersizedExclusionScenarioTest extends CutScenario {
  @Test
  void aJobKeepsTheOnlyTwoWorkersThatHoldItsModel() {
    startDomains(1, 1, 1, 1);
    List<WorkerSlot> workers = cluster.listWorkers();
    importDataset(kMeans.createSpec());
    String jobId = startIteration(attachCentroids(createStoredSpec(kMeans)));
    setComputeSlowdown(3_000);
    for (WorkerSlot worker : workers.subList(2, 4)) {
      restartWorker(worker, 1);
      simulator.runFor(Duration.ofSeconds(15));
    }

    cutBothWays(workers.subList(0, 1), workers.subList(1, 2));
    setComputeSlowdown(1);

    assertCompletesWithin(Duration.ofMinutes(1), jobId);
    kMeans.checkFinalResult(client.readRound(jobId, false));
  }
}
