package io.stagger.worker.fixedpoint.view;

import java.util.Optional;
import java.util.function.Supplier;

/**
 * Selects the plan whose saving exceeds its cost the most. Costs are in the units of {@link
 * LoadPlan}.
 *
 * @param slowdowns as measured, also of members that keep their partitions
 * @param roundCount the rounds in which a plan must repay its cost
 * @param minSaving the share of a round that a plan must save
 */
record PlanSelector(
    double[] slowdowns,
    double changeCost,
    double addedRoundCost,
    double roundCount,
    double minSaving) {
  /** Doubles the limit on a receiver's cost while it binds. Empty if no plan has a gain. */
  Optional<LoadPlan> selectPlan(Supplier<LoadPlan> emptyPlans) {
    LoadPlan best = null;
    double bestGain = 0;
    for (int maxCost = LoadPlan.LOAD_COST; ; maxCost *= 2) {
      LoadPlan plan = emptyPlans.get();
      double currentTime = plan.predictRoundTime(slowdowns);
      plan.balanceLoad(maxCost);
      double saving = currentTime - plan.predictRoundTime(slowdowns);
      // The duration of an ordinary change includes a few loads.
      double cost = addedRoundCost + Math.max(changeCost, plan.getReceiverCost());
      double gain = saving * roundCount - cost;
      if (saving > minSaving * currentTime && gain > bestGain) {
        best = plan;
        bestGain = gain;
      }
      if (plan.getReceiverCost() + LoadPlan.LOAD_COST <= maxCost) {
        return Optional.ofNullable(best);
      }
    }
  }
}
