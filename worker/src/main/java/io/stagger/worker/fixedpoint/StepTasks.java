package io.stagger.worker.fixedpoint;

import io.stagger.worker.runtime.TaskExecutor;
import java.util.LongSummaryStatistics;
import java.util.concurrent.Callable;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs the tasks of a step, and delays the next step until they have ended. */
final class StepTasks {
  private final TaskExecutor executor;
  private int runningCount;
  private @Nullable Runnable onIdle;

  StepTasks(TaskExecutor executor) {
    this.executor = executor;
  }

  int getThreadCount() {
    return executor.getThreadCount();
  }

  /** Drops the results of the running tasks, and runs {@code action} when they have ended. */
  void cancelTasks(Runnable action) {
    onIdle = action;
    runIfIdle();
  }

  private void runIfIdle() {
    Runnable action = onIdle;
    if (runningCount == 0 && action != null) {
      onIdle = null;
      action.run();
    }
  }

  /** {@code onResult} also gets the task's duration in nanoseconds. */
  <T> void submitTask(String name, Callable<T> task, ObjLongConsumer<T> onResult) {
    runningCount++;
    executor.submitTimedTask(
        TaskExecutor.Priority.NORMAL,
        name,
        task,
        (result, nanos) -> {
          runningCount--;
          if (onIdle == null) {
            onResult.accept(result, nanos);
          }
          runIfIdle();
        });
  }

  /**
   * Runs {@code action} for each index below {@code count}, which must be positive, in one run of
   * consecutive indexes for each thread. {@code onEnd} gets the threads' total time.
   */
  void submitLoop(String name, int count, IntConsumer action, LongConsumer onEnd) {
    int taskCount = Math.min(count, getThreadCount());
    LongSummaryStatistics durations = new LongSummaryStatistics();
    for (int task = 0; task < taskCount; task++) {
      int from = task * count / taskCount;
      int to = (task + 1) * count / taskCount;
      submitTask(
          name,
          () -> {
            IntStream.range(from, to).forEach(action);
            return to - from;
          },
          (_, nanos) -> {
            durations.accept(nanos);
            if (durations.getCount() == taskCount) {
              onEnd.accept(durations.getSum());
            }
          });
    }
  }
}
