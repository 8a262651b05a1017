package io.stagger.worker.exact.reduce;

import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.TaskExecutor.Priority;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Runs the additions of one worker's {@link GroupReducer}s. Every backup needs one for each shard,
 * and again after each loss. So the small ones that arrive during a task share the next task, which
 * keeps the backlog of the thread pools independent of their number.
 */
final class GroupSumQueue {
  /** Larger additions are worth a thread each. */
  private static final int MAX_SHARED_BYTES = 256 << 10;

  private record Addition(PartialSums merged, Fanout fanout, Consumer<PartialSums> onSum) {}

  private final TaskExecutor executor;
  private final List<Addition> queuedAdditions = new ArrayList<>();
  private boolean isSharedTaskRunning;

  GroupSumQueue(TaskExecutor executor) {
    this.executor = executor;
  }

  /** Passes the result of {@link PartialSums#addShards} to {@code onSum}. */
  void addShards(PartialSums merged, Fanout fanout, Consumer<PartialSums> onSum) {
    Addition addition = new Addition(merged, fanout, onSum);
    if (merged.shards().stream().mapToLong(ByteBuffer::remaining).sum() > MAX_SHARED_BYTES) {
      startTask(List.of(addition), () -> {});
    } else {
      queuedAdditions.add(addition);
      startSharedTask();
    }
  }

  private void startSharedTask() {
    if (isSharedTaskRunning || queuedAdditions.isEmpty()) {
      return;
    }
    isSharedTaskRunning = true;
    List<Addition> additions = List.copyOf(queuedAdditions);
    queuedAdditions.clear();
    startTask(
        additions,
        () -> {
          isSharedTaskRunning = false;
          startSharedTask();
        });
  }

  private void startTask(List<Addition> additions, Runnable onEnd) {
    executor.submitTask(
        Priority.URGENT,
        "reduce group",
        () ->
            additions.stream()
                .map(addition -> addition.merged().addShards(addition.fanout()))
                .toList(),
        sums -> {
          IntStream.range(0, sums.size())
              .forEach(index -> additions.get(index).onSum().accept(sums.get(index)));
          onEnd.run();
        });
  }
}
