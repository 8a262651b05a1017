package io.stagger.benchmarks.machines;

import io.stagger.benchmarks.nightly.IterationFault;
import io.stagger.cli.launcher.Node;
import io.stagger.cli.launcher.NodeLauncher;
import io.stagger.client.StaggerClient;
import io.stagger.client.model.JobStatus;
import io.stagger.files.FileOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** Injects the one event of the crash and pause schedules, if the seed draws this machine. */
final class WorkerFault {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final Plan plan;
  private final Machine machine;
  private final Build build;
  private final String jobName;
  private final CompletableFuture<Boolean> injected;
  private volatile boolean stopped;

  /** Starts to watch the job whose idempotency key is {@code jobName}. */
  WorkerFault(Plan plan, Machine machine, Build build, Night night, String jobName) {
    this.plan = plan;
    this.machine = machine;
    this.build = build;
    this.jobName = jobName;
    int targetIndex = new SplittableRandom(plan.seed).nextInt(machine.getWorkerCount());
    injected =
        IterationFault.findFault(night.schedule())
            .filter(_ -> targetIndex == machine.getWorkerIndex())
            .map(fault -> CompletableFuture.supplyAsync(() -> injectWhenDue(fault)))
            .orElse(CompletableFuture.completedFuture(false));
  }

  /** Restarts a killed worker, and returns whether this machine has injected the fault. */
  boolean finishFault() throws IOException, InterruptedException {
    stopped = true;
    if (injected.join()) {
      machine.startNodes(build);
    }
    return injected.join();
  }

  private boolean injectWhenDue(IterationFault fault) {
    try {
      StaggerClient client = machine.createClient();
      while (client.listJobs().stream().noneMatch(this::isDue)) {
        if (stopped) {
          return false;
        }
        Thread.sleep(POLL_INTERVAL);
      }
      Node worker = machine.findWorker().orElseThrow();
      fault.injectFault(worker);
      if (fault == IterationFault.KILL) {
        new NodeLauncher(machine.getCluster(), false).stopNodes(List.of(worker));
        FileOperations.deleteTree(worker.getDataDirectory());
        // No other machine can read this one's shards.
        if (plan.faultStage.equals("import")) {
          machine.startNodes(build);
        }
      }
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private boolean isDue(JobStatus job) {
    return job.idempotencyKey().equals(jobName)
        && (job.accepted() || plan.faultStage.equals("import"))
        && job.stages().stream()
            .anyMatch(stage ->
                stage.name().equals(plan.faultStage)
                    && stage.fraction() >= plan.faultFraction
                    && !stage.complete());
  }
}
