package io.stagger.worker.fixedpoint;

import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.fixedpoint.proto.Epoch;
import io.stagger.worker.fixedpoint.proto.Message;
import io.stagger.worker.fixedpoint.proto.Move;
import io.stagger.worker.fixedpoint.proto.UnitState;
import io.stagger.worker.fixedpoint.proto.WorkerStatus;
import io.stagger.worker.fixedpoint.unit.Unit;
import io.stagger.worker.fixedpoint.unit.UnitTotals;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.stage.StageContext;
import io.stagger.worker.stage.StageControl;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Moves units between their two holders. A slow or leaving worker offers units, a holder with less
 * work requests them, and a home recalls its units once it has the time. The owner sends a
 * requested unit between two of its tasks, in any phase. Other workers learn of it from statuses.
 */
final class Balancer {
  /** A home takes a unit back even if it then has this much more work than the standby had. */
  private static final double RECALL_MARGIN = 1.05;

  /** A healthy worker copies a few missing blocks while it opens the others, in about a second. */
  private static final int MAX_BLOCK_WAIT_TICKS = 20;

  private final Grid grid;
  private final EventLoop loop;
  private final StageControl control;
  private final TaskExecutor executor;
  private final Links links;
  private final StatusBoard board;
  private final Inboxes inboxes;
  private final UnitTable table;
  private final UnitLoader loader;
  private final SpeedMeter meter;
  private final boolean followsSpeed;
  private final Runnable onEvent;
  private final Set<HeldUnit> offeredUnits = new LinkedHashSet<>();
  private final Set<HeldUnit> expectedUnits = new LinkedHashSet<>();

  /** Neither offered nor recalled until the next tick. */
  private final Set<HeldUnit> refusedUnits = new HashSet<>();

  private int undeliveredStateCount;
  private int blockWaitTicks;
  private boolean acceptsUnits = true;

  /** Without {@code followsSpeed}, units move only for workers that leave or join. */
  Balancer(
      StageContext context,
      Grid grid,
      TaskExecutor executor,
      Links links,
      StatusBoard board,
      Inboxes inboxes,
      UnitTable table,
      UnitLoader loader,
      SpeedMeter meter,
      boolean followsSpeed,
      Runnable onEvent) {
    this.grid = grid;
    this.executor = executor;
    this.links = links;
    this.board = board;
    this.inboxes = inboxes;
    this.table = table;
    this.loader = loader;
    this.meter = meter;
    this.followsSpeed = followsSpeed;
    this.onEvent = onEvent;
    loop = context.getEventLoop();
    control = context;
  }

  void startEpoch() {
    offeredUnits.clear();
    expectedUnits.clear();
  }

  void onTick() {
    refusedUnits.clear();
    blockWaitTicks = table.listUnits().stream().anyMatch(this::lacksBlock) ? blockWaitTicks + 1 : 0;
  }

  private boolean lacksBlock(HeldUnit unit) {
    return unit.isOwned() && !loader.hasBlock(unit);
  }

  /** Returns whether this worker owns no unit, expects none, and its last one has arrived. */
  boolean isEmpty() {
    return !isSendingState()
        && expectedUnits.isEmpty()
        && table.listUnits().stream().allMatch(unit -> unit.owner == HeldUnit.Owner.OTHER);
  }

  /** This worker has no units, and may stop at any time. */
  void stopAcceptingUnits() {
    acceptsUnits = false;
  }

  boolean isSendingState() {
    return undeliveredStateCount > 0;
  }

  boolean expectsUnits() {
    return !expectedUnits.isEmpty();
  }

  private boolean isLeaving(int slot) {
    return grid.getPlacement().isLeaving(slot);
  }

  private boolean isSlow() {
    return isLeaving(grid.getLocalSlot()) || (followsSpeed && meter.isSlow());
  }

  private double getSlowdown() {
    return followsSpeed ? meter.getSignificantSlowdown() : 1;
  }

