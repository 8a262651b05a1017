package io.stagger.worker.fixedpoint.control;

import io.stagger.worker.fixedpoint.proto.Directive;
import io.stagger.worker.fixedpoint.proto.Load;
import io.stagger.worker.fixedpoint.proto.Plan;
import io.stagger.worker.fixedpoint.proto.Report;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Puts the lagging workers and the thieves' claims of a step's totals into the next directive. */
final class LoadChanges {
  /** A worker counts as slow from this multiple of the median sweep time. */
  private static final double MIN_SLOWDOWN = 1.8;

  private static final double RECOVERED_SLOWDOWN = 1.3;

  /** The reducers have compiled their code, so they stay unless others are this much faster. */
  private static final double MIN_SOLVER_SPEEDUP = 1.3;

  private LoadChanges() {}

  static void applyTotals(Roles roles, Report totals, Directive.Builder next) {
    if (totals.getLoadsCount() == 0) {
      return;
    }
    // A worker's largest bundle has the most reliable time.
    Map<Integer, Load> loads = new TreeMap<>();
    totals
        .getLoadsList()
        .forEach(load ->
            loads.merge(
                load.getWorker(),
                load,
                BinaryOperator.maxBy(Comparator.comparingInt(Load::getPartitionCount))));
    double medianNanos =
        loads.values().stream()
            .mapToDouble(Load::getSweepNanos)
            .sorted()
            .toArray()[(loads.size() - 1) / 2];
    Plan.Builder plan = next.setMedianSweepNanos(medianNanos).getPlanBuilder();
    Set<Integer> laggingWorkers = new TreeSet<>(plan.getLaggingWorkersList());
    laggingWorkers.removeAll(loads.keySet());
    loads.values().stream()
        .filter(Load::getIsLagging)
        .forEach(load -> laggingWorkers.add(load.getWorker()));
    plan.clearLaggingWorkers().addAllLaggingWorkers(laggingWorkers);
    plan.clearSlowWorkers();
    loads.values().stream()
        .filter(load ->
            load.getSweepNanos()
                > medianNanos
                    * (roles.isSlow(load.getWorker()) ? RECOVERED_SLOWDOWN : MIN_SLOWDOWN))
        .forEach(load -> plan.addSlowWorkers(load.getWorker()));
    if (next.hasGatheredClass()) {
      chooseSolvers(roles, loads, plan);
    }
    totals
        .getClaimsMap()
        .forEach((partition, move) -> {
          plan.putMoves(partition, move);
          next.putHandovers(partition, roles.getOwner(partition));
        });
  }

  /** Each round of a solve waits for the slowest reducer, so the fastest column takes that role. */
  private static void chooseSolvers(Roles roles, Map<Integer, Load> loads, Plan.Builder plan) {
    ToDoubleFunction<int[]> computeNanos =
        workers ->
            IntStream.of(workers)
                .mapToDouble(
                    worker -> loads.getOrDefault(worker, Load.getDefaultInstance()).getSweepNanos())
                .max()
                .orElseThrow();
    int[] fastest = Collections.min(roles.listColumns(), Comparator.comparingDouble(computeNanos));
    int[] reducers = loads.keySet().stream().mapToInt(roles::getReducer).toArray();
    if (MIN_SOLVER_SPEEDUP * computeNanos.applyAsDouble(fastest)
        < computeNanos.applyAsDouble(reducers)) {
      plan.setPreferredRoot(fastest[0]);
    }
  }
}
