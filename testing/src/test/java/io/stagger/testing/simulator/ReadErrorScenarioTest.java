package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.testing.disk.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A read error stops a copy from counting, but is no proof that it is gone. */
class ReadErrorScenarioTest extends ShortageScenario {
  @BeforeEach
  void storeDataset() {
    startCluster(2, 1L << 32);
    importDataset(workload.createSpec());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAcceptedJobWaitsUntilTheDisksReadAgain(boolean restartsWorkers) {
    deleteInput(workload);
    setUnreadable(0, true);
    setUnreadable(1, true);
    String jobId = submitOnDataset();
    if (restartsWorkers) {
      cluster.listWorkers().forEach(SimulatedCluster.WorkerSlot::losePower);
      cluster.listWorkers().forEach(SimulatedCluster.WorkerSlot::startIfStopped);
    }
    simulator.runFor(Duration.ofSeconds(15));
    assertThat(getJob(jobId).getWaitReason()).contains("cannot read it");

    setUnreadable(0, false);
    setUnreadable(1, false);

    assertCompletesCorrectly(jobId);
  }

  @Test
  void aJobImportsTheInputAgainWhileNoDiskReads() {
    setUnreadable(0, true);
    setUnreadable(1, true);

    assertCompletesCorrectly(submitOnDataset());
  }

  @Test
  void aCopyThatWasReportedFirstCountsAgain() {
    deleteInput(workload);
    setUnreadable(0, true);
    simulator.runFor(Duration.ofSeconds(15));
    setUnreadable(1, true);
    simulator.runFor(Duration.ofSeconds(15));

    setUnreadable(0, false);
    simulator.runFor(Duration.ofSeconds(9));

    assertCompletesCorrectly(submitOnDataset());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aJobWaitsForAnUnreadableCopyAfterTheOtherDiskIsLost(int survivorIndex) {
    deleteInput(workload);
    setUnreadable(0, true);
    setUnreadable(1, true);
    String jobId = submitOnDataset();
    simulator.runFor(Duration.ofSeconds(15));
    var other = cluster.listWorkers().get(1 - survivorIndex);
    other.losePower();
    other.replaceDisk(new SimulatedDisk());
    other.startIfStopped();
    simulator.runFor(Duration.ofSeconds(30));

    setUnreadable(survivorIndex, false);

    assertCompletesCorrectly(jobId);
  }

  @Test
  void aBlockWithOnlyUnreadableCopiesIsUnavailable() {
    setUnreadable(0, true);
    setUnreadable(1, true);
    simulator.runFor(Duration.ofSeconds(15));

    // An attempt gets a checkpoint only if its blocks have live holders.
    var blocks = cluster.findLeader().getState().getBlocks();
    assertThat(blocks.listBlocks())
        .isNotEmpty()
        .allMatch(block -> blocks.listLiveHolders(block).isEmpty())
        .allMatch(block -> blocks.listHolders(block).size() == 2);
  }

  /** Affects only the existing block files, so that the disk can store a job's result. */
  private void setUnreadable(int workerIndex, boolean isUnreadable) {
    SimulatedDisk disk = cluster.listWorkers().get(workerIndex).getDisk();
    List<String> names = disk.listFiles();
    disk.setUnopenableFiles(
        name -> isUnreadable && name.endsWith(".block") && names.contains(name));
  }

  private String submitOnDataset() {
    return submitJob(createStoredSpec(workload));
  }
}
