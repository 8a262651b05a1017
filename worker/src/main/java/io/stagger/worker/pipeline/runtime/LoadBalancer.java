package io.stagger.worker.pipeline.runtime;

import io.stagger.worker.pipeline.proto.TaskTimes;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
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
 *
 * <p>A task never leaves the holder of its input, whose link may be slower than its threads. It
 * runs twice if sending the input is cheaper than running it, which is measured by one such task of
 * each phase, and only as many do at once as keep that link busy. None does while the holder builds
 * blocks faster than it stores them: its tasks then wait for that link, and their inputs are larger
 * than their blocks.
 */
final class LoadBalancer {
  /** A task must be able to end this much sooner elsewhere, since its estimates are inexact. */
  static final double MOVE_FACTOR = 1.3;

  private static final Duration MIN_GAIN = Duration.ofMillis(10);
  private static final double MAX_SLOWDOWN = 8;

  /** {@code victim} has {@code entry}, which ends in about {@code remainingNanos}. */
  private record Candidate(SlotQueue victim, SlotQueue.Entry entry, double remainingNanos) {}

  private static final class PhaseTotals {
    double threadNanos;
    double weight;
    int taskCount;
    double fetchNanos;
    int fetchCount;
    boolean hasProbe;

    /** Returns 0 until a task has ended. A small task has fixed costs. */
    double estimateThreadNanos(PlannedTask task) {
      return taskCount == 0
          ? 0
          : threadNanos * Math.max(1.0 / taskCount, (double) task.weight() / weight);
    }

    double estimateFetchNanos() {
      return fetchNanos / Math.max(1, fetchCount);
    }
  }

  private final double minGainNanos;
  private final Map<Integer, PhaseTotals> totalsByPhase = new HashMap<>();

  /** The sender's part of the fastest transfer of a moved task's input. */
  private double sendNanosPerByte = Double.POSITIVE_INFINITY;

  // The totals of all such transfers.
  private double transferNanos;
  private double transferBytes;

  /** A worker may delay its reports by {@code reportDelay}. */
  LoadBalancer(Duration reportDelay) {
    minGainNanos = (double) MIN_GAIN.plus(reportDelay).toNanos();
  }

  /** Learns from a {@code task} that {@code queue} has ended, with input from {@code holder}. */
  void recordTask(SlotQueue queue, PlannedTask task, @Nullable SlotQueue holder, TaskTimes times) {
    PhaseTotals totals = getTotals(task);
    totals.threadNanos += (double) times.getThreadNanos();
    totals.weight += (double) task.weight();
    totals.taskCount++;
    if (times.hasFetchNanos() && holder != null && !holder.equals(queue)) {
      double nanosPerByte = (double) times.getFetchNanos() / (double) task.pieceBytes();
      sendNanosPerByte = Math.min(sendNanosPerByte, nanosPerByte / 2 / holder.slowdown);
      transferNanos += (double) times.getFetchNanos();
      transferBytes += (double) task.pieceBytes();
    } else if (times.hasFetchNanos()) {
      totals.fetchNanos += (double) times.getFetchNanos();
      totals.fetchCount++;
    }
    queue.lastEndedPhase = task.key().phase();
    double expectedNanos = totals.estimateThreadNanos(task);
    if (expectedNanos > (double) MIN_GAIN.toNanos()) {
      double slowdown =
          Math.clamp((double) times.getThreadNanos() / expectedNanos, 1, MAX_SLOWDOWN);
      queue.slowdown = (queue.slowdown + slowdown) / 2;
    }
  }

  /** Returns the time of {@code task} at the mean speed, or 0 if it is unknown. */
  double estimateThreadNanos(PlannedTask task) {
    return getTotals(task).estimateThreadNanos(task);
  }

