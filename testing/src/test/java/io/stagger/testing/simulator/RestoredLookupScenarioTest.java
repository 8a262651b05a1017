package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.ErrorCode;
import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.coordinator.proto.Snapshot;
import io.stagger.testing.simulator.SimulatedConsensus.Backup;
import io.stagger.transport.proto.PublishedOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lookup follows the restore of a backup that has only the first export to {@code out}. */
class RestoredLookupScenarioTest extends OutputScenario {
  private Backup backup;
  private long firstGeneration;

  @BeforeEach
  void createBackup(@TempDir Path root) throws IOException {
    startHosts(4, 4, root);
    firstGeneration = exportCentroids("out");
    backup = cluster.getConsensus().takeBackup();
  }

  @Test
  void aReportedOverwriteOutdatesTheRecordedGeneration() throws IOException {
    restartOnly(0, 1, 2, 3);
    restartOnly(2, 3);
    long lostGeneration = exportCentroids("out");
    restoreBackup(backup, 0, 1, 2, 3);
    restartOnly(0, 1);

    assertLacksCentroids("out", lostGeneration);
    Snapshot snapshot = cluster.findLeader().getState().toSnapshot();
    assertThat(ClusterState.fromSnapshot(snapshot).toSnapshot()).isEqualTo(snapshot);

    exportCentroids("out");
    assertReadsLastCentroids("out");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReportedDownloadOutdatesTheGeneration(boolean isExportLost) throws IOException {
    restartOnly(0, 1, 2, 3);
    long generation = isExportLost ? exportCentroids("out") : firstGeneration;
    replaceByDownload(3, "out");
    restoreBackup(backup, 0, 1, 2, 3);
    restartOnly(0, 1, 2);

    assertLacksCentroids("out", generation);
  }

  @Test
  void aReportedDownloadOfTheSameJobIsNotNeeded() throws IOException {
    restartOnly(0, 1, 2, 3);
    String jobId = findRecord("out").orElseThrow().getSourceJobId();
    replaceByDownload(3, "out");
    Path jobFile = getPath(3, "out/job.json");
    Files.writeString(jobFile, Files.readString(jobFile).replace("job-other", jobId));
    restoreBackup(backup, 0, 1, 2, 3);
    restartOnly(0, 1);

    assertReadsLastCentroids("out");
  }

  @Test
  void aReportedNightIsFoundWhileItsHostsAreDownOrLackIt() throws IOException {
    restartOnly(2, 3);
    long generation = exportCentroids("later");
    restoreBackup(backup, 0, 1, 2, 3);

    restartOnly(0, 1);
    assertLacksCentroids("later", generation);
    movePath(2, "later", "deleted");
    restartOnly(0, 1, 2);
    assertLacksCentroids("later", generation);
  }

  @Test
  void aLookupNamesUnreportedHostsUntilAllAreRemoved() throws IOException {
    restartOnly(0, 1, 2, 3);
    restartOnly(2, 3);
    exportCentroids("later");
    restoreBackup(backup, 0, 1);
    assertRefuses("later", "worker-2, worker-3");

    removeWorkers(2);
    assertRefuses("out", "(worker-3)");

    removeWorkers(3);
    assertThat(findRecord("later")).isEmpty();
    assertThat(findRecord("out").orElseThrow().getGeneration()).isEqualTo(firstGeneration);
  }

  @Test
  void aSingleUnreportedHostRefusesALookup() {
    restartOnly(0, 1, 2, 3);
    restoreBackup(backup, 0, 1, 2);

    assertRefuses("later", "(worker-3)");
  }

  @Test
  void unreportedHostsRefuseALookupOfAMissingOutputUntilTheyAreRemoved() throws IOException {
    restartOnly(0, 1, 2, 3);
    restoreBackup(backup, 0, 1);
    assertRefuses("missing", "worker-2, worker-3");

    removeWorkers(2, 3);
    assertThat(findRecord("missing")).isEmpty();
    exportCentroids("out");
    assertReadsLastCentroids("out");
  }

  private void assertLacksCentroids(String name, long generation) {
    PublishedOutput record = findRecord(name).orElseThrow();
    assertThat(record.getGeneration()).isEqualTo(generation);
    assertThat(record.hasCentroids()).isFalse();
  }

  private void assertRefuses(String name, String workers) {
    assertThatThrownBy(() -> findRecord(name))
        .hasFieldOrPropertyWithValue("code", ErrorCode.REFUSED)
        .hasMessageContaining(workers);
  }
}
