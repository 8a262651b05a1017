package io.stagger.benchmarks.nightly;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.cli.launcher.Node;
import io.stagger.cli.launcher.TemporaryCluster;
import io.stagger.cli.straggler.StragglerInjector;
import io.stagger.cli.straggler.StragglerSchedule;
import io.stagger.client.JobOutput;
import io.stagger.client.JobRequest;
import io.stagger.client.StaggerClient;
import io.stagger.client.model.JobStatus;
import io.stagger.client.model.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs nightlies on a cluster of separate processes, which it replaces after a crash. */
final class ClusterExecutor implements JobExecutor {
  private static final Duration PAUSE_DURATION = Duration.ofSeconds(10);

  private final Workload workload;
  private final Map<String, String> settings;
  private final int warmupCount;
  private final @Nullable Path traceDirectory;
  private final SplittableRandom random;
  private @Nullable TemporaryCluster currentCluster;

  /**
   * Creates an executor.
   *
   * @param warmupCount untimed nightlies on each new cluster; with 0, every run gets a new cluster
   */
  ClusterExecutor(
      Workload workload,
      Map<String, String> settings,
      int warmupCount,
      @Nullable Path traceDirectory) {
    this.workload = workload;
    this.settings = settings;
    this.warmupCount = warmupCount;
    this.traceDirectory = traceDirectory;
    random = new SplittableRandom(workload.seed);
  }

  @Override
  public SequencedMap<String, TimedJob> runNightly(
      SequencedMap<String, Path> inputs, Configuration configuration, Path outputDirectory)
      throws Exception {
    TemporaryCluster cluster = currentCluster;
    if (cluster == null) {
      cluster = TemporaryCluster.start(3, settings);
      currentCluster = cluster;
      for (int warmup = 0; warmup < warmupCount; warmup++) {
        System.err.println("Warming up");
        runJobs(cluster, inputs, Configuration.DEFAULT, outputDirectory);
      }
    }
    SequencedMap<String, TimedJob> jobs = runJobs(cluster, inputs, configuration, outputDirectory);
    if (warmupCount == 0 || hasFault(configuration.schedule())) {
      close();
    }
    return jobs;
  }

  @Override
  public void close() {
    try (TemporaryCluster cluster = currentCluster) {
      currentCluster = null;
      if (cluster != null && traceDirectory != null) {
        for (Node node : cluster.getDirectory().listNodes()) {
          Files.copy(
              node.getLogFile(),
              traceDirectory.resolve(node.id() + ".log"),
              StandardCopyOption.REPLACE_EXISTING);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private SequencedMap<String, TimedJob> runJobs(
      TemporaryCluster cluster,
      SequencedMap<String, Path> inputs,
      Configuration configuration,
      Path outputDirectory)
      throws Exception {
    StaggerClient client = cluster.getClient();
    SequencedMap<String, TimedJob> jobs = new LinkedHashMap<>();
    FutureTask<Node> fault = new FutureTask<>(() -> injectFault(cluster, configuration.schedule()));
    Thread faultThread = Thread.ofVirtual().unstarted(fault);
    Consumer<JobStatus> onProgress =
        job -> {
          if (hasFault(configuration.schedule())
              && faultThread.getState() == Thread.State.NEW
              && inputs.lastEntry().getKey().equals(job.algorithm())
              && job.stages().stream()
                  .anyMatch(stage ->
                      stage.name().equals("iterate")
                          && stage.fraction() >= 0.5
                          && !stage.complete())) {
            faultThread.start();
          }
        };
    try (var _ =
        new StragglerInjector(
            cluster.getDirectory(), client, configuration.schedule(), random.nextLong(), 1)) {
      for (Map.Entry<String, Path> input : inputs.entrySet()) {
        long startNanos = System.nanoTime();
        JobStatus job =
            client.runJob(
                createRequest(input.getKey(), input.getValue(), configuration), onProgress);
        if (job.error() != null) {
          throw new StaggerException(ErrorCode.JOB_FAILED, job.error().toString());
        }
        job =
            client.exportResult(
                job.id(),
                new JobOutput(outputDirectory.resolve(input.getKey()).toString(), Map.of(), true));
        jobs.put(input.getKey(), new TimedJob(job, (System.nanoTime() - startNanos) / 1e9));
      }
    }
    if (hasFault(configuration.schedule())) {
      if (faultThread.getState() == Thread.State.NEW) {
        throw StaggerException.invalidInput(
            "the iterations ended before the fault could be injected; use a larger workload");
      }
      System.err.println("The fault hit " + fault.get().id());
    }
    for (TimedJob job : jobs.values()) {
      if (traceDirectory != null) {
        String name =
            (job.status().algorithm() + " " + configuration.getLabel()).replaceAll("\\W", "-");
        Files.write(
            traceDirectory.resolve(name + ".trace.json"), client.getTrace(job.status().id()));
        Files.writeString(
            traceDirectory.resolve(name + ".job.json"), Json.formatIndented(job.status()));
      }
      client.deleteJob(job.status().id());
    }
    return jobs;
  }

  private JobRequest createRequest(String algorithm, Path input, Configuration configuration) {
    JobRequest request = workload.createRequest(algorithm, input).setSync(configuration.sync());
    configuration.tuning().stream()
        .map(setting -> setting.split("=", 2))
        .forEach(pair -> request.putTuning(pair[0], pair[1]));
    return request;
  }

  private static boolean hasFault(StragglerSchedule schedule) {
    return schedule == StragglerSchedule.CRASH || schedule == StragglerSchedule.PAUSE;
  }

  /** Kills or pauses a random worker. A killed worker never returns, so its disk is lost too. */
  private Node injectFault(TemporaryCluster cluster, StragglerSchedule schedule)
      throws IOException, InterruptedException {
    List<Node> workers =
        cluster.getDirectory().listNodes().stream()
            .filter(node -> node.role() == Node.Role.WORKER)
            .toList();
    Node worker = workers.get(random.nextInt(workers.size()));
    ProcessHandle process = worker.findProcess().orElseThrow();
    if (schedule == StragglerSchedule.CRASH) {
      process.destroyForcibly();
    } else {
      StragglerInjector.pauseProcess(process, PAUSE_DURATION);
    }
    return worker;
  }
}
