package io.stagger.benchmarks.machines;

import io.stagger.benchmarks.nightly.IterationFault;
import io.stagger.cli.launcher.Node;
import io.stagger.cli.launcher.NodeLauncher;
import io.stagger.cli.launcher.SystemCalls;
import io.stagger.client.StaggerClient;
import io.stagger.client.model.JobStatus;
import io.stagger.files.FileOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** Injects the one event of a crash, pause or destroy night, if the seed draws this machine. */
final class WorkerFault {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final Plan plan;
  private final Machine machine;
  private final Build build;
  private final Night night;
  private final String jobName;
  private final String stageName;
  private final boolean isTarget;
  private final CompletableFuture<Boolean> injected;
  private volatile boolean stopped;

  /** Starts to watch the night's jobs, whose idempotency keys are {@code jobNames}. */
  WorkerFault(
      Plan plan,
      Machine machine,
      Build build,
      Night night,
      List<String> jobNames,
      BitSet liveWorkers) {
    this.plan = plan;
    this.machine = machine;
    this.build = build;
    this.night = night;
    jobName = night.destroysMachine() ? jobNames.getFirst() : jobNames.getLast();
    stageName = night.destroysMachine() ? "import" : plan.faultStage;
    int[] workers = liveWorkers.stream().toArray();
    isTarget =
        isPlanned()
            && !machine.isCatchingUp()
            && workers[new SplittableRandom(plan.seed).nextInt(workers.length)]
                == machine.getWorkerIndex();
    injected =
        isTarget
            ? CompletableFuture.supplyAsync(this::injectWhenDue)
            : CompletableFuture.completedFuture(false);
  }

  boolean isPlanned() {
    return night.destroysMachine() || IterationFault.findFault(night.schedule()).isPresent();
  }

  boolean destroysThisMachine() {
    return isTarget && night.destroysMachine();
  }

  /** Returns whether this machine has injected the fault. */
  boolean finishFault() throws IOException {
    stopped = true;
    if (injected.join() && night.destroysMachine()) {
      machine.findWorker().flatMap(Node::findProcess).ifPresent(ProcessHandle::destroyForcibly);
    }
    return injected.join();
  }

  private boolean injectWhenDue() {
    try {
      StaggerClient client = machine.createClient();
      while (client.listJobs().stream().noneMatch(this::isDue)) {
        if (stopped) {
          return false;
        }
        Thread.sleep(POLL_INTERVAL);
      }
      injectFault(machine.findWorker().orElseThrow());
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private void injectFault(Node worker) throws IOException, InterruptedException {
    if (night.destroysMachine()) {
      // A killed process would close its connections, which a destroyed machine does not.
      SystemCalls.setRunning(worker.findProcess().orElseThrow(), false);
      return;
    }
    IterationFault fault = IterationFault.findFault(night.schedule()).orElseThrow();
    fault.injectFault(worker);
    if (fault == IterationFault.KILL) {
      new NodeLauncher(machine.getCluster(), false).stopNodes(List.of(worker));
      FileOperations.deleteTree(worker.getDataDirectory());
      // No other machine can read this one's shards.
      if (stageName.equals("import") && plan.copyCount == 1) {
        machine.startNodes(build);
      }
    }
  }

  private boolean isDue(JobStatus job) {
    return job.idempotencyKey().equals(jobName)
        && (job.accepted() || stageName.equals("import"))
        && job.stages().stream()
            .anyMatch(stage ->
                stage.name().equals(stageName)
                    && stage.fraction() >= plan.faultFraction
                    && !stage.complete());
  }
}
