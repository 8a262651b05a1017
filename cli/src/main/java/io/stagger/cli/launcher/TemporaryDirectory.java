package io.stagger.cli.launcher;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** A directory under {@code TMPDIR} that is deleted on close, or when a signal ends the process. */
public final class TemporaryDirectory implements AutoCloseable {
  private final Path path;
  private final ShutdownHook hook;
  private volatile AutoCloseable writer = () -> {};

  public TemporaryDirectory(String prefix) throws IOException {
    path = Files.createTempDirectory(prefix);
    hook = new ShutdownHook(this::deleteFiles);
  }

  public Path getPath() {
    return path;
  }

  /** Registers the action that stops whatever writes to the directory. */
  void runBeforeDeletion(AutoCloseable writer) {
    this.writer = writer;
  }

  @Override
  public void close() {
    deleteFiles();

    hook.close();
  }

  private synchronized void deleteFiles() {
    if (!Files.exists(path)) {
      return;
    }
    try {
      writer.close();

      try (Stream<Path> files = Files.walk(path)) {
        for (Path file : files.toList().reversed()) {
          Files.delete(file);
        }
      }
    } catch (Exception e) {
      System.err.println("stagger: cannot delete " + path + ": " + e);
    }
  }
}
