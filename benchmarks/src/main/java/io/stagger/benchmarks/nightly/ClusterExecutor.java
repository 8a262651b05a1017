package io.stagger.benchmarks.nightly;

import io.stagger.api.StaggerException;
import io.stagger.benchmarks.preemption.ScheduleExecutor;
import io.stagger.benchmarks.preemption.Timetable;
import io.stagger.cli.launcher.Node;
import io.stagger.cli.launcher.TemporaryCluster;
import io.stagger.cli.straggler.StragglerSchedule;
import io.stagger.client.JobRequest;
import io.stagger.client.model.JobStatus;
import io.stagger.client.model.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs nightlies on a cluster of separate processes, which it replaces after a crash. */
final class ClusterExecutor implements JobExecutor {
  /**
   * How clusters start and jobs run.
   *
   * @param slotSettings returns the additional settings of the worker at an index
   * @param warmupCount untimed nightlies on each new cluster; with 0, every run gets a new cluster
   */
  record Options(
      Map<String, String> settings,
      IntFunction<Map<String, String>> slotSettings,
      int warmupCount,
      double timeScale,
      Duration jobTimeout,
      @Nullable Path traceDirectory) {}

  private final Workload workload;
  private final Options options;
  private final BiConsumer<String, String> onFailure;
  private final SplittableRandom random;
  private final Map<String, Integer> runCountByLabel = new HashMap<>();
  private @Nullable TemporaryCluster currentCluster;

  /** {@code onFailure} gets the label and the problem of each job that ends without a result. */
  ClusterExecutor(Workload workload, Options options, BiConsumer<String, String> onFailure) {
    this.workload = workload;
    this.options = options;
    this.onFailure = onFailure;
    random = new SplittableRandom(workload.seed);
  }

  @Override
  public SequencedMap<String, TimedJob> runNightly(
      SequencedMap<String, Path> inputs, Configuration configuration, Path outputDirectory)
      throws Exception {
    TemporaryCluster cluster = currentCluster;
    if (cluster == null) {
      cluster = startCluster();
      currentCluster = cluster;
      System.err.println("Largest idle worker: " + readLargestMemory(listProcesses(cluster)));
      for (int warmup = 0; warmup < options.warmupCount(); warmup++) {
        System.err.println("Warming up");
        deleteJobs(cluster, runJobs(cluster, inputs, Configuration.DEFAULT, outputDirectory));
      }
    }
    SequencedMap<String, TimedJob> jobs = runJobs(cluster, inputs, configuration, outputDirectory);
    if (options.traceDirectory() != null) {
      saveTraces(cluster, options.traceDirectory(), configuration, jobs);
    }
    deleteJobs(cluster, jobs);
    if (options.warmupCount() == 0
        || jobs.size() < inputs.size()
        || configuration.schedule() == StragglerSchedule.PREEMPTION
        || IterationFault.findFault(configuration.schedule()).isPresent()) {
      close();
    }
    return jobs;
  }

  /** Runs {@code request} on a new cluster, so that it warms up no timed run. */
  JobStatus runUntimedJob(JobRequest request, Path output)
      throws IOException, InterruptedException {
    close();
    try (TemporaryCluster cluster = startCluster()) {
      return new BoundedJob(cluster.getClient(), options.jobTimeout())
          .runJob(request, output, _ -> {});
    }
  }

  private TemporaryCluster startCluster() throws IOException, InterruptedException {
    return TemporaryCluster.start(3, options.settings(), options.slotSettings());
  }

  private ScheduleExecutor startSchedule(
      TemporaryCluster cluster, StragglerSchedule schedule, int jobCount) throws IOException {
    List<Node> workers = listWorkers(cluster);
    long seed = random.nextLong();
    List<Timetable.Event> events =
        schedule == StragglerSchedule.PREEMPTION
            ? Timetable.forOneMachine(workers.size(), seed, options.timeScale())
                .listEvents(options.jobTimeout().multipliedBy(jobCount))
            : List.of();
    var executor =
        new ScheduleExecutor(
            cluster.getDirectory(),
            workers.stream().map(Node::id).toList(),
            workers.stream().collect(Collectors.toMap(Node::index, worker -> worker)),
            new ScheduleExecutor.Stragglers(
                schedule,
                seed,
                Timetable.scaleDuration(StragglerSchedule.DRAW_INTERVAL, options.timeScale())),
            events,
            slot -> cluster.addWorker(options.slotSettings().apply(slot)));
    executor.startTimetable();
    return executor;
  }

