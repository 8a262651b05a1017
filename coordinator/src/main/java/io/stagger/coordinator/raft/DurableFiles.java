package io.stagger.coordinator.raft;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;

/** File operations that survive a power loss. */
final class DurableFiles {
  private DurableFiles() {}

  /** Syncs a file or a directory. */
  static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  static void writeAtomically(Path file, byte[] content) throws IOException {
    Path temporaryFile = Files.write(file.resolveSibling(file.getFileName() + ".tmp"), content);
    sync(temporaryFile);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    sync(Objects.requireNonNull(file.toAbsolutePath().getParent()));
  }
}
