package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.core.OutputQuery;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.formats.output.ExportOptions;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.testing.simulator.SimulatedConsensus.Backup;
import io.stagger.transport.proto.ExportSpec;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.PublishedOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Outputs on the workers that a restored backup lacks. */
class RestoredCatalogScenarioTest extends RestoreScenario {
  private MachineLocalDirectory disks;

  @BeforeEach
  void createFourHosts(@TempDir Path root) throws IOException {
    createCluster(4, 4, 1L << 32);
    disks = new MachineLocalDirectory(root, cluster);
  }

  @Test
  void aLookupFailsUntilHostsWithALaterOutputReportIfNoRunningWorkerSawIt() throws IOException {
    startWorkers(0, 1, 2, 3);
    exportOnWorkers(true, 0, 1);
    cluster.listWorkers().forEach(NodeSlot::losePower);
    Backup backup = cluster.getConsensus().takeBackup();
    exportOnWorkers(true, 2, 3);

    declareRestore(backup, 0, 1);
    assertLookupNames("worker-2, worker-3");

    startWorkers(2, 3);
    assertThat(findOutput().getGeneration()).isEqualTo(readGeneration(3));
    assertThat(findOutput().getIsReplaced()).isFalse();
  }

  @Test
  void aLookupWaitsForHostsThatTheBackupLacks() throws IOException {
    exportOnWorkers(true, 0, 1);
    Backup backup = cluster.getConsensus().takeBackup();
    startWorkers(2, 3);
    exportOnWorkers(true, 2, 3);

    declareRestore(backup, 0, 1);
    assertLookupNames("host-");
    removeWorker("host-2");
    assertLookupNames("(host-3)");

    startWorkers(3);
    assertThat(findOutput().getGeneration()).isEqualTo(readGeneration(3));
  }

  @Test
  void aHostThatCannotReadItsOutputHasNotReported() throws IOException {
    exportOnWorkers(true, 0, 1, 2, 3);
    Backup backup = cluster.getConsensus().takeBackup();
    exportOnWorkers(true, 2, 3);
    long generation = readGeneration(3);
    for (int host = 2; host < 4; host++) {
      Path file = disks.mountHost("host-" + host).resolve("out/_GENERATION");
      // Invalid UTF-8 makes the read throw an IOException.
      Files.write(file, new byte[] {-1});
    }

    declareRestore(backup, 0, 1, 2, 3);
    assertLookupNames("worker-2, worker-3");

    for (int host = 2; host < 4; host++) {
      Path file = disks.mountHost("host-" + host).resolve("out/_GENERATION");
      Files.writeString(file, generation + "\n");
    }
    simulator.runFor(Duration.ofSeconds(15));
    assertThat(findOutput().getGeneration()).isEqualTo(generation);
  }

  @Test
  void anExportWithoutOverwriteReplacesNoOutputThatTheBackupLacks() throws IOException {
    startWorkers(0, 1, 2, 3);
    Backup backup = cluster.getConsensus().takeBackup();
    exportOnWorkers(true, 2, 3);
    long generation = readGeneration(3);
    declareRestore(backup, 0, 1);

    String exportId = submitExport(false);
    simulator.runFor(Duration.ofSeconds(20));
    startWorkers(2, 3);

    assertThat(awaitEnd(exportId).getFailure().getMessage()).contains("--overwrite");
    assertThat(findOutput().getGeneration()).isEqualTo(generation);
  }

  @Test
  void anExportIsRefusedUntilTheUnreportedWorkersAreRemoved() throws IOException {
    startWorkers(0, 1, 2, 3);
    Backup backup = cluster.getConsensus().takeBackup();
    exportOnWorkers(true, 2, 3);
    declareRestore(backup, 0, 1);

    assertThat(awaitEnd(submitExport(true)).getFailure().getMessage())
        .contains("worker-2, worker-3", "cluster remove");
    assertThat(disks.mountHost("host-0").resolve("out")).doesNotExist();

    removeWorker("worker-2");
    removeWorker("worker-3");
    exportOnWorkers(true, 0, 1);
    assertThat(findOutput().getGeneration()).isEqualTo(readGeneration(0));
  }

