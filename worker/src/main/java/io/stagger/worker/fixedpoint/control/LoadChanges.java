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

/** Puts the lagging workers and the thieves' claims of a step's totals into the next directive. */
final class LoadChanges {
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
    // All workers wait for a solve. The root then stays, because it has compiled the solver.
    if (next.hasGatheredClass() && next.getProgress().getGatheredSolves() == 1) {
      plan.setPreferredRoot(
          Collections.min(loads.values(), Comparator.comparingDouble(Load::getSweepNanos))
              .getWorker());
    }
    totals
        .getClaimsMap()
        .forEach((partition, move) -> {
          plan.putMoves(partition, move);
          next.putHandovers(partition, roles.getOwner(partition));
        });
  }
}
