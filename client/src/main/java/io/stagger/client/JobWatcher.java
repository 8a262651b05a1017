package io.stagger.client;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.model.JobStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows a job that is known to exist, through elections and outages. */
final class JobWatcher {
  /** The interval between progress reports. The leader answers at once when the job ends. */
  private static final int PROGRESS_INTERVAL_MILLIS = 200;

  private static final int MIN_REPORTED_WAIT_SECONDS = 1;

  /** A refused attempt may have committed a job, so it is repeated less often than a request. */
  private static final int REFUSAL_RETRY_MILLIS = 500;

  /** The codes which promise that the submission is never accepted. */
  static final Set<ErrorCode> NOT_ACCEPTED_CODES =
      Set.of(ErrorCode.REFUSED, ErrorCode.UNAVAILABLE, ErrorCode.UNAUTHENTICATED);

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

  /** Waits for a listing or a lookup. No error names its key, which the caller cannot use. */
  JobStatus waitForLookup(JobStatus lookup) {
    return waitForUnlistedJob(null, lookup, _ -> false);
  }

  /**
   * Like {@link #waitUntil} for an export or a listing, whose wait reasons go to the listener. An
   * error names {@code reportedJob} and its key, unless it is null.
   */
  JobStatus waitForUnlistedJob(
      @Nullable JobStatus reportedJob, JobStatus job, Predicate<JobStatus> condition) {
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
      @Nullable JobStatus reportedJob,
      JobStatus job,
      Predicate<JobStatus> condition,
      Consumer<JobStatus> onProgress) {
    ApiRequest poll =
        ApiRequest.of("GET", "/v1/jobs/%s?waitMillis=%s", job.id(), PROGRESS_INTERVAL_MILLIS);
    Supplier<JobStatus> request = () -> leader.sendRequest(poll, JobStatus.class);
    JobStatus current = job;
    onProgress.accept(current);
    while (!current.state().hasEnded() && !condition.test(current)) {
      if (Thread.interrupted()) {
        StaggerException interrupt = Backoff.convertInterrupt();
        throw reportedJob == null
            ? interrupt
            : describeUnknownOutcome(
                "job " + reportedJob.id(), reportedJob.idempotencyKey(), interrupt);
      }
      current =
          reportedJob == null
              ? retryLookupRequest(job, request)
              : retryThroughOutage(reportedJob, request);
      onProgress.accept(current);
    }
    return current;
  }

  /**
   * Repeats {@code operation} while the cluster is unreachable. The job exists, so the final
   * failure is {@code OUTCOME_UNKNOWN} and never {@code UNAVAILABLE} or {@code UNAUTHENTICATED}.
   */
  <T> T retryThroughOutage(JobStatus job, Supplier<T> operation) {
    return retryThroughOutage(job.id(), job.idempotencyKey(), operation);
  }

  <T> T retryThroughOutage(String jobId, String idempotencyKey, Supplier<T> operation) {
    return retryOperation(
        jobId,
        operation,
        failure -> describeUnknownOutcome("job " + jobId, idempotencyKey, failure));
  }

  /** Like {@link #retryThroughOutage} for a job without an effect, so the failure is unchanged. */
  <T> T retryLookupRequest(JobStatus lookup, Supplier<T> operation) {
    return retryOperation(lookup.id(), operation, failure -> failure);
  }

  /** Runs {@code operation}, no failure of which may state that {@code job} was not accepted. */
  static <T> T guardExistingJob(JobStatus job, Supplier<T> operation) {
    try {
      return operation.get();
    } catch (StaggerException e) {
      throw NOT_ACCEPTED_CODES.contains(e.getCode())
          ? describeUnknownOutcome("job " + job.id(), job.idempotencyKey(), e)
          : e;
    }
  }

  private <T> T retryOperation(
      String jobId, Supplier<T> operation, UnaryOperator<StaggerException> describeLostContact) {
    var backoff = new Backoff();
    for (boolean isFirstAttempt = true; ; isFirstAttempt = false) {
      try {
        return operation.get();
      } catch (StaggerException e) {
        // No retry helps, since the token is read only once, or a nested retry has used the
        // timeout.
        if (e.getCode() == ErrorCode.UNAUTHENTICATED
            || Stream.of(e.getSuppressed()).anyMatch(TimeoutException.class::isInstance)) {
          throw describeLostContact.apply(e);
        }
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
          e.addSuppressed(new TimeoutException("retried for " + outageTimeout));
          throw describeLostContact.apply(e);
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
