package io.stagger.worker.exact.map;

import io.stagger.api.exact.RowTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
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
  /** Other workers' sums probably cover either all or none of the slices with one key. */
  record Key(int owner, int home, List<Integer> holders) {}

  /** With 128 slices for each thread, separate backups take at most 4 MiB for each thread. */
  private static final int MAX_SEPARATE_TABLE_BYTES = 32 << 10;

  private static final int MAX_THREAD_TABLE_BYTES = 1 << 20;
  private static final int ROW_OVERHEAD_BYTES = 80;
  private static final int MAX_BATCH_COUNT = 2;

  private final SequencedMap<Key, SliceBatch> openBatches = new LinkedHashMap<>();
  private final BitSet mergedSlices = new BitSet();

  /** The batches that have become owned while they were open. They take no further slice. */
  private final List<SliceBatch> promotedBatches = new ArrayList<>();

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

  SliceBatch chooseBatch(Key key) {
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

  /** Marks each batch as owned whose slices are all owned and in no other batch. */
  void promoteBatches(IntPredicate isOwned) {
    for (SliceBatch batch :
        Stream.concat(sealedBatches.stream(), openBatches.values().stream()).toList()) {
      if (batch.isBackup()
          && batch.runningSlices.stream().allMatch(isOwned)
          && batch.getSlices().stream().allMatch(slice -> isMerged(slice) && isOwned.test(slice))) {
        batch.markOwned();
        mergedSlices.andNot(batch.getSlices());
        if (openBatches.values().remove(batch)) {
          promotedBatches.add(batch);
        }
      }
    }
  }

  /** Removes the open batches, and returns those that cover a slice. No task may be running. */
  List<SliceBatch> sealBatches() {
    List<SliceBatch> sealed =
        Stream.concat(promotedBatches.stream(), openBatches.values().stream())
            .filter(batch -> !batch.getSlices().isEmpty())
            .toList();
    promotedBatches.clear();
    openBatches.clear();
    sealedBatches.addAll(sealed);
    return sealed;
  }
}
