package io.stagger.benchmarks.nightly;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.cli.launcher.Node;
import io.stagger.cli.launcher.TemporaryCluster;
import io.stagger.cli.straggler.StragglerInjector;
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
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs nightlies on a cluster of separate processes, which it replaces after a crash. */
final class ClusterExecutor implements JobExecutor {
  private final Workload workload;
  private final Map<String, String> settings;
  private final int warmupCount;
  private final @Nullable Path traceDirectory;
  private final SplittableRandom random;
  private final Map<String, Integer> runCountByLabel = new HashMap<>();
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
      System.err.println("Largest idle worker: " + readLargestMemory(listProcesses(cluster)));
      for (int warmup = 0; warmup < warmupCount; warmup++) {
        System.err.println("Warming up");
        deleteJobs(cluster, runJobs(cluster, inputs, Configuration.DEFAULT, outputDirectory));
      }
    }
    SequencedMap<String, TimedJob> jobs = runJobs(cluster, inputs, configuration, outputDirectory);
    for (TimedJob job : jobs.values()) {
      saveTrace(cluster, job.status(), configuration);
    }
    deleteJobs(cluster, jobs);
    if (warmupCount == 0 || IterationFault.findFault(configuration.schedule()).isPresent()) {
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
    try (var _ =
        new StragglerInjector(
            cluster.getDirectory(),
            client.getCluster().listWorkerIds(),
            configuration.schedule(),
            random.nextLong(),
            1)) {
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
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        ProcessMemory memory = memoryByJobId.getOrDefault(job.id(), ProcessMemory.ZERO);
        jobs.put(input.getKey(), new TimedJob(job, seconds, memory.residentMib()));
        if (warmupCount == 0) {
          System.err.println("Largest iterating worker: " + memory);
        }
      }
    }
    if (fault.isPresent()) {
      if (faultThread.getState() == Thread.State.NEW) {
        throw StaggerException.invalidInput(
            "the iterations ended before the fault could be injected; use a larger workload");
      }
      injection.get();
    }
    return jobs;
  }

  private void saveTrace(TemporaryCluster cluster, JobStatus job, Configuration configuration)
      throws IOException {
    if (traceDirectory != null) {
      String label = (job.algorithm() + " " + configuration.getLabel()).replaceAll("\\W", "-");
      String name = label + "-" + runCountByLabel.merge(label, 1, Integer::sum);
      Files.write(
          traceDirectory.resolve(name + ".trace.json"), cluster.getClient().getTrace(job.id()));
      Files.writeString(traceDirectory.resolve(name + ".job.json"), Json.formatIndented(job));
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
