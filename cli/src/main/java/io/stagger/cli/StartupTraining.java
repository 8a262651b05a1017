package io.stagger.cli;

import io.stagger.cli.console.ExitCodes;
import io.stagger.cli.launcher.ClassPreloading;
import io.stagger.cli.launcher.ClusterDirectory;
import io.stagger.cli.launcher.Node;
import io.stagger.cli.launcher.NodeMain;
import io.stagger.cli.launcher.Settings;
import io.stagger.cli.launcher.TemporaryDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * Runs small jobs with every node inside this process, so that the JVM can record the classes for
 * its class data sharing archives. {@code bin/lib/java.sh} starts it.
 */
final class StartupTraining {
  private StartupTraining() {}

  public static void main(String[] arguments) throws IOException {
    ClassPreloading.preloadClient(true);
    try (var files = new TemporaryDirectory("stagger-training-")) {
      Path path = files.getPath();
      ClusterDirectory cluster = ClusterDirectory.createLocal(path, 1);
      cluster.updateMachineSettings(Map.of("workers", "2", "worker-memory", "1g"));
      List<Node> nodes = cluster.listNodes();
      Settings settings = cluster.readSettings();
      try (var _ = NodeMain.startCoordinator(cluster, nodes.get(0), settings);
          var _ = NodeMain.startWorker(cluster, nodes.get(1), settings);
          var _ = NodeMain.startWorker(cluster, nodes.get(2), settings)) {
        String clusterOption = "--cluster=" + path;
        runCommand("generate", "graph", "--edges=2m", "--output=" + path.resolve("graph"));
        runCommand("generate", "points", "--points=10k", "--output=" + path.resolve("points"));
        runCommand("cluster", "wait", clusterOption, "--workers=2", "--timeout=1m");
        runCommand(
            "pagerank",
            clusterOption,
            "--deadline=2m",
            "--input=" + path.resolve("graph"),
            "--output=" + path.resolve("ranks"));
        runCommand(
            "kmeans",
            clusterOption,
            "--deadline=2m",
            "--input=" + path.resolve("points"),
            "--output=" + path.resolve("clusters"),
            "--k=128",
            "--max-rounds=5",
            "--json");
      }
    }
    System.exit(0);
  }

  private static void runCommand(String... arguments) {
    if (Main.runCommand(arguments) != ExitCodes.SUCCESS) {
      throw new IllegalStateException("the command " + List.of(arguments) + " has failed");
    }
  }
}
