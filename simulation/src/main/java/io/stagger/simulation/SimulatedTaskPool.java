package io.stagger.simulation;

import io.stagger.transport.runtime.EventLoop;
import io.stagger.transport.runtime.TaskPool;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;

/** Runs the body of each task at a random instant of its virtual duration. */
final class SimulatedTaskPool implements TaskPool {
  private final EventLoop loop;
  private final int threadCount;
  private final RandomGenerator random;
  private final ToLongFunction<Callable<?>> taskNanos;
  private final Queue<Runnable> queuedStarts = new ArrayDeque<>();
  private int runningCount;

  SimulatedTaskPool(
      EventLoop loop,
      int threadCount,
      RandomGenerator random,
      ToLongFunction<Callable<?>> taskNanos) {
    this.loop = loop;
    this.threadCount = threadCount;
    this.random = random;
    this.taskNanos = taskNanos;
  }

  @Override
  public int getThreadCount() {
    return threadCount;
  }

  @Override
  public <T> void submit(Callable<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
    queuedStarts.add(() -> {
      long totalNanos = taskNanos.applyAsLong(task);
      long bodyOffsetNanos = random.nextLong(totalNanos + 1);
      loop.schedule(
          Duration.ofNanos(bodyOffsetNanos),
          () -> finishTask(totalNanos - bodyOffsetNanos, runBody(task, onSuccess, onFailure)));
    });
    startTasks();
  }

  private static <T> Runnable runBody(
      Callable<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
    try {
      T result = task.call();
      return () -> onSuccess.accept(result);
    } catch (Exception e) {
      return () -> onFailure.accept(e);
    }
  }

  private void finishTask(long remainingNanos, Runnable callback) {
    loop.schedule(
        Duration.ofNanos(remainingNanos),
        () -> {
          runningCount--;
          startTasks();
          callback.run();
        });
  }

  private void startTasks() {
    while (runningCount < threadCount && !queuedStarts.isEmpty()) {
      runningCount++;
      queuedStarts.remove().run();
    }
  }
}
