package io.stagger.worker.fixedpoint;

import static java.util.Objects.requireNonNull;

import io.stagger.transport.proto.JobSummary;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.worker.fixedpoint.proto.Epoch;
import io.stagger.worker.fixedpoint.proto.Progress;
import io.stagger.worker.fixedpoint.unit.ExchangeMode;
import io.stagger.worker.fixedpoint.unit.UnitJob;
import io.stagger.worker.fixedpoint.unit.UnitTotals;
import io.stagger.worker.stage.Placement;
import io.stagger.worker.stage.TuningSwitches;
import java.util.BitSet;
import java.util.stream.IntStream;

/** Describes the epochs that this worker starts, from what it knows about the others. */
final class EpochPlanner {
  static final String ERROR_BOUND = "errorBound";
  static final String EXCHANGES = "crossGroupExchanges";

  /** The low bits of an epoch's id name the worker that has started it. */
  private static final int BINDING_BITS = 24;

  private static final int LOSS_HALF_LIFE_ROUNDS = 16;

  private final Grid grid;
  private final UnitJob job;
  private final Links links;
  private final StatusBoard board;
  private final Exchange exchange;
  private final SolveTimer solveTimer;
  private Progress progress = Progress.getDefaultInstance();
  private long minEpochId;
  private boolean hasUnconfirmedSnapshot;

  EpochPlanner(
      Grid grid,
      UnitJob job,
      Links links,
      StatusBoard board,
      Exchange exchange,
      SolveTimer solveTimer) {
    this.grid = grid;
    this.job = job;
    this.links = links;
    this.board = board;
    this.exchange = exchange;
    this.solveTimer = solveTimer;
  }

  /**
   * Returns whether the tasks of {@code epoch} start before its counted exchange has ended. A
   * linear job can add a late contribution like any change, and statuses bring the aggregates.
   */
  static boolean startsTasksEarly(Epoch epoch, UnitJob job) {
    return epoch.getContent() == Epoch.Content.INITIAL
        && epoch.getSchedule() == Epoch.Schedule.EAGER
        && job.getMode() == ExchangeMode.CHANGES;
  }

  /** Returns the progress at the start of the current epoch, or after its certificate. */
  Progress getProgress() {
    return progress;
  }

  void setProgress(Progress next) {
    progress = next;
  }

  void setHasUnconfirmedSnapshot(boolean isUnconfirmed) {
    hasUnconfirmedSnapshot = isUnconfirmed;
  }

  /**
   * A recovery exchanges totals anyway, so it repeats the snapshot that it may abandon, and takes
   * the one that a new grid awaits.
   */
  Epoch.Snapshot chooseRecoverySnapshot() {
    return hasUnconfirmedSnapshot || grid.getPlacement().isHandoverRequested()
        ? Epoch.Snapshot.CHECKPOINT
        : Epoch.Snapshot.NONE;
  }

  /** Later epochs get at least {@code epochId}, which is the sequence of their commits. */
  void raiseEpochId(long epochId) {
    minEpochId = Math.max(minEpochId, epochId);
  }

  /** Returns the rounds so far. Eager tasks count as their mean number for one unit. */
  long countRounds() {
    boolean isEager = links.getEpoch().getSchedule() == Epoch.Schedule.EAGER;
    return progress.getRounds()
        + (isEager ? Math.ceilDiv(board.countTasks(), grid.getUnitCount()) : 0);
  }

  /** Counts the losses without notice, each with a weight that decays with its age in rounds. */
  double countRecentLosses() {
    long age = Math.max(0, countRounds() - progress.getLossRound());
    return progress.getRecentLossCount() * Math.pow(0.5, (double) age / LOSS_HALF_LIFE_ROUNDS);
  }

  long countExchanges() {
    return progress.getExchanges() + exchange.countChangeExchanges();
  }

  /**
   * Returns the epoch that every first worker derives for itself. A worker that has joined gets one
   * that precedes all others, and waits in it for a message.
   */
  Epoch planFirstEpoch(StageAssignment assignment, Placement placement, boolean hasStartValues) {
    JobSummary checkpoint = assignment.getCheckpoint().getSummary();
    Progress.Builder first =
        Progress.newBuilder()
            .setRounds(checkpoint.getRounds())
            .setGlobalRounds(checkpoint.getGlobalRounds())
            .setExchanges((long) checkpoint.getMetricsOrDefault(EXCHANGES, 0) + 1);
    if (checkpoint.containsMetrics(ERROR_BOUND)) {
      first.setErrorBound(checkpoint.getMetricsOrThrow(ERROR_BOUND));
    }
    boolean isExact = job.getMode() == ExchangeMode.TOTALS;
    BitSet vacantSlots = listVacantSlots(placement);
    Epoch.Builder epoch =
        Epoch.newBuilder()
            .setRoot(vacantSlots.nextClearBit(0))
            .setPlacementEpoch(placement.getEpoch())
            .setContent(isExact || hasStartValues ? Epoch.Content.TOTALS : Epoch.Content.INITIAL)
            .setSchedule(
                isExact
                    ? Epoch.Schedule.EXACT
                    : TuningSwitches.usesBarrier(assignment.getSpec())
                        ? Epoch.Schedule.BARRIER
                        : Epoch.Schedule.EAGER)
            .setProgress(first);
    int roundCount = job.getJob().getFixedRoundCount();
    if (roundCount > 0 && first.getRounds() == roundCount) {
      epoch.setSnapshot(Epoch.Snapshot.FINAL);
    }
    if (grid.getPlacement().getBindingEpoch(grid.getLocalSlot()) > 0) {
      epoch.setId(-1).setPlacementEpoch(-1);
    }
    return addSlots(epoch, vacantSlots).build();
  }

