package io.stagger.worker.fixedpoint.view;

import io.stagger.worker.fixedpoint.proto.LoadPolicy;
import io.stagger.worker.fixedpoint.proto.MemberProgress;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;

/**
 * Decides on the root when a view should end for speed. It adds up the time by which each member
 * delays the rounds, and moves partitions once that delay equals the cost of a view change. A brief
 * lag therefore costs at most twice its delay, and members of equal speed never cause a change. The
 * predicted saving must also repay that cost. See journal/fixed-point-move-cost.md.
 */
final class LoadBalancer {
  /** A smaller slowdown is within the error of the measurement, and counts as none. */
  private static final double MIN_SLOWDOWN = 1.5;

  /** A healthy member is up to this slow while its sibling hyperthread is busy. */
  private static final double MAX_SHARED_CORE_SLOWDOWN = 2.2;

  /** Such a slowdown usually ends within a few rounds, so its delay has this weight. */
  private static final double SHARED_CORE_DELAY_WEIGHT = 0.2;

  /** A slow member gets less than its speed allows, since too little costs less than too much. */
  private static final double SLOWDOWN_MARGIN = 1.2;

  /** Each nanosecond cancels this much delay, since a smaller gain is not worth a change. */
  private static final double TOLERATED_DELAY = 0.1;

  /** Just after a change, the minimum delay is this many times higher. */
  private static final double SETTLING_FACTOR = 5;

  /** That factor falls to 1 over this many rounds. */
  private static final double SETTLING_ROUNDS = 12;

  /** With fewer members, a larger share of the graph moves, which costs proportionally more. */
  private static final double SMALL_CLUSTER_MEMBERS = 12;

  /** The share of the round time that unloading a slow member must save. */
  private static final double MIN_SAVING = 0.3;

  /** The share of the remaining rounds for which a lag is expected to continue. */
  private static final double LAG_PERSISTENCE = 0.5;

  /** Partitions return to a recovered member only after a view has lasted this long. */
  private static final long MIN_NANOS_BEFORE_RETURN = 1_000_000_000;

  private final View view;
  private final double minDelayNanos;
  private final long viewStartNanos;
  private final long[] busyNanos;
  private final double[] delayNanos;
  private final double targetTime;
  private long updateNanos;
  private long nextPlanNanos;

  LoadBalancer(View view, int memberCount, Duration minDelay, long nowNanos) {
    minDelayNanos = (double) minDelay.toNanos();
    this.view = view;
    viewStartNanos = nowNanos;
    updateNanos = nowNanos;
    nextPlanNanos = nowNanos;
    targetTime = LoadPlan.computeTargetTime(view);
    busyNanos = new long[memberCount];
    delayNanos = new double[memberCount];
  }

  /** Returns a better policy, if the latest {@code progress} of the members justifies one. */
  Optional<LoadPolicy.Builder> revisePolicy(
      Map<Integer, MemberProgress> progress, LagMonitor.Forecast forecast, long nowNanos) {
    double[] slowdowns = estimateSlowdowns(progress.values());
    double roundNanos = findMedian(progress.values(), MemberProgress::getRoundNanos);
    double requiredDelayNanos = computeRequiredDelayNanos(forecast, roundNanos);
    boolean lagging = addDelays(progress.values(), slowdowns, nowNanos) >= requiredDelayNanos;
    // While a member sweeps, none can start the next round, so all end the view in the same one.
    boolean withinRound =
        forecast.round() == 0 || progress.values().stream().anyMatch(MemberProgress::getSweeping);
    if (!withinRound
        || nowNanos - nextPlanNanos < 0
        || !(lagging || hasRecoveredMember(slowdowns, nowNanos))) {
      return Optional.empty();
    }
    // A plan visits every partition, which is too slow for each tick of a large cluster.
    nextPlanNanos = nowNanos + (long) (minDelayNanos / 4);
    double[] plannedSlowdowns = choosePlannedSlowdowns(slowdowns, requiredDelayNanos / 4);
    double unitNanos = Math.max(1, roundNanos) / targetTime;
    PlanSelector selector =
        new PlanSelector(
            slowdowns,
            estimateChangeNanos(forecast, roundNanos) / unitNanos,
            estimateAddedRoundNanos(forecast, roundNanos, nowNanos) / unitNanos,
            forecast.remainingRounds() * (lagging ? LAG_PERSISTENCE : 1),
            lagging ? MIN_SAVING : 0);
    return selector
        .selectPlan(
            () -> new LoadPlan(view, plannedSlowdowns, index -> listReceivers(index, progress)))
        .map(plan -> createPolicy(plan, plannedSlowdowns).setLastRound(forecast.round()));
  }

  /** A member that has delayed the rounds by less than {@code minNanos} keeps its partitions. */
  private double[] choosePlannedSlowdowns(double[] measuredSlowdowns, double minNanos) {
    double[] slowdowns = measuredSlowdowns.clone();
    for (int member = 0; member < slowdowns.length; member++) {
      slowdowns[member] *= slowdowns[member] > 1 ? SLOWDOWN_MARGIN : 1;
      if (view.getCapacity(member) == 1 && delayNanos[member] < minNanos) {
        double fittingSlowdown =
            targetTime / LoadPlan.predictRoundTime(view.listPartitions(member).length, 1);
        slowdowns[member] =
            fittingSlowdown < MIN_SLOWDOWN ? 1 : Math.min(slowdowns[member], fittingSlowdown);
      }
    }
    return slowdowns;
  }

