package io.stagger.coordinator.core.repair;

import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.WorkerInfo;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The blocks that lack a copy. Each is ready, deferred until a retry, or suspended while it is
 * copied. The ready ones with the fewest safe copies go first, and each failed attempt counts as a
 * copy, so that blocks which keep failing cannot take every transfer.
 */
final class RepairQueue {
  /**
   * Odd, so the products are distinct. Blocks arrive grouped by holder, and in that order all
   * targets would read from one source at a time.
   */
  private static final long SHUFFLE_FACTOR = 0x9E3779B97F4A7C15L;

  /** One block. Its sort keys change only while it is suspended. */
  static final class Entry {
    final BlockId block;
    final long createNanos;

    /** No target is tried again before every other one. */
    final Set<WorkerInfo> triedTargets = new HashSet<>();

    /** It needs a copy although enough holders are up, since they do not answer. */
    boolean isForced;

    private int safeCopyCount;
    private int attemptCount;
    private long sequence;
    private long blockedBytes;

    private Entry(BlockId block, long createNanos) {
      this.block = block;
      this.createNanos = createNanos;
    }
  }

  private final Map<BlockId, Entry> entries = new HashMap<>();
  private final NavigableSet<Entry> readyEntries =
      new TreeSet<>(
          Comparator.<Entry>comparingInt(entry -> entry.safeCopyCount + entry.attemptCount)
              .thenComparingInt(entry -> entry.safeCopyCount)
              .thenComparingLong(entry -> entry.sequence * SHUFFLE_FACTOR));
  private final NavigableSet<Entry> deferredEntries =
      new TreeSet<>(
          Comparator.<Entry>comparingInt(entry -> entry.safeCopyCount)
              .thenComparingLong(entry -> entry.sequence));
  private long nextSequence;
  private long blockedBytes;

  @Nullable Entry findEntry(BlockId block) {
    return entries.get(block);
  }

  /** Makes {@code block} ready. A new safe copy resets its attempts. */
  Entry putBlock(BlockId block, int safeCopyCount, long nowNanos) {
    Entry entry = entries.computeIfAbsent(block, _ -> new Entry(block, nowNanos));
    suspendEntry(entry);
    if (safeCopyCount > entry.safeCopyCount) {
      entry.attemptCount = 0;
    }
    entry.safeCopyCount = safeCopyCount;
    readyEntries.add(entry);
    return entry;
  }

  void removeBlock(BlockId block) {
    Entry entry = entries.remove(block);
    if (entry != null) {
      suspendEntry(entry);
      setBlockedBytes(entry, 0);
    }
  }

  /** Returns the first ready entry after the ready entry {@code previous}, or the first of all. */
  @Nullable Entry findReadyEntry(@Nullable Entry previous) {
    if (previous != null) {
      return readyEntries.higher(previous);
    }
    return readyEntries.isEmpty() ? null : readyEntries.first();
  }

  /** Suspends {@code entry} until the next {@link #putBlock}. */
  void recordAttempt(Entry entry) {
    suspendEntry(entry);
    entry.attemptCount++;
  }

  void deferEntry(Entry entry) {
    suspendEntry(entry);
    deferredEntries.add(entry);
  }

  void retryDeferredEntries(int maxCount) {
    for (int count = 0; count < maxCount && !deferredEntries.isEmpty(); count++) {
      readyEntries.add(deferredEntries.removeFirst());
    }
  }

  /** Records the space that a second copy of {@code entry} needs, if no disk has it. */
  void setBlockedBytes(Entry entry, long byteCount) {
    blockedBytes += byteCount - entry.blockedBytes;
    entry.blockedBytes = byteCount;
  }

  long getBlockedBytes() {
    return blockedBytes;
  }

  private void suspendEntry(Entry entry) {
    readyEntries.remove(entry);
    deferredEntries.remove(entry);
    entry.sequence = ++nextSequence;
  }
}
