package io.stagger.coordinator.core.repair;

import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.WorkerInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Limits the running copies of the blocks that only one worker can send, as a congestion window
 * does. More copies than its link carries would all end late, and queue ahead of its heartbeats.
 * See journal/slow-sole-holder.md.
 */
final class SourceWindows {
  private static final int INITIAL_SIZE = 2;
  private static final int MAX_SIZE = 64;

  /** A copy is fast if each such part of it, or all of a smaller one, takes the time below. */
  private static final long PART_BYTES = 1 << 20;

  private static final long MAX_FAST_PART_NANOS = Duration.ofMillis(500).toNanos();

  private static final class Window {
    final SequencedSet<BlockId> waitingBlocks = new LinkedHashSet<>();
    int size = INITIAL_SIZE;
    int runningCount;
    long fastEndNanos = Long.MIN_VALUE;
    boolean isRecentlyUsed;
  }

  private final Map<WorkerInfo, Window> windows = new HashMap<>();
  private final Consumer<BlockId> onSlotFree;

  /** {@code onSlotFree} gets an enqueued block whose source can send it now. */
  SourceWindows(Consumer<BlockId> onSlotFree) {
    this.onSlotFree = onSlotFree;
  }

  /** Returns whether {@code block} must wait for a free slot of {@code source}. */
  boolean enqueueIfFull(WorkerInfo source, BlockId block) {
    Window window = windows.get(source);
    if (window == null) {
      return false;
    } else if (window.runningCount < window.size) {
      window.waitingBlocks.remove(block);
      return false;
    }
    window.waitingBlocks.add(block);
    return true;
  }

  void acquireSlot(WorkerInfo source) {
    windows.computeIfAbsent(source, _ -> new Window()).runningCount++;
  }

  /** Call it before {@link #releaseSlot}. */
  void recordSuccess(WorkerInfo source, long byteCount, long startNanos, long endNanos) {
    Window window = getWindow(source);
    boolean isFast = endNanos - startNanos <= MAX_FAST_PART_NANOS * (1 + byteCount / PART_BYTES);
    window.size = Math.clamp(window.size + (isFast ? 1 : -1), 1, MAX_SIZE);
    if (isFast) {
      window.fastEndNanos = endNanos;
    }
  }

  void releaseSlot(WorkerInfo source) {
    Window window = getWindow(source);
    window.runningCount--;
    window.isRecentlyUsed = true;
    for (int count = window.runningCount;
        count < window.size && !window.waitingBlocks.isEmpty();
        count++) {
      onSlotFree.accept(window.waitingBlocks.removeFirst());
    }
  }

  /** {@code source} must have a running copy. */
  boolean hasFastCopySince(WorkerInfo source, long startNanos) {
    return getWindow(source).fastEndNanos >= startNanos;
  }

  /** Forgets the sources without a copy since the previous call, whose links may change. */
  void removeIdleWindows() {
    windows.values().removeIf(window -> window.runningCount == 0 && !window.isRecentlyUsed);
    windows.values().forEach(window -> window.isRecentlyUsed = false);
  }

  private Window getWindow(WorkerInfo source) {
    return Objects.requireNonNull(windows.get(source));
  }
}
