package io.stagger.worker.node;

import io.stagger.transport.proto.StageStatistics;
import io.stagger.transport.proto.TraceSpan;
import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.node.ComputeThreads.Task;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Records one worker's compute time, wait time, traffic and trace spans. */
final class ActivityRecorder {
  /** Bounds a heartbeat. Further spans are dropped; the statistics stay exact. */
  private static final int MAX_PENDING_SPANS = 4_000;

  /** Consecutive spans of one name and thread are merged across a gap up to this long. */
  private static final long MERGE_GAP_MICROS = 300;

  /** Each heartbeat accounts for the time, so a gap of four intervals is a pause of the process. */
  private static final long MIN_PAUSE_NANOS = 2_000_000_000;

  private final EventLoop loop;
  private final ComputeThreads threads;
  private final int threadCount;
  private final long wallOffsetMicros;
  private final StageStatistics.Builder statistics = StageStatistics.newBuilder();
  private final Set<Task> pendingTasks = new LinkedHashSet<>();
  private final List<TraceSpan.Builder> spans = new ArrayList<>();
  private final int[] lastSpanIndexes;
  private boolean running;
  private long accountedNanos;

  ActivityRecorder(EventLoop loop, ComputeThreads threads) {
    this.loop = loop;
    this.threads = threads;
    threadCount = threads.getThreadCount();
    wallOffsetMicros = loop.currentTimeMillis() * 1_000 - loop.nanoTime() / 1_000;
    lastSpanIndexes = new int[threadCount];
    Arrays.fill(lastSpanIndexes, -1);
  }

  Task recordSubmission(String name) {
    accountTime();
    running = true;
    Task task = threads.addTask(name);
    pendingTasks.add(task);
    return task;
  }

  void recordCompletion(Task task) {
    accountTime();
    pendingTasks.remove(task);
    threads.removeTask(task);
    if (task.threadIndex >= 0) {
      addTaskSpan(task);
    }
  }

  void recordMessage(long byteCount) {
    statistics.setMessageBytes(statistics.getMessageBytes() + byteCount);
    statistics.setMessageCount(statistics.getMessageCount() + 1);
  }

  void recordBlockTransfer(long byteCount) {
    statistics.setBlockBytes(statistics.getBlockBytes() + byteCount);
  }

  void recordDiscardedWork(long nanos) {
    statistics.setDiscardedNanos(statistics.getDiscardedNanos() + nanos);
  }

  void recordReassignment(int partition, String previousNodeId) {
    statistics.setReassignedPartitions(statistics.getReassignedPartitions() + 1);
    recordEvent("reassign partition " + partition + " from " + previousNodeId);
  }

  /** Adds an instant event to the trace. */
  void recordEvent(String name) {
    if (spans.size() < MAX_PENDING_SPANS) {
      spans.add(TraceSpan.newBuilder().setName(name).setStartMicros(toWallMicros(loop.nanoTime())));
    }
  }

  void stop() {
    accountTime();
    running = false;
    // The callbacks of an ended attempt are dropped, so its tasks record no completion.
    pendingTasks.forEach(threads::removeTask);
    pendingTasks.clear();
  }

  StageStatistics getStatistics() {
    accountTime();
    return statistics.build();
  }

  List<TraceSpan> takeSpans() {
    List<TraceSpan> taken = spans.stream().map(TraceSpan.Builder::build).toList();
    spans.clear();
    Arrays.fill(lastSpanIndexes, -1);
    return taken;
  }

  private void addTaskSpan(Task task) {
    long startMicros = toWallMicros(task.startNanos);
    long endMicros = Math.max(startMicros + 1, toWallMicros(accountedNanos));
    if (lastSpanIndexes[task.threadIndex] >= 0) {
      TraceSpan.Builder last = spans.get(lastSpanIndexes[task.threadIndex]);
      long gapMicros = startMicros - last.getStartMicros() - last.getDurationMicros();
      if (gapMicros <= MERGE_GAP_MICROS && last.getName().equals(task.name)) {
        last.setDurationMicros(endMicros - last.getStartMicros());
        last.setMergedTaskCount(last.getMergedTaskCount() + 1);
        return;
      }
    }
    if (spans.size() < MAX_PENDING_SPANS) {
      lastSpanIndexes[task.threadIndex] = spans.size();
      spans.add(
          TraceSpan.newBuilder()
              .setName(task.name)
              .setStartMicros(startMicros)
              .setDurationMicros(endMicros - startMicros)
              .setThreadIndex(task.threadIndex));
    }
  }

  private long toWallMicros(long nanos) {
    return wallOffsetMicros + nanos / 1_000;
  }

  private void accountTime() {
    long nowNanos = loop.nanoTime();
    long elapsedNanos = nowNanos - accountedNanos;
    if (running && elapsedNanos < MIN_PAUSE_NANOS) {
      int busyCount = Math.min(threadCount, pendingTasks.size());
      statistics.setComputeNanos(statistics.getComputeNanos() + elapsedNanos * busyCount);
      statistics.setWaitNanos(statistics.getWaitNanos() + elapsedNanos * (threadCount - busyCount));
    }
    accountedNanos = nowNanos;
  }
}
