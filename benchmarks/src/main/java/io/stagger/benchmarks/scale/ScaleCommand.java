package io.stagger.benchmarks.scale;

import io.stagger.api.StaggerException;
import io.stagger.benchmarks.nightly.Workload;
import io.stagger.cli.console.BaseCommand;
import io.stagger.cli.console.ExitCodes;
import io.stagger.cli.console.TextFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures per-worker costs on clusters of many small worker processes. */
@Command(
    name = "scale",
    description = "Run and verify both jobs on many worker processes, and print per-worker costs.",
    defaultValueProvider = SmallWorkload.Defaults.class,
    footer = SmallWorkload.DEFAULTS_HELP)
public final class ScaleCommand extends BaseCommand {
  private static final long MIN_AVAILABLE_MIB = 4096;
  private static final long MIN_AVAILABLE_PROCESS_IDS = 2000;

  @Mixin Workload workload = new Workload();

  @Option(names = "--workers", split = ",", description = "Cluster sizes. Default: 100.")
  List<Integer> workerCounts = List.of(100);

  @Option(names = "--worker-memory", description = "Default: 128m.")
  String workerMemory = "128m";

  @Option(
      names = "--scenarios",
      split = ",",
      description =
          "In order, on one cluster: default, grid or direct links, or kill. Default: default,kill.")
  List<Scenario> scenarios = List.of(Scenario.DEFAULT, Scenario.KILL);

  @Option(names = "--kill", description = "Workers that 'kill' ends in each job. Default: 10.")
  int killCount = 10;

  @Option(
      names = "--tuning",
      description = "An engine switch. Repeatable. Default: partitions-per-worker=4.")
  Map<String, String> tuning = new HashMap<>();

  @Option(names = "--logs", description = "A directory that receives the nodes' logs.")
  @Nullable Path logDirectory;

  @Override
  public Integer call() throws Exception {
    if (scenarios.contains(Scenario.KILL)
        && workerCounts.stream().anyMatch(count -> killCount < 1 || count < 2 * killCount)) {
      throw StaggerException.invalidInput(
          "--kill must be from 1 to half of --workers %s, but is %d"
              .formatted(workerCounts, killCount));
    }
    var jobs = new SmallWorkload(workload);
    Thread.ofPlatform()
        .daemon()
        .start(new FutureTask<>(ScaleCommand::exitBeforeResourceExhaustion));
    // A small input would otherwise leave most workers without a partition.
    tuning.putIfAbsent("partitions-per-worker", "4");
    List<JobMeasurement> measurements = new ArrayList<>();
    for (int workerCount : workerCounts) {
      try (var cluster = new MeasuredCluster(workerCount, workerMemory, logDirectory)) {
        for (Scenario scenario : scenarios) {
          for (String algorithm : jobs.getAlgorithms()) {
            JobMeasurement measurement =
                cluster.measureJob(jobs, algorithm, scenario, tuning, killCount);
            System.err.println("Verified " + measurement.listCells());
            measurements.add(measurement);
          }
        }
      }
    }
    return printResult(
        measurements,
        TextFormat.formatTable(JobMeasurement.HEADINGS, measurements, JobMeasurement::listCells)
            + "\nA/B is the median and the maximum of the workers' peaks. Messages are per worker.");
  }

  /** Ends the cluster before it harms the other processes of the machine. */
  private static @Nullable Void exitBeforeResourceExhaustion()
      throws IOException, InterruptedException {
    while (ProcessUsage.readAvailableMachineMib() >= MIN_AVAILABLE_MIB
        && ProcessUsage.readAvailableProcessIdCount() >= MIN_AVAILABLE_PROCESS_IDS) {
      Thread.sleep(Duration.ofMillis(100));
    }
    System.err.printf(
        "Stopping: only %d MiB of memory and %d process ids (kernel.pid_max) are available%n",
        ProcessUsage.readAvailableMachineMib(), ProcessUsage.readAvailableProcessIdCount());
    ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly);
    Runtime.getRuntime().exit(ExitCodes.FAILED);
    return null;
  }
}
