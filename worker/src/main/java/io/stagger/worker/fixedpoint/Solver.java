package io.stagger.worker.fixedpoint;

import static java.util.Objects.requireNonNull;

import io.stagger.worker.fixedpoint.proto.Epoch;
import io.stagger.worker.fixedpoint.proto.Message;
import io.stagger.worker.fixedpoint.unit.GatheredSystem;
import io.stagger.worker.fixedpoint.unit.SourceIndex;
import io.stagger.worker.fixedpoint.unit.Unit;
import io.stagger.worker.fixedpoint.unit.UnitJob;
import io.stagger.worker.runtime.TaskExecutor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The solve that follows the totals of some epochs. Each unit sends its slow vertices to the root,
 * which solves their equations and returns a correction. Until then the unit is busy, so it neither
 * changes nor moves. The next totals repair a correction that only some units have applied.
 */
final class Solver {
  private record Part(int sender, ByteBuffer payload) {}

  private final Grid grid;
  private final UnitJob job;
  private final TaskExecutor executor;
  private final Links links;
  private final Runnable onEvent;

  private final Set<HeldUnit> waitingUnits = new LinkedHashSet<>();

  /** At the root, by unit. */
  private final Map<Integer, Part> parts = new TreeMap<>();

  private boolean hasMissedTolerance;
  private boolean hasSentCorrections;

  Solver(Grid grid, UnitJob job, TaskExecutor executor, Links links, Runnable onEvent) {
    this.grid = grid;
    this.job = job;
    this.executor = executor;
    this.links = links;
    this.onEvent = onEvent;
  }

  static boolean hasSolve(Epoch epoch) {
    return epoch.getSolvedShare() > 0 && epoch.getSchedule() == Epoch.Schedule.EAGER;
  }

  void startEpoch() {
    waitingUnits.forEach(unit -> unit.isBusy = false);
    waitingUnits.clear();
    parts.clear();
    hasMissedTolerance = false;
    hasSentCorrections = false;
  }

  /** Returns whether this worker, as the root, has no solve to finish. */
  boolean isIdle() {
    return !hasMissedTolerance || hasSentCorrections || !hasSolve(links.getEpoch());
  }

  /** {@code unit} has just applied the totals of this epoch. */
  void gatherUnit(HeldUnit unit) {
    long epochId = links.getEpoch().getId();
    double share = links.getEpoch().getSolvedShare();
    double[] aggregates =
        TotalsCodec.decodeTotals(links.getEpoch().getConstantTotals()).aggregates();
    Unit opened = unit.getUnit();
    SourceIndex index = requireNonNull(unit.sourceIndex);
    unit.isBusy = true;
    // No estimate ends the epoch before every unit has run a task with its correction.
    unit.residual = Double.POSITIVE_INFINITY;
    executor.submitTask(
        TaskExecutor.Priority.NORMAL,
        "gather",
        unit.verifyAfter(() -> opened.gatherSlowVertices(aggregates, share, index)),
        payload -> {
          unit.isBusy = epochId == links.getEpoch().getId();
          if (unit.isBusy) {
            waitingUnits.add(unit);
            links.send(
                links.getEpoch().getRoot(),
                Message.newBuilder().setGatheredUnit(unit.index),
                payload,
                null);
          }
          onEvent.run();
        });
  }

  void onPart(int sender, int unit, ByteBuffer payload) {
    parts.put(unit, new Part(sender, payload));
    solveIfComplete();
  }

  /** Values that meet the tolerance must stay as they are for the final snapshot. */
  void onMissedTolerance() {
    hasMissedTolerance = true;
    solveIfComplete();
  }

  private void solveIfComplete() {
    if (!hasMissedTolerance || parts.size() < grid.getUnitCount()) {
      return;
    }
    long epochId = links.getEpoch().getId();
    List<Part> completeParts = new ArrayList<>(parts.values());
    parts.clear();
    executor.submitTask(
        TaskExecutor.Priority.NORMAL,
        "solve",
        () ->
            GatheredSystem.computeCorrections(
                job.getJob()::isValidValue, completeParts.stream().map(Part::payload).toList()),
        corrections -> {
          hasSentCorrections |= epochId == links.getEpoch().getId();
          for (int unit = 0;
              epochId == links.getEpoch().getId() && unit < corrections.size();
              unit++) {
            links.send(
                completeParts.get(unit).sender(),
                Message.newBuilder().setCorrectedUnit(unit),
                corrections.get(unit),
                null);
          }
          onEvent.run();
        });
  }

  void onCorrection(HeldUnit unit, ByteBuffer payload) {
    waitingUnits.remove(unit);
    Unit opened = unit.getUnit();
    unit.hasProgress = true;
    unit.isBackupRequested = true;
    executor.submitTask(
        TaskExecutor.Priority.NORMAL,
        "correct",
        () -> {
          opened.applyCorrection(payload);
          return opened;
        },
        _ -> {
          unit.isBusy = false;
          onEvent.run();
        });
  }
}