  private BitSet listVacantSlots(Placement placement) {
    BitSet slots = new BitSet();
    IntStream.range(0, grid.getSlotCount())
        .filter(slot -> !placement.isLive(slot))
        .forEach(slots::set);
    return slots;
  }

  /**
   * Returns the slots that the next epoch excludes: the vacant ones, and as many of the absent ones
   * and then of {@code suspects} as leave every unit a holder.
   */
  BitSet chooseExcludedSlots(int... suspects) {
    BitSet excludedSlots = listVacantSlots(grid.getPlacement());
    IntStream.concat(board.copyAbsentSlots().stream(), IntStream.of(suspects))
        .forEach(slot -> {
          if (!grid.sharesUnit(slot, excludedSlots)) {
            excludedSlots.set(slot);
          }
        });
    return excludedSlots;
  }

  /** Returns the successor of the current epoch, with this worker as its root. */
  Epoch.Builder planNextEpoch(
      Epoch.Content content, Epoch.Snapshot snapshot, BitSet excludedSlots) {
    Epoch current = links.getEpoch();
    long counter = (Math.max(current.getId(), minEpochId) >> BINDING_BITS) + 1;
    long id = counter << BINDING_BITS | grid.getBindingNumber() % (1 << BINDING_BITS);
    Epoch.Builder next =
        Epoch.newBuilder()
            .setId(id)
            .setGeneration(content == Epoch.Content.CHANGES ? current.getGeneration() : id)
            .setRoot(grid.getLocalSlot())
            .setPlacementEpoch(grid.getPlacement().getEpoch())
            .setContent(content)
            .setSchedule(current.getSchedule())
            .setResidual(board.getResidual())
            .setSnapshot(snapshot)
            .setProgress(
                progress.toBuilder()
                    .setRounds(countRounds())
                    .setExchanges(countExchanges() + 1)
                    .setGlobalRounds(
                        progress.getGlobalRounds() + (snapshot == Epoch.Snapshot.NONE ? 0 : 1)));
    if (board.hasConstantTotals()) {
      next.setConstantTotals(TotalsCodec.encodeTotals(requireNonNull(board.findGlobalTotals())));
      if (snapshot != Epoch.Snapshot.FINAL && !grid.getPlacement().isHandoverRequested()) {
        next.setSolvedShare(solveTimer.getSolvedShare());
      }
    }
    return addSlots(next, excludedSlots);
  }

  /**
   * Omits the claims and the reduction with which {@code next} would start, if it can. It follows a
   * complete epoch of one task for each unit, which has left {@code taskTotals}.
   */
  void simplifyStep(Epoch.Builder next, UnitTotals taskTotals) {
    Epoch current = links.getEpoch();
    Placement placement = grid.getPlacement();
    if (next.getContent() == Epoch.Content.CHANGES) {
      next.setPublishedTotals(TotalsCodec.encodeTotals(taskTotals));
    }
    next.setKeepsOwners(
        current.getForbidsMoves()
            && current.getPlacementEpoch() == next.getPlacementEpoch()
            && current.getExcludedSlotsList().equals(next.getExcludedSlotsList()));
    next.setForbidsMoves(
        board.copySlowSlots().isEmpty()
            && IntStream.range(0, grid.getSlotCount()).noneMatch(placement::isLeaving)
            && next.getMovedUnitsList().stream()
                .allMatch(unit -> next.getExcludedSlotsList().contains(grid.getHome(unit))));
  }

  /** Returns {@code epoch} as a joiner must see it after the departure of {@code slot}. */
  Epoch.Builder excludeSlot(Epoch epoch, int slot) {
    BitSet excludedSlots = Grid.toBitSet(epoch.getExcludedSlotsList());
    excludedSlots.and(board.copyAbsentSlots());
    excludedSlots.set(slot);
    return addSlots(
        epoch.toBuilder().clearExcludedSlots().clearAvoidedSlots().clearMovedUnits(),
        excludedSlots);
  }

  private Epoch.Builder addSlots(Epoch.Builder epoch, BitSet excludedSlots) {
    excludedSlots.stream().forEach(epoch::addExcludedSlots);
    grid.combineAvoidedSlots(excludedSlots, board.copySlowSlots()).stream()
        .forEach(epoch::addAvoidedSlots);
    BitSet movedUnits = board.copyMovedUnits();
    for (int unit = 0; unit < grid.getUnitCount(); unit++) {
      if (excludedSlots.get(grid.getHome(unit))
          || (movedUnits.get(unit) && !excludedSlots.get(grid.getStandby(unit)))) {
        epoch.addMovedUnits(unit);
      }
    }
    return epoch;
  }
}
