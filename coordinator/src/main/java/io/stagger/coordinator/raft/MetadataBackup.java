package io.stagger.coordinator.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.api.StaggerException;
import io.stagger.files.FileOperations;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A copy of a stopped coordinator's data directory, from any release. */
public final class MetadataBackup {
  private static final String STAGING_NAME = "partial-restore";

  private final Path path;
  private final PeerIdentity identity;

  /** Throws {@code INVALID_INPUT} if {@code path} is no data directory. */
  public MetadataBackup(Path path) throws IOException {
    Path identityFile = path.resolve(RaftDirectory.IDENTITY_FILE);
    if (!Files.isRegularFile(identityFile)) {
      throw StaggerException.invalidInput(
          "backup %s is not a copy of a coordinator's data directory: it has no readable file '%s'"
              .formatted(path, RaftDirectory.IDENTITY_FILE));
    }
    this.path = path.toRealPath();
    identity = new PeerIdentity(new String(Files.readAllBytes(identityFile), UTF_8).strip());
  }

  /** Returns the id of the coordinator whose data this is. */
  public String getNodeId() {
    return identity.getNodeId();
  }

  /**
   * Replaces the log in {@code dataDirectory} by this backup's, and declares the restore. Returns
   * the subdirectory to which it has moved an earlier log. After an interruption, the directory
   * holds the earlier log, no log, or the backup's log with the declaration.
   */
  public Optional<Path> restoreTo(Path dataDirectory) throws IOException {
    FileOperations.createPrivateDirectories(dataDirectory);
    Path root = dataDirectory.toRealPath();
    Path staging = root.resolve(STAGING_NAME);
    if (root.startsWith(path) || path.startsWith(staging)) {
      throw StaggerException.invalidInput(
          "backup %s overlaps the data directory %s; move the backup elsewhere"
              .formatted(path, root));
    }
    try (var directory = new RaftDirectory(root)) {
      FileOperations.deleteTree(staging);
      try (var copy = new RaftDirectory(staging)) {
        copyValidLog(copy, staging);
        directory.getRestoreMarkers().createMarker();
        Optional<Path> archive =
            RaftDirectory.listStorageEntries(root).isEmpty()
                ? Optional.empty()
                : Optional.of(directory.archiveStorage());
        directory.moveStorageFrom(copy, identity);
        return archive;
      } finally {
        FileOperations.deleteTree(staging);
      }
    }
  }

  private void copyValidLog(RaftDirectory copy, Path staging) throws IOException {
    for (Path entry : RaftDirectory.listStorageEntries(path)) {
      try (Stream<Path> tree = Files.walk(entry, FileVisitOption.FOLLOW_LINKS)) {
        List<Path> files = tree.toList();
        for (Path file : files) {
          Path target = staging.resolve(path.relativize(file));
          // Unlike Files.copy of a path, these do not keep the permissions of a read-only backup.
          if (Files.isDirectory(file)) {
            Files.createDirectory(target);
          } else {
            try (var content = Files.newInputStream(file)) {
              Files.copy(content, target);
            }
          }
        }
        for (Path file : files) {
          FileOperations.syncPath(staging.resolve(path.relativize(file)));
        }
      }
    }
    Path logDirectory = copy.getLogDirectory(identity);
    if (!copy.hasStorage(identity) || Files.notExists(logDirectory.resolve("raft-meta"))) {
      throw StaggerException.invalidInput(
          "backup %s is incomplete: it has no log of %s".formatted(path, identity.value()));
    }
    // An object store keeps no empty directory.
    Files.createDirectories(logDirectory.resolveSibling("sm"));
    try {
      var validator = new LogValidator(logDirectory, copy.openMarker(identity).getEntry());
      validator.recoverLog();
      validator.checkSnapshot();
    } catch (UnreadableLogException e) {
      throw StaggerException.invalidInput(
          "backup %s is damaged: %s"
              .formatted(
                  path,
                  String.valueOf(e.getMessage()).replace(staging.toString(), path.toString())));
    }
  }
}
