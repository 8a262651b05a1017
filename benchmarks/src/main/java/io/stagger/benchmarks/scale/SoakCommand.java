package io.stagger.benchmarks.scale;

import io.stagger.benchmarks.nightly.Workload;
import io.stagger.cli.console.BaseCommand;
import io.stagger.cli.console.TextFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Shows whether anything accumulates over many nightlies. It deletes no job, so retention must. */
@Command(
    name = "soak",
    description = "Run and verify many nightlies on one cluster, and print time, memory and disk.",
    defaultValueProvider = SmallWorkload.Defaults.class,
    footer = SmallWorkload.DEFAULTS_HELP)
public final class SoakCommand extends BaseCommand {
  /** One nightly. Memory, threads and sockets are the peaks of the largest process. */
  record Nightly(
      int number,
      double seconds,
      long workerMib,
      long workerThreadCount,
      long workerSocketCount,
      long coordinatorMib,
      long blockKib,
      long raftKib) {
    List<Object> listCells() {
      return List.of(
          number,
          "%.2f".formatted(seconds),
          workerMib,
          workerThreadCount,
          workerSocketCount,
          coordinatorMib,
          blockKib,
          raftKib);
    }
  }

  private static final List<String> HEADINGS =
      List.of(
          "nightly",
          "seconds",
          "worker MiB",
          "threads",
          "sockets",
          "coordinator MiB",
          "blocks KiB",
          "Raft KiB");

  @Mixin Workload workload = new Workload();

  @Option(names = "--nightlies", description = "Default: 50.")
  int nightlyCount = 50;

  @Option(names = "--workers", description = "Default: 4.")
  int workerCount = 4;

  @Option(names = "--worker-memory", description = "Default: 1g.")
  String workerMemory = "1g";

  @Override
  public Integer call() throws Exception {
    var jobs = new SmallWorkload(workload);
    List<Nightly> nightlies = new ArrayList<>();
    try (var cluster = new MeasuredCluster(workerCount, workerMemory, null)) {
      for (int number = 1; number <= nightlyCount; number++) {
        List<JobMeasurement> runs = new ArrayList<>();
        for (String algorithm : jobs.getAlgorithms()) {
          runs.add(cluster.measureJob(jobs, algorithm, Scenario.DEFAULT, Map.of(), 0));
        }
        var nightly =
            new Nightly(
                number,
                runs.stream().mapToDouble(run -> run.job().seconds().total()).sum(),
                findMaximum(runs, run -> run.workers().privateMib().max()),
                findMaximum(runs, run -> run.workers().threadCount().max()),
                findMaximum(runs, run -> run.workers().socketCount().max()),
                findMaximum(runs, run -> run.coordinators().privateMib().max()),
                cluster.getBlockBytes() / 1024,
                cluster.getRaftBytes() / 1024);
        System.err.println("Verified " + nightly.listCells());
        nightlies.add(nightly);
      }
    }
    return printResult(nightlies, TextFormat.formatTable(HEADINGS, nightlies, Nightly::listCells));
  }

  private static long findMaximum(
      List<JobMeasurement> runs, ToDoubleFunction<JobMeasurement> getValue) {
    return Math.round(runs.stream().mapToDouble(getValue).max().orElseThrow());
  }
}