  /** Balances {@code queues}, all of which accept tasks. Only tasks that have their inputs move. */
  void balanceQueues(List<SlotQueue> queues, Predicate<TaskKey> hasInputs, long nowNanos) {
    SplitBalancer.balanceSplits(queues, this::estimateThreadNanos, minGainNanos, nowNanos);
    List<SlotQueue> thieves =
        new ArrayList<>(queues.stream().filter(SlotQueue::hasFreeThread).toList());
    if (thieves.isEmpty()) {
      return;
    }
    thieves.sort(Comparator.comparingDouble(queue -> queue.slowdown));
    BitSet thiefSlots = new BitSet();
    thieves.forEach(thief -> thiefSlots.set(thief.slot));
    Int2IntOpenHashMap repeatCountsByHolder = new Int2IntOpenHashMap();
    for (Candidate candidate : listCandidates(queues, repeatCountsByHolder, nowNanos)) {
      PlannedTask task = candidate.entry.task;
      PhaseTotals totals = getTotals(task);
      boolean isAtHolder = task.holderSlot() == candidate.victim.slot;
      if (isAtHolder && candidate.victim.hasWriteBacklog()) {
        continue;
      }
      boolean isProbe = isAtHolder && !isWorthSending(candidate);
      double fetchNanos = totals.estimateFetchNanos();
      if (isAtHolder && !isProbe) {
        double nanos = transferNanos / transferBytes * (double) task.pieceBytes();
        double backlogNanos = nanos * repeatCountsByHolder.get(task.holderSlot());
        if (backlogNanos > totals.estimateThreadNanos(task)) {
          continue;
        }
        fetchNanos = Math.max(fetchNanos, backlogNanos + nanos);
      }
      SlotQueue thief =
          isProbe && totals.hasProbe ? null : findThief(candidate, fetchNanos, thieves, thiefSlots);
      if (thief != null && hasInputs.test(task.key())) {
        totals.hasProbe |= isProbe;
        if (isAtHolder) {
          repeatCountsByHolder.addTo(task.holderSlot(), 1);
        } else if (!candidate.entry.isStarted) {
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

  private boolean isWorthSending(Candidate candidate) {
    PlannedTask task = candidate.entry.task;
    double threadNanos = getTotals(task).estimateThreadNanos(task);
    double sendNanos = sendNanosPerByte * (double) task.pieceBytes();
    boolean isStuck =
        candidate.entry.isStarted && candidate.remainingNanos > MAX_SLOWDOWN * sendNanos;
    return sendNanos < threadNanos || isStuck;
  }

  private @Nullable SlotQueue findThief(
      Candidate candidate, double fetchNanos, List<SlotQueue> thieves, BitSet thiefSlots) {
    PlannedTask task = candidate.entry.task;
    PhaseTotals totals = getTotals(task);
    BitSet readers = task.readers();
    if (readers != null && !readers.intersects(thiefSlots)) {
      return null;
    }
    for (SlotQueue thief : thieves) {
      double nanos = fetchNanos + thief.slowdown * totals.estimateThreadNanos(task);
      if (candidate.remainingNanos <= MOVE_FACTOR * nanos + minGainNanos) {
        return null;
      } else if (task.canRunOn(thief.slot) && !thief.hasTask(task.key())) {
        return thief;
      }
    }
    return null;
  }

  /**
   * Returns the latest first. A task that runs twice comes last, gets no third run, and is counted
   * in {@code repeatCountsByHolder}.
   */
  private List<Candidate> listCandidates(
      List<SlotQueue> queues, Int2IntOpenHashMap repeatCountsByHolder, long nowNanos) {
    Map<TaskKey, Candidate> candidates = new LinkedHashMap<>();
    for (SlotQueue queue : queues) {
      double[] threadNanos = new double[queue.threadCount];
      for (int index = 0; index < queue.entries.size(); index++) {
        SlotQueue.Entry entry = queue.entries.get(index);
        PhaseTotals totals = getTotals(entry.task);
        double nanos = queue.slowdown * totals.estimateThreadNanos(entry.task);
        if (entry.isStarted) {
          // The inputs of a worker's later tasks arrive while its first ones run.
          double elapsedNanos =
              (double) (nowNanos - entry.startNanos)
                  - (queue.lastEndedPhase == entry.task.key().phase()
                      ? 0
                      : totals.estimateFetchNanos());
          // An overdue task is expected to take as long again.
          nanos = elapsedNanos > nanos ? elapsedNanos : nanos - elapsedNanos;
        }
        threadNanos[index % queue.threadCount] += nanos;
        // Without a measurement, a second run would probably take as long as the first.
        if ((!entry.isStarted || totals.taskCount > 0) && !entry.task.recomputesInputs()) {
          candidates.merge(
              entry.task.key(),
              new Candidate(queue, entry, threadNanos[index % queue.threadCount]),
              (first, _) -> {
                repeatCountsByHolder.addTo(first.entry.task.holderSlot(), 1);
                return new Candidate(first.victim, first.entry, 0);
              });
        }
      }
    }
    return candidates.values().stream()
        .sorted(Comparator.comparingDouble(candidate -> -candidate.remainingNanos))
        .toList();
  }

  private PhaseTotals getTotals(PlannedTask task) {
    return totalsByPhase.computeIfAbsent(task.key().phase(), _ -> new PhaseTotals());
  }
}
