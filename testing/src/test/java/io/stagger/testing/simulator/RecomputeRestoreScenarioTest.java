package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.testing.simulator.SimulatedConsensus.Backup;
import io.stagger.transport.proto.Manifest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A recomputation lies between a backup and its restore, and no disk is lost. */
class RecomputeRestoreScenarioTest extends RecomputeScenario {
  @TempDir Path directory;

  @BeforeEach
  void startWorkers() {
    startCluster(WORKER_COUNT, LARGE_MEMORY_BYTES);
  }

  @Test
  @ExpectedToFail("Only the lost metadata records that the result was replaced.")
  void aRecomputedResultKeepsTheValuesThatWereRead() {
    String jobId = submitJob(workload.createSpec());
    awaitEnd(jobId);
    Backup backup = takeBackup();
    recomputeResult(jobId);
    Manifest firstRead = client.readRound(jobId, false).manifest();

    restoreBackup(backup);

    assertThat(client.readRound(jobId, false).manifest()).isEqualTo(firstRead);
  }

  @Test
  @ExpectedToFail("The holders have deleted the blocks that the backup names.")
  void aRecomputedResultIsReadable() {
    String jobId = submitJob(workload.createSpec());
    awaitEnd(jobId);
    Backup backup = takeBackup();
    restartHolders(recomputeResult(jobId));

    restoreBackup(backup);

    workload.checkFinalResult(client.readRound(jobId, false));
  }

  @Test
  @ExpectedToFail("The holders have deleted the blocks that the backup names.")
  void aRecomputedDatasetAcceptsANewJob() {
    importDataset(workload.createSpec());
    Backup backup = takeBackup();
    String jobId = awaitIteration(createStoredSpec(workload));
    List<WorkerSlot> holders = stopHolders(getRecord(jobId).getSource(), jobId, false);
    setSlowdown(1);
    assertCompletesCorrectly(jobId);
    assertThat(findRecomputation()).hasSize(1);
    restartHolders(holders);

    restoreBackup(backup);

    assertCompletesCorrectly(submitJob(createStoredSpec(workload)));
  }

  private Backup takeBackup() {
    simulator.runFor(Duration.ofSeconds(10));
    return cluster.getConsensus().takeBackup();
  }

  /** Returns the stopped holders of the replaced result. */
  private List<WorkerSlot> recomputeResult(String jobId) {
    List<WorkerSlot> holders = stopHolders(getRecord(jobId).getLastRound(), jobId, false);
    // An export that starts before the holders are marked down fails at the replacement.
    simulator.runFor(Duration.ofSeconds(15));
    assertExportCompletes(jobId, directory);
    assertThat(findRecomputation()).hasSize(1);
    return holders;
  }

  private void restartHolders(List<WorkerSlot> holders) {
    holders.forEach(NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(15));
  }

  private void restoreBackup(Backup backup) {
    cluster.listNodes().forEach(NodeSlot::losePower);
    simulator.runFor(Duration.ofSeconds(2));
    cluster.getConsensus().declareRestore(backup);
    cluster.listNodes().forEach(NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(15));
  }
}
