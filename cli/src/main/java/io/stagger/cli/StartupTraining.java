package io.stagger.cli;

import io.stagger.cli.console.ExitCodes;
import io.stagger.cli.launcher.ClassPreloading;
import io.stagger.cli.launcher.TemporaryCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Runs both jobs on a temporary cluster, while this JVM and the workers record their classes and
 * method profiles. {@code bin/lib/aot.sh} starts it.
 */
final class StartupTraining {
  private StartupTraining() {}

  /**
   * Takes a directory that holds the inputs, to which it adds {@code worker.conf}, and then the JVM
   * command for {@link ClientTraining}.
   */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    ClassPreloading.preloadCommand();
    ClassPreloading.preloadCluster();
    Path path = Path.of(arguments[0]);
    String recordingOptions = "-XX:AOTMode=record\n-XX:AOTConfiguration=" + path.resolve("%p");
    try (var cluster =
        TemporaryCluster.start(
            1,
            Map.of(
                "workers", "2", "worker-threads", "4", "worker-java-option", recordingOptions))) {
      String clusterOption = "--cluster=" + cluster.getDirectory().path();
      runJobs(path, clusterOption);
      List<String> clientCommand = new ArrayList<>(List.of(arguments).subList(1, arguments.length));
      clientCommand.addAll(List.of(ClientTraining.class.getName(), path.toString(), clusterOption));
      if (new ProcessBuilder(clientCommand).inheritIO().start().waitFor() != 0) {
        throw new IllegalStateException("the command " + clientCommand + " has failed");
      }
      // The first worker also runs the code of the root. It writes its recording on SIGTERM.
      ProcessHandle worker = cluster.getDirectory().listNodes().get(1).findProcess().orElseThrow();
      worker.destroy();
      worker.onExit().join();
      Files.move(path.resolve("pid" + worker.pid()), path.resolve("worker.conf"));
    }
    System.exit(0);
  }

  static void runJobs(Path path, String clusterOption) {
    for (String shape : List.of("web", "hashed")) {
      runCommand(
          "pagerank",
          clusterOption,
          "--deadline=2m",
          "--input=" + path.resolve(shape),
          "--output=" + path.resolve("ranks"),
          "--overwrite");
    }
    runCommand(
        "kmeans",
        clusterOption,
        "--deadline=2m",
        "--input=" + path.resolve("points"),
        "--output=" + path.resolve("clusters"),
        "--k=512",
        "--max-rounds=8",
        "--json");
  }

  static void runCommand(String... arguments) {
    if (Main.runCommand(arguments) != ExitCodes.SUCCESS) {
      throw new IllegalStateException("the command " + List.of(arguments) + " has failed");
    }
  }
}
