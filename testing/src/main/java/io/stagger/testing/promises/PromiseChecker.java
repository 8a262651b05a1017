package io.stagger.testing.promises;

import io.stagger.api.ErrorCode;
import io.stagger.client.model.ErrorDetail;
import io.stagger.client.model.InputKind;
import io.stagger.client.model.JobState;
import io.stagger.testing.promises.Event.Call;
import io.stagger.testing.promises.Event.Job;
import io.stagger.testing.promises.Event.Operation;
import io.stagger.testing.promises.Violation.Rule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks a history against each {@link Rule}. */
public final class PromiseChecker {
  static final int RETAINED_EXPORT_COUNT = 20;
  static final long REFUSAL_TIMEOUT_MILLIS = 10_000;

  /** The error bound of the PageRank reference, which also covers the rounding of a sum. */
  private static final double REFERENCE_ERROR = 1e-12;

  private final List<Violation> violations = new ArrayList<>();
  private final List<Call> exports;
  private final List<Event.DomainShortage> shortages;
  private final List<Event.ShardRemoval> removals;
  private final List<Event.FaultBound> faultBounds;
  private final Event.FinalListing listing;
  private final Map<String, String> digestsByKey = new HashMap<>();
  private final Map<Workload, String> digestsByWorkload = new HashMap<>();

  private PromiseChecker(List<Event> events) {
    exports = History.selectEvents(events, Call.class).filter(Call::hasFinalOutput).toList();
    removals = History.selectEvents(events, Event.ShardRemoval.class).toList();
    faultBounds = History.selectEvents(events, Event.FaultBound.class).toList();
    shortages = History.selectEvents(events, Event.DomainShortage.class).toList();
    listing =
        History.selectEvents(events.reversed(), Event.FinalListing.class)
            .findFirst()
            .orElseThrow(() ->
                new IllegalArgumentException("the history has no final phase; run 'reread' first"));
  }

  public static List<Violation> findViolations(List<Event> events) {
    var checker = new PromiseChecker(events);
    History.selectEvents(events, Event.Failure.class)
        .forEach(failure -> checker.require(false, Rule.P4_FAULTS_ONLY_DELAY, failure));
    History.selectEvents(events, Call.class)
        .collect(
            Collectors.groupingBy(
                call -> call.plan().key(), LinkedHashMap::new, Collectors.toList()))
        .forEach(checker::checkKey);
    return checker.violations;
  }

  private void checkKey(String key, List<Call> calls) {
    List<Job> jobs =
        Stream.concat(
                calls.stream().map(Call::job).filter(Objects::nonNull), listing.jobs().stream())
            .filter(job -> job.key().equals(key))
            .distinct()
            .toList();
    boolean wasCancelled =
        calls.stream().anyMatch(PromiseChecker::mayHaveCancelled)
            && jobs.stream().anyMatch(job -> job.state() == JobState.CANCELLED);
    jobs.stream()
        .filter(job -> !wasCancelled || job.state() != JobState.CANCELLED)
        .filter(job ->
            calls.stream()
                .noneMatch(call -> job.equals(call.job()) && lacksRemovedShard(call, job)))
        .forEach(job -> checkJobOutcome(job, calls));
    checkRefusal(calls.getFirst());
    for (Call call : calls) {
      checkResponse(call, calls);
      checkAvailability(call);
      checkRoundOrder(call, calls);
      if (call.output() != null) {
        checkOutput(call, call.output());
      }
    }
    List<String> acceptedIds = jobs.stream().filter(Job::accepted).map(Job::id).distinct().toList();
    if (acceptedIds.isEmpty()) {
      return;
    }
    require(acceptedIds.size() == 1, Rule.P4_KEY_NAMES_ONE_JOB, key + " names " + acceptedIds);
    require(
        !calls.stream()
            .filter(call -> call.operation() == Operation.SUBMIT)
            .allMatch(PromiseChecker::deniesAcceptance),
        Rule.P5_REFUSAL_HAS_NO_EFFECT,
        List.of(calls.getFirst(), jobs.getLast()));
    if (jobs.stream().noneMatch(job -> job.state() == JobState.COMPLETE)) {
      require(wasCancelled, Rule.P4_ACCEPTED_JOB_COMPLETES, jobs.getLast());
    } else {
      require(
          calls.stream()
              .filter(call -> call.startMillis() >= listing.timeMillis())
              .anyMatch(call -> call.hasFinalOutput() || isDeletedByRetention(call)),
          Rule.P1_RESULT_IS_READABLE,
          calls.getLast());
    }
  }

