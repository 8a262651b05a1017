package io.stagger.worker.pipeline.runtime;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives free threads the tasks that would end last. A task that has not started moves, and one that
 * has started runs twice.
 */
final class LoadBalancer {
  /** A task's time on another worker over its usual time, since it fetches its input first. */
  private static final double MOVE_FACTOR = 1.3;

  private static final double MOVE_NANOS = (double) Duration.ofMillis(10).toNanos();
  private static final double MAX_SLOWDOWN = 8;

  /** {@code victim} has {@code entry}, which ends in about {@code remainingNanos}. */
  private record Candidate(SlotQueue victim, SlotQueue.Entry entry, double remainingNanos) {}

  private static final class PhaseTotals {
    /** Includes the waits for inputs. */
    double nanos;

    double threadNanos;
    double weight;
    int taskCount;

    /** Returns the share of {@code task} in the totals. A small task has fixed costs. */
    double computeShare(PlannedTask task) {
      return Math.max(1.0 / taskCount, (double) task.weight() / weight);
    }
  }

  private final Map<Integer, PhaseTotals> totalsByPhase = new HashMap<>();

  /** Learns from a task that {@code queue} has just ended, after {@code threadNanos} of work. */
  void recordTask(SlotQueue queue, SlotQueue.Entry entry, long threadNanos, long nowNanos) {
    PhaseTotals totals =
        totalsByPhase.computeIfAbsent(entry.task.key().phase(), _ -> new PhaseTotals());
    totals.nanos +=
        (double) Math.max(threadNanos, entry.isStarted ? nowNanos - entry.startNanos : 0);
    totals.threadNanos += (double) threadNanos;
    totals.weight += (double) entry.task.weight();
    totals.taskCount++;
    double expectedNanos = totals.threadNanos * totals.computeShare(entry.task);
    if (expectedNanos > MOVE_NANOS) {
      double slowdown = Math.clamp((double) threadNanos / expectedNanos, 1, MAX_SLOWDOWN);
      queue.slowdown = (queue.slowdown + slowdown) / 2;
    }
  }

  /** Balances {@code queues}, all of which accept tasks. Only tasks that have their inputs move. */
  void balanceQueues(List<SlotQueue> queues, Predicate<TaskKey> hasInputs, long nowNanos) {
    List<SlotQueue> thieves =
        new ArrayList<>(queues.stream().filter(SlotQueue::hasFreeThread).toList());
    if (thieves.isEmpty()) {
      return;
    }
    thieves.sort(Comparator.comparingDouble(queue -> queue.slowdown));
    BitSet thiefSlots = new BitSet();
    thieves.forEach(thief -> thiefSlots.set(thief.slot));
    for (Candidate candidate : listCandidates(queues, nowNanos)) {
      PlannedTask task = candidate.entry.task;
      SlotQueue thief = findThief(candidate, thieves, thiefSlots);
      if (thief != null && hasInputs.test(task.key())) {
        if (!candidate.entry.isStarted) {
          candidate.victim.cancelTask(task.key(), nowNanos);
        }
        thief.addTask(task, nowNanos);
        if (!thief.hasFreeThread()) {
          thieves.remove(thief);
          thiefSlots.clear(thief.slot);
        }
      }
    }
  }

  private @Nullable SlotQueue findThief(
      Candidate candidate, List<SlotQueue> thieves, BitSet thiefSlots) {
    PlannedTask task = candidate.entry.task;
    BitSet readers = task.readers();
    if (readers != null && !readers.intersects(thiefSlots)) {
      return null;
    }
    for (SlotQueue thief : thieves) {
      if (candidate.remainingNanos
          <= MOVE_FACTOR * thief.slowdown * estimateNanos(task) + MOVE_NANOS) {
        return null;
      } else if (task.canRunOn(thief.slot) && !thief.hasTask(task.key())) {
        return thief;
      }
    }
    return null;
  }

  /** Returns the latest first. A task that runs twice comes last, and gets no third run. */
  private List<Candidate> listCandidates(List<SlotQueue> queues, long nowNanos) {
    Map<TaskKey, Candidate> candidates = new LinkedHashMap<>();
    for (SlotQueue queue : queues) {
      double[] threadNanos = new double[queue.threadCount];
      for (int index = 0; index < queue.entries.size(); index++) {
        SlotQueue.Entry entry = queue.entries.get(index);
        double nanos = queue.slowdown * estimateNanos(entry.task);
        if (entry.isStarted) {
          double elapsedNanos = (double) (nowNanos - entry.startNanos);
          // An overdue task is expected to take as long again.
          nanos = elapsedNanos > nanos ? elapsedNanos : nanos - elapsedNanos;
        }
        double remainingNanos = threadNanos[index % queue.threadCount] += nanos;
        // Without a measurement, a second run would probably take as long as the first.
        if (!entry.isStarted || estimateNanos(entry.task) > 0) {
          candidates.merge(
              entry.task.key(),
              new Candidate(queue, entry, remainingNanos),
              (first, _) -> new Candidate(first.victim, first.entry, 0));
        }
      }
    }
    return candidates.values().stream()
        .sorted(Comparator.comparingDouble(candidate -> -candidate.remainingNanos))
        .toList();
  }

  /** Returns 0 until a task of the phase has ended. */
  private double estimateNanos(PlannedTask task) {
    PhaseTotals totals = totalsByPhase.get(task.key().phase());
    return totals == null ? 0 : totals.nanos * totals.computeShare(task);
  }
}
