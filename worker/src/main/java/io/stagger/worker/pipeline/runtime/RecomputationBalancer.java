package io.stagger.worker.pipeline.runtime;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/**
 * Shortens the phase that stores blocks without any load on the link of a slow worker. Another
 * worker runs its last tasks a second time, and first repeats the producers of their inputs that it
 * holds, back to a split or an exchange among all workers. Those outputs are private to the runs.
 */
final class RecomputationBalancer {
  /** A recomputation costs several tasks. Below this gain, sending the input is as good. */
  private static final Duration MIN_GAIN = Duration.ofSeconds(1);

  /** What one worker has been ordered to recompute, and when its threads will have done so. */
  private static final class Backlog {
    final Set<TaskKey> tasks = new HashSet<>();
    double endNanos = Double.NEGATIVE_INFINITY;
  }

  private final Lineage lineage;
  private final Function<TaskKey, PlannedTask> planner;
  private final ToDoubleFunction<PlannedTask> estimator;
  private final long startNanos;
  private final Map<SlotQueue, CompletionRate> rates = new HashMap<>();
  private final Map<SlotQueue, Backlog> backlogs = new HashMap<>();
  private final Map<TaskKey, PlannedTask> plans = new HashMap<>();
  private final Map<TaskKey, SlotQueue> thievesByTask = new HashMap<>();

  /** {@code estimator} gives the time of a task at the mean speed. */
  RecomputationBalancer(
      Lineage lineage,
      Function<TaskKey, PlannedTask> planner,
      ToDoubleFunction<PlannedTask> estimator,
      long startNanos) {
    this.lineage = lineage;
    this.planner = planner;
    this.estimator = estimator;
    this.startNanos = startNanos;
  }

  /** The blocks of a task of {@code queue} are durable. */
  void recordCompletion(SlotQueue queue, long nowNanos) {
    getRate(queue).recordCompletion(nowNanos);
  }

  /** Outputs have moved or become unavailable. */
  void discardPlans() {
    plans.clear();
    backlogs.clear();
  }

  /** Balances {@code queues}, all of which accept tasks. */
  void balanceQueues(List<SlotQueue> queues, long nowNanos) {
    List<SlotQueue> thieves = queues.stream().filter(SlotQueue::hasStartedOwnTasks).toList();
    if (thieves.isEmpty()) {
      return;
    }
    double[] remainingNanos =
        queues.stream()
            .mapToDouble(queue -> getRate(queue).estimateNanos(queue.countPendingTasks(), nowNanos))
            .sorted()
            .toArray();
    double medianNanos = remainingNanos[(remainingNanos.length - 1) / 2];
    for (SlotQueue victim : queues) {
      CompletionRate rate = getRate(victim);
      if (!isGain(rate.estimateNanos(victim.countPendingTasks(), nowNanos), medianNanos)) {
        continue;
      }
      List<TaskKey> pending = victim.listOwnTasks();
      for (int count = pending.size(); count > 0; count--) {
        double nanos = rate.estimateNanos(count, nowNanos);
        if (isGain(nanos, medianNanos) && canRepeat(pending.get(count - 1))) {
          repeatIfFaster(planRun(pending.get(count - 1), victim.slot), nanos, thieves, nowNanos);
        }
      }
    }
  }

  private static boolean isGain(double remainingNanos, double repeatNanos) {
    return remainingNanos > LoadBalancer.MOVE_FACTOR * repeatNanos + (double) MIN_GAIN.toNanos();
  }

  private boolean canRepeat(TaskKey key) {
    SlotQueue thief = thievesByTask.get(key);
    return key.phase() == lineage.getPhaseCount() - 1
        && lineage.isNeeded(key)
        && (thief == null || !thief.hasTask(key));
  }

  /** The run has no producers if it is not possible. */
  private PlannedTask planRun(TaskKey key, int victimSlot) {
    return plans.computeIfAbsent(
        key,
        _ -> {
          PlannedTask task = planner.apply(key);
          return lineage.hasInputs(key)
              ? task.withProducers(
                  lineage.listRepeatableProducers(key, victimSlot).stream().map(planner).toList())
              : task;
        });
  }

  private void repeatIfFaster(
      PlannedTask task, double remainingNanos, List<SlotQueue> thieves, long nowNanos) {
    if (!task.recomputesInputs()) {
      return;
    }
    double latencyNanos = estimateLatencyNanos(task);
    SlotQueue best = null;
    double bestNanos = Double.POSITIVE_INFINITY;
    for (SlotQueue thief : thieves) {
      if (task.canRunOn(thief.slot) && !thief.hasTask(task.key())) {
        double intervalNanos = getRate(thief).computeIntervalNanos();
        double readyNanos =
            estimateComputeNanos(task, thief, nowNanos) + thief.slowdown * latencyNanos;
        double nanos =
            Math.max(readyNanos, thief.storingTasks.size() * intervalNanos)
                + (thief.entries.size() + 1) * intervalNanos;
        if (nanos < bestNanos) {
          best = thief;
          bestNanos = nanos;
        }
      }
    }
    if (best != null && remainingNanos > bestNanos + (double) MIN_GAIN.toNanos()) {
      Backlog backlog = getBacklog(best);
      backlog.endNanos =
          (double) (nowNanos - startNanos) + estimateComputeNanos(task, best, nowNanos);
      task.producers().forEach(producer -> backlog.tasks.add(producer.key()));
      thievesByTask.put(task.key(), best);
      best.addTask(task, nowNanos);
    }
  }

  /** Returns the time of one task of each phase, one after another. */
  private double estimateLatencyNanos(PlannedTask task) {
    Map<Integer, Double> nanosByPhase = new HashMap<>();
    for (PlannedTask producer : task.producers()) {
      nanosByPhase.merge(producer.key().phase(), estimator.applyAsDouble(producer), Math::max);
    }
    return nanosByPhase.values().stream().mapToDouble(Double::doubleValue).sum();
  }

  /** Returns the time in which all threads of {@code thief} end its backlog and {@code task}. */
  private double estimateComputeNanos(PlannedTask task, SlotQueue thief, long nowNanos) {
    Backlog backlog = getBacklog(thief);
    List<PlannedTask> added = new ArrayList<>(task.producers());
    added.removeIf(producer -> backlog.tasks.contains(producer.key()));
    added.add(task);
    return Math.max(0, backlog.endNanos - (double) (nowNanos - startNanos))
        + thief.slowdown * added.stream().mapToDouble(estimator).sum() / thief.threadCount;
  }

  private CompletionRate getRate(SlotQueue queue) {
    return rates.computeIfAbsent(queue, _ -> new CompletionRate(startNanos));
  }

  private Backlog getBacklog(SlotQueue queue) {
    return backlogs.computeIfAbsent(queue, _ -> new Backlog());
  }
}
