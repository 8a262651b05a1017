package io.stagger.cli.cluster;

import io.stagger.api.StaggerException;
import io.stagger.cli.console.ClusterCommand;
import io.stagger.cli.console.ExitCodes;
import io.stagger.cli.console.NamedOptions;
import io.stagger.cli.launcher.ClusterDirectory;
import io.stagger.cli.launcher.Node;
import io.stagger.cli.launcher.NodeLauncher;
import io.stagger.cli.launcher.Settings;
import io.stagger.cli.launcher.ShutdownHook;
import io.stagger.client.StaggerClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "start",
    description = {
      "Start this machine's nodes that are down.",
      "A new directory becomes a local cluster. Options are stored for later starts."
    },
    footer = {
      "%nExamples:",
      "  stagger cluster start --cluster my-cluster --workers 16 --worker-cpus 8-23",
      "  stagger cluster start --cluster /var/lib/stagger --host host-a --no-wait"
    })
final class StartCommand extends ClusterCommand {
  private static final Duration RESTART_INTERVAL = Duration.ofSeconds(5);

  /** How the node processes are launched. */
  static final class ProcessOptions extends NamedOptions {
    @Option(
        names = "--worker-cpus",
        paramLabel = "LIST",
        description = "Pin workers to these CPUs in turn, such as 8-23.")
    @Nullable String cpus;

    @Option(
        names = "--worker-java-option",
        paramLabel = "OPTION",
        description = "An additional JVM option for workers. Repeatable.")
    @Nullable List<String> workerJavaOptions;

    @Option(
        names = "--coordinator-java-option",
        paramLabel = "OPTION",
        description = "An additional JVM option for coordinators. Repeatable.")
    @Nullable List<String> coordinatorJavaOptions;
  }

  @Mixin WorkerOptions workerOptions = new WorkerOptions();
  @Mixin ReplicationOptions replicationOptions = new ReplicationOptions();
  @Mixin ProcessOptions processOptions = new ProcessOptions();

  @Option(
      names = "--coordinators",
      paramLabel = "N",
      description = "Coordinators of a new local cluster: 1, 3 or 5. Default: 3.")
  @Nullable Integer coordinatorCount;

  @Option(names = "--no-wait", description = "Return once the processes are launched.")
  boolean noWait;

  @Option(
      names = "--foreground",
      description = "Keep running, restart nodes that exit, and stop them on a signal.")
  boolean foreground;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "How long to wait for the cluster. Default: 10m.")
  Duration timeout = Duration.ofMinutes(10);

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path path = getClusterPath();
    Map<String, String> overrides = workerOptions.toMap();
    overrides.putAll(processOptions.toMap());
    overrides.putAll(replicationOptions.toMap());
    if (!ClusterDirectory.hasCluster(path)) {
      new Settings(Map.of("local", "true")).withOverrides(overrides).validateValues();
      ClusterDirectory.createLocal(path, Objects.requireNonNullElse(coordinatorCount, 3));
    }
    ClusterDirectory cluster = ClusterDirectory.open(path);
    Settings settings = cluster.readSettings();
    if (coordinatorCount != null && coordinatorCount != settings.getCoordinators().size()) {
      throw StaggerException.invalidInput(
          "--coordinators is %d, but the cluster in %s has %d"
              .formatted(coordinatorCount, path, settings.getCoordinators().size()));
    }

    if (foreground
        && !cluster.listNodes().isEmpty()
        && settings.withOverrides(overrides).getWorkerCount() < settings.getWorkerCount()) {
      // A service repeats its first command line after workers were added.
      overrides.remove("workers");
    }
    cluster.updateMachineSettings(overrides);
    cluster.updateClientConfig();
    NodeLauncher launcher = new NodeLauncher(cluster, foreground);
    if (settings.isLocal()) {
      System.err.println(
          "Each worker process of a local cluster is its own failure domain: results survive a"
              + " process crash, but not the loss of this machine.");
    }
    if (foreground) {
      superviseNodes(launcher, cluster);
    }
    List<String> startedIds =
        launcher.startNodes(cluster.listNodes()).stream().map(Node::id).toList();
    System.err.printf("Launched %d nodes in %s%n", startedIds.size(), cluster.path());
    if (noWait) {
      return printResult(Map.of("started", startedIds), "The nodes are starting.");
    }
    StaggerClient client = createClient();
    launcher.waitUntilReady(client, timeout);
    return printResult(ClusterReport.collectReport(path, client), "The cluster is ready.");
  }

  /** Returns only by an interrupt, because the healthy nodes end with this process. */
  private static void superviseNodes(NodeLauncher launcher, ClusterDirectory cluster)
      throws InterruptedException {
    try (var _ = new ShutdownHook(() -> terminateNodes(launcher))) {
      for (String verb = "Started"; ; verb = "Restarted") {
        try {
          for (Node node :
              launcher.startNodes(cluster.listNodes(), e -> System.err.println(e.getMessage()))) {
            System.err.println(verb + " " + node.id());
          }
        } catch (IOException | RuntimeException e) {
          System.err.println("Cannot start nodes: " + e);
        }
        Thread.sleep(RESTART_INTERVAL);
      }
    }
  }

  /** Includes the nodes that another command has started, which are not attached. */
  private static void terminateNodes(NodeLauncher launcher) {
    try {
      if (launcher.terminateAllNodes()) {
        // The JVM would exit with the signal's code, which reports an incomplete handover.
        Runtime.getRuntime().halt(ExitCodes.SUCCESS);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
