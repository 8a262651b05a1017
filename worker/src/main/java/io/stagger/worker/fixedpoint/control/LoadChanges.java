package io.stagger.worker.fixedpoint.control;

import io.stagger.worker.fixedpoint.proto.Directive;
import io.stagger.worker.fixedpoint.proto.Load;
import io.stagger.worker.fixedpoint.proto.Plan;
import io.stagger.worker.fixedpoint.proto.Report;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Puts the lagging workers and the thieves' claims of a step's totals into the next directive. */
public final class LoadChanges {
  /** A worker counts as slow from this multiple of the median work time. */
  private static final double SLOW_RATIO = 1.9;

  private static final double RECOVERED_RATIO = 1.1;

  /** With more slow workers, their relays would make the others slow. */
  private static final int WORKERS_PER_SLOW_WORKER = 8;

  private static final double MAX_RATIO_GROWTH = 2.5;

  /** The reducers stay unless another column is this much faster. */
  private static final double MIN_REDUCER_SPEEDUP = 1.15;

  /** The same for reducers that hold gathered vertices, which would be gathered again. */
  private static final double MIN_SOLVER_SPEEDUP = 1.7;

  private LoadChanges() {}

  /** Returns the next smoothed work ratio. One stall does not make a normal worker slow. */
  public static double smoothRatio(double smoothedRatio, double lastRatio) {
    return (smoothedRatio + Math.min(lastRatio, MAX_RATIO_GROWTH * Math.max(1, smoothedRatio))) / 2;
  }

  static void applyTotals(Step step, Report totals, Directive.Builder next) {
    if (totals.getLoadsCount() == 0) {
      return;
    }
    // A worker's largest bundle has the most reliable time.
    Map<Integer, Load> loads = selectLoads(totals.getLoadsList(), Load::getPartitionCount);
    Plan.Builder plan =
        next.setMedianSweepNanos(computeMedian(loads.values(), Load::getSweepNanos))
            .getPlanBuilder();
    Set<Integer> laggingWorkers = new TreeSet<>(plan.getLaggingWorkersList());
    laggingWorkers.removeAll(loads.keySet());
    loads.values().stream()
        .filter(Load::getIsLagging)
        .forEach(load -> laggingWorkers.add(load.getWorker()));
    plan.clearLaggingWorkers().addAllLaggingWorkers(laggingWorkers);
    assignRoles(step, totals, next);
    totals
        .getClaimsMap()
        .forEach((partition, move) -> {
          plan.putMoves(partition, move);
          next.putHandovers(partition, step.roles().getOwner(partition));
        });
  }

  private static double computeMedian(Collection<Load> loads, ToDoubleFunction<Load> field) {
    return loads.stream().mapToDouble(field).sorted().toArray()[(loads.size() - 1) / 2];
  }

  private static void assignRoles(Step step, Report totals, Directive.Builder next) {
    Roles roles = step.roles();
    // The load of a worker's last bundle has the work of all of them.
    Map<Integer, Load> loads = selectLoads(totals.getLoadsList(), Load::getWorkNanos);
    double medianNanos = Math.max(1, computeMedian(loads.values(), Load::getWorkNanos));
    Plan.Builder plan = next.setMedianWorkNanos(medianNanos).getPlanBuilder().clearSlowWorkers();
    Map<Integer, Double> ratios = new HashMap<>();
    loads.forEach((worker, load) -> {
      double ratio = smoothRatio(load.getWorkRatio(), load.getWorkNanos() / medianNanos);
      ratios.put(worker, ratio);
    });
    ratios.entrySet().stream()
        .filter(entry ->
            entry.getValue() > (roles.isSlow(entry.getKey()) ? RECOVERED_RATIO : SLOW_RATIO))
        .sorted(Map.Entry.<Integer, Double>comparingByValue().reversed())
        .limit(1 + ratios.size() / WORKERS_PER_SLOW_WORKER)
        .map(Map.Entry::getKey)
        .sorted()
        .forEach(plan::addSlowWorkers);
    if (!totals.getClassTotals().isEmpty()) {
      chooseReducers(
          roles,
          ratios,
          step.directive().getHasSolve() ? MIN_SOLVER_SPEEDUP : MIN_REDUCER_SPEEDUP,
          plan);
    }
  }

  /** Each round of a solve waits for the slowest reducer, so the fastest column takes that role. */
  private static void chooseReducers(
      Roles roles, Map<Integer, Double> ratios, double minSpeedup, Plan.Builder plan) {
    ToDoubleFunction<int[]> findMaxRatio =
        workers ->
            IntStream.of(workers)
                .mapToDouble(worker -> ratios.getOrDefault(worker, 1.0))
                .max()
                .orElseThrow();
    int[] reducers = ratios.keySet().stream().mapToInt(roles::getReducer).toArray();
    double currentRatio =
        roles.hasAlignedReducers()
            ? findMaxRatio.applyAsDouble(reducers)
            : Double.POSITIVE_INFINITY;
    roles.listColumns().stream()
        .min(Comparator.comparingDouble(findMaxRatio))
        .filter(fastest -> minSpeedup * findMaxRatio.applyAsDouble(fastest) < currentRatio)
        .ifPresent(fastest -> plan.setPreferredRoot(fastest[0]));
  }

  /** Returns each worker's load with the greatest {@code field}. */
  private static Map<Integer, Load> selectLoads(List<Load> loads, ToDoubleFunction<Load> field) {
    return loads.stream()
        .collect(
            Collectors.toMap(
                Load::getWorker,
                load -> load,
                BinaryOperator.maxBy(Comparator.comparingDouble(field)),
                TreeMap::new));
  }
}
