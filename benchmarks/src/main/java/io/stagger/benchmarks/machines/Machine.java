package io.stagger.benchmarks.machines;

import io.stagger.api.StaggerException;
import io.stagger.benchmarks.nightly.TimedProcess;
import io.stagger.benchmarks.preemption.ScheduleExecutor;
import io.stagger.benchmarks.profile.MachineRecorder;
import io.stagger.benchmarks.profile.MachineRecorder.Condition;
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
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** This machine's part of the cluster under test. */
final class Machine implements MachineRecorder.Subject {
  private final Plan plan;
  private final String host;
  private final Path logDirectory;
  private final List<String> workerHosts;

  /** Includes the workers that preemptions have removed. */
  private int startedWorkerCount = 1;

  private boolean isCatchingUp;
  private @Nullable Build deferredBuild;
  private volatile @Nullable ScheduleExecutor schedule;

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

  /**
   * Returns an id for each worker index, which is empty unless {@code liveWorkers} has it. Another
   * machine's id may be that of a replaced worker, which sorts the same.
   */
  List<String> listWorkerIds(BitSet liveWorkers) {
    return IntStream.range(0, workerHosts.size())
        .mapToObj(worker ->
            liveWorkers.get(worker)
                ? workerHosts.get(worker)
                    + "-worker-"
                    + (worker == getWorkerIndex() ? startedWorkerCount - 1 : 0)
                : "")
        .toList();
  }

  ClusterDirectory getCluster() {
    return new ClusterDirectory(
        Objects.requireNonNullElse(plan.nodeDirectory, plan.directory).resolve("cluster-" + host));
  }

  /** Until {@link #finishCatchUp}, this replacement only passes steps that have already ended. */
  void startCatchUp() {
    isCatchingUp = true;
  }

  boolean isCatchingUp() {
    return isCatchingUp;
  }

  /** Joins the cluster that is running now, if there is one. */
  void finishCatchUp() throws IOException, InterruptedException {
    isCatchingUp = false;
    if (deferredBuild != null) {
      startNodes(deferredBuild);
    }
  }

  /** Starts an empty worker with a new id. The previous one must have been removed. */
  synchronized Node addWorker(Build build) throws IOException, InterruptedException {
    startedWorkerCount++;
    startNodes(build);
    return findWorker().orElseThrow();
  }

  Path getOutputDirectory() {
    return plan.directory.resolve("outputs");
  }

  StaggerClient createClient() {
    return new StaggerClient(ClientConfig.read(plan.template));
  }

  void setSchedule(@Nullable ScheduleExecutor current) {
    schedule = current;
  }

  @Override
  public Condition getCondition() {
    ScheduleExecutor current = schedule;
    return current == null ? Condition.NORMAL : current.getCondition(getWorkerIndex());
  }

  @Override
  public List<Node> listNodes() throws IOException {
    return getCluster().listNodes();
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
  synchronized void startNodes(Build build) throws IOException, InterruptedException {
    if (isCatchingUp) {
      deferredBuild = build;
      return;
    }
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
                "--workers=" + (getWorkerIndex() < 0 ? 0 : startedWorkerCount)),
            Build.mergeOptions(plan.listStartOptions(getWorkerIndex()), build.startOptions())));
  }

  /** Stops the nodes and deletes their data. Their logs are kept. */
  synchronized void deleteNodes() {
    deferredBuild = null;
    try {
      List<Node> nodes = new ArrayList<>(getCluster().listNodes());
      new NodeLauncher(getCluster(), false).stopNodes(nodes);
      for (int index = 0; index < startedWorkerCount - 1; index++) {
        nodes.add(getCluster().getWorker(getCluster().readSettings(), index));
      }
      startedWorkerCount = 1;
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
