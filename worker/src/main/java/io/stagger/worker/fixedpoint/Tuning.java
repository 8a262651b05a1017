package io.stagger.worker.fixedpoint;

import io.stagger.api.JobParameters;
import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.worker.stage.TuningSwitches;
import java.time.Duration;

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
   * 2 sqrt(N), but decodes and sends most values twice. Set {@code topology=grid} on a smaller
   * cluster whose links between groups are slow. See journal/fixed-point-exchange.md.
   */
  private static final int MAX_DIRECT_MEMBERS = 64;

  /**
   * Staleness lowers the wait fraction, but on direct links its extra rounds cost more than the
   * waits. Set {@code max-staleness=4} if links often stall for longer than a round. See
   * journal/fixed-point-handover.md.
   */
  private static final int DIRECT_MAX_STALENESS = 0;

  /** Among the many links of the grid, some are late in every round. */
  private static final int GRID_MAX_STALENESS = 4;

  /**
   * A relay that forwards early adds a round of delay to a whole column, so the grid waits longer.
   */
  private static final int GRID_GRACE_PERCENT = 50;

  private static final int DIRECT_GRACE_PERCENT = 10;

  /**
   * Eager sweeps lower the wait fraction by about 0.05, but they saved no round and lengthened
   * PageRank jobs. Set {@code eager-sweeps=true} for a job whose changes spread slowly inside a
   * partition, on a slow network. See journal/fixed-point-asynchrony.md.
   */
  private static final boolean DEFAULT_EAGER_SWEEPS = false;

  static Tuning of(StageAssignment assignment, FixedPointJob job) {
    JobParameters switches = TuningSwitches.parse(assignment.getSpec());
    boolean barrier =
        TuningSwitches.usesBarrier(assignment.getSpec()) || job.getFixedRoundCount() > 0;
    boolean grid = TuningSwitches.usesGrid(assignment, MAX_DIRECT_MEMBERS);
    int maxStaleness =
        TuningSwitches.parseCount(
            switches, "max-staleness", grid ? GRID_MAX_STALENESS : DIRECT_MAX_STALENESS, 0, 64);
    boolean reassignment = TuningSwitches.allowsReassignment(assignment.getSpec());
    boolean eagerSweeps = switches.getBoolean("eager-sweeps", DEFAULT_EAGER_SWEEPS);

    // With few members, one late stream is a large share of a round's input.
    int directGracePercent = assignment.getMembersCount() <= 4 ? 100 : DIRECT_GRACE_PERCENT;
    return new Tuning(
        barrier ? 0 : maxStaleness,
        TuningSwitches.parseCount(
            switches, "grace-percent", grid ? GRID_GRACE_PERCENT : directGracePercent, 0, 1000),
        !barrier && eagerSweeps,
        !barrier && reassignment,
        grid,
        Duration.ofMillis(
            TuningSwitches.parseCount(
                switches, "checkpoint-interval-millis", 3000, 0, Integer.MAX_VALUE)));
  }
}