  /** Returns the time for {@code cost} on this worker, in block bytes for one normal thread. */
  private double computeCycle(long cost) {
    return (double) cost * getSlowdown() / executor.getThreadCount();
  }

  /** Sums the units that this worker has once its offers and requests have succeeded. */
  private long sumPlannedCost() {
    long cost = 0;
    for (HeldUnit unit : table.listUnits()) {
      boolean isPlanned =
          unit.isOwned()
              ? !unit.isRequested && !offeredUnits.contains(unit)
              : expectedUnits.contains(unit);
      cost += isPlanned ? unit.cost : 0;
    }
    return cost;
  }

  void addLoad(WorkerStatus.Builder status) {
    status
        .setCycle(computeCycle(sumPlannedCost()))
        .setSlowdown((float) getSlowdown())
        .setIsSlow(isSlow());
  }

  /** If the job {@code isEnding}, only the work of an unpublished unit is worth a move. */
  void planMoves(boolean isEnding) {
    if (blockWaitTicks > MAX_BLOCK_WAIT_TICKS) {
      offerUnitsWithoutBlocks();
    }
    if (isSlow()) {
      offerUnits(isEnding);
    } else if (!isEnding && loader.hasHomeIndex()) {
      recallUnits();
    }
  }

  /**
   * Of two leaving holders, the lower slot gives way. Once it is vacant, the other one gets a
   * staying partner.
   */
  private boolean mayMove(int sender, int receiver) {
    return !isLeaving(receiver) || (isLeaving(sender) && sender < receiver);
  }

  private boolean isMovable(HeldUnit unit) {
    if (!unit.isOwned()
        || unit.isRequested
        || unit.awaitsBackups
        || !mayMove(grid.getLocalSlot(), unit.otherHolder)) {
      return false;
    }
    Epoch epoch = links.getEpoch();
    // An excluded worker may have missed the directives that the other phases need.
    boolean needsNoDirective =
        unit.phase == HeldUnit.Phase.READY && epoch.getSchedule() == Epoch.Schedule.EAGER;
    boolean isExcluded =
        epoch.getExcludedSlotsList().contains(unit.otherHolder)
            || grid.getPlacement().getBindingEpoch(unit.otherHolder) > epoch.getPlacementEpoch();
    return !board.isAbsent(unit.otherHolder)
        && (needsNoDirective || !isExcluded)
        && (UnitLoader.hasSharedStartValues(unit) || (unit.hasValues && unit.unit != null));
  }

  /** The last unit of a slow worker stays, because its tasks measure the speed. */
  private void offerUnits(boolean isEnding) {
    boolean isLeaving = isLeaving(grid.getLocalSlot());
    Map<Integer, Long> offeredCosts = new HashMap<>();
    for (HeldUnit unit : table.listUnits()) {
      if (offeredUnits.contains(unit) || unit.isRequested) {
        offeredCosts.merge(unit.otherHolder, unit.cost, Long::sum);
      }
    }
    while (true) {
      long plannedCost = sumPlannedCost();
      double cycle = isLeaving ? Double.POSITIVE_INFINITY : computeCycle(plannedCost);
      HeldUnit best = null;
      double minPeerCycle = cycle;
      for (HeldUnit unit : table.listUnits()) {
        WorkerStatus peer = board.getWorkerStatus(unit.otherHolder);
        if (offeredUnits.contains(unit)
            || refusedUnits.contains(unit)
            || !isMovable(unit)
            || (isEnding && unit.phase != HeldUnit.Phase.UNPUBLISHED)
            || (!isLeaving && (peer.getIsSlow() || unit.cost == plannedCost))) {
          continue;
        }
        long addedCost = offeredCosts.getOrDefault(unit.otherHolder, 0L) + unit.cost;
        double peerCycle =
            peer.getCycle()
                + (double) addedCost
                    * Math.max(1, peer.getSlowdown())
                    / grid.getPlacement().getWorker(unit.otherHolder).getThreadCount();
        if (peerCycle < minPeerCycle) {
          minPeerCycle = peerCycle;
          best = unit;
        }
      }
      if (best == null) {
        return;
      }
      offeredUnits.add(best);
      offeredCosts.merge(best.otherHolder, best.cost, Long::sum);
      sendMove(best, Move.Kind.OFFER, cycle);
    }
  }

