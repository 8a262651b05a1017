package io.stagger.coordinator.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.api.StaggerException;
import io.stagger.files.FileOperations;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.FileUtils;

/**
 * A coordinator's locked data directory: the file {@code identity}, the {@link RestoreMarkers}, and
 * one Ratis storage directory and one {@link CommitMarker} for each identity. A damaged log stays
 * in place until its replacement has joined. Thread-safe.
 */
final class RaftDirectory implements Closeable {
  static final String IDENTITY_FILE = "identity";

  private static final String STORAGE_PREFIX = "raft-";
  private static final String MARKER_PREFIX = "committed-";

  private final Path root;
  private final FileChannel lockFile;
  private final RestoreMarkers restoreMarkers;

  RaftDirectory(Path root) throws IOException {
    this.root = Files.createDirectories(root.toAbsolutePath());
    lockFile =
        FileChannel.open(
            root.resolve("coordinator.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lockFile.tryLock() == null) {
      lockFile.close();
      throw StaggerException.invalidInput("another coordinator uses the data directory " + root);
    }
    restoreMarkers = new RestoreMarkers(this.root);
  }

  RestoreMarkers getRestoreMarkers() {
    return restoreMarkers;
  }

  /** Lists the storage directories and commit markers of all identities in {@code directory}. */
  static List<Path> listStorageEntries(Path directory) throws IOException {
    List<Path> entries = new ArrayList<>();
    String pattern = "{%s,%s}*".formatted(STORAGE_PREFIX, MARKER_PREFIX);
    try (DirectoryStream<Path> matches = Files.newDirectoryStream(directory, pattern)) {
      matches.forEach(entries::add);
    }
    return entries;
  }

  Optional<PeerIdentity> readIdentity() throws IOException {
    Path file = root.resolve(IDENTITY_FILE);
    return Files.exists(file)
        ? Optional.of(new PeerIdentity(new String(Files.readAllBytes(file), UTF_8).strip()))
        : Optional.empty();
  }

  synchronized void writeIdentity(PeerIdentity identity) throws IOException {
    checkOpen();
    Files.createDirectories(getStorageDirectory(identity));
    writeIdentityFile(identity);
  }

  private void writeIdentityFile(PeerIdentity identity) throws IOException {
    FileOperations.writeAtomically(
        root.resolve(IDENTITY_FILE), (identity.value() + "\n").getBytes(UTF_8));
    FileOperations.syncPath(root.resolve(".."));
  }

  /** Returns whether {@code identity} has storage here, which a damaged identity does not. */
  boolean hasStorage(PeerIdentity identity) throws IOException {
    try (var entries = Files.list(root)) {
      return entries.anyMatch(
          entry -> entry.getFileName().toString().equals(STORAGE_PREFIX + identity.value()));
    }
  }

  Path getStorageDirectory(PeerIdentity identity) {
    return root.resolve(STORAGE_PREFIX + identity.value());
  }

  Path getLogDirectory(PeerIdentity identity) {
    return getStorageDirectory(identity)
        .resolve(RatisProperties.GROUP_ID.getUuid().toString(), "current");
  }

  CommitMarker openMarker(PeerIdentity identity) {
    return new CommitMarker(getMarkerFile(identity));
  }

  /** The marker is outside the storage directory, so that it outlives that directory's content. */
  private Path getMarkerFile(PeerIdentity identity) {
    return root.resolve(MARKER_PREFIX + identity.value());
  }

  /** Returns the newest committed entry that any identity held, even if its log is damaged. */
  TermIndex readCommittedEntry() throws IOException {
    List<TermIndex> entries = new ArrayList<>(List.of(VoteGuard.EMPTY_LOG));
    try (DirectoryStream<Path> files = Files.newDirectoryStream(root, MARKER_PREFIX + "*")) {
      for (Path file : files) {
        entries.add(new CommitMarker(file).getEntry());
      }
    }
    return Collections.max(entries);
  }

  synchronized void deleteStorageExcept(PeerIdentity identity) throws IOException {
    checkOpen();
    for (Path entry : listStorageEntries(root)) {
      // The member may be writing its marker through a temporary file.
      if (!entry.equals(getStorageDirectory(identity))
          && !entry
              .toString()
              .replaceFirst("\\.tmp$", "")
              .equals(getMarkerFile(identity).toString())) {
        FileUtils.deleteFully(entry);
      }
    }
  }

  /**
   * Moves in the logs of {@code source}, last that of {@code identity}. There must be none here.
   */
  synchronized void moveStorageFrom(RaftDirectory source, PeerIdentity identity)
      throws IOException {
    for (Path entry : listStorageEntries(source.root)) {
      if (!entry.equals(source.getStorageDirectory(identity))) {
        Files.move(entry, root.resolve(entry.getFileName()));
      }
    }
    writeIdentityFile(identity);
    Files.move(source.getStorageDirectory(identity), getStorageDirectory(identity));
    FileOperations.syncPath(root);
  }

  /**
   * Moves every log and marker to a new subdirectory, which is a data directory of its own, and
   * returns it.
   */
  synchronized Path archiveStorage() throws IOException {
    checkOpen();
    Path archive = Files.createTempDirectory(root, "discarded-");
    if (Files.exists(root.resolve(IDENTITY_FILE))) {
      Files.copy(root.resolve(IDENTITY_FILE), archive.resolve(IDENTITY_FILE));
    }
    // After a crash in between, a log without its marker could pass as uncommitted.
    for (String prefix : List.of(STORAGE_PREFIX, MARKER_PREFIX)) {
      try (DirectoryStream<Path> entries = Files.newDirectoryStream(root, prefix + "*")) {
        for (Path entry : entries) {
          Files.move(entry, archive.resolve(entry.getFileName()));
        }
      }
      FileOperations.syncPath(archive);
      FileOperations.syncPath(root);
    }
    return archive;
  }

  /** {@link MemberRecovery} can outlive {@link #close}, when another member may hold the lock. */
  private void checkOpen() throws IOException {
    if (!lockFile.isOpen()) {
      throw new IOException("data directory %s is closed".formatted(root));
    }
  }

  @Override
  public synchronized void close() throws IOException {
    lockFile.close();
  }
}
