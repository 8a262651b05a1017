package io.stagger.benchmarks.machines;

import io.stagger.api.StaggerException;
import io.stagger.benchmarks.nightly.TimedProcess;
import io.stagger.cli.launcher.ClusterDirectory;
import io.stagger.cli.launcher.Node;
import io.stagger.cli.launcher.NodeLauncher;
import io.stagger.client.ClientConfig;
import io.stagger.client.StaggerClient;
import io.stagger.files.FileOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** This machine's part of the cluster under test. */
final class Machine {
  private final Plan plan;
  private final String host;
  private final Path logDirectory;
  private final List<String> workerHosts;

  Machine(Plan plan, int index, Path logDirectory) throws IOException {
    if (index < 0 || index >= plan.hosts.size()) {
      throw StaggerException.invalidInput(
          "--index is %d, but --hosts names %d machines".formatted(index, plan.hosts.size()));
    }
    this.plan = plan;
    this.logDirectory = logDirectory;
    host = plan.hosts.get(index);
    workerHosts = new ArrayList<>(plan.hosts);
    for (var coordinator : ClusterDirectory.open(plan.template).readSettings().getCoordinators()) {
      workerHosts.remove(coordinator.host());
    }
  }

  boolean runsClient() {
    return host.equals(plan.hosts.getFirst());
  }

  /** Returns -1 on a coordinator's machine. */
  int getWorkerIndex() {
    return workerHosts.indexOf(host);
  }

  int getWorkerCount() {
    return workerHosts.size();
  }

  String getHost() {
    return host;
  }

  /** Returns the indexes of the workers on {@code liveHosts}. */
  BitSet selectWorkers(Set<String> liveHosts) {
    BitSet workers = new BitSet();
    for (int worker = 0; worker < workerHosts.size(); worker++) {
      workers.set(worker, liveHosts.contains(workerHosts.get(worker)));
    }
    return workers;
  }

  List<String> listWorkerIds(BitSet workers) {
    return workers.stream().mapToObj(worker -> workerHosts.get(worker) + "-worker-0").toList();
  }

  ClusterDirectory getCluster() {
    return new ClusterDirectory(plan.directory.resolve("cluster-" + host));
  }

  Path getOutputDirectory() {
    return plan.directory.resolve("outputs");
  }

  StaggerClient createClient() {
    return new StaggerClient(ClientConfig.read(plan.template));
  }

  Optional<Node> findWorker() throws IOException {
    return getCluster().listNodes().stream()
        .filter(node -> node.role() == Node.Role.WORKER)
        .findAny();
  }

  /** Reads the usage of this machine's one node. */
  NodeUsage readUsage() throws IOException {
    return getCluster().listNodes().stream()
        .flatMap(node -> node.findProcess().stream())
        .map(process -> NodeUsage.readUsage(process, getWorkerIndex() >= 0))
        .findAny()
        .orElse(NodeUsage.NONE);
  }

  /** Starts the nodes that are down, in a new copy of the template after {@link #deleteNodes}. */
  void startNodes(Build build) throws IOException, InterruptedException {
    Path path = getCluster().path();
    if (!Files.exists(path)) {
      Files.createDirectories(getOutputDirectory());
      TimedProcess.runProcess(
          new ProcessBuilder("cp", "-a", plan.template + "/.", path.toString()));
    }
    TimedProcess.runProcess(
        build.createCommand(
            List.of(
                "cluster",
                "start",
                "--no-wait",
                "--cluster=" + path,
                "--host=" + host,
                "--workers=" + (getWorkerIndex() < 0 ? 0 : 1)),
            build.startOptions()));
  }

  /** Stops the nodes and deletes their data. Their logs are kept. */
  synchronized void deleteNodes() {
    try {
      List<Node> nodes = getCluster().listNodes();
      new NodeLauncher(getCluster(), false).stopNodes(nodes);
      for (Node node : nodes) {
        if (Files.exists(node.getLogFile())) {
          Files.write(
              logDirectory.resolve(node.id() + ".log"),
              Files.readAllBytes(node.getLogFile()),
              StandardOpenOption.CREATE,
              StandardOpenOption.APPEND);
        }
      }
      FileOperations.deleteTree(getCluster().path());
      FileOperations.deleteTree(getOutputDirectory());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
