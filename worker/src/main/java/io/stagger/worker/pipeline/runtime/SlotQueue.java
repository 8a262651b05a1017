package io.stagger.worker.pipeline.runtime;

import io.stagger.worker.pipeline.proto.CopyOrder;
import io.stagger.worker.pipeline.proto.Orders;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The scheduler's copy of one worker's {@link TaskQueue}. As many tasks as the worker has threads,
 * from the head, are presumed to run.
 */
final class SlotQueue {
  /** {@code startNanos} is valid while the task is presumed to run. */
  static final class Entry {
    final PlannedTask task;
    long startNanos;
    boolean isStarted;

    Entry(PlannedTask task) {
      this.task = task;
    }
  }

  final int slot;
  final int threadCount;
  private final QueueIndex queueIndex;
  final List<Entry> entries = new ArrayList<>();
  private final Set<TaskKey> keys = new HashSet<>();
  final Set<TaskKey> storingTasks = new LinkedHashSet<>();

  /** The orders that have not been sent. */
  final Orders.Builder orders = Orders.newBuilder();

  /** The time of the worker's recent tasks over that of all workers. */
  double slowdown = 1;

  int lastEndedPhase = -1;
  boolean hasInventory;
  boolean hasPartitionSlots;
  int sentResultCount;
  int sentLocationCount;
  @Nullable String spillFailure;

  SlotQueue(int slot, int threadCount, QueueIndex queueIndex) {
    this.queueIndex = queueIndex;
    this.slot = slot;
    this.threadCount = Math.max(1, threadCount);
  }

  /** Makes the worker get the results and locations that it lacks, and its pending orders. */
  void requestUpdate() {
    queueIndex.markChanged(this);
  }

  void addCopy(CopyOrder.Builder order) {
    orders.addCopies(order);
    requestUpdate();
  }

  void cancelCopy(TaskKey key) {
    for (int index = orders.getCopiesCount() - 1; index >= 0; index--) {
      if (TaskKey.of(orders.getCopies(index).getReport()).equals(key)) {
        orders.removeCopies(index);
      }
    }
    orders.addCancelledCopies(key.toReference());
    requestUpdate();
  }

  boolean hasFreeThread() {
    return entries.size() < threadCount;
  }

  /** Returns whether more blocks await their writes than the threads can have ended at once. */
  boolean hasWriteBacklog() {
    return storingTasks.size() > 2 * threadCount;
  }

  int countPendingTasks() {
    return storingTasks.size() + entries.size();
  }

  /** Returns the tasks that recompute no input, in the order in which they will probably end. */
  List<TaskKey> listOwnTasks() {
    return Stream.concat(
            storingTasks.stream(),
            entries.stream()
                .filter(entry -> !entry.task.recomputesInputs())
                .map(entry -> entry.task.key()))
        .toList();
  }

  boolean hasStartedOwnTasks() {
    return entries.stream().allMatch(entry -> entry.isStarted || entry.task.recomputesInputs());
  }

  boolean hasTask(TaskKey key) {
    return storingTasks.contains(key) || keys.contains(key);
  }

  /** Adds a task that the worker has already. */
  void adoptTask(PlannedTask task, long nowNanos) {
    int index = entries.size();
    while (index > 0 && entries.get(index - 1).task.key().phase() > task.key().phase()) {
      index--;
    }
    entries.add(index, new Entry(task));
    keys.add(task.key());
    queueIndex.addRun(task.key(), this);
    markStarted(nowNanos);
  }

  void addTask(PlannedTask task, long nowNanos) {
    adoptTask(task, nowNanos);
    orders.addAddedTasks(task.toOrder());
    requestUpdate();
  }

  /** Removes a task that the worker has ended. */
  @Nullable Entry removeTask(TaskKey key, long nowNanos) {
    if (!keys.remove(key)) {
      return null;
    }
    queueIndex.removeRun(key, this);
    int index = 0;
    while (!entries.get(index).task.key().equals(key)) {
      index++;
    }
    Entry entry = entries.remove(index);
    markStarted(nowNanos);
    return entry;
  }

  void cancelTask(TaskKey key, long nowNanos) {
    if (removeTask(key, nowNanos) == null) {
      return;
    }
    // The worker applies the cancellations of one message before its additions.
    for (int index = orders.getAddedTasksCount() - 1; index >= 0; index--) {
      if (TaskKey.of(orders.getAddedTasks(index)).equals(key)) {
        orders.removeAddedTasks(index);
      }
    }
    orders.addCancelledTasks(key.toReference());
    requestUpdate();
  }

  /** Lost outputs of {@code phase} exist again. The wait for them was not this worker's time. */
  void resumeTasks(int phase, long nowNanos) {
    for (Entry entry : entries) {
      if (entry.task.key().phase() > phase) {
        requestUpdate();
        entry.startNanos = nowNanos;
      }
    }
  }

  private void markStarted(long nowNanos) {
    for (Entry entry : entries.subList(0, Math.min(threadCount, entries.size()))) {
      if (!entry.isStarted) {
        entry.isStarted = true;
        entry.startNanos = nowNanos;
      }
    }
  }
}