  @Override
  public void close() {
    try (TemporaryCluster cluster = currentCluster) {
      currentCluster = null;
      Path traceDirectory = options.traceDirectory();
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
    SequencedMap<String, TimedJob> jobs = new LinkedHashMap<>();
    List<ProcessHandle> processes = listProcesses(cluster);
    List<Node> workers = listWorkers(cluster);
    Node target = workers.get(random.nextInt(workers.size()));
    Optional<IterationFault> fault = IterationFault.findFault(configuration.schedule());
    FutureTask<Node> injection =
        new FutureTask<>(() -> {
          fault.orElseThrow().injectFault(target);
          return target;
        });
    Thread faultThread = Thread.ofVirtual().unstarted(injection);
    Map<String, ProcessMemory> memoryByJobId = new HashMap<>();
    Consumer<JobStatus> onProgress =
        job -> {
          if (IterationFault.isIterating(job, 0)) {
            memoryByJobId.merge(
                job.id(), readLargestMemory(processes), ProcessMemory::mergeMaximum);
          }
          if (fault.isPresent()
              && faultThread.getState() == Thread.State.NEW
              && inputs.lastEntry().getKey().equals(job.algorithm())
              && IterationFault.isIterating(job, 0.5)) {
            faultThread.start();
          }
        };
    try (var schedule = startSchedule(cluster, configuration.schedule(), inputs.size());
        var _ =
            new NightRecorder(
                options.traceDirectory(), cluster.getDirectory().listNodes(), schedule)) {
      for (Map.Entry<String, Path> input : inputs.entrySet()) {
        var boundedJob = new BoundedJob(cluster.getClient(), options.jobTimeout());
        long startNanos = System.nanoTime();
        JobStatus job;
        try {
          job =
              boundedJob.runJob(
                  createRequest(input.getKey(), input.getValue(), configuration),
                  outputDirectory.resolve(input.getKey()),
                  onProgress);
        } catch (StaggerException e) {
          onFailure.accept(
              input.getKey() + " " + configuration.getLabel(),
              "%s after %.2f s: %s"
                  .formatted(
                      boundedJob.isRefusal(e) ? "REFUSED" : "FAILED",
                      (System.nanoTime() - startNanos) / 1e9,
                      e.getMessage()));
          continue;
        }
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        ProcessMemory memory = memoryByJobId.getOrDefault(job.id(), ProcessMemory.ZERO);
        jobs.put(input.getKey(), new TimedJob(job, seconds, memory.residentMib()));
        if (options.warmupCount() == 0) {
          System.err.println("Largest iterating worker: " + memory);
        }
      }
      if (configuration.schedule() == StragglerSchedule.PREEMPTION
          && jobs.size() == inputs.size()
          && schedule.getLossCount() == 0) {
        throw StaggerException.invalidInput(
            "the night ended before the first loss; lower --time-scale from "
                + options.timeScale());
      }
    }
    if (fault.isPresent() && jobs.size() == inputs.size()) {
      if (faultThread.getState() == Thread.State.NEW) {
        throw StaggerException.invalidInput(
            "the iterations ended before the fault could be injected; use a larger workload");
      }
      injection.get();
    }
    return jobs;
  }

  /** Includes the jobs that have failed, which are not among {@code completeJobs}. */
  private void saveTraces(
      TemporaryCluster cluster,
      Path traceDirectory,
      Configuration configuration,
      Map<String, TimedJob> completeJobs)
      throws IOException {
    List<JobStatus> jobs =
        new ArrayList<>(completeJobs.values().stream().map(TimedJob::status).toList());
    cluster.getClient().listJobs().stream()
        .filter(job -> jobs.stream().noneMatch(complete -> complete.id().equals(job.id())))
        .toList()
        .forEach(jobs::add);
    for (JobStatus job : jobs) {
      String label = (job.algorithm() + " " + configuration.getLabel()).replaceAll("\\W", "-");
      String name = label + "-" + runCountByLabel.merge(label, 1, Integer::sum);
      Files.writeString(traceDirectory.resolve(name + ".job.json"), Json.formatIndented(job));
      try {
        Files.write(
            traceDirectory.resolve(name + ".trace.json"), cluster.getClient().getTrace(job.id()));
      } catch (StaggerException e) {
        System.err.printf("Cannot save the trace of %s: %s%n", name, e.getMessage());
      }
    }
  }

  private static void deleteJobs(TemporaryCluster cluster, Map<String, TimedJob> jobs) {
    jobs.values().forEach(job -> cluster.getClient().deleteJob(job.status().id()));
  }

  private JobRequest createRequest(String algorithm, Path input, Configuration configuration) {
    JobRequest request = workload.createRequest(algorithm, input).setSync(configuration.sync());
    configuration.tuning().stream()
        .map(setting -> setting.split("=", 2))
        .forEach(pair -> request.putTuning(pair[0], pair[1]));
    return request;
  }

  private static List<Node> listWorkers(TemporaryCluster cluster) throws IOException {
    return cluster.getDirectory().listNodes().stream()
        .filter(node -> node.role() == Node.Role.WORKER)
        .toList();
  }

  private static List<ProcessHandle> listProcesses(TemporaryCluster cluster) throws IOException {
    return listWorkers(cluster).stream().flatMap(node -> node.findProcess().stream()).toList();
  }

  private static ProcessMemory readLargestMemory(List<ProcessHandle> processes) {
    return processes.stream()
        .map(ProcessMemory::readMemory)
        .reduce(ProcessMemory.ZERO, ProcessMemory::mergeMaximum);
  }
}
