package io.stagger.worker.runtime.shuffle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Consecutive threads of one worker that share objects. Confined to the event loop. */
final class Siblings {
  /** Each sibling has counters for the vertices of all, so their memory is quadratic in this. */
  static final int MAX_THREAD_COUNT = 4;

  private record Operation(SortedMap<Integer, Object> values, CompletableFuture<Object> result) {}

  private final int firstThread;
  private final int threadCount;
  private final Map<Integer, Operation> operations = new HashMap<>();

  Siblings(int firstThread, int threadCount) {
    this.firstThread = firstThread;
    this.threadCount = threadCount;
  }

  int getFirstThread() {
    return firstThread;
  }

  /**
   * Adds the value of {@code thread} to operation {@code number}. The last thread's combiner runs.
   */
  @SuppressWarnings("unchecked") // All threads run the same program, so T and R agree.
  <T, R> CompletableFuture<R> addValue(
      int number, int thread, T value, Function<List<T>, R> combiner) {
    Operation operation =
        operations.computeIfAbsent(
            number, _ -> new Operation(new TreeMap<>(), new CompletableFuture<>()));
    operation.values.put(thread, value);
    if (operation.values.size() == threadCount) {
      operations.remove(number);
      operation.result.complete(
          combiner.apply((List<T>) new ArrayList<>(operation.values.values())));
    }
    return (CompletableFuture<R>) operation.result;
  }
}
