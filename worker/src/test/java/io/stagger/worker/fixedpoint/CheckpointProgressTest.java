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

  private void runShortAttempts() {
    for (int attempt = 0; attempt < 100 && !harness.isFinished(); attempt++) {
      harness.listCommits().stream()
          .map(StageHarness.Commit::manifest)
          .forEach(fixture.assignment::setCheckpoint);
      fixture.assignment.setEarlierAttemptCount(attempt);
      fixture.startAttempt();
      harness.getSimulator().runFor(CHECKPOINT_INTERVAL.dividedBy(2));
    }

    assertThat(harness.isFinished()).isTrue();
  }

  @Test
  void completesAlthoughEachAttemptIsShorterThanTheCheckpointInterval() {
    runShortAttempts();
    fixture.awaitCertifiedRanks();
  }

  @Test
  void shortAttemptsRepeatFewOfAFixedCountOfRounds() {
    fixture.spec.removeParameters("tolerance").putParameters("rounds", "60");
    fixture.nanosPerWork = 10_000;
    runShortAttempts();
    assertThat(fixture.countRounds()).isLessThan(100);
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

  @Test
  void continuesWithoutOneBlockOfTheCheckpoint() {
    fixture.startAttempt();
    harness.runUntil(() -> !harness.listCommits().isEmpty());
    fixture.assignment.setCheckpoint(harness.listCommits().getFirst().manifest());
    fixture
        .assignment
        .getCheckpointBuilder()
        .getEntriesBuilder(0)
        .getBlockBuilder()
        .clearHolders()
        .getIdBuilder()
        .setIndex(Integer.MAX_VALUE);

    fixture.startAttempt();

    fixture.awaitCertifiedRanks();
  }

  /** Pauses a worker before it has stored its blocks of the first checkpoint. */
  private boolean pauseWorker() {
    harness.getProcess(4).pause();
    return true;
  }
}
