package io.stagger.cli.job;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.cli.console.ProgressBar;
import io.stagger.cli.launcher.ClassPreloading;
import io.stagger.cli.launcher.ShutdownHook;
import io.stagger.client.JobOutput;
import io.stagger.client.JobRequest;
import io.stagger.client.StaggerClient;
import io.stagger.client.model.JobState;
import io.stagger.client.model.JobStatus;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Follows one job with a progress bar. On a signal it prints how to attach to the job again. */
public final class JobRunner {
  private static final int CLEANUP_TIMEOUT_SECONDS = 3;
  private static final String EXPIRED_RESULT_TEXT = "was exported and has since expired";

  private final StaggerClient client;
  private final @Nullable Path clusterPath;
  private final Map<String, Instant> deadlinesByJobId = new HashMap<>();
  private volatile @Nullable JobStatus lastStatus;

  /**
   * Creates a runner.
   *
   * @param clusterPath null for a temporary cluster, whose jobs end with this process
   */
  public JobRunner(StaggerClient client, @Nullable Path clusterPath) {
    this.client = client;
    this.clusterPath = clusterPath;
  }

  StaggerClient getClient() {
    return client;
  }

  boolean hasTemporaryCluster() {
    return clusterPath == null;
  }

  /** Throws if {@code output} would be refused after the job. A new cluster has no records. */
  void checkNotRecorded(JobOutput output) {
    if (!hasTemporaryCluster()) {
      client.checkNotRecorded(output);
    }
  }

  /** Ends a wait for {@code jobId} at {@code deadline}. That job has an earlier command's own. */
  void limitWait(String jobId, Instant deadline) {
    deadlinesByJobId.put(jobId, deadline);
  }

  private void checkDeadline(JobStatus job) {
    if (!job.state().hasEnded()
        && Instant.now().isAfter(deadlinesByJobId.getOrDefault(job.id(), Instant.MAX))) {
      throw new StaggerException(
          ErrorCode.DEADLINE_EXCEEDED,
          "the deadline has passed; job %s, which an earlier command submitted, continues"
              .formatted(job.id()));
    }
  }

  /** Submits a job, and returns once it is accepted. */
  JobStatus submitJob(JobRequest request) {
    return followJob(
        request.getIdempotencyKey(), onProgress -> client.submitJob(request, onProgress));
  }

  /** Runs a job to its end, and exports its result if it completes and there is an output. */
  public JobStatus runJob(JobRequest request, @Nullable JobOutput output) {
    return runAttempts(request, output == null ? null : new ExportTarget(output, null, false));
  }

  /**
   * Like {@link #runJob}. If the result of the request's key has expired or is lost, continues with
   * {@code KEY/2}, and so on.
   */
  JobStatus runAttempts(JobRequest request, @Nullable ExportTarget target) {
    String key = request.getIdempotencyKey();
    ExportTarget nextTarget = target;
    for (int nextAttempt = 2; ; nextAttempt++) {
      ExportTarget attemptTarget = nextTarget;
      // The export compares the fingerprints of both jobs, which include the warm start's form.
      if (attemptTarget != null
          && attemptTarget.earlierJob() != null
          && !attemptTarget.output().overwrite()) {
        request.adoptWarmStartForm(attemptTarget.earlierJob());
      }
      CompletableFuture<JobStatus> endedJob = new CompletableFuture<>();
      try {
        return followJob(
            key,
            onProgress -> {
              JobStatus job = client.runJob(request, onProgress);
              endedJob.complete(job);
              return exportIfComplete(job, attemptTarget);
            });
      } catch (StaggerException e) {
        // DATA_LOST from a submission is about a dataset, which a new job cannot restore.
        if (!endedJob.isDone() || !isResultMissing(e)) {
          throw e;
        }
        if (target != null && target.earlierJob() == null) {
          nextTarget = target.withEarlierJob(endedJob.join());
        }
        request.setIdempotencyKey(key + "/" + nextAttempt);
        System.err.printf(
            "Continuing with the key %s: %s%n", request.getIdempotencyKey(), e.getMessage());
      }
    }
  }

  /** Restored metadata may name the blocks of a result that has expired since the backup. */
  private static boolean isResultMissing(StaggerException exportError) {
    return exportError.getCode() == ErrorCode.DATA_LOST
        || (exportError.getCode() == ErrorCode.NOT_FOUND
            && String.valueOf(exportError.getMessage()).contains(EXPIRED_RESULT_TEXT));
  }

  /** Like {@link #runJob}, for a job that was submitted earlier. */
  JobStatus resumeJob(JobStatus job, ExportTarget target) {
    return followJob(
        job.idempotencyKey(),
        onProgress -> exportIfComplete(client.waitForJob(job, onProgress), target));
  }

  private JobStatus exportIfComplete(JobStatus job, @Nullable ExportTarget target) {
    return job.state() == JobState.COMPLETE && target != null
        ? target.exportResult(client, job)
        : job;
  }

  JobStatus waitForJob(String jobId) {
    return followJob(
        client.getJob(jobId).idempotencyKey(), onProgress -> client.waitForJob(jobId, onProgress));
  }

  private JobStatus followJob(String key, Function<Consumer<JobStatus>, JobStatus> action) {
    return runUntilSignal(
        () -> {
          try (ProgressBar progress = new ProgressBar()) {
            return action.apply(job -> {
              boolean isFirstStatus = lastStatus == null;
              lastStatus = job;
              progress.showJob(job);
              checkDeadline(job);
              if (isFirstStatus) {
                ClassPreloading.preloadCommandEnd(job);
              }
            });
          }
        },
        () -> printAttachCommands(key));
  }

  /** A signal interrupts {@code action}, so that an export deletes its staging directory. */
  static JobStatus runUntilSignal(Supplier<JobStatus> action, Runnable afterSignal) {
    Thread thread = Thread.currentThread();
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    Runnable onSignal =
        () -> {
          thread.interrupt();
          ended.completeOnTimeout(false, CLEANUP_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
          afterSignal.run();
        };
    try (var _ = new ShutdownHook(onSignal)) {
      return action.get();
    } finally {
      ended.complete(true);
    }
  }

  private void printAttachCommands(String key) {
    if (clusterPath == null) {
      return;
    }
    System.err.printf(
        "%nInterrupted. To attach, repeat the command with --idempotency-key %s%n",
        quoteArgument(key));
    JobStatus job = lastStatus;
    if (job != null) {
      String arguments = job.id() + " --cluster " + quoteArgument(clusterPath.toString());
      System.err.printf(
          "The job continues:%n  stagger job wait %s%n  stagger job cancel %s%n",
          arguments, arguments);
    }
  }

  private static String quoteArgument(String text) {
    return text.matches("[\\w./-]+") ? text : "'" + text.replace("'", "'\\''") + "'";
  }
}
