package io.stagger.worker.fixedpoint;

import io.stagger.api.JobParameters;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.fixedpoint.unit.ExchangeMode;
import io.stagger.worker.stage.TuningSwitches;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Decides when the next checkpoint is due. Each new attempt halves the delay of its first
 * checkpoint, and later delays equal its age, up to the interval. So however short the attempts
 * are, a stage soon commits at least half of their work. A takeover starts from backups.
 */
final class CheckpointTimer {
  private static final String INTERVAL_SWITCH = "checkpoint-interval-millis";
  private static final int DEFAULT_MIN_INTERVAL_MILLIS = 15_000;

  /** A linear job's global round costs about three steps, so checkpoints add at most a tenth. */
  private static final int DEFAULT_MIN_INTERVAL_STEPS = 32;

  /** Rounds can stall, so time alone suffices after this many times as many estimated steps. */
  private static final int STALL_FACTOR = 4;

  /** A job that sends totals in every round only adds a write, so its delays are a quarter. */
  private static final int EXACT_AGE_SHIFT = 2;

  private final EventLoop loop;
  private final LongSupplier stepNanos;
  private final long minIntervalNanos;
  private final int minIntervalSteps;
  private final int ageShift;
  private final int halvingCount;
  private final long startNanos;
  private long snapshotNanos;
  private long snapshotRound;

  /** An explicit interval holds whatever the checkpoints cost. */
  CheckpointTimer(
      EventLoop loop,
      JobParameters switches,
      ExchangeMode mode,
      StageAssignment assignment,
      LongSupplier stepNanos) {
    this.loop = loop;
    this.stepNanos = stepNanos;
    minIntervalNanos =
        TimeUnit.MILLISECONDS.toNanos(
            TuningSwitches.parseCheckpointIntervalMillis(switches, DEFAULT_MIN_INTERVAL_MILLIS));
    boolean isExplicit = switches.getInt(INTERVAL_SWITCH, -1) >= 0;
    minIntervalSteps = !isExplicit && mode == ExchangeMode.CHANGES ? DEFAULT_MIN_INTERVAL_STEPS : 0;
    ageShift = mode == ExchangeMode.TOTALS ? EXACT_AGE_SHIFT : 0;
    halvingCount = Math.min((1 + ageShift) * assignment.getEarlierAttemptCount(), Long.SIZE - 1);
    startNanos = loop.nanoTime();
    snapshotNanos = startNanos;
    snapshotRound = assignment.getCheckpoint().getSummary().getRounds();
  }

  boolean isDue(long round) {
    long delayNanos =
        Math.clamp(
            (snapshotNanos - startNanos) >> ageShift,
            minIntervalNanos >> halvingCount,
            minIntervalNanos);
    long stepCount = (long) minIntervalSteps >> halvingCount;
    long ageNanos = loop.nanoTime() - snapshotNanos;
    return ageNanos >= delayNanos
        && (round - snapshotRound >= stepCount
            || ageNanos >= STALL_FACTOR * stepCount * stepNanos.getAsLong());
  }

  void onSnapshotStarted(long round) {
    snapshotRound = round;
    snapshotNanos = loop.nanoTime();
  }
}
