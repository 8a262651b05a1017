package io.stagger.benchmarks.peers;

import io.stagger.benchmarks.nightly.Configuration;
import io.stagger.benchmarks.nightly.LocalExecutor;
import io.stagger.benchmarks.nightly.ResultChecker;
import io.stagger.benchmarks.nightly.Samples;
import io.stagger.benchmarks.nightly.TimedJob;
import io.stagger.benchmarks.nightly.TimedProcess;
import io.stagger.benchmarks.nightly.Workload;
import io.stagger.cli.console.BaseCommand;
import io.stagger.cli.launcher.TemporaryDirectory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code benchmark peers}. */
@Command(
    name = "peers",
    description =
        "Alternate 'stagger --local' with Spark, scikit-learn and NetworKit, and print the ratios.",
    footer = {"%nExample:", "  taskset -c 0-15 bin/benchmark peers"})
public final class PeersCommand extends BaseCommand {
  enum Peer {
    NETWORKIT,
    SCIKIT_LEARN,
    SPARK;

    boolean runsAlgorithm(String algorithm) {
      return this == SPARK || algorithm.equals(this == NETWORKIT ? "pagerank" : "kmeans");
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  @Mixin Workload workload = new Workload();

  @Option(
      names = "--peers",
      split = ",",
      defaultValue = "networkit,scikit-learn,spark",
      description = "Default: ${DEFAULT-VALUE}.")
  List<Peer> peers = new ArrayList<>();

  @Option(names = "--repeats", description = "Runs of each system. Default: 3.")
  int repeatCount = 3;

  private final Samples seconds = new Samples();
  private final Samples ratios = new Samples();

  @Override
  public Integer call() throws Exception {
    SequencedMap<String, Path> inputs = workload.prepareInputs();
    ResultChecker checker = new ResultChecker(workload);
    for (int repeat = 0; repeat < repeatCount; repeat++) {
      try (var outputs = new TemporaryDirectory("stagger-output-")) {
        Map<String, TimedJob> jobs =
            new LocalExecutor(workload, List.of())
                .runNightly(inputs, Configuration.DEFAULT, outputs.getPath());
        checker.checkResults(inputs, outputs.getPath(), jobs);
        jobs.forEach((algorithm, job) -> {
          seconds.addValue("stagger " + algorithm, job.seconds());
          seconds.addValue(
              "stagger " + algorithm + " without cluster start", job.status().seconds().total());
        });
        for (Peer peer : peers) {
          comparePeer(peer, inputs, jobs, outputs.getPath());
        }
      }
    }
    return printResult(
        Map.of("seconds", seconds, "ratios", ratios),
        seconds.formatLines("", " s") + "\n" + ratios.formatLines("", ""));
  }

  private void comparePeer(
      Peer peer, Map<String, Path> inputs, Map<String, TimedJob> jobs, Path outputs)
      throws IOException, InterruptedException {
    double peerSeconds = 0;
    double ownSeconds = 0;
    for (Map.Entry<String, Path> input : inputs.entrySet()) {
      String algorithm = input.getKey();
      if (peer.runsAlgorithm(algorithm)) {
        TimedProcess run =
            TimedProcess.runProcess(createCommand(peer, algorithm, input.getValue(), outputs));
        String report = new String(run.output(), StandardCharsets.UTF_8).lines().toList().getLast();
        System.err.println(peer + " " + algorithm + ": " + report);
        double jobSeconds = Double.parseDouble(report.split(" ", 2)[0]);
        seconds.addValue(peer + " " + algorithm, jobSeconds);
        peerSeconds += jobSeconds;
        ownSeconds += Objects.requireNonNull(jobs.get(algorithm)).seconds();
      }
    }
    if (ownSeconds > 0) {
      ratios.addValue(peer + " over stagger", peerSeconds / ownSeconds);
    }
  }

  private ProcessBuilder createCommand(Peer peer, String algorithm, Path input, Path outputs)
      throws IOException, InterruptedException {
    var programs = new PeerPrograms(workload.cacheDirectory.resolve("peers").toAbsolutePath());
    return switch (peer) {
      case NETWORKIT -> programs.createPythonCommand(peer, input);
      case SCIKIT_LEARN ->
          programs.createPythonCommand(
              peer, input, outputs.resolve("kmeans/initial-centroids.npy"), workload.maxRounds);
      case SPARK ->
          programs.createSparkCommand(
              algorithm,
              input,
              outputs.resolve("spark-" + algorithm),
              workload.dimensionCount,
              workload.clusterCount,
              workload.maxRounds);
    };
  }
}
