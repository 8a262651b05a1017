package io.stagger.worker.exact.map;

import io.stagger.api.exact.RowTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * The backups of one round whose sums are too large for a table each.
 *
 * <p>A root can use a merged backup only if nothing else covers any of its slices. It therefore
 * never replaces the sums of an owner: a worker that becomes the owner of such a slice computes it
 * again, unless it has become the owner of the whole batch.
 */
final class MergedBackups {
  /**
   * The sums that an owner has sent probably cover either all or none of the slices with one key.
   *
   * @param isLate whether the slice joined the owner's last batch, after that owner had sent one
   */
  private record Key(int owner, boolean isLate) {}

  /** With 128 slices for each thread, separate backups take at most 4 MiB for each thread. */
  private static final int MAX_SEPARATE_TABLE_BYTES = 32 << 10;

  private static final int MAX_THREAD_TABLE_BYTES = 1 << 20;
  private static final int ROW_OVERHEAD_BYTES = 80;
  private static final int MAX_BATCH_COUNT = 2;

  private final SequencedMap<Key, SliceBatch> openBatches = new LinkedHashMap<>();
  private final BitSet mergedSlices = new BitSet();

  /**
   * For each slice that this worker has granted in this round, the thief's batch that it joined.
   */
  private final Map<Integer, Integer> batchIndexesBySlice = new HashMap<>();

  private final Map<Integer, Integer> lastBatchIndexesByThief = new HashMap<>();
  private final List<SliceBatch> sealedBatches = new ArrayList<>();

  /** Returns whether a job's tables may be too large for each thread to fill one of its own. */
  static boolean isAlwaysMerged(long fullTableBytes) {
    return fullTableBytes > MAX_THREAD_TABLE_BYTES;
  }

  static boolean needsMerge(RowTable sums) {
    sums.removeZeroRows();
    long byteCount =
        Arrays.stream(sums.listKeys())
            .map(key ->
                ROW_OVERHEAD_BYTES
                    + (long) Long.BYTES * Objects.requireNonNull(sums.findRow(key)).length)
            .sum();
    return byteCount > MAX_SEPARATE_TABLE_BYTES;
  }

  void recordGrant(int slice, int thief, int batchIndex) {
    batchIndexesBySlice.put(slice, batchIndex);
    lastBatchIndexesByThief.put(thief, batchIndex);
  }

  SliceBatch chooseBatch(int slice, int owner) {
    int batchIndex = batchIndexesBySlice.getOrDefault(slice, 0);
    Key key =
        new Key(
            owner, batchIndex > 0 && batchIndex == lastBatchIndexesByThief.getOrDefault(owner, 0));
    return openBatches.size() < MAX_BATCH_COUNT
        ? openBatches.computeIfAbsent(key, _ -> new SliceBatch(true, new RowTable()))
        : openBatches.getOrDefault(key, openBatches.lastEntry().getValue());
  }

  boolean isMerged(int slice) {
    return mergedSlices.get(slice);
  }

  void setMerged(int slice, boolean isMerged) {
    mergedSlices.set(slice, isMerged);
  }

  /**
   * Forgets each batch whose slices are all owned and in no other batch, so that none of them is
   * computed again. Returns those that were open.
   */
  List<SliceBatch> removeOwnedBatches(IntPredicate isOwned) {
    List<SliceBatch> removed =
        Stream.concat(sealedBatches.stream(), openBatches.values().stream())
            .filter(batch -> batch.runningSlices.stream().allMatch(isOwned))
            .filter(batch ->
                batch.getSlices().stream()
                    .allMatch(slice -> isMerged(slice) && isOwned.test(slice)))
            .toList();
    removed.forEach(batch -> mergedSlices.andNot(batch.getSlices()));
    List<SliceBatch> open = removed.stream().filter(openBatches::containsValue).toList();
    sealedBatches.removeAll(removed);
    openBatches.values().removeAll(removed);
    return open;
  }

  /** Removes the open batches, and returns those that cover a slice. No task may be running. */
  List<SliceBatch> sealBatches() {
    List<SliceBatch> sealed =
        openBatches.values().stream().filter(batch -> !batch.getSlices().isEmpty()).toList();
    openBatches.clear();
    sealedBatches.addAll(sealed);
    return sealed;
  }
}
