package io.stagger.testing.simulator;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A path with other content on each simulated host. A rename mounts the running host's copy. */
final class MachineLocalDirectory {
  private final Path root;
  private String mountedHost = "none";

  MachineLocalDirectory(Path root, SimulatedCluster cluster) throws IOException {
    this.root = root;
    Files.createDirectory(getPath());
    cluster.setTaskListener(this::mountHost);
    cluster.addLocalDirectory(getPath().toString());
  }

  Path getPath() {
    return root.resolve("mounted");
  }

  Path mountHost(String host) {
    try {
      if (!host.equals(mountedHost)) {
        Files.move(getPath(), root.resolve(mountedHost));
        Files.move(Files.createDirectories(root.resolve(host)), getPath());
        mountedHost = host;
      }
      return getPath();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