  /** The workers that report first have an older position, which is below that generation. */
  @Test
  void aHigherGenerationFromAFasterClockNeverPassesAsTheLatestOutput() throws IOException {
    startWorkers(0, 1, 2, 3);
    Backup backup = cluster.getConsensus().takeBackup();
    awaitEnd(submitJob(workload.createSpec()));
    cluster.listNodes().forEach(NodeSlot::losePower);
    for (var coordinator : cluster.listCoordinators()) {
      coordinator.startIfStopped();
      coordinator.getProcess().setClockOffset(Duration.ofHours(1));
    }
    exportOnWorkers(true, 2, 3);
    declareRestore(backup, 0, 1);
    long lostGeneration = readGeneration(3);

    String exportId = submitExport(true);
    simulator.runFor(Duration.ofSeconds(20));
    assertThat(disks.mountHost("host-0").resolve("out")).doesNotExist();
    startWorkers(2, 3);

    assertThat(awaitEnd(exportId).getFailure().getMessage()).contains("export again");
    assertThat(findOutput().getGeneration()).isEqualTo(lostGeneration);
    exportOnWorkers(true, 0, 1);
    assertThat(findOutput().getIsReplaced()).isFalse();
    assertThat(readGeneration(0))
        .isEqualTo(findOutput().getGeneration())
        .isGreaterThan(lostGeneration);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOutputSurvivesABackupFromAnyStepOfItsExport(boolean overwrites) throws IOException {
    String exportId = exportOnWorkers(overwrites, 0, 1, 2, 3);
    long generation = readGeneration(0);
    Backup latest = cluster.getConsensus().takeBackup();
    List<LogEntry> entries = latest.entries().stream().map(LogInvariants::parseEntry).toList();
    int endIndex = entries.size() - 1;
    while (!entries.get(endIndex).getEndJob().getJobId().equals(exportId)) {
      endIndex--;
    }

    do {
      declareRestore(new Backup(latest.entries().subList(0, endIndex), latest.term()), 0, 1, 2, 3);

      if (entries.subList(0, endIndex).stream()
          .anyMatch(entry -> entry.getCommit().getRequest().getManifest().getConfirmsOutput())) {
        assertThat(awaitEnd(exportId).getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
      } else {
        assertThat(awaitEnd(exportId).getFailure().getMessage()).contains("rolled back");
      }
      assertThat(findOutput().getGeneration()).isEqualTo(generation);
      for (int host = 0; host < 4; host++) {
        assertThat(readGeneration(host)).isEqualTo(generation);
      }
    } while (!entries.get(--endIndex).hasSubmitJob());
  }

  @Test
  void aHostReportsACopyOfALaterOutput() throws IOException {
    exportOnWorkers(true, 0, 1, 2, 3);
    Backup backup = cluster.getConsensus().takeBackup();
    exportOnWorkers(true, 0, 1, 2, 3);
    for (int host = 0; host < 4; host++) {
      Files.writeString(disks.mountHost("host-" + host).resolve("out/_INODE"), "0\n");
    }

    declareRestore(backup, 0, 1, 2, 3);

    assertThat(findOutput().getGeneration()).isEqualTo(readGeneration(0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeletionAfterTheBackupStays(boolean isReplacedFirst, @TempDir Path data)
      throws IOException {
    storeAppliedRecords(data);
    exportOnWorkers(true, 0, 1, 2, 3);
    Backup backup = cluster.getConsensus().takeBackup();
    if (isReplacedFirst) {
      exportOnWorkers(true, 0, 1, 2, 3);
    }
    long generation = readGeneration(0);
    client.call(service -> service.deleteOutput(disks.getPath() + "/out", generation));
    simulator.runFor(Duration.ofSeconds(2));

    declareRestore(backup, 0, 1, 2, 3);

    assertThat(findOutput().getIsDeleted()).isTrue();
    assertThat(findOutput().getGeneration()).isEqualTo(generation);
  }

  @Test
  @ExpectedToFail("every remaining disk equals that of a run without the deletion")
  void aDeletionStaysAlthoughEveryWorkerThatSawItIsLost(@TempDir Path data) throws IOException {
    storeAppliedRecords(data);
    exportOnWorkers(true, 0, 1, 2, 3);
    Backup backup = cluster.getConsensus().takeBackup();
    long generation = readGeneration(0);
    restartWithWorkers(2, 3);
    client.call(service -> service.deleteOutput(disks.getPath() + "/out", generation));

    declareRestore(backup, 0, 1);
    removeWorker("worker-2");
    removeWorker("worker-3");

    assertThat(findOutput().getIsDeleted()).isTrue();
  }

  @Test
  void aLaterOutputReplacesTheRecordAlthoughItsHostsAreRemoved(@TempDir Path data)
      throws IOException {
    storeAppliedRecords(data);
    startWorkers(0, 1, 2, 3);
    exportOnWorkers(true, 2, 3);
    Backup backup = cluster.getConsensus().takeBackup();
    exportOnWorkers(true, 2, 3);
    startWorkers(0, 1);

    declareRestore(backup, 0, 1);
    removeWorker("worker-2");
    removeWorker("worker-3");

    assertThat(findOutput().getGeneration()).isEqualTo(readGeneration(3));
  }

  @Test
  void aRunningWorkerAppliesADeletionAlthoughTheLeadersClockIsBehind() throws IOException {
    // The files' times are not simulated.
    cluster.listCoordinators().forEach(NodeSlot::startIfStopped);
    cluster
        .listCoordinators()
        .forEach(node -> node.getProcess().setClockOffset(Duration.ofDays(-20 * 365)));
    exportOnWorkers(true, 0, 1, 2, 3);
    long generation = readGeneration(0);

    client.call(service -> service.deleteOutput(disks.getPath() + "/out", generation));
    simulator.runFor(Duration.ofSeconds(2));

    assertThat(disks.mountHost("host-0").resolve("out")).doesNotExist();
  }

  private void storeAppliedRecords(Path data) throws IOException {
    for (var worker : cluster.listWorkers()) {
      worker.setDataDirectory(Files.createDirectory(data.resolve(worker.getHost())));
    }
  }

  private String exportOnWorkers(boolean overwrites, int... workerIndexes) {
    restartWithWorkers(workerIndexes);
    String exportId = submitExport(overwrites);
    assertThat(awaitEnd(exportId).getFailure().getMessage()).isEmpty();
    simulator.runFor(Duration.ofSeconds(2));
    return exportId;
  }

  private String submitExport(boolean overwrites) {
    String sourceJobId = awaitEnd(submitJob(workload.createSpec())).getId();
    ExportSpec.Builder export =
        ExportSpec.newBuilder()
            .setLocation(disks.getPath() + "/out")
            .setSourceJobId(sourceJobId)
            .putOptions(ExportOptions.ON_WORKERS, "true")
            .putOptions(ExportOptions.OVERWRITE, Boolean.toString(overwrites))
            .putOptions(
                ExportOptions.JOB_JSON,
                "{\"id\": \"%s\", \"globalRounds\": 1}".formatted(sourceJobId));
    return submitJob(JobSpec.newBuilder().setExport(export));
  }

  private OutputQuery createQuery() {
    return new OutputQuery.ByPath(List.of(disks.getPath() + "/out"), false, false);
  }

  private PublishedOutput findOutput() {
    return client.call(service -> service.listOutputs(createQuery())).getFirst().output();
  }

  private void assertLookupNames(String names) {
    assertRequestFails(service -> service.listOutputs(createQuery()), names);
  }

  private long readGeneration(int host) throws IOException {
    return Long.parseLong(
        Files.readString(disks.mountHost("host-" + host).resolve("out/_GENERATION")).strip());
  }
}
