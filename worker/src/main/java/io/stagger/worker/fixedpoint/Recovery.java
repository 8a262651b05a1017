package io.stagger.worker.fixedpoint;

import io.stagger.worker.fixedpoint.proto.Epoch;
import io.stagger.worker.fixedpoint.proto.Progress;
import io.stagger.worker.runtime.FailureDetector;
import io.stagger.worker.stage.Placement;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts an epoch without a worker that is lost, or that is silent and in this group. The other
 * holders take its units, all other units keep their values, and the totals replace whatever the
 * worker had sent. A wrong suspicion costs one global round.
 */
final class Recovery {
  /** A takeover costs about five steps and the tasks since a backup, so such a pause is awaited. */
  private static final int MIN_SUSPICION_TICKS = 6;

  private static final int SUSPICION_STEPS = 8;

  /** The delay then exceeds the leader's failure timeout. */
  private static final int MAX_DOUBLING_COUNT = 8;

  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

  private final Grid grid;
  private final FailureDetector detector;
  private final Links links;
  private final StatusBoard board;
  private final EpochPlanner planner;
  private final CheckpointTimer timer;
  private final boolean allowsTakeover;
  private final Consumer<Epoch> epochStarter;

  /** For each slot, the placement epoch in which it last lost a worker. */
  private final int[] lossEpochs;

  /** An epoch with an earlier placement waits for a lost worker. */
  private int minPlacementEpoch = Integer.MIN_VALUE;

  private boolean hasUncountedLoss;
  private int outdatedTicks;
  private int suspicionTicks;

  Recovery(
      Grid grid,
      FailureDetector detector,
      Links links,
      StatusBoard board,
      EpochPlanner planner,
      CheckpointTimer timer,
      boolean allowsTakeover,
      Consumer<Epoch> epochStarter) {
    this.grid = grid;
    this.detector = detector;
    this.links = links;
    this.board = board;
    this.planner = planner;
    this.timer = timer;
    this.allowsTakeover = allowsTakeover;
    this.epochStarter = epochStarter;
    lossEpochs = new int[grid.getSlotCount()];
    Arrays.fill(lossEpochs, Integer.MIN_VALUE);
  }

  void startEpoch(Epoch epoch) {
    outdatedTicks = 0;
    hasUncountedLoss &= !epoch.getIsRecovery();
    for (int slot = 0; slot < lossEpochs.length; slot++) {
      if (lossEpochs[slot] > epoch.getPlacementEpoch()
          && !epoch.getExcludedSlotsList().contains(slot)) {
        minPlacementEpoch = Math.max(minPlacementEpoch, lossEpochs[slot]);
      }
    }
  }

  /** The current epoch precedes the holders of one of this worker's units, so it has no owner. */
  void recordUndecidableOwner() {
    minPlacementEpoch = Math.max(minPlacementEpoch, grid.getPlacement().getReplacementEpoch());
  }

  /** Must precede the reset of the slot's status. The loss of an absent worker changes nothing. */
  void recordLoss(int slot, int placementEpoch, boolean hadNotice) {
    lossEpochs[slot] = placementEpoch;
    hasUncountedLoss |= !hadNotice;
    if (!board.isExpendable(slot) || slot == links.getEpoch().getRoot()) {
      minPlacementEpoch = lossEpochs[slot];
    }
  }

  /** Returns whether the current epoch cannot continue. */
  boolean isOutdated() {
    Epoch epoch = links.getEpoch();
    // A worker that has joined waits in an epoch that precedes every placement.
    return epoch.getPlacementEpoch() < minPlacementEpoch
        || (epoch.getId() >= 0 && !grid.getPlacement().isLive(epoch.getRoot()));
  }

  /**
   * The root recovers at once, or else the oldest worker of its group. The others do so only if
   * that epoch does not arrive.
   */
  void recoverIfResponsible() {
    int root = links.getEpoch().getRoot();
    Placement placement = grid.getPlacement();
    int responsibleSlot =
        IntStream.concat(IntStream.of(root), IntStream.of(grid.listSlots(grid.getGroup(root))))
            .filter(slot -> !board.isAbsent(slot))
            .boxed()
            .min(
                Comparator.comparing(placement::isLeaving)
                    .thenComparingInt(slot -> slot == root ? 0 : placement.getBindingEpoch(slot)))
            .orElse(-1);
    if (isOutdated() && links.getEpoch().getId() >= 0 && responsibleSlot == grid.getLocalSlot()) {
      epochStarter.accept(planRecovery(planner.chooseExcludedSlots()).build());
    }
  }

  /** Workers wait for different times, so that few of them start an epoch. */
  void onTick(long stepNanos) {
    int rank = grid.getColumn(grid.getLocalSlot());
    outdatedTicks = isOutdated() ? outdatedTicks + 1 : 0;
    if (outdatedTicks > detector.getTimeoutTicks() + rank + grid.getLocalGroup()) {
      epochStarter.accept(planRecovery(planner.chooseExcludedSlots()).build());
    }
    if (!allowsTakeover || links.getEpoch().getId() < 0) {
      return;
    }
    int[] peers =
        IntStream.of(grid.listSlots(grid.getLocalGroup()))
            .filter(slot -> slot != grid.getLocalSlot() && !board.isAbsent(slot))
            .toArray();
    IntStream.of(peers).forEach(detector::probeIfSilent);
    int[] suspects = IntStream.of(peers).filter(detector::isSuspected).toArray();
    // A worker that hears few of its peers is itself cut off.
    boolean isSuspicious = suspects.length > 0 && 2 * suspects.length <= peers.length + 1;
    suspicionTicks = isSuspicious ? suspicionTicks + 1 : 0;
    int doublingCount = planner.getProgress().getTakeoverCount();
    long delayTicks =
        Math.max(
                MIN_SUSPICION_TICKS,
                SUSPICION_STEPS * stepNanos / FailureDetector.TICK_INTERVAL.toNanos())
            << doublingCount;
    if (suspicionTicks <= delayTicks + rank) {
      return;
    }
    BitSet excludedSlots = planner.chooseExcludedSlots(suspects);
    if (IntStream.of(suspects).anyMatch(excludedSlots::get)) {
      LOG.info("starting an epoch without the silent workers {}", Arrays.toString(suspects));
      suspicionTicks = 0;
      Epoch.Builder epoch = planRecovery(excludedSlots);
      // An epoch loads every worker, which could otherwise cause the next suspicion.
      epoch.getProgressBuilder().setTakeoverCount(Math.min(doublingCount + 1, MAX_DOUBLING_COUNT));
      epochStarter.accept(epoch.build());
    }
  }

  /** Drops the least estimate and bound, because units may return to older values. */
  Epoch.Builder planRecovery(BitSet excludedSlots) {
    double lossCount = planner.countRecentLosses();
    long round = planner.countRounds();
    Epoch.Snapshot snapshot =
        timer.isDue(round) ? Epoch.Snapshot.CHECKPOINT : planner.chooseRecoverySnapshot();
    Epoch.Builder epoch =
        planner.planNextEpoch(Epoch.Content.TOTALS, snapshot, excludedSlots).setIsRecovery(true);
    Progress.Builder progress = epoch.getProgressBuilder().clearMinEstimate().clearFailedBound();
    // The leader may record one burst in several changes, and no work is lost between them.
    if (hasUncountedLoss && (lossCount == 0 || round > progress.getLossRound())) {
      progress.setRecentLossCount(lossCount + 1).setLossRound(round);
    }
    return epoch;
  }
}
