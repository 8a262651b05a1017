package io.stagger.testing.promises;

import static io.stagger.testing.promises.Event.Operation.READ_LATEST_ROUND;
import static io.stagger.testing.promises.Event.Operation.READ_RESULT;
import static io.stagger.testing.promises.Event.Operation.READ_STATUS;
import static io.stagger.testing.promises.Event.Operation.SUBMIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.stagger.api.ErrorCode;
import io.stagger.client.model.ErrorDetail;
import io.stagger.client.model.JobState;
import io.stagger.client.model.Sync;
import io.stagger.testing.promises.Event.Call;
import io.stagger.testing.promises.Event.Job;
import io.stagger.testing.promises.Event.Operation;
import io.stagger.testing.promises.Violation.Rule;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Alters a valid history, and expects exactly the rule that the alteration breaks. */
class PromiseCheckerTest {
  private static final OutputSummary OUTPUT = new OutputSummary("digest", 0, 0, 0, 0);
  private static final String REFUSAL =
      "storing results safely needs 2 failure domains, but 1 answer";
  private static final long SHORTAGE_MILLIS = 1_000;
  private static final long FINAL_MILLIS = 100_000;

  private final List<Event> events = new ArrayList<>();

  @BeforeEach
  void createValidHistory() {
    addError(SUBMIT, 0, "a", ErrorCode.OUTCOME_UNKNOWN);
    addResponse(SUBMIT, 10, createJob("a", JobState.RUNNING), null);
    addError(READ_LATEST_ROUND, 20, "a", ErrorCode.NOT_FOUND);
    addResponse(
        READ_LATEST_ROUND,
        30,
        createJob("a", JobState.RUNNING),
        new OutputSummary("round", 0, 0.01, 0.02, 0));
    addResponse(READ_STATUS, 40, createJob("a", JobState.COMPLETE), null);
    addError(READ_STATUS, 50, "a", ErrorCode.UNAVAILABLE);
    addError(SUBMIT, SHORTAGE_MILLIS, "refused", ErrorCode.REFUSED);
    events.add(new Event.DomainShortage(SHORTAGE_MILLIS, SHORTAGE_MILLIS + 12_000));
    events.add(new Event.FinalListing(FINAL_MILLIS, List.of(createJob("a", JobState.COMPLETE))));
    addResponse(READ_RESULT, FINAL_MILLIS, createJob("a", JobState.COMPLETE), OUTPUT);
  }

  @Test
  void acceptsValidHistoryFromFile(@TempDir Path directory) throws IOException {
    History history = History.inDirectory(directory);
    events.forEach(history::appendEvent);
    assertThat(history.readEvents()).isEqualTo(events);
    assertBrokenRules();
  }

  @Test
  void rejectsHistoryWithoutFinalPhase() {
    events.removeIf(Event.FinalListing.class::isInstance);
    assertThatIllegalArgumentException().isThrownBy(this::assertBrokenRules);
  }

  @Test
  void findsRevertedCompletion() {
    addResponse(READ_STATUS, 40, createJob("a", JobState.RUNNING), null);
    assertBrokenRules();
    addResponse(READ_STATUS, 60, createJob("a", JobState.RUNNING), null);
    assertBrokenRules(Rule.P1_COMPLETION_IS_PERMANENT);
  }

  @Test
  void findsResultThatFinalPhaseCannotRead() {
    events.removeLast();
    addResponse(READ_RESULT, 60, createJob("a", JobState.COMPLETE), OUTPUT);
    addError(READ_RESULT, FINAL_MILLIS, "a", ErrorCode.OUTCOME_UNKNOWN);
    assertBrokenRules(Rule.P1_RESULT_IS_READABLE);
  }

  @ParameterizedTest
  @CsvSource({
    "READ_RESULT, 60, DATA_LOST, P1_RESULT_IS_READABLE",
    "READ_RESULT, 60, NOT_FOUND, P1_RESULT_IS_READABLE",
    "READ_STATUS, 25, NOT_FOUND, P4_ACCEPTED_JOB_COMPLETES",
    "SUBMIT, 25, CONFLICT, P4_FAULTS_ONLY_DELAY"
  })
  void findsUnexpectedError(Operation operation, long startMillis, ErrorCode code, Rule rule) {
    addError(operation, startMillis, "a", code);
    assertBrokenRules(rule);
  }

  @Test
  void allowsDeletionOnlyAfterTwentyLaterExports() {
    addError(SUBMIT, 0, "deleted", ErrorCode.OUTCOME_UNKNOWN);
    addResponse(READ_RESULT, 60, createJob("deleted", JobState.COMPLETE), OUTPUT);
    addError(READ_RESULT, FINAL_MILLIS + 10, "deleted", ErrorCode.NOT_FOUND);
    for (int exportCount = 1; exportCount < 20; exportCount++) {
      assertBrokenRules(Rule.P1_RESULT_IS_READABLE);
      addCompleteJob("later-" + exportCount, 0, OUTPUT);
    }
    assertBrokenRules();
  }

