package io.stagger.worker.fixedpoint;

import static java.util.Objects.requireNonNull;

import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.fixedpoint.unit.Outbox;
import io.stagger.worker.fixedpoint.unit.Unit;
import io.stagger.worker.fixedpoint.unit.UnitJob;
import io.stagger.worker.fixedpoint.unit.UnitTotals;
import io.stagger.worker.runtime.TaskExecutor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Chooses the units of an eager epoch's tasks, which wait for no other worker. */
final class EagerTasks {
  /** A unit runs after this many steps if the aggregates have changed, which it cannot estimate. */
  private static final int MAX_OUTDATED_STEPS = 2;

  /** A sparse task follows the changes between this worker's own units for this many hops. */
  private static final int MAX_LOCAL_HOPS = 4;

  /** The events that concern other parts of the worker. */
  interface Listener {
    void onEvent();

    void onDenseTask();

    void onSparseTask(long nanos);

    StatusBoard.Snapshot takeSnapshot();

    void onReduction(StatusBoard.Reduction reduction);
  }

  /** The result of a sparse task. */
  record SparseResult(long work) {}

  private record SparseInput(Unit unit, Outbox outbox, List<Parcel> parcels) {}

  private final Grid grid;
  private final UnitJob job;
  private final EventLoop loop;
  private final TaskExecutor executor;
  private final Links links;
  private final StatusBoard board;
  private final Inboxes inboxes;
  private final UnitTable table;
  private final UnitRunner runner;
  private final Listener listener;
  private int sparseTaskCount;
  private boolean isReducing;

  EagerTasks(
      Grid grid,
      UnitJob job,
      EventLoop loop,
      TaskExecutor executor,
      Links links,
      StatusBoard board,
      Inboxes inboxes,
      UnitTable table,
      UnitRunner runner,
      Listener listener) {
    this.grid = grid;
    this.job = job;
    this.loop = loop;
    this.executor = executor;
    this.links = links;
    this.board = board;
    this.inboxes = inboxes;
    this.table = table;
    this.runner = runner;
    this.listener = listener;
  }

  /**
   * Starts a task on the unit with the greatest residual times age for its cost, and returns
   * whether any unit needs one. A congested worker first empties its longest queue.
   */
  boolean startDenseTask(long stepNanos) {
    UnitTotals totals = board.findGlobalTotals();
    if (totals == null) {
      return false;
    }
    boolean isCongested = inboxes.isCongested();
    double meanResidual = board.getResidual() / grid.getUnitCount();
    List<Outbox> outboxes = table.listOutboxes();
    long nowNanos = loop.nanoTime();
    HeldUnit next = null;
    double maxPriority = -1;
    for (HeldUnit unit : table.listUnits()) {
      if (!unit.isAvailable(HeldUnit.Phase.READY)) {
        continue;
      }
      Inbox inbox = inboxes.getInbox(unit.index);
      double otherChange = inbox.getPendingChange() - inbox.getUrgentChange();
      for (Outbox outbox : outboxes) {
        otherChange +=
            Math.max(0, outbox.getPendingChange(unit.index) - outbox.getUrgentChange(unit.index));
      }
      long ageNanos = nowNanos - unit.lastTaskNanos + 1;
      boolean isOutdated =
          !Arrays.equals(unit.usedAggregates, totals.aggregates())
              && (board.hasConstantTotals() || ageNanos > MAX_OUTDATED_STEPS * stepNanos);
      double priority;
      if (isCongested && inbox.getQueuedBytes() > 0) {
        priority = Double.MAX_VALUE * (1 - 1.0 / (double) (inbox.getQueuedBytes() + 1));
      } else if (isOutdated
          || unit.residual == Double.POSITIVE_INFINITY
          || unit.getUnit().needsDenseTask(otherChange, board.getResidual())) {
        double residual = unit.getUnit().getPendingChange() + otherChange;
        priority =
            Math.max(residual, isOutdated ? meanResidual : 0)
                * (double) ageNanos
                / (double) unit.cost;
      } else {
        continue;
      }
      if (next == null || priority > maxPriority) {
        maxPriority = priority;
        next = unit;
      }
    }
    if (next != null) {
      runner.runEagerTask(
          next,
          listener.takeSnapshot(),
          reduction -> {
            listener.onDenseTask();
            listener.onReduction(reduction);
          });
    }
    return next != null;
  }

