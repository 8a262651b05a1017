package io.stagger.worker.fixedpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.proto.CommitKind;
import io.stagger.worker.fixedpoint.proto.Epoch;
import io.stagger.worker.node.StageHarness;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Faults that recur within the checkpoint interval must not prevent every checkpoint. */
class CheckpointProgressTest {
  private static final int WORKER_COUNT = 9;
  private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(3);

  private final FixedPointFixture fixture = new FixedPointFixture(1, WORKER_COUNT);
  private final StageHarness harness = fixture.harness;

  CheckpointProgressTest() {
    fixture
        .spec
        .putTuning("checkpoint-interval-millis", Long.toString(CHECKPOINT_INTERVAL.toMillis()))
        .putParameters("tolerance", "1e-10");
    fixture.nanosPerWork = 40_000;
  }

  @Test
  void completesAlthoughEachAttemptIsShorterThanTheCheckpointInterval() {
    for (int attempt = 0; attempt < 100 && !harness.isFinished(); attempt++) {
      harness.listCommits().stream()
          .map(StageHarness.Commit::manifest)
          .forEach(fixture.assignment::setCheckpoint);
      fixture.assignment.setEarlierAttemptCount(attempt);
      fixture.startAttempt();
      harness.getSimulator().runFor(CHECKPOINT_INTERVAL.dividedBy(2));
    }

    assertThat(harness.isFinished()).isTrue();
    fixture.awaitCertifiedRanks();
  }

  @Test
  void repeatsACheckpointThatATakeoverHasAbandoned() {
    fixture.filter =
        (_, _, message) ->
            fixture.getEpoch(message).getSnapshot() == Epoch.Snapshot.NONE || pauseWorker();
    fixture.startAttempt();
    harness.runUntil(harness.getProcess(4)::isPaused);

    harness.getSimulator().runFor(CHECKPOINT_INTERVAL.minusMillis(100));

    assertThat(harness.listCommits())
        .extracting(StageHarness.Commit::kind)
        .containsOnlyOnce(CommitKind.COMMIT_KIND_CHECKPOINT);
    fixture.awaitCertifiedRanks();
  }

  /** Pauses a worker before it has stored its blocks of the first checkpoint. */
  private boolean pauseWorker() {
    harness.getProcess(4).pause();
    return true;
  }
}
