package io.stagger.client;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.model.JobStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Follows a job that is known to exist, through elections and outages. */
final class JobWatcher {
  /** The interval between progress reports. The leader answers at once when the job ends. */
  private static final int PROGRESS_INTERVAL_MILLIS = 200;

  private static final int MIN_REPORTED_WAIT_SECONDS = 1;

  /** A refused attempt may have committed a job, so it is repeated less often than a request. */
  private static final int REFUSAL_RETRY_MILLIS = 500;

  private final LeaderConnection leader;
  private final Duration outageTimeout;
  private final Instant deadline;
  private volatile Consumer<String> waitListener = _ -> {};

  JobWatcher(LeaderConnection leader, Duration outageTimeout, Instant deadline) {
    this.leader = leader;
    this.outageTimeout = outageTimeout;
    this.deadline = deadline;
  }

  JobWatcher withDeadline(Instant time) {
    var copy = new JobWatcher(leader, outageTimeout, time);
    copy.setWaitListener(waitListener);
    return copy;
  }

  private void checkDeadline(@Nullable String waitReason) {
    if (Instant.now().isAfter(deadline)) {
      throw new StaggerException(
          ErrorCode.DEADLINE_EXCEEDED,
          "the deadline has passed while waiting for an input listing or an output lookup"
              + (waitReason == null ? "" : ": " + waitReason));
    }
  }

  void setWaitListener(Consumer<String> listener) {
    waitListener = listener;
  }

  /** Returns the first status in which {@code job} has ended or meets {@code condition}. */
  JobStatus waitUntil(
      JobStatus job, Predicate<JobStatus> condition, Consumer<JobStatus> onProgress) {
    return pollJob(job, job, condition, onProgress);
  }

  /**
   * Like {@link #waitUntil} for an export or a listing, whose wait reasons go to the listener. An
   * error names {@code reportedJob} and its key.
   */
  JobStatus waitForUnlistedJob(
      JobStatus reportedJob, JobStatus job, Predicate<JobStatus> condition) {
    Set<String> reasons = new HashSet<>();
    return pollJob(
        reportedJob,
        job,
        condition,
        status -> {
          if (status.seconds().total() < MIN_REPORTED_WAIT_SECONDS) {
            return;
          }
          String reason = status.waitReason();
          if (!status.state().hasEnded()) {
            checkDeadline(reason);
          }
          if (reason != null && reasons.add(reason)) {
            waitListener.accept(reason);
          }
        });
  }

  private JobStatus pollJob(
      JobStatus reportedJob,
      JobStatus job,
      Predicate<JobStatus> condition,
      Consumer<JobStatus> onProgress) {
    ApiRequest poll =
        ApiRequest.of("GET", "/v1/jobs/%s?waitMillis=%s", job.id(), PROGRESS_INTERVAL_MILLIS);
    JobStatus current = job;
    onProgress.accept(current);
    while (!current.state().hasEnded() && !condition.test(current)) {
      if (Thread.interrupted()) {
        throw describeUnknownOutcome(
            "job " + reportedJob.id(), reportedJob.idempotencyKey(), Backoff.convertInterrupt());
      }
      current = retryThroughOutage(reportedJob, () -> leader.sendRequest(poll, JobStatus.class));
      onProgress.accept(current);
    }
    return current;
  }

  /**
   * Repeats {@code operation} while the cluster is unreachable. The job exists, so the final
   * failure is {@code OUTCOME_UNKNOWN} and never {@code UNAVAILABLE}.
   */
  <T> T retryThroughOutage(JobStatus job, Supplier<T> operation) {
    return retryThroughOutage(job.id(), job.idempotencyKey(), operation);
  }

  <T> T retryThroughOutage(String jobId, String idempotencyKey, Supplier<T> operation) {
    var backoff = new Backoff();
    for (boolean isFirstAttempt = true; ; isFirstAttempt = false) {
      try {
        return operation.get();
      } catch (StaggerException e) {
        if (!LeaderConnection.isContactFailure(e)) {
          throw e;
        }
        checkDeadline(e.getMessage());
        if (isFirstAttempt) {
          waitListener.accept(
              "lost contact with job %s, and retrying for %d s: %s"
                  .formatted(jobId, outageTimeout.toSeconds(), e.getMessage()));
        }
        if (!backoff.waitBeforeRetry(outageTimeout)) {
          throw describeUnknownOutcome("job " + jobId, idempotencyKey, e);
        }
      }
    }
  }

  /** Like {@link #retryThroughOutage}, and also repeats an operation that is refused. */
  <T> T retryThroughRefusal(JobStatus job, Supplier<T> operation) {
    return retryThroughOutage(
        job,
        () -> {
          try {
            return operation.get();
          } catch (StaggerException e) {
            if (e.getCode() != ErrorCode.REFUSED) {
              throw e;
            }
            Backoff.sleepMillis(REFUSAL_RETRY_MILLIS);
            throw new StaggerException(ErrorCode.UNAVAILABLE, String.valueOf(e.getMessage()), e);
          }
        });
  }

  static StaggerException describeUnknownOutcome(
      String subject, String key, StaggerException cause) {
    return new StaggerException(
        ErrorCode.OUTCOME_UNKNOWN,
        "the outcome of %s is unknown: %s. Retry with the idempotency key %s"
            .formatted(subject, cause.getMessage(), key),
        cause);
  }
}