  /** Returns whether the urgent input since the last hop should not wait for the next one. */
  boolean hasDominantInput() {
    return board.isDominant(inboxes.getNewUrgentChange());
  }

  boolean isRunningSparseTask() {
    return sparseTaskCount > 0;
  }

  /** Starts one task for all units with urgent input, and returns whether there is such a unit. */
  boolean startSparseTasks() {
    inboxes.clearNewUrgentChange();
    List<Outbox> outboxes = table.listOutboxes();
    List<HeldUnit> units = new ArrayList<>();
    List<SparseInput> inputs = new ArrayList<>();
    for (HeldUnit unit : table.listUnits()) {
      Inbox inbox = inboxes.getInbox(unit.index);
      if (unit.acceptsHop(links.getEpoch())
          && (inbox.hasUrgentChanges() || hasLocalInput(unit.getUnit(), outboxes))) {
        unit.isBusy = true;
        unit.hasProgress = true;
        unit.residual += inbox.getUrgentChange();
        outboxes.forEach(outbox -> unit.residual += outbox.getUrgentChange(unit.index));
        units.add(unit);
        inputs.add(
            new SparseInput(
                unit.getUnit(),
                table.getOutbox(requireNonNull(unit.sourceIndex)),
                inbox.takeUrgentChanges()));
      }
    }
    if (units.isEmpty()) {
      return false;
    }
    long epochId = links.getEpoch().getId();
    double residual = board.getResidual();
    sparseTaskCount++;
    executor.submitTimedTask(
        TaskExecutor.Priority.NORMAL,
        "push",
        () -> pushResiduals(inputs, residual, outboxes),
        (_, nanos) -> {
          sparseTaskCount--;
          table.markOutboxesChanged();
          for (HeldUnit unit : units) {
            unit.isBusy = false;
            if (epochId == links.getEpoch().getId() && Double.isFinite(unit.residual)) {
              unit.residual = unit.getUnit().getPendingChange();
            }
          }
          board.markChanged();
          listener.onSparseTask(nanos);
          listener.onEvent();
        });
    return true;
  }

  private static boolean hasLocalInput(Unit unit, List<Outbox> outboxes) {
    for (Outbox outbox : outboxes) {
      if (outbox.getUrgentChange(unit.getIndex()) != 0) {
        return true;
      }
    }
    return unit.getUrgentChange() != 0;
  }

  private static SparseResult pushResiduals(
      List<SparseInput> inputs, double residual, List<Outbox> outboxes) {
    for (SparseInput input : inputs) {
      input.parcels().forEach(parcel -> input.unit().queueSection(parcel.unpackFor(input.unit())));
    }
    long work = 0;
    for (int hop = 0; hop < MAX_LOCAL_HOPS; hop++) {
      for (SparseInput input : inputs) {
        if (hasLocalInput(input.unit(), outboxes)) {
          input.unit().runSparseTask(residual, outboxes, input.outbox());
          work += input.unit().getLastWork();
        }
      }
    }
    return new SparseResult(work);
  }

  /** A busy worker reduces the statuses in its dense tasks, and an idle one here. */
  boolean startReduction() {
    if (isReducing || !board.hasUnreducedStatus()) {
      return false;
    }
    isReducing = true;
    StatusBoard.Snapshot snapshot = listener.takeSnapshot();
    executor.submitTask(
        TaskExecutor.Priority.NORMAL,
        "reduce status",
        () -> snapshot.reduce(job),
        reduction -> {
          isReducing = false;
          listener.onReduction(reduction);
          listener.onEvent();
        });
    return true;
  }
}
