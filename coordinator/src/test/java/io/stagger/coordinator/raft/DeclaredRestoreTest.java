package io.stagger.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeclaredRestoreTest {
  private static final String MARKER_PATTERN = "restored-.*";

  @TempDir Path root;
  @AutoClose RaftCluster cluster;

  @Test
  void theMarkerOutlivesRestartsUntilItsIdIsCommitted() throws IOException {
    restoreBackup(backUpSoleMember(), 0);
    cluster.startAll();
    cluster.commitEntry("unrelated");
    cluster.stopAll();
    cluster.startAll();
    cluster.waitUntilAllHold("first", "unrelated");

    Set<Long> ids = cluster.getMember(0).log.listDeclaredRestores();
    assertThat(ids).hasSize(1);
    ids.forEach(id -> cluster.commitEntry(RaftCluster.RESTORE_PREFIX + id));

    RaftCluster.waitUntil(() -> cluster.listFiles(0, MARKER_PATTERN).isEmpty());
  }

  @Test
  void theDiscardedLogCanBeRestored() throws IOException {
    Path discarded =
        new MetadataBackup(backUpSoleMember()).restoreTo(cluster.getDirectory(0)).orElseThrow();

    restoreBackup(discarded, 0);

    cluster.startAll();
    cluster.waitUntilAllHold("first", "second");
  }

  @Test
  void aBackupIsRestoredWithoutADataDirectory() throws IOException {
    Path backup = backUpSoleMember();
    cluster.wipeDisk(0);

    assertThat(new MetadataBackup(backup).restoreTo(cluster.getDirectory(0))).isEmpty();

    cluster.startAll();
    cluster.waitUntilAllHold("first");
  }

  /** An object store keeps no empty directory. */
  @Test
  void aBackupIsRestoredWithoutItsEmptySnapshotDirectory() throws IOException {
    Path backup = backUpSoleMember();
    Path snapshots = cluster.listFiles(0, "sm").getFirst();
    Files.delete(backup.resolve(cluster.getDirectory(0).relativize(snapshots)));

    restoreBackup(backup, 0);

    cluster.startAll();
    cluster.waitUntilAllHold("first");
  }

  @Test
  void aDamagedOrMisplacedBackupChangesNothing() throws IOException {
    Path backup = backUpSoleMember();
    List<Path> files = cluster.listFiles(0, ".*");
    Path segment = cluster.listFiles(0, "log_.*").getFirst();
    Files.write(backup.resolve(cluster.getDirectory(0).relativize(segment)), new byte[0]);

    assertThatThrownBy(() -> restoreBackup(backup, 0)).hasMessageContaining("is damaged");
    assertThatThrownBy(() -> restoreBackup(root, 0)).hasMessageContaining("is not a copy of");
    assertThatThrownBy(() -> restoreBackup(cluster.getDirectory(0), 0))
        .hasMessageContaining("overlaps the data directory");
    Path identityOnly = Files.createDirectory(root.resolve("identity-only"));
    Files.copy(backup.resolve("identity"), identityOnly.resolve("identity"));
    assertThatThrownBy(() -> restoreBackup(identityOnly, 0)).hasMessageContaining("is incomplete");

    assertThat(cluster.listFiles(0, ".*")).isEqualTo(files);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackupWithDamagedOrMissingSnapshotsIsRefused(boolean isMissing) throws IOException {
    cluster = new RaftCluster(root, 1);
    for (int index = 0; index < 3 * RaftCluster.SNAPSHOT_INTERVAL; index++) {
      cluster.commitEntry("entry-" + index + " ".repeat(1 << 18));
    }
    RaftCluster.waitUntil(() -> cluster.listFiles(0, "log_0-.*").isEmpty());
    cluster.stopAll();
    for (Path snapshot : cluster.listFiles(0, "snapshot\\.\\d+_\\d+")) {
      Files.write(snapshot, new byte[1]);
      if (isMissing) {
        Files.delete(snapshot);
      }
    }
    Path backup = cluster.copyDisk(0);

    assertThatThrownBy(() -> restoreBackup(backup, 0)).hasMessageContaining("is damaged");
  }

  /** Its log is newer than the backup, but may still lack committed entries. */
  @Test
  void aRunningMemberThatWasNotRestoredKnowsTheMarkersWhenItLeads() throws IOException {
    cluster = new RaftCluster(root, 3);
    cluster.commitEntry("first");
    cluster.waitUntilAllHold("first");
    List<Path> backups = List.of(cluster.copyDisk(0), cluster.copyDisk(1));
    cluster.commitEntry("second");
    cluster.waitUntilAllHold("first", "second");
    cluster.stopMember(0);
    cluster.stopMember(1);
    RaftCluster.waitUntil(() -> cluster.findLeader().isEmpty());

    for (int index = 0; index < 2; index++) {
      restoreBackup(backups.get(index), index);
      cluster.startMember(index);
    }

    assertThat(cluster.waitForLeader()).isEqualTo(2);
    assertThat(cluster.getMember(2).log.listDeclaredRestores()).isNotEmpty();
  }

  /** Returns a backup that lacks the entry "second", and leaves the member stopped. */
  private Path backUpSoleMember() throws IOException {
    cluster = new RaftCluster(root, 1);
    cluster.commitEntry("first");
    cluster.stopAll();
    Path backup = cluster.copyDisk(0);
    cluster.startAll();
    cluster.commitEntry("second");
    cluster.stopAll();
    return backup;
  }

  private void restoreBackup(Path backup, int index) throws IOException {
    new MetadataBackup(backup).restoreTo(cluster.getDirectory(index));
  }
}