  /**
   * Only a refusal, or an input that the client must upload, may end a job without a result. The
   * client replaces a job of the second kind, so no call may return one.
   */
  private void checkJobOutcome(Job job, List<Call> calls) {
    if (job.state().hasEnded() && job.state() != JobState.COMPLETE) {
      ErrorDetail error = job.error();
      boolean mayNeedUpload =
          calls.getFirst().plan().source() == JobPlan.Source.FILES
              && calls.stream().noneMatch(call -> job.equals(call.job()));
      require(
          !job.accepted()
              && error != null
              && (error.code() == ErrorCode.REFUSED
                  || (error.code() == ErrorCode.PATH_NOT_VISIBLE && mayNeedUpload)),
          job.accepted() ? Rule.P4_ACCEPTED_JOB_COMPLETES : Rule.P4_FAULTS_ONLY_DELAY,
          job);
    }
  }

  /** A job on shards must fail before its acceptance while the machine of one is removed. */
  private boolean lacksRemovedShard(Call call, Job job) {
    ErrorDetail error = job.error();
    return call.plan().source() == JobPlan.Source.SHARDS
        && !job.accepted()
        && error != null
        && error.code() == ErrorCode.INVALID_INPUT
        && error.message().contains("restore them, or pass --file-count")
        && removals.stream()
            .anyMatch(removal ->
                removal.workloads().contains(call.plan().workload())
                    && removal.startMillis() <= call.endMillis()
                    && call.startMillis() <= removal.endMillis());
  }

  /** A cluster without a fault answers every call, and refuses none of these jobs. */
  private void checkAvailability(Call call) {
    ErrorDetail jobError = call.job() == null ? null : call.job().error();
    if (call.hasError(ErrorCode.REFUSED, ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN)
        || (jobError != null && jobError.code() == ErrorCode.REFUSED)) {
      require(
          allowsFaults(1, call.startMillis(), call.endMillis()), Rule.P4_FAULTS_ONLY_DELAY, call);
    }
  }

  /** A round has two holders, so only faults of two nodes can make a job continue without it. */
  private void checkRoundOrder(Call call, List<Call> calls) {
    Job job = call.job();
    boolean showsNoRound =
        call.operation() == Operation.READ_LATEST_ROUND
            && call.hasError(ErrorCode.NOT_FOUND)
            && !hasEarlierCall(call, calls, Call::showsCompletion)
            && calls.stream().noneMatch(PromiseChecker::mayHaveCancelled);
    if (!showsNoRound && (job == null || call.output() == null)) {
      return;
    }
    long rounds = job == null ? -1 : job.rounds();
    require(
        allowsFaults(2, calls.getFirst().startMillis(), call.endMillis())
            || !hasEarlierCall(
                call,
                calls,
                earlier ->
                    earlier.output() != null
                        && Objects.requireNonNull(earlier.job()).rounds() > rounds),
        Rule.P4_COMMITTED_ROUND_IS_KEPT,
        call);
  }

  /** Returns whether {@code nodeCount} nodes may have been faulty at once during the interval. */
  private boolean allowsFaults(int nodeCount, long startMillis, long endMillis) {
    long boundedMillis = startMillis;
    for (Event.FaultBound bound : faultBounds) {
      if (bound.nodeCount() < nodeCount && bound.startMillis() <= boundedMillis) {
        boundedMillis = Math.max(boundedMillis, bound.endMillis());
      }
    }
    return boundedMillis <= endMillis;
  }

  private void checkRefusal(Call submission) {
    for (Event.DomainShortage shortage : shortages) {
      long deadlineMillis = submission.startMillis() + REFUSAL_TIMEOUT_MILLIS;
      if (submission.startMillis() >= shortage.startMillis()
          && Math.min(submission.endMillis(), deadlineMillis) <= shortage.endMillis()) {
        require(
            submission.endMillis() <= deadlineMillis
                && submission.hasError(ErrorCode.REFUSED)
                && String.valueOf(submission.error())
                    .matches(".*needs 2 failure domains, but [01] answer.*"),
            Rule.P5_SHORTAGE_IS_REFUSED,
            submission);
      }
    }
  }

