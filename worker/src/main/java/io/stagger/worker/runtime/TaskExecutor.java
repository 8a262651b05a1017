package io.stagger.worker.runtime;

import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.stage.StageThreads;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/** Runs a stage's tasks by priority, and in submission order within one priority. */
public final class TaskExecutor {
  /** When a task starts. */
  public enum Priority {
    /** At once, beside the running tasks if no thread is free: other workers wait for it. */
    URGENT,
    NORMAL
  }

  private static final class Timing {
    long startNanos;
  }

  private final EventLoop loop;
  private final StageThreads threads;
  private final int threadCount;
  private final Queue<Timing> queuedTasks = new ArrayDeque<>();
  private int submittedCount;
  private int urgentCount;

  TaskExecutor(EventLoop loop, StageThreads threads, int threadCount) {
    this.threadCount = threadCount;
    this.loop = loop;
    this.threads = threads;
  }

  public int getThreadCount() {
    return threadCount;
  }

  public int countFreeThreads() {
    return Math.max(0, getThreadCount() - submittedCount);
  }

  public boolean hasFreeThread() {
    return submittedCount < getThreadCount();
  }

  /** Runs {@code task} as the trace span {@code name}, then {@code onResult} on the event loop. */
  public <T> void submitTask(
      Priority priority, String name, Callable<T> task, Consumer<T> onResult) {
    submitTimedTask(priority, name, task, (result, _) -> onResult.accept(result));
  }

  /** {@code onResult} also gets the task's duration in nanoseconds, without its time in a queue. */
  public <T> void submitTimedTask(
      Priority priority, String name, Callable<T> task, ObjLongConsumer<T> onResult) {
    Timing timing = new Timing();
    timing.startNanos = loop.nanoTime();
    Consumer<T> onEnd = result -> onResult.accept(result, loop.nanoTime() - timing.startNanos);
    int urgentIncrement = priority == Priority.URGENT ? 1 : 0;
    if (!hasFreeThread()) {
      if (priority == Priority.URGENT && submittedCount > urgentCount) {
        threads.runBlocking(task, onEnd);
        return;
      }
      queuedTasks.add(timing);
    }
    submittedCount++;
    urgentCount += urgentIncrement;
    threads.compute(
        name,
        task,
        result -> {
          submittedCount--;
          urgentCount -= urgentIncrement;
          if (!queuedTasks.isEmpty()) {
            queuedTasks.remove().startNanos = loop.nanoTime();
          }
          onEnd.accept(result);
        });
  }

  /** Runs a task that mostly waits for a file or an object store, on an I/O thread. */
  public <T> void runBlocking(Callable<T> task, Consumer<T> onResult) {
    threads.runBlocking(task, onResult);
  }
}
