package io.stagger.worker.pipeline.runtime;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the first slot of each of some tasks of one phase: where much of its input is, or else
 * beside the output of the same index of the previous phase, or else so that consecutive tasks are
 * on consecutive slots. A slot that has its share passes the task on.
 */
final class TaskPlacer {
  /** Locality is worth this much imbalance, which stealing then removes if it matters. */
  private static final double MAX_RELATIVE_LOAD = 1.25;

  /** The same for most of a task's input, which a network may take longer to send than to use. */
  private static final double MAX_HOLDER_LOAD = 2;

  /** A holder must save this fraction of a task's input, or noise would break the ranges. */
  private static final double MIN_SAVED_FRACTION = 1.0 / 3;

  private final List<SlotQueue> queues;
  private final @Nullable SlotQueue[] queuesBySlot;

  /** The threads of the queues before each one, followed by the total. */
  private final long[] firstThreads;

  /** By slot: the tasks that run before or beside the new ones. */
  private final int[] loads;

  private final int phaseTaskCount;
  private final double meanThreadLoad;
  private final double maxHolderThreadLoad;

  /** Prepares for {@code newTaskCount} tasks of {@code phase} on {@code queues}, in slot order. */
  TaskPlacer(
      List<SlotQueue> queues, int slotCount, int phase, int phaseTaskCount, int newTaskCount) {
    this.queues = queues;
    this.phaseTaskCount = phaseTaskCount;
    queuesBySlot = new SlotQueue[slotCount];
    loads = new int[slotCount];
    firstThreads = new long[queues.size() + 1];
    long totalLoad = newTaskCount;
    for (int index = 0; index < queues.size(); index++) {
      SlotQueue queue = queues.get(index);
      queuesBySlot[queue.slot] = queue;
      firstThreads[index + 1] = firstThreads[index] + queue.threadCount;
      loads[queue.slot] =
          (int) queue.entries.stream().filter(entry -> entry.task.key().phase() <= phase).count();
      totalLoad += loads[queue.slot];
    }
    double threadCount = (double) Math.max(1, firstThreads[queues.size()]);
    meanThreadLoad = totalLoad / threadCount;
    // A holder that returns late in a phase gets its tasks back, or it would send all their inputs.
    maxHolderThreadLoad = MAX_HOLDER_LOAD * Math.max(totalLoad, phaseTaskCount) / threadCount;
  }

  /**
   * Returns null if no queue can run {@code task}.
   *
   * @param sourceSlot the preferred reader of its source, or negative
   * @param previousSlot the holder of the previous phase's task with its index, or negative
   */
  @Nullable SlotQueue chooseQueue(
      PlannedTask task, int sourceSlot, int previousSlot, Int2LongMap bytesBySlot) {
    if (queues.isEmpty()) {
      return null;
    }
    SlotQueue chosen =
        sourceSlot >= 0
            ? queuesBySlot[sourceSlot]
            : findLocalQueue(task, previousSlot, bytesBySlot);
    if (chosen == null || !task.canRunOn(chosen.slot) || !hasRoom(chosen, task)) {
      chosen = findLeastLoaded(task);
    }
    if (chosen != null) {
      loads[chosen.slot]++;
    }
    return chosen;
  }

  private @Nullable SlotQueue findLocalQueue(
      PlannedTask task, int previousSlot, Int2LongMap bytesBySlot) {
    long thread =
        (2L * task.key().task() + 1) * firstThreads[queues.size()] / (2L * phaseTaskCount);
    int index = Arrays.binarySearch(firstThreads, thread);
    SlotQueue previous = previousSlot < 0 ? null : queuesBySlot[previousSlot];
    SlotQueue best = previous == null ? queues.get(index >= 0 ? index : -index - 2) : previous;
    double bestBytes = bytesBySlot.get(best.slot) + MIN_SAVED_FRACTION * task.pieceBytes();
    for (Int2LongMap.Entry held : bytesBySlot.int2LongEntrySet()) {
      SlotQueue holder = held.getIntKey() < 0 ? null : queuesBySlot[held.getIntKey()];
      if (holder != null && held.getLongValue() > bestBytes && hasRoom(holder, task)) {
        best = holder;
        bestBytes = (double) held.getLongValue();
      }
    }
    return best;
  }

  private boolean hasRoom(SlotQueue queue, PlannedTask task) {
    double maxThreadLoad =
        queue.slot == task.holderSlot() ? maxHolderThreadLoad : MAX_RELATIVE_LOAD * meanThreadLoad;
    return loads[queue.slot] + 1 <= Math.max(queue.threadCount, maxThreadLoad * queue.threadCount);
  }

  private @Nullable SlotQueue findLeastLoaded(PlannedTask task) {
    SlotQueue best = null;
    double bestLoad = Double.POSITIVE_INFINITY;
    for (SlotQueue queue : queues) {
      double load = (loads[queue.slot] + 1.0) * queue.slowdown / queue.threadCount;
      if (load < bestLoad && task.canRunOn(queue.slot)) {
        best = queue;
        bestLoad = load;
      }
    }
    return best;
  }
}
