package io.stagger.testing.process;

import io.stagger.cli.launcher.ClusterDirectory;
import io.stagger.cli.launcher.Node;
import io.stagger.cli.launcher.NodeLauncher;
import io.stagger.cli.launcher.ShutdownHook;
import io.stagger.client.ClientConfig;
import io.stagger.client.StaggerClient;
import io.stagger.client.model.ClusterStatus;
import io.stagger.client.model.CoordinatorStatus;
import io.stagger.coordinator.server.CoordinatorAddress;
import java.io.Closeable;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Coordinators and workers, each a process and a failure domain of its own. */
public final class ProcessCluster implements AutoCloseable {
  /** How long a cluster without an active fault may take to repair itself, or to finish a job. */
  public static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

  private final ClusterDirectory directory;
  private final NodeLauncher launcher;
  private final StaggerClient client;
  private final List<Node> coordinators;
  private final List<Node> workers;
  private final ShutdownHook hook;

  /** Creates the cluster in {@code path}, with all nodes down. */
  public ProcessCluster(Path path, int coordinatorCount, int workerCount) throws IOException {
    directory = createDirectory(path, coordinatorCount);
    directory.updateMachineSettings(
        Map.of("workers", Integer.toString(workerCount), "worker-memory", "600m"));
    launcher = new NodeLauncher(directory, true);
    client = new StaggerClient(ClientConfig.read(path));
    coordinators = describeNodes("coordinator-", Node.Role.COORDINATOR, coordinatorCount);
    workers = describeNodes("worker-", Node.Role.WORKER, workerCount);
    for (Node node : listNodes()) {
      Files.createDirectories(node.getDataDirectory());
      Files.writeString(
          node.directory().resolve("node.properties"),
          "host=" + VirtualNetwork.getAddress(node.role(), node.index()));
      if (VirtualNetwork.isIsolated()) {
        VirtualNetwork.addHost(node);
      }
    }
    // A paused node cannot notice that this process has ended.
    hook = new ShutdownHook(() -> killProcesses(listNodes()));
  }

  public ClusterDirectory getDirectory() {
    return directory;
  }

  public StaggerClient getClient() {
    return client;
  }

  public List<Node> getCoordinators() {
    return coordinators;
  }

  public List<Node> getWorkers() {
    return workers;
  }

  public List<Node> listNodes() {
    return listNodesExcept(List.of());
  }

  public List<Node> listNodesExcept(List<Node> excluded) {
    return Stream.concat(coordinators.stream(), workers.stream())
        .filter(node -> !excluded.contains(node))
        .toList();
  }

  public Node findLeader() throws Exception {
    String id =
        Polling.waitUntil("a leader answers", RECOVERY_TIMEOUT, client::getCluster, _ -> true)
            .leader();
    return coordinators.stream().filter(node -> node.id().equals(id)).findAny().orElseThrow();
  }

  /** Starts those of {@code nodes} that are down. */
  public void startNodes(List<Node> nodes) throws Exception {
    for (Node node : nodes) {
      VirtualNetwork.callOnHost(
          node,
          () -> {
            if (VirtualNetwork.isIsolated()) {
              Shell.runScript(
                  "mkdir -p \"$@\"; mount --bind \"$@\"", getLocalDisk(node), getLocalMountPoint());
            }
            return launcher.startNodes(List.of(node));
          });
    }
  }

  /** Returns the path at which each isolated node sees its own {@link #getLocalDisk}. */
  public Path getLocalMountPoint() {
    return directory.path().resolveSibling("machine-local").toAbsolutePath();
  }

  public Path getLocalDisk(Node node) {
    return node.directory().resolve("machine-local");
  }

  /** Sends SIGKILL. Closing the result starts the nodes again. */
  public AutoCloseable killNodes(List<Node> nodes) throws InterruptedException {
    launcher.stopNodes(nodes);
    return () -> startNodes(nodes);
  }

  /** Sends SIGSTOP, and waits until every thread has stopped. Closing the result sends SIGCONT. */
  public Closeable pauseNodes(List<Node> nodes) throws IOException {
    runForEachProcess("kill -STOP $pid", nodes);
    // Until the scheduler runs the thread that got the signal, the other threads continue.
    runForEachProcess(
        "while grep -sL '^State:.[TZ]' /proc/$pid/task/*/status | grep -q .; do sleep 0.005; done",
        nodes);
    return () -> runForEachProcess("kill -CONT $pid", nodes);
  }

  /** Waits until every node is up, and every block has all its copies. */
  public void waitUntilHealthy() throws Exception {
    Polling.waitUntil(
        "every coordinator is up",
        RECOVERY_TIMEOUT,
        client::getCoordinators,
        statuses ->
            statuses.stream().allMatch(status -> status.state() == CoordinatorStatus.State.UP));
    Polling.waitUntil(
        "every worker is up and every block is replicated",
        RECOVERY_TIMEOUT,
        client::getCluster,
        status ->
            status.answeringFailureDomains() == workers.size()
                && status.underReplicatedBlockCount() == 0
                && status.unavailableBlockCount() == 0
                && status.workers().stream().allMatch(ProcessCluster::isUp));
  }

  @Override
  public void close() throws IOException, InterruptedException {
    launcher.stopNodes(listNodes());
    hook.close();
    if (VirtualNetwork.isIsolated()) {
      for (Node node : listNodes()) {
        VirtualNetwork.removeHost(node);
        new NodeDisk(node).unmountOwnFileSystem();
      }
    }
  }

  /** The leader may still list a killed process as UP. Its successor listens on another port. */
  private static boolean isUp(ClusterStatus.Worker worker) {
    try (var _ = new Socket(worker.host(), worker.port())) {
      return worker.state().equals("UP");
    } catch (IOException e) {
      return false;
    }
  }

  private static void killProcesses(List<Node> nodes) {
    nodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly));
  }

  private static void runForEachProcess(String command, List<Node> nodes) throws IOException {
    Shell.runScript(
        "for pid; do %s; done".formatted(command),
        nodes.stream()
            .flatMap(node -> node.findProcess().stream())
            .map(ProcessHandle::pid)
            .toArray());
  }

  private List<Node> describeNodes(String prefix, Node.Role role, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> directory.getNode(prefix + index, role, index))
        .toList();
  }

  private static ClusterDirectory createDirectory(Path path, int coordinatorCount)
      throws IOException {
    if (!VirtualNetwork.isIsolated()) {
      return ClusterDirectory.createLocal(path, coordinatorCount);
    }
    List<CoordinatorAddress> addresses =
        IntStream.range(0, coordinatorCount)
            .mapToObj(index ->
                new CoordinatorAddress(
                    "coordinator-" + index,
                    VirtualNetwork.getAddress(Node.Role.COORDINATOR, index),
                    7400,
                    7401,
                    7402))
            .toList();
    return ClusterDirectory.create(
        path,
        addresses,
        Map.of("local", "true", "host", "127.0.0.1", "allowed-root", "/\n" + S3Server.BUCKET_URI));
  }
}
