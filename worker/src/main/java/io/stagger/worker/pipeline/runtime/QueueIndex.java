package io.stagger.worker.pipeline.runtime;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the queues that an event concerns, so that its cost does not grow with their count. */
final class QueueIndex {
  private final Map<TaskKey, List<SlotQueue>> queuesByTask = new HashMap<>();
  private final Set<SlotQueue> changedQueues = new LinkedHashSet<>();

  void addRun(TaskKey key, SlotQueue queue) {
    queuesByTask.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(queue);
  }

  void removeRun(TaskKey key, SlotQueue queue) {
    queuesByTask.computeIfPresent(
        key, (_, queues) -> queues.remove(queue) && queues.isEmpty() ? null : queues);
  }

  /** Returns a copy of the queues that have an entry for {@code key}. */
  List<SlotQueue> listQueues(TaskKey key) {
    return List.copyOf(queuesByTask.getOrDefault(key, List.of()));
  }

  /** The worker of {@code queue} lacks orders or locations. */
  void markChanged(SlotQueue queue) {
    changedQueues.add(queue);
  }

  void removeQueue(SlotQueue queue) {
    queue.entries.forEach(entry -> removeRun(entry.task.key(), queue));
    changedQueues.remove(queue);
  }

  /** Returns the queues that have changed since the previous call, in slot order. */
  Collection<SlotQueue> takeChangedQueues() {
    List<SlotQueue> queues = new ArrayList<>(changedQueues);
    changedQueues.clear();
    queues.sort(Comparator.comparingInt(queue -> queue.slot));
    return queues;
  }
}
