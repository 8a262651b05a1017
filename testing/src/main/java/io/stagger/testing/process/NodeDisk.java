package io.stagger.testing.process;

import io.stagger.cli.launcher.Node;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Damages a node's data directory. Except for {@link #fillDisk}, the node must be down. */
public record NodeDisk(Node node) {
  public void saveBackup() throws IOException {
    runScript("rm -rf backup; cp -a data backup");
  }

  public void restoreBackup() throws IOException {
    deleteFiles();
    runScript("cp -a backup/. data");
  }

  public void deleteFiles() throws IOException {
    runScript("find data -mindepth 1 -delete");
  }

  /** Inverts one byte of, or truncates, about half of the files. */
  public void corruptFiles(RandomGenerator random) throws IOException {
    try (Stream<Path> paths = Files.walk(node.getDataDirectory())) {
      for (Path path : paths.filter(Files::isRegularFile).sorted().toList()) {
        if (Files.size(path) > 0 && random.nextBoolean()) {
          corruptFile(path, random);
        }
      }
    }
  }

  public boolean hasOwnFileSystem() throws IOException {
    return !Files.getAttribute(node.getDataDirectory(), "unix:dev")
        .equals(Files.getAttribute(node.directory(), "unix:dev"));
  }

  /** Moves the data directory to a file system that is small enough to fill. */
  public void mountOwnFileSystem() throws IOException {
    VirtualNetwork.checkIsolated();
    saveBackup();
    runScript("mount -t tmpfs -o size=512m stagger data");
    restoreBackup();
  }

  /** Takes all free space, so that writes fail with ENOSPC until the result is closed. */
  public Closeable fillDisk() throws IOException {
    if (!hasOwnFileSystem()) {
      throw new IllegalStateException(node.getDataDirectory() + " is not a file system of its own");
    }
    runScript("LC_ALL=C cat /dev/zero 2>&1 >data/filler | grep 'No space left'");
    return () -> Files.delete(node.getDataDirectory().resolve("filler"));
  }

  void unmountOwnFileSystem() throws IOException {
    if (hasOwnFileSystem()) {
      saveBackup();
      runScript("umount data");
      restoreBackup();
    }
  }

  private static void corruptFile(Path path, RandomGenerator random) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      // Log-uniform, because most of a Raft segment is preallocated and unused.
      long offset = (long) Math.pow((double) file.length(), random.nextDouble()) - 1;
      if (random.nextInt(4) == 0) {
        file.setLength(offset);
      } else {
        file.seek(offset);
        int value = file.read();
        file.seek(offset);
        file.write(~value);
      }
    }
  }

  private void runScript(String script) throws IOException {
    Shell.runScript("cd \"$1\"; " + script, node.directory());
  }
}
