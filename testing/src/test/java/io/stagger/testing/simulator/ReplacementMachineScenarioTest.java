package io.stagger.testing.simulator;

import io.stagger.testing.disk.SimulatedDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Host 0 has one worker at first, and a second one that starts later. */
class ReplacementMachineScenarioTest extends ShardScenario {
  private SimulatedCluster.WorkerSlot oldWorker;
  private SimulatedCluster.WorkerSlot newWorker;

  @Override
  void startCluster(int hostCount, long memoryBytes) {
    createCluster(hostCount + 1, hostCount, memoryBytes);
    oldWorker = cluster.listWorkers().getFirst();
    newWorker = cluster.listWorkers().getLast();
    cluster.listNodes().stream()
        .filter(node -> !node.equals(newWorker))
        .forEach(SimulatedCluster.NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(1));
  }

  @BeforeEach
  void writeShards() throws IOException {
    for (int host = 0; host < 3; host++) {
      writeShard(host, "part-" + host);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, true", "11, true", "11, false"})
  void aNewWorkerDoesNotVouchForOldShards(int downSeconds, boolean oldWorkerReturns)
      throws IOException {
    oldWorker.losePower();
    Files.delete(getPath(0, "part-0"));
    simulator.runFor(Duration.ofSeconds(downSeconds));
    newWorker.startIfStopped();
    simulator.runFor(Duration.ofSeconds(2));
    if (oldWorkerReturns) {
      restartWithEmptyDisk(oldWorker);
    }

    assertRefusesLoss("", 2, 3);
  }

  /** The import commits its listing before the leader has probed the old worker's address. */
  @Test
  void anImportOnTheReplacedMachineDoesNotDisproveItsLoss() throws IOException {
    for (int host = 0; host < 3; host++) {
      writeShard(host, "other/shard-" + host);
    }
    cluster.getNetwork().reassignHost(oldWorker.getHost());
    newWorker.startIfStopped();
    simulator.runUntil(
        () -> cluster.findLeader().getState().getWorkers().listWorkers().size() == 4,
        Duration.ofSeconds(5));
    runJob("/other", 3);
    for (int host = 0; host < 3; host++) {
      Files.delete(getPath(host, "other/shard-" + host));
    }
    oldWorker.losePower();
    Files.delete(getPath(0, "part-0"));
    simulator.runFor(Duration.ofSeconds(11));

    assertRefusesLoss("", 2, 3);
  }

  /** The replacement has only a new node id, so no registration retires the old worker. */
  @Test
  void aReplacedMachineThatStillRunsChangesNoResultAndHidesNoLoss() throws IOException {
    String earlierJobId = submitJob(workload.createSpec());
    assertCompletesCorrectly(earlierJobId);
    Files.delete(getPath(0, "part-0"));
    replaceRunningMachine();

    assertRefusesLoss("", 2, 3);
    assertCompletesCorrectly(submitJob(workload.createSpec()));

    stopReplacedAndSecondMachine();
    assertCompletesCorrectly(earlierJobId);
  }

  @Test
  void aReplacedMachineThatStillRunsHoldsNoRequiredCopyOfALaterResult() {
    replaceRunningMachine();
    String jobId = submitJob(workload.createSpec());
    assertCompletesCorrectly(jobId);

    stopReplacedAndSecondMachine();

    assertCompletesCorrectly(jobId);
  }

  private void replaceRunningMachine() {
    cluster.getNetwork().reassignHost(oldWorker.getHost());
    newWorker.startIfStopped();
    simulator.runFor(Duration.ofMinutes(1));
  }

  private void stopReplacedAndSecondMachine() {
    oldWorker.losePower();
    cluster.listWorkers().get(1).losePower();
    simulator.runFor(Duration.ofSeconds(15));
  }

  @Test
  void aNewWorkerReadsTheShardsThatAreStillThere() {
    newWorker.startIfStopped();
    simulator.runFor(Duration.ofSeconds(2));
    oldWorker.losePower();
    restartWithEmptyDisk(oldWorker);

    assertCompletes("", 3);
  }

  private void restartWithEmptyDisk(SimulatedCluster.WorkerSlot worker) {
    worker.replaceDisk(new SimulatedDisk());
    worker.startIfStopped();
    simulator.runFor(Duration.ofSeconds(1));
  }
}
