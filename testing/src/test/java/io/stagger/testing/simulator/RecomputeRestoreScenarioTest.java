package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.metadata.ReplacementTable;
import io.stagger.coordinator.proto.ReplacementRecord;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.testing.simulator.SimulatedConsensus.Backup;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.Manifest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A recomputation lies between a backup and its restore, and no disk is lost. */
class RecomputeRestoreScenarioTest extends RecomputeScenario {
  @TempDir Path directory;

  @BeforeEach
  void startWorkers() {
    startCluster(WORKER_COUNT, LARGE_MEMORY_BYTES);
  }

  @Test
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
  void aDeletedRecomputedResultDoesNotReturnWithItsFirstValues() {
    String jobId = submitJob(workload.createSpec());
    awaitEnd(jobId);
    Backup backup = takeBackup();
    Manifest replaced = getRecord(jobId).getLastRound();
    recomputeResult(jobId);
    client.call(service -> service.deleteJob(jobId));
    simulator.runFor(Duration.ofSeconds(30));

    restoreBackup(backup);

    assertThat(getRecord(jobId).getLastRound()).isNotEqualTo(replaced);
  }

  @Test
  void aJobThatCompletesAfterTheRestoreKeepsItsOwnResult() {
    String jobId = awaitIteration(workload.createSpec());
    Backup backup = cluster.getConsensus().takeBackup();
    setSlowdown(1);
    awaitEnd(jobId);
    recomputeResult(jobId);
    restoreBackup(backup);
    awaitEnd(jobId);
    Manifest result = getRecord(jobId).getLastRound();

    cluster.listWorkers().forEach(NodeSlot::losePower);
    restartHolders(cluster.listWorkers());

    assertThat(client.readRound(jobId, false).manifest()).isEqualTo(result);
  }

  @Test
  void aRecomputedResultIsReadable() {
    String jobId = submitJob(workload.createSpec());
    awaitEnd(jobId);
    Backup backup = takeBackup();
    restartHolders(recomputeResult(jobId));

    restoreBackup(backup);

    workload.checkFinalResult(client.readRound(jobId, false));
  }

  @Test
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

  @Test
  void aReplacedResultIsNotServedWhileItsReplacementCanBeOnUnreportedWorkers() {
    String jobId = submitJob(workload.createSpec());
    awaitEnd(jobId);
    Backup backup = takeBackup();
    Manifest replaced = getRecord(jobId).getLastRound();
    recomputeResult(jobId);
    Manifest firstRead = client.readRound(jobId, false).manifest();
    Set<String> hosts = listHolderHosts(getReplacement().getPinned()).getFirst();

    restoreBackup(backup, worker -> !hosts.contains(worker.getHost()));
    String exportId = submitExport(jobId, directory.resolve("second").toString());
    simulator.runFor(Duration.ofSeconds(10));

    assertThat(getRecord(jobId).getLastRound()).isEqualTo(replaced);
    assertThat(getJob(exportId).getWaitReason()).startsWith("a recomputed result of");
    restartHolders(cluster.listWorkers());
    assertThat(client.readRound(jobId, false).manifest()).isEqualTo(firstRead);
  }

  @Test
  void theManifestBlockHasTheCopiesAndTheLifetimeOfItsResult() {
    String jobId = submitJob(workload.createSpec());
    awaitEnd(jobId);
    List<WorkerSlot> holders = recomputeResult(jobId);
    BlockId block = ReplacementTable.getManifestBlock(getReplacement()).getId();
    simulator.runFor(Duration.ofSeconds(10));
    assertThat(cluster.findLeader().getState().getBlocks().listLiveHolders(block)).hasSize(3);
    restartHolders(holders);

    client.call(service -> service.deleteJob(jobId));

    assertThat(cluster.findLeader().getState().selectGarbage(List.of(block))).hasSize(1);
  }

  private ReplacementRecord getReplacement() {
    return cluster.findLeader().getState().getReplacements().listRecords().getFirst();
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
    restoreBackup(backup, _ -> true);
  }

  private void restoreBackup(Backup backup, Predicate<WorkerSlot> isStarted) {
    cluster.listNodes().forEach(NodeSlot::losePower);
    simulator.runFor(Duration.ofSeconds(2));
    cluster.getConsensus().declareRestore(backup);
    cluster.listNodes().stream()
        .filter(node -> !(node instanceof WorkerSlot worker) || isStarted.test(worker))
        .forEach(NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofSeconds(15));
  }
}
