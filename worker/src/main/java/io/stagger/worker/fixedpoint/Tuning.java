package io.stagger.worker.fixedpoint;

import io.stagger.api.JobParameters;
import io.stagger.api.StaggerException;
import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.SyncMode;
import java.time.Duration;
import java.util.Map;

/**
 * The engine switches of a fixed-point job.
 *
 * @param maxStaleness the rounds by which a stream may trail when its receiver proceeds
 * @param gracePercent how much longer than for most streams a round waits for the rest
 * @param eagerSweeps whether a member sweeps again while it waits for inputs
 * @param grid whether relays combine each group's contributions
 */
record Tuning(
    int maxStaleness,
    int gracePercent,
    boolean eagerSweeps,
    boolean reassignment,
    boolean grid,
    Duration checkpointInterval) {
  /**
   * The grid is off up to this many members. It cuts a member's messages per round from N to about
   * 2 sqrt(N), but decodes and sends most values twice. Set {@code exchange=grid} on a smaller
   * cluster whose links between groups are slow. See journal/fixed-point-exchange.md.
   */
  private static final int MAX_DIRECT_MEMBERS = 64;

  static Tuning of(StageAssignment assignment, FixedPointJob job) {
    JobParameters switches = new JobParameters(assignment.getSpec().getTuningMap(), Map.of());
    boolean barrier =
        assignment.getSpec().getSyncMode() == SyncMode.SYNC_MODE_BARRIER
            || job.getFixedRoundCount() > 0;
    int maxStaleness = parseCount(switches, "max-staleness", 4, 64);
    boolean reassignment = parseChoice(switches, "reassignment", "true", "false", true);
    boolean large = assignment.getMembersCount() > MAX_DIRECT_MEMBERS;
    boolean eagerSweeps = parseChoice(switches, "eager-sweeps", "true", "false", true);
    return new Tuning(
        barrier ? 0 : maxStaleness,
        parseCount(switches, "grace-percent", 100, 1000),
        !barrier && eagerSweeps,
        !barrier && reassignment,
        parseChoice(switches, "exchange", "grid", "direct", large),
        Duration.ofMillis(
            parseCount(switches, "checkpoint-interval-millis", 3000, Integer.MAX_VALUE)));
  }

  private static int parseCount(JobParameters switches, String name, int defaultValue, int max) {
    int value = switches.getInt(name, defaultValue);
    if (value < 0 || value > max) {
      throw StaggerException.invalidInput(
          "tuning %s must be from 0 to %d, but is %d".formatted(name, max, value));
    }
    return value;
  }

  private static boolean parseChoice(
      JobParameters switches,
      String name,
      String whenTrue,
      String whenFalse,
      boolean defaultValue) {
    String value = switches.findString(name).orElse(defaultValue ? whenTrue : whenFalse);
    if (!value.equals(whenTrue) && !value.equals(whenFalse)) {
      throw StaggerException.invalidInput(
          "tuning %s must be %s or %s, but is '%s'".formatted(name, whenTrue, whenFalse, value));
    }
    return value.equals(whenTrue);
  }
}
