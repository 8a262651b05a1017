package io.stagger.worker.node;

import io.stagger.transport.proto.TaskTimes;
import io.stagger.transport.runtime.EventLoop;
import java.util.concurrent.Callable;

/**
 * Sums the wall time and the processor time of compute tasks. They differ when something outside
 * the process, such as a quota or a neighbour, slows the worker. Thread-safe.
 */
final class TaskTimer {
  private final EventLoop loop;
  private final CpuClock cpuClock;
  private long wallNanos;
  private long threadNanos;
  private long processNanos;

  TaskTimer(EventLoop loop, CpuClock cpuClock) {
    this.loop = loop;
    this.cpuClock = cpuClock;
  }

  <T> T runTask(Callable<T> task) throws Exception {
    long wallStart = loop.nanoTime();
    long threadStart = cpuClock.getThreadNanos();
    long processStart = cpuClock.getProcessNanosPerCore();
    T result = task.call();
    addTimes(
        cpuClock.getProcessNanosPerCore() - processStart,
        cpuClock.getThreadNanos() - threadStart,
        loop.nanoTime() - wallStart);
    return result;
  }

  /** Time that the worker's own compiler or network threads take from a task counts as its own. */
  synchronized TaskTimes getTimes() {
    return TaskTimes.newBuilder()
        .setWallNanos(wallNanos)
        .setCpuNanos(Math.max(threadNanos, processNanos))
        .build();
  }

  private synchronized void addTimes(long processDelta, long threadDelta, long wallDelta) {
    processNanos += processDelta;
    threadNanos += threadDelta;
    wallNanos += wallDelta;
  }
}