  @Test
  void findsLossOfResultWhoseOnlyExportHadUnknownOutcome() {
    addResponse(SUBMIT, 0, createJob("lost", JobState.RUNNING), null);
    addError(READ_LATEST_ROUND, 10, "lost", ErrorCode.OUTCOME_UNKNOWN);
    addResponse(READ_STATUS, 20, createJob("lost", JobState.COMPLETE), null);
    for (int index = 0; index < PromiseChecker.RETAINED_EXPORT_COUNT; index++) {
      addCompleteJob("later-" + index, 0, OUTPUT);
    }
    addError(READ_RESULT, FINAL_MILLIS + 10, "lost", ErrorCode.NOT_FOUND);
    assertBrokenRules(Rule.P1_RESULT_IS_READABLE);
  }

  @ParameterizedTest
  @CsvSource({
    "SUBMIT, b, REFUSED",
    "READ_STATUS, a, UNAVAILABLE",
    "READ_RESULT, a, OUTCOME_UNKNOWN"
  })
  void allowsErrorOnlyDuringFault(Operation operation, String key, ErrorCode code) {
    events.add(new Event.FaultBound(0, 60, 70));
    events.add(new Event.FaultBound(1, 70, 80));
    addError(operation, 69, key, code);
    assertBrokenRules();
    addError(operation, 65, key, code);
    assertBrokenRules(Rule.P4_FAULTS_ONLY_DELAY);
  }

  @ParameterizedTest
  @CsvSource({"1, true", "1, false", "2, true", "2, false"})
  void allowsLossOfRoundOnlyAfterFaultsOfTwoNodes(int nodeCount, boolean hasEarlierRound) {
    events.add(new Event.FaultBound(nodeCount, 0, 33));
    events.add(new Event.FaultBound(0, 33, 45));
    if (hasEarlierRound) {
      var job = new Job("job-a", "a", JobState.RUNNING, true, 0, 0L, 0, null, null);
      addResponse(READ_LATEST_ROUND, 35, job, OUTPUT);
    } else {
      addError(READ_LATEST_ROUND, 35, "a", ErrorCode.NOT_FOUND);
    }
    if (nodeCount == 1) {
      assertBrokenRules(Rule.P4_COMMITTED_ROUND_IS_KEPT);
    } else {
      assertBrokenRules();
    }
  }

  @Test
  void findsInvisiblePathThatClientDidNotUpload() {
    addResponse(SUBMIT, 0, createUnacceptedJob(ErrorCode.PATH_NOT_VISIBLE), null);
    assertBrokenRules(Rule.P4_FAULTS_ONLY_DELAY);
  }

  @Test
  void allowsLostShardOnlyWhileItsMachineIsRemoved() {
    var plan = new JobPlan("b", Workload.KMEANS_INIT, Sync.PARTIAL, JobPlan.Source.SHARDS);
    Job refused =
        createUnacceptedJob(
            ErrorCode.INVALID_INPUT,
            "the input lacks 2 files; restore them, or pass --file-count 6");
    events.add(new Call(SUBMIT, 60, 70, plan, refused, null, null));
    events.add(new Event.Fault(FaultKind.DRAIN, "worker-0", 50, 90));
    events.add(new Event.ShardRemoval(List.of(Workload.KMEANS_INIT), 75, 80));
    events.add(new Event.ShardRemoval(List.of(Workload.PAGERANK_WEB), 60, 70));
    assertBrokenRules(Rule.P4_FAULTS_ONLY_DELAY);
    events.add(new Event.ShardRemoval(List.of(Workload.KMEANS_INIT), 65, 80));
    assertBrokenRules();
  }

  @Test
  void findsChangedResult() {
    addResponse(
        READ_RESULT, 60, createJob("a", JobState.COMPLETE), new OutputSummary("other", 0, 0, 0, 0));
    assertBrokenRules(Rule.P1_RESULT_IS_IMMUTABLE, Rule.P2_KMEANS_IS_REPRODUCIBLE);
  }

  @Test
  void findsDifferenceBetweenKMeansRuns() {
    addCompleteJob("b", 0, new OutputSummary("other", 0, 0, 0, 0));
    assertBrokenRules(Rule.P2_KMEANS_IS_REPRODUCIBLE);
  }

  @ParameterizedTest
  @CsvSource({"1, 0, 0", "0, 5e-10, 4e-10", "0, 1e-10, 2e-9", "0, NaN, 0"})
  void findsWrongResult(long wrongRowCount, double l1Distance, double errorBound) {
    addCompleteJob(
        "b", 0, new OutputSummary(OUTPUT.digest(), wrongRowCount, l1Distance, errorBound, 0));
    assertBrokenRules(Rule.P2_RESULT_MATCHES_REFERENCE);
  }

  @ParameterizedTest
  @CsvSource({"1, 0, 0", "0, 0.2, 0", "0, 0, 1e-10"})
  void findsMixedRound(long wrongRowCount, double l1Distance, double sumError) {
    addResponse(
        READ_LATEST_ROUND,
        35,
        createJob("a", JobState.RUNNING),
        new OutputSummary("round", wrongRowCount, l1Distance, 0.1, sumError));
    assertBrokenRules(Rule.P3_ROUND_IS_WHOLE);
  }