  /** Every worker waits for these units, and their other holders may have the blocks. */
  private void offerUnitsWithoutBlocks() {
    blockWaitTicks = 0;
    for (HeldUnit unit : table.listUnits()) {
      if (followsSpeed && lacksBlock(unit) && isMovable(unit) && offeredUnits.add(unit)) {
        sendMove(unit, Move.Kind.OFFER, Double.MAX_VALUE);
      }
    }
  }

  private void recallUnits() {
    Set<Integer> askedPeers = new HashSet<>();
    expectedUnits.forEach(unit -> askedPeers.add(unit.otherHolder));
    for (HeldUnit unit : table.listUnits()) {
      if (unit.owner == HeldUnit.Owner.OTHER
          && table.isHome(unit)
          && !askedPeers.contains(unit.otherHolder)
          && !refusedUnits.contains(unit)
          && !board.isAbsent(unit.otherHolder)
          && canAccept(unit, RECALL_MARGIN * board.getWorkerStatus(unit.otherHolder).getCycle())
          && loader.prepareRecall(unit)) {
        askedPeers.add(unit.otherHolder);
        requestUnit(unit);
      }
    }
  }

  private boolean canAccept(HeldUnit unit, double maxCycle) {
    return computeCycle(sumPlannedCost() + unit.cost) < maxCycle
        && loader.hasBlock(unit)
        && loader.hasMemoryFor(unit, expectedUnits);
  }

  private void requestUnit(HeldUnit unit) {
    expectedUnits.add(unit);
    board.markChanged();
    sendMove(unit, Move.Kind.REQUEST, 0);
  }

  private void sendMove(HeldUnit unit, Move.Kind kind, double cycle) {
    links.send(
        unit.otherHolder,
        Message.newBuilder()
            .setMove(Move.newBuilder().setUnit(unit.index).setKind(kind).setCycle(cycle)));
  }

  void onMove(Move move) {
    HeldUnit unit = table.getUnit(move.getUnit());
    switch (move.getKind()) {
      case OFFER -> {
        boolean isUrgent = move.getCycle() == Double.POSITIVE_INFINITY;
        if (expectedUnits.contains(unit)) {
          return;
        }
        if (acceptsUnits
            && !board.isAbsent(grid.getLocalSlot())
            && mayMove(unit.otherHolder, grid.getLocalSlot())
            && (isUrgent
                ? loader.hasBlock(unit)
                : !isSlow() && !loader.isPreparing() && canAccept(unit, move.getCycle()))) {
          requestUnit(unit);
        } else {
          sendMove(unit, Move.Kind.REFUSAL, 0);
        }
      }
      case REQUEST -> {
        offeredUnits.remove(unit);
        if (isMovable(unit)) {
          unit.isRequested = true;
          board.markChanged();
        } else {
          sendMove(unit, Move.Kind.REFUSAL, 0);
        }
      }
      case REFUSAL -> {
        offeredUnits.remove(unit);
        expectedUnits.remove(unit);
        refusedUnits.add(unit);
        board.markChanged();
      }
      case UNRECOGNIZED ->
          throw new IllegalStateException("unexpected move kind " + move.getKindValue());
    }
  }

  /** Sends the requested units that need no task. */
  void sendUnstartedUnits() {
    for (HeldUnit unit : table.listUnits()) {
      if (unit.isRequested && !unit.isBusy && isUnstarted(unit)) {
        sendState(unit, ByteBuffer.allocate(0));
      }
    }
  }

  private static boolean isUnstarted(HeldUnit unit) {
    return unit.phase == HeldUnit.Phase.UNPUBLISHED && UnitLoader.hasSharedStartValues(unit);
  }

