package io.stagger.benchmarks.nightly;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.JobOutput;
import io.stagger.client.JobRequest;
import io.stagger.client.StaggerClient;
import io.stagger.client.model.JobStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One job and its export, with a timeout that does not rely on the cluster. */
final class BoundedJob {
  private final StaggerClient client;
  private final Duration timeout;
  private volatile @Nullable JobStatus lastStatus;

  BoundedJob(StaggerClient client, Duration timeout) {
    this.client = client;
    this.timeout = timeout;
  }

  /** Returns the exported job, or throws a {@link StaggerException}. */
  JobStatus runJob(JobRequest request, Path output, Consumer<JobStatus> onProgress)
      throws InterruptedException {
    var task = new FutureTask<>(() -> runAndExport(request, output, onProgress));
    Thread.ofPlatform().daemon().name("job").start(task);
    try {
      return task.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof StaggerException cause ? cause : new IllegalStateException(e);
    } catch (TimeoutException e) {
      task.cancel(true);
      JobStatus status = lastStatus;
      if (status != null && status.endTime() == null) {
        client.cancelJob(status.id());
      }
      throw new StaggerException(
          ErrorCode.DEADLINE_EXCEEDED,
          "no result within the --job-timeout of %d s; last state %s, waitReason %s"
              .formatted(
                  timeout.toSeconds(),
                  status == null ? null : status.state(),
                  status == null ? null : status.waitReason()));
    }
  }

  /** Returns whether {@code exception}, from {@link #runJob}, says that nothing was accepted. */
  boolean isRefusal(StaggerException exception) {
    JobStatus status = lastStatus;
    return (status == null || !status.accepted())
        && (exception.getCode() == ErrorCode.REFUSED
            || exception.getCode() == ErrorCode.INVALID_INPUT);
  }

  private JobStatus runAndExport(JobRequest request, Path output, Consumer<JobStatus> onProgress) {
    JobStatus job = client.runJob(request, onProgress.andThen(status -> lastStatus = status));
    lastStatus = job;
    if (job.error() != null) {
      throw job.error().toException();
    }
    return client.exportResult(job.id(), new JobOutput(output.toString(), Map.of(), true));
  }
}
