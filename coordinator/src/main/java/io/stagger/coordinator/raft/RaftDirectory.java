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
import java.util.Optional;
import org.apache.ratis.util.FileUtils;

/**
 * A coordinator's locked data directory: the file {@code identity}, and one Ratis storage directory
 * for each identity. A damaged log stays in place until its replacement has joined. Thread-safe.
 */
final class RaftDirectory implements Closeable {
  private static final String STORAGE_PREFIX = "raft-";

  private final Path root;
  private final FileChannel lockFile;

  RaftDirectory(Path root) throws IOException {
    this.root = Files.createDirectories(root.toAbsolutePath());
    lockFile =
        FileChannel.open(
            root.resolve("coordinator.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lockFile.tryLock() == null) {
      lockFile.close();
      throw StaggerException.invalidInput("another coordinator uses the data directory " + root);
    }
  }

  Optional<PeerIdentity> readIdentity() throws IOException {
    Path file = root.resolve("identity");
    return Files.exists(file)
        ? Optional.of(new PeerIdentity(new String(Files.readAllBytes(file), UTF_8).strip()))
        : Optional.empty();
  }

  synchronized void writeIdentity(PeerIdentity identity) throws IOException {
    checkOpen();
    Files.createDirectories(getStorageDirectory(identity));
    FileOperations.writeAtomically(
        root.resolve("identity"), (identity.value() + "\n").getBytes(UTF_8));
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

  synchronized void deleteStorageExcept(PeerIdentity identity) throws IOException {
    checkOpen();
    try (DirectoryStream<Path> directories = Files.newDirectoryStream(root, STORAGE_PREFIX + "*")) {
      for (Path directory : directories) {
        if (!directory.equals(getStorageDirectory(identity))) {
          FileUtils.deleteFully(directory);
        }
      }
    }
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