  /** Checks {@code call} against the responses that its key's calls got before it started. */
  private void checkResponse(Call call, List<Call> calls) {
    boolean wasComplete = hasEarlierCall(call, calls, Call::showsCompletion);
    if (call.error() == null) {
      require(!wasComplete || call.showsCompletion(), Rule.P1_COMPLETION_IS_PERMANENT, call);
      require(
          call.showsCancellation() || !hasEarlierCall(call, calls, Call::showsCancellation),
          Rule.P4_CANCELLATION_IS_PERMANENT,
          call);
      require(
          call.showsAcceptance() || !hasEarlierCall(call, calls, Call::showsAcceptance),
          Rule.P4_ACCEPTED_JOB_COMPLETES,
          call);
    } else if (!call.hasError(ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN)) {
      if (call.operation() == Operation.SUBMIT) {
        require(call.hasError(ErrorCode.REFUSED), Rule.P4_FAULTS_ONLY_DELAY, call);
      } else if (wasComplete) {
        require(isDeletedByRetention(call), Rule.P1_RESULT_IS_READABLE, call);
      } else if (hasEarlierCall(call, calls, Call::showsCancellation)) {
        // A cancelled job has no result, and retention later deletes its record.
        require(
            call.hasError(ErrorCode.JOB_FAILED, ErrorCode.NOT_FOUND),
            Rule.P4_CANCELLATION_IS_PERMANENT,
            call);
      } else {
        boolean hasNoRound =
            call.operation() == Operation.READ_LATEST_ROUND && call.hasError(ErrorCode.NOT_FOUND);
        require(hasNoRound, Rule.P4_ACCEPTED_JOB_COMPLETES, call);
      }
    }
  }

  /**
   * A mix of two PageRank rounds does not sum to 1, because each round has its own normalization. A
   * k-means round has been compared with the reference's round of the same number.
   */
  private void checkOutput(Call call, OutputSummary output) {
    boolean isWhole =
        output.wrongRowCount() == 0
            && output.sumError() <= REFERENCE_ERROR
            && output.l1Distance() <= output.errorBound() + REFERENCE_ERROR;
    if (call.operation() == Operation.READ_LATEST_ROUND && !call.showsCompletion()) {
      require(isWhole, Rule.P3_ROUND_IS_WHOLE, call);
      return;
    }
    require(
        isWhole && output.errorBound() <= PageRankInput.TOLERANCE,
        Rule.P2_RESULT_MATCHES_REFERENCE,
        call);
    String digest = output.digest();
    require(
        digestsByKey.computeIfAbsent(call.plan().key(), _ -> digest).equals(digest),
        Rule.P1_RESULT_IS_IMMUTABLE,
        call);
    Workload workload = call.plan().workload();
    if (workload.inputKind == InputKind.POINTS) {
      require(
          digestsByWorkload.computeIfAbsent(workload, _ -> digest).equals(digest),
          Rule.P2_KMEANS_IS_REPRODUCIBLE,
          call);
    }
  }

  /**
   * Returns whether enough other jobs were exported between this job's last export and {@code
   * read}.
   */
  private boolean isDeletedByRetention(Call read) {
    List<Call> earlierExports =
        exports.stream().filter(export -> export.startMillis() <= read.endMillis()).toList();
    List<Call> ownExports =
        earlierExports.stream().filter(export -> export.plan().equals(read.plan())).toList();
    if (!read.hasError(ErrorCode.NOT_FOUND) || ownExports.isEmpty()) {
      return false;
    }
    Call lastExport = ownExports.getLast();
    return earlierExports.stream()
            .filter(export -> export.endMillis() >= lastExport.startMillis())
            .map(Call::plan)
            .distinct()
            .count()
        > RETAINED_EXPORT_COUNT;
  }

  private static boolean deniesAcceptance(Call submission) {
    return !submission.showsAcceptance() && !submission.hasError(ErrorCode.OUTCOME_UNKNOWN);
  }

  private static boolean mayHaveCancelled(Call call) {
    return call.operation() == Operation.CANCEL
        && (call.showsCancellation() || call.hasError(ErrorCode.OUTCOME_UNKNOWN));
  }

  private static boolean hasEarlierCall(Call call, List<Call> calls, Predicate<Call> condition) {
    return calls.stream()
        .filter(earlier -> earlier.endMillis() < call.startMillis())
        .anyMatch(condition);
  }

  private void require(boolean condition, Rule rule, Object evidence) {
    if (!condition) {
      violations.add(new Violation(rule, evidence.toString()));
    }
  }
}