  /** A change costs at least a round. The last one also completed a round, which is no cost. */
  private double estimateChangeNanos(LagMonitor.Forecast forecast, double roundNanos) {
    return Math.max(
        minDelayNanos, Math.max(roundNanos, (double) forecast.changeNanos() - roundNanos));
  }

  /** A change adds about one round. Where the network bounds rounds, that includes their waits. */
  private double estimateAddedRoundNanos(
      LagMonitor.Forecast forecast, double roundNanos, long nowNanos) {
    double meanRoundNanos = (double) (nowNanos - viewStartNanos) / (forecast.round() + 1);
    return Math.max(roundNanos, Math.min(meanRoundNanos, minDelayNanos));
  }

  private double computeRequiredDelayNanos(LagMonitor.Forecast forecast, double roundNanos) {
    double unsettledShare =
        view.getPolicy().getNumber() == 0 ? 0 : Math.max(0, 1 - forecast.round() / SETTLING_ROUNDS);
    double settlingNanos = minDelayNanos * (1 + (SETTLING_FACTOR - 1) * unsettledShare);
    return Math.max(settlingNanos, estimateChangeNanos(forecast, roundNanos))
        * Math.max(1, SMALL_CLUSTER_MEMBERS / busyNanos.length);
  }

  /** Compares sweeps if a member has run some, and else loads. */
  private double[] estimateSlowdowns(Collection<MemberProgress> progress) {
    double medianLoadSpeed = findMedian(progress, MemberProgress::getLoadSpeed);
    double medianSweepSpeed = findMedian(progress, MemberProgress::getSweepSpeed);
    double[] slowdowns = new double[busyNanos.length];
    Arrays.setAll(
        slowdowns, member -> Math.max(1, 1 / (SLOWDOWN_MARGIN * view.getCapacity(member))));
    for (MemberProgress member : progress) {
      double slowdown =
          member.getSweepSpeed() > 0 && medianSweepSpeed > 0
              ? medianSweepSpeed / member.getSweepSpeed()
              : medianLoadSpeed / member.getLoadSpeed();
      if (slowdown > 0 && Double.isFinite(slowdown)) {
        slowdowns[member.getMember()] = slowdown < MIN_SLOWDOWN ? 1 : slowdown;
      }
    }
    return slowdowns;
  }

  /** Returns the upper median, in which an unknown value counts as 0. */
  private static double findMedian(
      Collection<MemberProgress> progress, ToDoubleFunction<MemberProgress> field) {
    return progress.stream().mapToDouble(field).sorted().toArray()[progress.size() / 2];
  }

  /** Adds the busy time that balanced rounds would save. Returns the largest sum. */
  private double addDelays(Collection<MemberProgress> progress, double[] slowdowns, long nowNanos) {
    double elapsedNanos = (double) (nowNanos - updateNanos);
    updateNanos = nowNanos;
    for (MemberProgress entry : progress) {
      int member = entry.getMember();
      double time =
          LoadPlan.predictRoundTime(view.listPartitions(member).length, slowdowns[member]);
      // The lag of a member that is known to be slow is no measurement error.
      double balancedTime = (view.getCapacity(member) < 1 ? 1 : MIN_SLOWDOWN) * targetTime;
      double delay =
          slowdowns[member] == 1 || busyNanos[member] == 0
              ? 0
              : (double) (entry.getBusyNanos() - busyNanos[member]) * (1 - balancedTime / time);
      double excess = delay - TOLERATED_DELAY * elapsedNanos;
      if (excess > 0 && slowdowns[member] < MAX_SHARED_CORE_SLOWDOWN) {
        excess *= SHARED_CORE_DELAY_WEIGHT;
      }
      delayNanos[member] = Math.max(0, delayNanos[member] + excess);
      busyNanos[member] = entry.getBusyNanos();
    }
    return Arrays.stream(delayNanos).max().orElseThrow();
  }

  private boolean hasRecoveredMember(double[] slowdowns, long nowNanos) {
    return nowNanos - viewStartNanos >= MIN_NANOS_BEFORE_RETURN
        && view.getPolicy().getCapacitiesMap().keySet().stream()
            .anyMatch(member -> slowdowns[member] == 1);
  }

  /** Returns the active members that have the edges of {@code partition} now. */
  private int[] listReceivers(int partition, Map<Integer, MemberProgress> progress) {
    return Arrays.stream(view.listHolders(partition))
        .filter(holder -> {
          MemberProgress entry = progress.get(holder);
          return entry != null && !entry.getMissingPartitionsList().contains(partition);
        })
        .toArray();
  }

  private LoadPolicy.Builder createPolicy(LoadPlan plan, double[] slowdowns) {
    LoadPolicy.Builder policy = view.getPolicy().toBuilder();
    plan.getMoves()
        .forEach((partition, owner) -> {
          if (owner == view.getPlacementOwner(partition)) {
            policy.removeOwners(partition);
          } else {
            policy.putOwners(partition, owner);
          }
        });
    for (int member : view.listActiveMembers()) {
      if (slowdowns[member] == 1) {
        policy.removeCapacities(member);
      } else {
        policy.putCapacities(member, (float) (1 / slowdowns[member]));
      }
    }
    return policy;
  }
}
