package io.stagger.worker.pipeline.runtime;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Moves queued splits that only a few workers can read, before any of those is idle. By then a slow
 * worker would have started the splits that a fast one could take, and kept the others. Any gain
 * above one split's time suffices, so that a reader passes its own splits on to its other neighbor.
 */
final class SplitBalancer {
  /** The estimated work of one queue. */
  private static final class Backlog {
    final SlotQueue queue;
    double slowdown;

    /** The time that its tasks still need on one thread of the mean speed. */
    double threadNanos;

    Backlog(SlotQueue queue) {
      this.queue = queue;
      slowdown = queue.slowdown;
    }

    double estimateEndNanos() {
      return slowdown * threadNanos / queue.threadCount;
    }
  }

  private record Move(PlannedTask task, Backlog thief, double endNanos) {}

  private SplitBalancer() {}

  /** {@code estimator} gives the time of a task at the mean speed, or 0 if it is unknown. */
  static void balanceSplits(
      List<SlotQueue> queues,
      ToDoubleFunction<PlannedTask> estimator,
      double minGainNanos,
      long nowNanos) {
    if (queues.stream()
        .noneMatch(queue ->
            !queue.entries.isEmpty() && hasFewReaders(queue.entries.getFirst(), queues.size()))) {
      return;
    }
    Map<Integer, Backlog> backlogs = new LinkedHashMap<>();
    queues.forEach(queue ->
        backlogs.put(queue.slot, measureBacklog(queue, estimator, minGainNanos, nowNanos)));
    for (Backlog victim : backlogs.values()) {
      Move move = findMove(victim, estimator, backlogs);
      while (move != null && victim.estimateEndNanos() > move.endNanos + minGainNanos) {
        victim.queue.cancelTask(move.task.key(), nowNanos);
        move.thief.queue.addTask(move.task, nowNanos);
        victim.threadNanos -= estimator.applyAsDouble(move.task);
        move.thief.threadNanos += estimator.applyAsDouble(move.task);
        move = findMove(victim, estimator, backlogs);
      }
    }
  }

  private static boolean hasFewReaders(SlotQueue.Entry entry, int queueCount) {
    BitSet readers = entry.task.readers();
    return readers != null && readers.cardinality() < queueCount;
  }

  /** A running split that is overdue shows a slow worker before any of its splits has ended. */
  private static Backlog measureBacklog(
      SlotQueue queue,
      ToDoubleFunction<PlannedTask> estimator,
      double minGainNanos,
      long nowNanos) {
    Backlog backlog = new Backlog(queue);
    for (SlotQueue.Entry entry : queue.entries) {
      double nanos = estimator.applyAsDouble(entry.task);
      if (entry.isStarted && entry.task.readers() != null && nanos > 0) {
        double elapsedNanos = Math.max(0, (double) (nowNanos - entry.startNanos) - minGainNanos);
        backlog.slowdown = Math.max(backlog.slowdown, elapsedNanos / nanos);
        nanos -= elapsedNanos / backlog.slowdown;
      }
      backlog.threadNanos += nanos;
    }
    return backlog;
  }

  /** Returns the move of a queued split of {@code victim} that would end first. */
  private static @Nullable Move findMove(
      Backlog victim, ToDoubleFunction<PlannedTask> estimator, Map<Integer, Backlog> backlogs) {
    Move best = null;
    for (SlotQueue.Entry entry : victim.queue.entries.reversed()) {
      if (entry.isStarted || !hasFewReaders(entry, backlogs.size())) {
        continue;
      }
      double nanos = estimator.applyAsDouble(entry.task);
      for (int slot : Objects.requireNonNull(entry.task.readers()).stream().toArray()) {
        Backlog thief = backlogs.get(slot);
        if (thief != null && !thief.queue.hasTask(entry.task.key())) {
          double endNanos = thief.estimateEndNanos() + thief.slowdown * nanos;
          best =
              best == null || endNanos < best.endNanos
                  ? new Move(entry.task, thief, endNanos)
                  : best;
        }
      }
    }
    return best;
  }
}