  /** Starts to encode the state of one requested unit, and returns whether there was one. */
  boolean startTask() {
    for (HeldUnit unit : table.listUnits()) {
      if (unit.isRequested && !unit.isBusy && !isUnstarted(unit)) {
        encodeState(unit);
        return true;
      }
    }
    return false;
  }

  /** Queued changes are applied first, so that their lists need not follow them. */
  private void encodeState(HeldUnit unit) {
    Unit opened = unit.getUnit();
    Consumer<Unit> restorer = unit.restorer;
    unit.restorer = null;
    List<Parcel> parcels = new ArrayList<>();
    if (unit.phase == HeldUnit.Phase.READY) {
      Inbox inbox = inboxes.getInbox(unit.index);
      unit.residual += inbox.getPendingChange();
      parcels.addAll(inbox.takeChanges());
    }
    long epochId = links.getEpoch().getId();
    unit.isBusy = true;
    executor.submitTask(
        TaskExecutor.Priority.NORMAL,
        "move",
        () -> {
          if (restorer != null) {
            restorer.accept(opened);
          }
          parcels.forEach(parcel -> opened.queueSection(parcel.unpackFor(opened)));
          return opened.encodeState();
        },
        payload -> {
          unit.isBusy = false;
          if (epochId == links.getEpoch().getId()) {
            sendState(unit, payload);
          }
          onEvent.run();
        });
  }

  private void sendState(HeldUnit unit, ByteBuffer payload) {
    UnitState.Builder state =
        UnitState.newBuilder()
            .setStatus(unit.advanceStatus())
            .setPhase(HeldUnit.PHASES.indexOf(unit.phase))
            .setGeneration(unit.generation)
            .setResidual(unit.residual)
            .setIdleNanos(loop.nanoTime() - unit.lastTaskNanos);
    UnitTotals globalTotals = board.findGlobalTotals();
    if (globalTotals != null) {
      state
          .setGlobalTotals(TotalsCodec.encodeTotals(globalTotals))
          .setHasConstantTotals(board.hasConstantTotals());
    }
    table.releaseUnit(unit);
    unit.generation = -1;
    if (unit.unit != null) {
      unit.unit.releaseState();
    }
    links.addToBalance(1, unit.residual);
    undeliveredStateCount++;
    links.send(
        unit.otherHolder,
        Message.newBuilder().setUnitState(state),
        payload,
        () -> {
          undeliveredStateCount--;
          onEvent.run();
        });
  }

  /** A state of an earlier epoch transfers no ownership, and serves as a backup. */
  void onState(UnitState state, ByteBuffer payload, boolean isCurrent) {
    HeldUnit unit = table.getUnit(state.getStatus().getUnit());
    if (unit.ownedEpochId >= 0) {
      return;
    }
    if (payload.hasRemaining()) {
      unit.restorer = opened -> opened.decodeState(payload);
      unit.generation = state.getGeneration();
    }
    if (state.getStatus().hasTotals()) {
      unit.totals = TotalsCodec.decodeTotals(state.getStatus().getTotals());
    }
    if (!isCurrent) {
      return;
    }
    if (state.getHasConstantTotals()) {
      board.setConstantTotals(TotalsCodec.decodeTotals(state.getGlobalTotals()));
    } else if (board.findGlobalTotals() == null && state.hasGlobalTotals()) {
      board.setGlobalTotals(TotalsCodec.decodeTotals(state.getGlobalTotals()));
    }
    expectedUnits.remove(unit);
    unit.version = state.getStatus().getVersion();
    unit.taskCount = state.getStatus().getTaskCount();
    unit.phase = HeldUnit.PHASES.get(state.getPhase());
    unit.residual = state.getResidual();
    unit.lastTaskNanos = loop.nanoTime() - state.getIdleNanos();
    links.addToBalance(-1, unit.residual);
    table.acquireUnit(unit);
    control.recordReassignment(unit.index, unit.otherHolder);
  }
}
