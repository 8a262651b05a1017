package io.stagger.cli.demo;

import io.stagger.cli.console.BaseCommand;
import io.stagger.cli.launcher.TemporaryCluster;
import io.stagger.cli.launcher.TemporaryDirectory;
import io.stagger.cli.straggler.StragglerInjector;
import io.stagger.cli.straggler.StragglerSchedule;
import io.stagger.client.StaggerClient;
import io.stagger.client.model.JobStatus;
import io.stagger.client.model.Sync;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;

/** {@code stagger demo}. */
@Command(
    name = "demo",
    description =
        "Generate data, run the nightly with stragglers in both sync modes on a temporary cluster, verify and compare.",
    footer = {"%nExample:", "  stagger demo"})
public final class DemoCommand extends BaseCommand {
  private static final int MIN_WORKER_COUNT = 2;

  /** The largest count at which {@link StragglerSchedule#FIFTH_SLOW} slows exactly one worker. */
  private static final int MAX_WORKER_COUNT = 7;

  /** Barrier mode runs last, so that any remaining JIT warm-up counts against partial mode. */
  private static final List<Sync> SYNC_MODES = List.of(Sync.PARTIAL, Sync.BARRIER);

  private static final int RUNS_PER_MODE = 3;

  /** One timed nightly. */
  record Run(Sync sync, double seconds, JobStatus pagerank, JobStatus kmeans) {
    double getIterateSeconds() {
      return pagerank.seconds().iterateSeconds() + kmeans.seconds().iterateSeconds();
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    int coreCount = Runtime.getRuntime().availableProcessors();
    // Where there are enough cores, two are left for the coordinator and the straggler schedule.
    int workerCount = Math.clamp(coreCount - 2L, MIN_WORKER_COUNT, MAX_WORKER_COUNT);
    int workersPerCore = Math.ceilDiv(workerCount, coreCount);
    List<Run> runs = new ArrayList<>();
    try (var files = new TemporaryDirectory("stagger-demo-")) {
      var nightly = new DemoNightly(files.getPath(), Math.min(coreCount, workerCount));
      System.err.println("Generating " + nightly.describeInputs());
      nightly.generateInputs();
      System.err.printf("Starting %d workers, each its own failure domain%n", workerCount);
      try (var cluster =
          TemporaryCluster.start(1, Map.of("workers", "" + workerCount, "worker-threads", "1"))) {
        StaggerClient client = cluster.getClient();

        try (var _ =
            new StragglerInjector(
                cluster.getDirectory(),
                client.getCluster().listWorkerIds(),
                StragglerSchedule.FIFTH_SLOW,
                1,
                workersPerCore)) {
          System.err.println("Running both modes untimed, so that the JVMs compile the code");
          SYNC_MODES.forEach(sync -> nightly.runJobs(client, sync));
          for (int index = 0; index < RUNS_PER_MODE * SYNC_MODES.size(); index++) {
            Sync sync = SYNC_MODES.get(index % SYNC_MODES.size());
            System.err.printf("Running the nightly in %s mode, with 1 worker 3x slow%n", sync);
            runs.add(nightly.runJobs(client, sync));
          }
        }
      }
      System.err.println("Verifying all runs against the synchronous references");
      nightly.verifyResults(runs);
      return printResult(
          Map.of("verified", true, "workerCount", workerCount, "runs", runs),
          "%nThe nightly over %s.%n1 of %d workers ran 3x slow, drawn again every 5 s. All runs match the references.%n%n%s"
              .formatted(
                  nightly.describeInputs(),
                  workerCount,
                  new DemoComparison(runs).formatComparison()));
    }
  }
}
