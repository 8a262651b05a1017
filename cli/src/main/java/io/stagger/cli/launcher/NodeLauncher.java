package io.stagger.cli.launcher;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.StaggerClient;
import io.stagger.client.model.ClusterStatus;
import io.stagger.client.model.CoordinatorStatus;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Starts and stops the node processes of one machine. */
public final class NodeLauncher {
  private static final Duration EXIT_CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  private final ClusterDirectory cluster;
  private final boolean attached;
  private final Map<Node, Process> startedProcesses = new ConcurrentHashMap<>();
  private boolean isTerminated;

  /**
   * Creates a launcher.
   *
   * @param attached whether the nodes end when this process ends, even if it is killed
   */
  public NodeLauncher(ClusterDirectory cluster, boolean attached) {
    this.cluster = cluster;
    this.attached = attached;
  }

  /** Starts those of {@code nodes} that are down, and returns them. */
  public List<Node> startNodes(List<Node> nodes) throws IOException {
    List<IOException> failures = new ArrayList<>();
    List<Node> launched = startNodes(nodes, failures::add);
    throwFirstFailure(failures);
    return launched;
  }

  /** As {@link #startNodes(List)}, but {@code onFailure} gets the errors of single nodes. */
  public synchronized List<Node> startNodes(List<Node> nodes, Consumer<IOException> onFailure)
      throws IOException {
    List<Node> launched = isTerminated ? List.of() : launchNodes(nodes, onFailure);
    if (attached) {
      sendStartSignal(launched);
    }
    return launched;
  }

  /** Lets attached nodes read the cluster's credentials and start. */
  synchronized void sendStartSignal(List<Node> nodes) {
    for (Process process :
        nodes.stream().map(startedProcesses::get).filter(Objects::nonNull).toList()) {
      try {
        process.getOutputStream().write(0);
        process.getOutputStream().flush();
      } catch (IOException e) {
        // The process has exited, which waitUntilReady reports with its log.
      }
    }
  }

  /** Like {@link #startNodes(List)}, but attached nodes wait for {@link #sendStartSignal}. */
  List<Node> launchNodes(List<Node> nodes) throws IOException {
    List<IOException> failures = new ArrayList<>();
    List<Node> launched = launchNodes(nodes, failures::add);
    throwFirstFailure(failures);
    return launched;
  }

  private static void throwFirstFailure(List<IOException> failures) throws IOException {
    if (!failures.isEmpty()) {
      throw failures.getFirst();
    }
  }

