package io.stagger.cli.cluster;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.cli.console.ClusterCommand;
import io.stagger.cli.launcher.ClusterDirectory;
import io.stagger.cli.launcher.Node;
import io.stagger.cli.launcher.NodeLauncher;
import io.stagger.client.StaggerClient;
import io.stagger.client.model.ClusterStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code stagger cluster}. */
@Command(
    name = "cluster",
    description = "Create, start, inspect and stop a cluster.",
    footer = {"%nExample:", "  stagger cluster start --cluster my-cluster --workers 8"},
    subcommands = {
      StartCommand.class,
      ClusterCommands.Status.class,
      ClusterCommands.Stop.class,
      InitCommand.class,
      ClusterCommands.Wait.class,
      ClusterCommands.Drain.class,
      ClusterCommands.Remove.class,
      ClusterCommands.Dashboard.class
    })
public final class ClusterCommands {
  @Command(
      name = "status",
      description = "List the nodes and the health of the replicas.",
      footer = {"%nExample:", "  stagger cluster status --cluster my-cluster --json"})
  static final class Status extends ClusterCommand {
    @Override
    public Integer call() throws IOException {
      ClusterReport report = ClusterReport.collectReport(getClusterPath(), createClient());
      return printResult(report, report.formatText());
    }
  }

  @Command(
      name = "stop",
      description = "Stop this machine's nodes. Their data stays.",
      footer = {"%nExample:", "  stagger cluster stop --cluster my-cluster"})
  static final class Stop extends ClusterCommand {
    @Override
    public Integer call() throws IOException, InterruptedException {
      ClusterDirectory cluster = ClusterDirectory.open(getClusterPath());
      List<Node> nodes = cluster.listRunningNodes();
      new NodeLauncher(cluster, false).stopNodes(nodes);
      return printResult(
          Map.of("stopped", nodes.stream().map(Node::id).toList()),
          "Stopped %d nodes.".formatted(nodes.size()));
    }
  }

  @Command(
      name = "wait",
      description = "Wait until a number of undrained workers are up on all machines together.",
      footer = {"%nExample:", "  stagger cluster wait --cluster prod --workers 800"})
  static final class Wait extends ClusterCommand {
    @Option(
        names = "--workers",
        required = true,
        paramLabel = "N",
        description = "The expected worker count.")
    int workerCount;

    @Option(names = "--timeout", paramLabel = "DURATION", description = "Default: 10m.")
    Duration timeout = Duration.ofMinutes(10);

    @Override
    public Integer call() throws IOException {
      StaggerClient client = createClient();
      client.waitForWorkers(workerCount, timeout);
      return printResult(
          ClusterReport.collectReport(getClusterPath(), client),
          "At least %d workers are up.".formatted(workerCount));
    }
  }

  @Command(
      name = "drain",
      description =
          "Move workers' work and blocks to other workers, and wait until they are safe to stop.",
      footer = {"%nExample:", "  stagger cluster drain worker-3 --cluster my-cluster"})
  static final class Drain extends ClusterCommand {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    @Parameters(arity = "1..*", paramLabel = "WORKER", description = "Worker ids.")
    List<String> workerIds = new ArrayList<>();

    @Option(
        names = "--timeout",
        paramLabel = "DURATION",
        description = "How long to wait. Draining continues afterwards. Default: 10m.")
    Duration timeout = Duration.ofMinutes(10);

    @Override
    public Integer call() throws InterruptedException {
      StaggerClient client = createClient();
      workerIds.forEach(client::drainWorker);
      long startNanos = System.nanoTime();
      while (!areSafeToStop(client.getCluster(), workerIds)) {
        if (System.nanoTime() - startNanos > timeout.toNanos()) {
          throw new StaggerException(
              ErrorCode.DEADLINE_EXCEEDED,
              "%s are not all DRAINED after %d s; draining continues"
                  .formatted(workerIds, timeout.toSeconds()));
        }
        Thread.sleep(POLL_INTERVAL);
      }
      // The leader refuses the repeat if a machine has the only copy of an output's parts.
      client.getCluster().workers().stream()
          .filter(worker -> workerIds.contains(worker.id()) && worker.state().equals("DRAINED"))
          .forEach(worker -> client.drainWorker(worker.id()));
      return printResult(Map.of("drained", workerIds), "Drained " + String.join(", ", workerIds));
    }

    /** A worker that has stopped or expired meanwhile never becomes DRAINED. */
    static boolean areSafeToStop(ClusterStatus status, List<String> workerIds) {
      boolean isReplicated =
          status.underReplicatedBlockCount() == 0 && status.unreportedSinceRestore().isEmpty();
      return (isReplicated || status.listWorkerIds().containsAll(workerIds))
          && status.workers().stream()
              .filter(worker -> workerIds.contains(worker.id()))
              .allMatch(worker ->
                  worker.state().equals("DRAINED")
                      || (worker.state().equals("DOWN") && isReplicated));
    }
  }

  @Command(
      name = "remove",
      description = "Remove workers that are drained, or lost with their disks.",
      footer = {"%nExample:", "  stagger cluster remove worker-3 --cluster my-cluster"})
  static final class Remove extends ClusterCommand {
    @Parameters(
        arity = "1..*",
        paramLabel = "WORKER",
        description = "Worker ids, or hosts that a restored backup lacks.")
    List<String> workerIds = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
      workerIds.forEach(createClient()::removeWorker);
      if (ClusterDirectory.hasCluster(getClusterPath())) {
        ClusterDirectory cluster = ClusterDirectory.open(getClusterPath());
        for (Node node : cluster.listNodes()) {
          if (workerIds.contains(node.id())) {
            new NodeLauncher(cluster, false).removeNode(node);
          }
        }
      }
      return printResult(Map.of("removed", workerIds), "Removed " + String.join(", ", workerIds));
    }
  }

  @Command(
      name = "dashboard",
      description = "Print a link that signs in to the dashboard. It contains the API token.",
      footer = {"%nExample:", "  stagger cluster dashboard --cluster my-cluster"})
  static final class Dashboard extends ClusterCommand {
    @Override
    public Integer call() {
      String url = createClient().getDashboardUrl().toString();
      return printResult(Map.of("url", url), url);
    }
  }
}
