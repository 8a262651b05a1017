package io.stagger.worker.node;

import io.stagger.transport.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Queue;

/**
 * Follows a worker's compute pool from the event loop: a task starts when a thread is free. All
 * attempts share the pool, so they share this model of it, and no thread has two tasks at once.
 */
final class ComputeThreads {
  /** One compute task. Its thread index is -1 while it is queued. */
  static final class Task {
    final String name;
    int threadIndex = -1;
    long startNanos;

    private Task(String name) {
      this.name = name;
    }
  }

  private final EventLoop loop;
  private final int threadCount;
  private final Queue<Task> queuedTasks = new ArrayDeque<>();
  private final BitSet busyThreads = new BitSet();

  ComputeThreads(EventLoop loop, int threadCount) {
    this.loop = loop;
    this.threadCount = threadCount;
  }

  int getThreadCount() {
    return threadCount;
  }

  /**
   * Beside several compute threads, the event loop takes too small a share of the CPU to matter.
   */
  boolean isOnlyThreadBusy() {
    return threadCount == 1 && busyThreads.get(0);
  }

  boolean isAnyThreadBusy() {
    return !busyThreads.isEmpty();
  }

  Task addTask(String name) {
    Task task = new Task(name);
    queuedTasks.add(task);
    startQueuedTask();
    return task;
  }

  void removeTask(Task task) {
    if (task.threadIndex < 0) {
      queuedTasks.remove(task);
    } else {
      busyThreads.clear(task.threadIndex);
      startQueuedTask();
    }
  }

  private void startQueuedTask() {
    int threadIndex = busyThreads.nextClearBit(0);
    if (threadIndex < threadCount && !queuedTasks.isEmpty()) {
      Task task = queuedTasks.remove();
      task.threadIndex = threadIndex;
      task.startNanos = loop.nanoTime();
      busyThreads.set(threadIndex);
    }
  }
}