  private synchronized List<Node> launchNodes(List<Node> nodes, Consumer<IOException> onFailure)
      throws IOException {
    // The lock keeps two launchers from starting one node twice.
    try (FileChannel lockFile =
            FileChannel.open(
                cluster.path().resolve("launcher.lock"),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE);
        var _ = lockFile.lock()) {
      List<Node> downNodes = new ArrayList<>();
      for (Node node : nodes) {
        try {
          if (node.findProcess().isEmpty()) {
            launchProcess(node);
            downNodes.add(node);
          }
        } catch (IOException | RuntimeException e) {
          onFailure.accept(new IOException("cannot start %s: %s".formatted(node.id(), e), e));
        }
      }
      // A process has no command line during exec, so findProcess would report it as down.
      startedProcesses.forEach((node, process) -> {
        while (downNodes.contains(node)
            && process.isAlive()
            && !(process.info().command().orElse("").contains("/bin/java")
                && node.findProcess().isPresent())) {
          LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
      });
      return downNodes;
    }
  }

  private void launchProcess(Node node) throws IOException {
    Files.createDirectories(node.directory());
    Process process =
        NodeCommandLine.createProcessBuilder(node, cluster.readSettings(node), attached).start();
    // Unlike a truncation, this keeps the file's page on a full disk.
    try (var pidFile = new RandomAccessFile(node.getPidFile().toFile(), "rw")) {
      pidFile.write((process.pid() + "\n").getBytes(StandardCharsets.US_ASCII));
      pidFile.setLength(pidFile.getFilePointer());
    } catch (IOException e) {
      // Nothing could find or stop this process, and each retry would add another.
      process.destroyForcibly();
      throw e;
    }
    startedProcesses.put(node, process);
  }

  /** Waits until the leader sees every worker of this machine, and can accept jobs. */
  public void waitUntilReady(StaggerClient client, Duration timeout)
      throws IOException, InterruptedException {
    List<String> workerIds =
        cluster.listNodes().stream()
            .filter(node -> node.role() == Node.Role.WORKER)
            .map(Node::id)
            .toList();
    long startNanos = System.nanoTime();
    String state;
    do {
      try {
        ClusterStatus status = client.waitForWorkers(0, EXIT_CHECK_INTERVAL);
        Set<String> missingIds = new TreeSet<>(workerIds);
        status.workers().stream()
            .filter(worker -> !worker.state().equals("DOWN"))
            .forEach(worker -> missingIds.remove(worker.id()));
        if (missingIds.isEmpty()
            && status.answeringFailureDomains() >= status.requiredFailureDomains()) {
          missingIds.addAll(listRecoveringCoordinators(client));
          if (missingIds.isEmpty()) {
            return;
          }
        }
        startExitedWorkers(missingIds);
        state =
            "%d of %d required failure domains answer; nodes that are not up: %s"
                .formatted(
                    status.answeringFailureDomains(), status.requiredFailureDomains(), missingIds);
      } catch (StaggerException e) {
        if (e.getCode() != ErrorCode.UNAVAILABLE) {
          throw e;
        }
        state = "no leader answers";
      }
      checkProcesses();
      Thread.sleep(POLL_INTERVAL.plusMillis(workerIds.size()));
    } while (System.nanoTime() - startNanos < timeout.toNanos());
    throw new StaggerException(
        ErrorCode.UNAVAILABLE,
        "the cluster in %s is not ready after %d s: %s"
            .formatted(cluster.path(), timeout.toSeconds(), state));
  }

  /** A worker that an earlier command has started exits if it finds the metadata restored. */
  private void startExitedWorkers(Set<String> missingIds) throws IOException {
    Set<String> candidateIds = new TreeSet<>(missingIds);
    startedProcesses.keySet().forEach(node -> candidateIds.remove(node.id()));
    if (!candidateIds.isEmpty()) {
      startNodes(
          cluster.listNodes().stream()
              .filter(node -> node.role() == Node.Role.WORKER && candidateIds.contains(node.id()))
              .toList());
    }
  }

  /**
   * Kills the processes of {@code nodes} and waits for them. Nodes keep nothing that needs a flush.
   *
   * @throws StaggerException if a process has not exited within the timeout; all were killed
   */
  public void stopNodes(List<Node> nodes) throws InterruptedException {
    stopNodes(nodes, EXIT_TIMEOUT);
  }

  synchronized void stopNodes(List<Node> nodes, Duration timeout) throws InterruptedException {
    Map<ProcessHandle, Node> nodesByProcess = new LinkedHashMap<>();
    for (Node node : nodes) {
      Optional<ProcessHandle> running = node.findProcess();
      running.ifPresent(ProcessHandle::destroyForcibly);
      running.or(node::findExitingProcess).ifPresent(process -> nodesByProcess.put(process, node));
      Process child = startedProcesses.remove(node);
      if (child != null) {
        nodesByProcess.put(child.destroyForcibly().toHandle(), node);
      }
    }
    nodesByProcess
        .keySet()
        .retainAll(ProcessExits.waitForExits(List.copyOf(nodesByProcess.keySet()), timeout));
    if (!nodesByProcess.isEmpty()) {
      List<String> survivors = new ArrayList<>();
      nodesByProcess.forEach(
          (process, node) -> survivors.add("%s (process %d)".formatted(node.id(), process.pid())));
      throw new StaggerException(
          ErrorCode.DEADLINE_EXCEEDED,
          "these nodes were killed, but have not exited after %d s: %s. Their disk may be stalled, and they cannot start until they have exited. The other nodes have stopped."
              .formatted(timeout.toSeconds(), String.join(", ", survivors)));
    }
  }

  /**
   * Sends SIGTERM to this machine's workers, waits for their exits, and then kills every node. This
   * launcher starts no node afterwards.
   *
   * @return whether the workers are ephemeral, and have all exited after their handovers
   */
  public synchronized boolean terminateAllNodes() throws IOException, InterruptedException {
    isTerminated = true;
    List<Node> nodes = cluster.listRunningNodes();
    try {
      List<Node> workers = nodes.stream().filter(node -> node.role() == Node.Role.WORKER).toList();
      List<ProcessHandle> processes =
          workers.stream().flatMap(node -> node.findProcess().stream()).toList();
      processes.forEach(ProcessHandle::destroy);
      boolean isEphemeral = cluster.readSettings().isEphemeral();
      return ProcessExits.waitForExits(processes, StopSignal.getTimeout(isEphemeral)).isEmpty()
          && isEphemeral
          && workers.stream()
              .map(startedProcesses::get)
              .allMatch(child -> child == null || child.onExit().join().exitValue() == 0);
    } finally {
      nodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly));
    }
  }

  /** Stops {@code node} and excludes it from later starts. Its files stay. */
  public void removeNode(Node node) throws IOException, InterruptedException {
    node.markRemoved();
    stopNodes(List.of(node));
  }

  private List<String> listRecoveringCoordinators(StaggerClient client) {
    List<String> startedIds = startedProcesses.keySet().stream().map(Node::id).toList();
    return client.getCoordinators().stream()
        .filter(coordinator -> coordinator.state() != CoordinatorStatus.State.UP)
        .map(CoordinatorStatus::id)
        .filter(startedIds::contains)
        .toList();
  }

  private void checkProcesses() throws IOException {
    for (Map.Entry<Node, Process> entry : startedProcesses.entrySet()) {
      Node node = entry.getKey();
      if (!entry.getValue().isAlive()) {
        List<String> lines =
            new String(Files.readAllBytes(node.getLogFile()), StandardCharsets.UTF_8)
                .lines()
                .filter(line -> !line.startsWith("\t"))
                .toList();
        throw new StaggerException(
            ErrorCode.UNAVAILABLE,
            "%s exited with code %d; %s ends with:\n%s"
                .formatted(
                    node.id(),
                    entry.getValue().exitValue(),
                    node.getLogFile(),
                    String.join("\n", lines.subList(Math.max(0, lines.size() - 3), lines.size()))));
      }
    }
  }
}