  @ParameterizedTest
  @CsvSource({"RUNNING", "FAILED", "CANCELLED"})
  void findsAcceptedJobThatNeverCompletes(JobState state) {
    addResponse(SUBMIT, 0, createJob("b", state), null);
    assertBrokenRules(Rule.P4_ACCEPTED_JOB_COMPLETES);
  }

  @Test
  void allowsCancellationOnlyAfterRequestThatMayHaveArrived() {
    addResponse(SUBMIT, 0, createJob("b", JobState.RUNNING), null);
    addResponse(READ_STATUS, 20, createJob("b", JobState.CANCELLED), null);
    addError(Operation.CANCEL, 10, "b", ErrorCode.UNAVAILABLE);
    assertBrokenRules(Rule.P4_ACCEPTED_JOB_COMPLETES);
    addError(Operation.CANCEL, 15, "b", ErrorCode.OUTCOME_UNKNOWN);
    assertBrokenRules();
  }

  @Test
  void findsRevertedCancellation() {
    addResponse(SUBMIT, 0, createJob("b", JobState.RUNNING), null);
    addResponse(Operation.CANCEL, 10, createJob("b", JobState.CANCELLED), null);
    addError(READ_RESULT, FINAL_MILLIS, "b", ErrorCode.JOB_FAILED);
    assertBrokenRules();
    addResponse(READ_STATUS, 20, createJob("b", JobState.RUNNING), null);
    assertBrokenRules(Rule.P4_CANCELLATION_IS_PERMANENT);
  }

  @Test
  void findsSecondJobUnderOneKey() {
    addResponse(
        SUBMIT,
        25,
        new Job("job-other", "a", JobState.RUNNING, true, 0, null, 0, null, null),
        null);
    assertBrokenRules(Rule.P4_KEY_NAMES_ONE_JOB);
  }

  @Test
  void reportsRecordedFailure() {
    events.add(new Event.Failure(0, "worker-0 has exited"));
    assertBrokenRules(Rule.P4_FAULTS_ONLY_DELAY);
  }

  @Test
  void findsAcceptanceDuringShortage() {
    addCompleteJob("b", SHORTAGE_MILLIS, OUTPUT);
    assertBrokenRules(Rule.P5_SHORTAGE_IS_REFUSED);
  }

  @ParameterizedTest
  @CsvSource({"1, no capacity", "20000, '" + REFUSAL + "'"})
  void findsLateOrUnexplainedRefusal(long durationMillis, String message) {
    events.add(
        new Call(
            SUBMIT,
            SHORTAGE_MILLIS,
            SHORTAGE_MILLIS + durationMillis,
            createPlan("b"),
            null,
            null,
            new ErrorDetail(ErrorCode.REFUSED, message, null)));
    assertBrokenRules(Rule.P5_SHORTAGE_IS_REFUSED);
  }

  @Test
  void findsRefusedJobThatRan() {
    addResponse(READ_RESULT, FINAL_MILLIS, createJob("refused", JobState.COMPLETE), OUTPUT);
    assertBrokenRules(Rule.P5_REFUSAL_HAS_NO_EFFECT);
  }

  private void assertBrokenRules(Rule... expected) {
    assertThat(PromiseChecker.findViolations(events).stream().map(Violation::rule).distinct())
        .containsExactlyInAnyOrder(expected);
  }

  private void addCompleteJob(String key, long submitMillis, OutputSummary output) {
    addResponse(SUBMIT, submitMillis, createJob(key, JobState.RUNNING), null);
    addResponse(READ_RESULT, FINAL_MILLIS, createJob(key, JobState.COMPLETE), output);
  }

  private void addResponse(Operation operation, long startMillis, Job job, OutputSummary output) {
    events.add(
        new Call(
            operation, startMillis, startMillis + 1, createPlan(job.key()), job, output, null));
  }

  private void addError(Operation operation, long startMillis, String key, ErrorCode code) {
    events.add(
        new Call(
            operation,
            startMillis,
            startMillis + 1,
            createPlan(key),
            null,
            null,
            new ErrorDetail(code, REFUSAL, null)));
  }

  private static JobPlan createPlan(String key) {
    return new JobPlan(key, Workload.KMEANS_INIT, Sync.PARTIAL, JobPlan.Source.FILES);
  }

  private static Job createUnacceptedJob(ErrorCode code) {
    return createUnacceptedJob(code, "");
  }

  private static Job createUnacceptedJob(ErrorCode code, String message) {
    return new Job(
        "job-b",
        "b",
        JobState.FAILED,
        false,
        0,
        null,
        0,
        null,
        new ErrorDetail(code, message, null));
  }

  private static Job createJob(String key, JobState state) {
    return new Job("job-" + key, key, state, true, 1, 1L, 0, null, null);
  }
}
