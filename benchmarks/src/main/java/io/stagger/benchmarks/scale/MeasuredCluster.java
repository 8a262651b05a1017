package io.stagger.benchmarks.scale;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.cli.launcher.Node;
import io.stagger.cli.launcher.NodeLauncher;
import io.stagger.cli.launcher.TemporaryCluster;
import io.stagger.client.model.ClusterStatus;
import io.stagger.client.model.JobStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A temporary cluster of three coordinators, observed from outside its processes. */
final class MeasuredCluster implements AutoCloseable {
  private static final Pattern DOWN_DECLARATION = Pattern.compile("declaring \\[(.*)] down");
  private static final Duration RESTART_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration PROGRESS_INTERVAL = Duration.ofMinutes(1);

  private final TemporaryCluster cluster;
  private final NodeLauncher launcher;
  private final List<Node> nodes;
  private final List<Node> workers;
  private final List<Node> coordinators;
  private final List<Node> killedWorkers = new ArrayList<>();
  private final RaftLogReader raftLog;
  private final @Nullable Path logDirectory;
  private List<String> countedDeclarations = List.of();
  private long printedNanos = System.nanoTime();

  MeasuredCluster(int workerCount, String workerMemory, @Nullable Path logDirectory)
      throws IOException, InterruptedException {
    this.logDirectory = logDirectory;
    long startNanos = System.nanoTime();
    cluster =
        TemporaryCluster.start(
            3, Map.of("workers", Integer.toString(workerCount), "worker-memory", workerMemory));
    System.err.printf(
        "Started %d workers in %.1f s, in %s%n",
        workerCount, (System.nanoTime() - startNanos) / 1e9, cluster.getDirectory().path());
    launcher = new NodeLauncher(cluster.getDirectory(), true);
    nodes = cluster.getDirectory().listNodes();
    workers =
        nodes.stream()
            .filter(node -> node.role() == Node.Role.WORKER)
            .sorted(Comparator.comparing(Node::id))
            .toList();
    coordinators = nodes.stream().filter(node -> node.role() == Node.Role.COORDINATOR).toList();
    raftLog = new RaftLogReader(coordinators.getFirst().getDataDirectory());
  }

  /** Restarts the workers that the previous job lost, then runs and verifies one job. */
  JobMeasurement measureJob(
      SmallWorkload jobs,
      String algorithm,
      Scenario scenario,
      Map<String, String> tuning,
      int killCount)
      throws IOException, InterruptedException, NoSuchAlgorithmException {
    launcher.startNodes(killedWorkers);
    killedWorkers.clear();
    launcher.waitUntilReady(cluster.getClient(), RESTART_TIMEOUT);
    var sampler = new UsageSampler(nodes);
    JobStatus job;
    try (sampler) {
      job =
          jobs.runJob(
              cluster.getClient(),
              algorithm,
              tuning,
              progress -> {
                printProgress(progress);
                if (scenario == Scenario.KILL && killedWorkers.isEmpty() && isIterating(progress)) {
                  killWorkers(killCount);
                } else if (progress.waitReason() != null) {
                  restartIfBlocksAreUnavailable();
                }
              });
    }
    if (scenario == Scenario.KILL && killedWorkers.isEmpty()) {
      throw StaggerException.invalidInput(
          algorithm + " ended before the workers could be killed; use a larger workload");
    }
    for (Node node : nodes) {
      if (!killedWorkers.contains(node) && node.findProcess().isEmpty()) {
        throw new StaggerException(
            ErrorCode.JOB_FAILED,
            "%s exited during %s:%n%s"
                .formatted(node.id(), algorithm, Files.readString(node.getLogFile())));
      }
    }
    return new JobMeasurement(
        workers.size(),
        scenario,
        job,
        sampler.summarizeRole(Node.Role.WORKER),
        sampler.summarizeRole(Node.Role.COORDINATOR),
        raftLog.readNewEntries(),
        countNewFalseFailures());
  }

  long getBlockBytes() {
    return cluster.getClient().getCluster().workers().stream()
        .mapToLong(ClusterStatus.Worker::blockBytes)
        .sum();
  }

  /** Returns the size of one coordinator's log segments and snapshots. */
  long getRaftBytes() throws IOException {
    try (Stream<Path> files = Files.walk(coordinators.getFirst().getDataDirectory())) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }

  @Override
  public void close() throws IOException {
    try (cluster) {
      if (logDirectory != null) {
        Path directory = Files.createDirectories(logDirectory.resolve(workers.size() + "-workers"));
        for (Node node : nodes) {
          Files.copy(
              node.getLogFile(),
              directory.resolve(node.id() + ".log"),
              StandardCopyOption.REPLACE_EXISTING);
        }
      }
    }
  }

  private void printProgress(JobStatus job) {
    if (System.nanoTime() - printedNanos > PROGRESS_INTERVAL.toNanos()) {
      printedNanos = System.nanoTime();
      System.err.printf(
          "%s: round %d at %.0f s%n", job.algorithm(), job.rounds(), job.seconds().total());
    }
  }

  private static boolean isIterating(JobStatus job) {
    return job.accepted() && job.rounds() >= 2 && job.endTime() == null;
  }

  /**
   * Second copies are on the next few workers, so evenly spaced victims rarely hold both copies.
   */
  private void killWorkers(int killCount) {
    for (int index = 0; index < killCount; index++) {
      Node worker = workers.get(index * workers.size() / killCount);
      worker.findProcess().orElseThrow().destroyForcibly();
      killedWorkers.add(worker);
    }
  }

  private void restartIfBlocksAreUnavailable() {
    try {
      if (cluster.getClient().getCluster().unavailableBlockCount() > 0
          && !launcher.startNodes(killedWorkers).isEmpty()) {
        System.err.println("Restarted the killed workers, which hold every copy of a block");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private long countNewFalseFailures() throws IOException {
    List<String> workerIds = new ArrayList<>();
    for (Node coordinator : coordinators) {
      DOWN_DECLARATION
          .matcher(Files.readString(coordinator.getLogFile()))
          .results()
          .forEach(match -> workerIds.addAll(List.of(match.group(1).split(", ", -1))));
    }
    List<String> allDeclarations = List.copyOf(workerIds);
    countedDeclarations.forEach(workerIds::remove);
    killedWorkers.forEach(worker -> workerIds.remove(worker.id()));
    countedDeclarations = allDeclarations;
    return workerIds.size();
  }
}
