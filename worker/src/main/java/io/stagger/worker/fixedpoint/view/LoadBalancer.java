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
 * lag therefore costs at most twice its delay, and members of equal speed never cause a change.
 */
final class LoadBalancer {
  /** A smaller slowdown is within the error of the measurement, and counts as none. */
  private static final double MIN_SLOWDOWN = 1.5;

  /** A slow member gets less than its speed allows, since too little costs less than too much. */
  private static final double SLOWDOWN_MARGIN = 1.2;

  /** Each nanosecond cancels this much delay, since a smaller gain is not worth a change. */
  private static final double TOLERATED_DELAY = 0.1;

  /** A view change costs about this many rounds. */
  private static final double CHANGE_ROUNDS = 0.5;

  /** Just after a change, the next one needs this many times more delay. */
  private static final double SETTLING_FACTOR = 5;

  /** That factor falls to 1 over this many rounds. */
  private static final double SETTLING_ROUNDS = 12;

  /** With fewer members, a larger share of the graph moves, which costs proportionally more. */
  private static final double SMALL_CLUSTER_MEMBERS = 12;

  /** The share of the round time that unloading a slow member must save. */
  private static final double MIN_SAVING = 0.3;

  /** The rounds that a change must save in the rest of the job. */
  private static final double MIN_SAVED_ROUNDS = 1.5;

  /** A return costs more, since one member loads all partitions that move. */
  private static final double MIN_SAVED_ROUNDS_FOR_RETURN = 2;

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
    double meanPartitionCount = (double) view.getPartitionCount() / view.listActiveMembers().length;
    targetTime = LoadPlan.predictRoundTime(meanPartitionCount, 1);
    busyNanos = new long[memberCount];
    delayNanos = new double[memberCount];
  }

  /** Returns a better policy, if the latest {@code progress} of the members justifies one. */
  Optional<LoadPolicy.Builder> revisePolicy(
      Map<Integer, MemberProgress> progress, LagMonitor.Forecast forecast, long nowNanos) {
    double[] slowdowns = estimateSlowdowns(progress.values());
    boolean lagging =
        addDelays(progress.values(), slowdowns, MIN_SLOWDOWN * targetTime, nowNanos)
            >= computeRequiredDelayNanos(forecast);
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
    return planPolicy(progress, forecast, slowdowns, lagging);
  }

  private Optional<LoadPolicy.Builder> planPolicy(
      Map<Integer, MemberProgress> progress,
      LagMonitor.Forecast forecast,
      double[] measuredSlowdowns,
      boolean lagging) {
    double minDonorDelayNanos = computeRequiredDelayNanos(forecast) / 4;
    double[] slowdowns = measuredSlowdowns.clone();
    for (int member = 0; member < slowdowns.length; member++) {
      if (view.getCapacity(member) == 1 && delayNanos[member] < minDonorDelayNanos) {
        // With so little evidence, the member keeps its partitions.
        double fittingSlowdown =
            targetTime / LoadPlan.predictRoundTime(view.listPartitions(member).length, 1);
        slowdowns[member] =
            fittingSlowdown < MIN_SLOWDOWN ? 1 : Math.min(slowdowns[member], fittingSlowdown);
      }
    }
    LoadPlan plan = new LoadPlan(view, slowdowns, index -> listReceivers(index, progress));
    double currentTime = plan.predictRoundTime(measuredSlowdowns);
    // All members wait while a receiver loads its partitions, so none gets far more than its share.
    plan.balanceLoad(targetTime, lagging ? plan.computeEvenShare() + 1 : Integer.MAX_VALUE);
    double saving = 1 - plan.predictRoundTime(measuredSlowdowns) / currentTime;
    boolean worthwhile =
        saving > (lagging ? MIN_SAVING : 0)
            && saving * forecast.remainingRounds()
                >= (lagging ? MIN_SAVED_ROUNDS : MIN_SAVED_ROUNDS_FOR_RETURN);
    return worthwhile
        ? Optional.of(createPolicy(plan, slowdowns).setLastRound(forecast.round()))
        : Optional.empty();
  }

  private double computeRequiredDelayNanos(LagMonitor.Forecast forecast) {
    double unsettledShare =
        view.getPolicy().getNumber() == 0 ? 0 : Math.max(0, 1 - forecast.round() / SETTLING_ROUNDS);
    return Math.max(minDelayNanos, CHANGE_ROUNDS * (double) forecast.roundNanos())
        * Math.max(1, SMALL_CLUSTER_MEMBERS / busyNanos.length)
        * (1 + (SETTLING_FACTOR - 1) * unsettledShare);
  }

  /** Compares sweeps if a member has run some, and else loads. */
  private double[] estimateSlowdowns(Collection<MemberProgress> progress) {
    double medianLoadSpeed = findMedianSpeed(progress, MemberProgress::getLoadSpeed);
    double medianSweepSpeed = findMedianSpeed(progress, MemberProgress::getSweepSpeed);
    double[] slowdowns = new double[busyNanos.length];
    Arrays.setAll(slowdowns, member -> 1 / view.getCapacity(member));
    for (MemberProgress member : progress) {
      double slowdown =
          member.getSweepSpeed() > 0 && medianSweepSpeed > 0
              ? medianSweepSpeed / member.getSweepSpeed()
              : medianLoadSpeed / member.getLoadSpeed();
      if (slowdown > 0 && Double.isFinite(slowdown)) {
        slowdowns[member.getMember()] = slowdown < MIN_SLOWDOWN ? 1 : SLOWDOWN_MARGIN * slowdown;
      }
    }
    return slowdowns;
  }

  /** Returns the upper median, in which an unknown speed counts as 0. */
  private static double findMedianSpeed(
      Collection<MemberProgress> progress, ToDoubleFunction<MemberProgress> speed) {
    return progress.stream().mapToDouble(speed).sorted().toArray()[progress.size() / 2];
  }

  /** Adds the busy time that rounds of {@code balancedTime} would save. Returns the largest sum. */
  private double addDelays(
      Collection<MemberProgress> progress, double[] slowdowns, double balancedTime, long nowNanos) {
    double elapsedNanos = (double) (nowNanos - updateNanos);
    updateNanos = nowNanos;
    for (MemberProgress entry : progress) {
      int member = entry.getMember();
      double time =
          LoadPlan.predictRoundTime(
              view.listPartitions(member).length, slowdowns[member] / SLOWDOWN_MARGIN);
      double delay =
          slowdowns[member] == 1 || busyNanos[member] == 0
              ? 0
              : (double) (entry.getBusyNanos() - busyNanos[member]) * (1 - balancedTime / time);
      delayNanos[member] = Math.max(0, delayNanos[member] + delay - TOLERATED_DELAY * elapsedNanos);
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
