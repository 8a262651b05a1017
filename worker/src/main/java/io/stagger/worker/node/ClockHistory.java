package io.stagger.worker.node;

import io.stagger.storage.disk.Disk;
import io.stagger.transport.proto.HistoryPosition;
import io.stagger.transport.runtime.TaskPool;
import io.stagger.worker.stage.ClockStep;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The durable record of this machine's wall clock: its latest reading, and its backward steps.
 * Within one boot, the monotonic clock measures a step exactly, also between two processes. See
 * journal/restart-forgets-clock-step.md. Confined to the event loop.
 */
final class ClockHistory {
  /** The monotonic clock is comparable between the processes that have the same value. */
  static final long BOOT_ID = readBootId();

  private static final Pattern FILE_NAME =
      Pattern.compile("clock-(reading|step)((?:-\\p{XDigit}{1,16})+)");
  private static final long MIN_STEP_MILLIS = 1_000;
  private static final long SAVE_INTERVAL_MILLIS = 30_000;
  private static final int MAX_STEP_COUNT = 16;

  /** Covers a wrong time zone. A reported step refuses input until the clock has made up for it. */
  private static final long MAX_REPORTED_STEP_MILLIS = TimeUnit.DAYS.toMillis(1);

  /** How long a clock is assumed to have run before its first reading. It covers a night. */
  private static final long UNOBSERVED_MILLIS = TimeUnit.DAYS.toMillis(1);

  /**
   * One sample of both clocks.
   *
   * @param startMillis the first reading since the boot or the latest step
   * @param earliestMillis the least time that the clock counts as having shown since then
   */
  private record Reading(
      long sequence,
      long bootId,
      long monotonicMillis,
      long wallMillis,
      long startMillis,
      long earliestMillis) {}

  private final MarkerFiles files;
  private final List<ClockStep> steps = new ArrayList<>();
  private @Nullable Reading latest;
  private @Nullable Reading saved;
  private long preStepMillis;

  ClockHistory(Disk disk, TaskPool diskPool) {
    files = new MarkerFiles(disk, diskPool, FILE_NAME);
  }

  /** {@code position} is the newest that the disk has seen. */
  void loadFileNames(List<String> names, HistoryPosition position) {
    List<Reading> readings = new ArrayList<>();
    for (MatchResult match : files.loadNames(names)) {
      long[] values = MarkerFiles.parseNumbers(match.group(2));
      if (match.group(1).equals("reading") && values.length == 6) {
        readings.add(new Reading(values[0], values[1], values[2], values[3], values[4], values[5]));
      } else if (match.group(1).equals("step") && values.length == 5) {
        HistoryPosition.Builder stepPosition =
            HistoryPosition.newBuilder().setNextScope(values[3]).setStateVersion(values[4]);
        steps.add(new ClockStep(values[0], values[1], values[2], stepPosition.build()));
      }
    }
    // A crash may have kept two readings, but not the step between them.
    readings.sort(Comparator.comparingLong(Reading::sequence));
    for (Reading reading : readings) {
      advanceClock(reading.bootId(), reading.monotonicMillis(), reading.wallMillis(), position);
      latest = reading;
    }
  }

  /** {@code position} is the newest that this worker has seen. */
  void addSample(long bootId, long monotonicMillis, long wallMillis, HistoryPosition position) {
    Reading reading = advanceClock(bootId, monotonicMillis, wallMillis, position);
    latest = reading;
    // A step before the first registration precedes no loss that the cluster had recorded by then.
    if (position.getNextScope() > 0 && steps.stream().anyMatch(ClockHistory::lacksPosition)) {
      steps.replaceAll(step ->
          lacksPosition(step)
              ? new ClockStep(step.earliestMillis(), step.peakMillis(), step.toMillis(), position)
              : step);
      saved = null;
    }
    if (saved == null
        || saved.startMillis() != reading.startMillis()
        || monotonicMillis - saved.monotonicMillis() >= SAVE_INTERVAL_MILLIS) {
      saved = reading;
      files.saveNames(
          Stream.concat(
                  steps.stream().map(ClockHistory::formatName), Stream.of(formatName(reading)))
              .toList());
    }
  }

  /**
   * Returns {@code Heartbeat.pre_step_millis}. The leader stores it in each loss, where it outlasts
   * this disk.
   */
  long getPreStepMillis() {
    return preStepMillis;
  }

  List<ClockStep> listSteps() {
    return steps.stream().filter(step -> !lacksPosition(step)).toList();
  }

  private static boolean lacksPosition(ClockStep step) {
    return step.position().getNextScope() == 0;
  }

  private Reading advanceClock(
      long bootId, long monotonicMillis, long wallMillis, HistoryPosition position) {
    long sequence = 0;
    long startMillis = wallMillis;
    long earliestMillis = wallMillis - UNOBSERVED_MILLIS;
    if (latest != null) {
      sequence = latest.sequence() + 1;
      long elapsedMillis = monotonicMillis - latest.monotonicMillis();
      boolean isSameBoot = bootId == latest.bootId() && elapsedMillis >= 0;
      long expectedMillis = latest.wallMillis() + (isSameBoot ? elapsedMillis : 0);
      long decreaseMillis = latest.wallMillis() - wallMillis;
      if (decreaseMillis > 0 && decreaseMillis <= MAX_REPORTED_STEP_MILLIS) {
        preStepMillis = Math.max(preStepMillis, expectedMillis);
      }
      // The downtime before a boot may hide a step.
      if (!isSameBoot || wallMillis < expectedMillis - MIN_STEP_MILLIS) {
        long peakMillis = expectedMillis + (isSameBoot ? 0 : SAVE_INTERVAL_MILLIS);
        addStep(new ClockStep(latest.earliestMillis(), peakMillis, wallMillis, position));
      } else if (wallMillis <= expectedMillis + MIN_STEP_MILLIS) {
        startMillis = latest.startMillis();
        earliestMillis = latest.earliestMillis();
      } else if (wallMillis > expectedMillis + UNOBSERVED_MILLIS) {
        // The clock has skipped the preceding day, and has shown no time near it.
        earliestMillis = wallMillis - MIN_STEP_MILLIS;
      }
    }
    return new Reading(sequence, bootId, monotonicMillis, wallMillis, startMillis, earliestMillis);
  }

  private void addStep(ClockStep step) {
    steps.add(step);
    steps.sort(
        Comparator.comparingLong(
                (ClockStep other) -> Math.min(0, other.toMillis() - other.peakMillis()))
            .thenComparingLong(other -> -other.peakMillis()));
    if (steps.size() > MAX_STEP_COUNT) {
      // The smallest step makes the fewest modification times ambiguous. Of boots, it is the
      // oldest.
      steps.removeLast();
    }
  }

  private static long readBootId() {
    try {
      return UUID.fromString(Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip())
          .getLeastSignificantBits();
    } catch (IOException e) {
      // Without a boot id, each process counts as a boot.
      return UUID.randomUUID().getLeastSignificantBits();
    }
  }

  private static String formatName(Reading reading) {
    return "clock-reading"
        + MarkerFiles.formatNumbers(
            reading.sequence(),
            reading.bootId(),
            reading.monotonicMillis(),
            reading.wallMillis(),
            reading.startMillis(),
            reading.earliestMillis());
  }

  private static String formatName(ClockStep step) {
    return "clock-step"
        + MarkerFiles.formatNumbers(
            step.earliestMillis(),
            step.peakMillis(),
            step.toMillis(),
            step.position().getNextScope(),
            step.position().getStateVersion());
  }
}
