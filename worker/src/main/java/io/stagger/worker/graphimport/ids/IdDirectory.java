package io.stagger.worker.graphimport.ids;

import io.stagger.api.StaggerException;
import io.stagger.api.graph.VertexIds;
import io.stagger.worker.runtime.shuffle.ShuffleThread;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/**
 * One thread's part of the sorted union of all threads' ids. Each thread owns a range of ids, and
 * the position of an id in the union is its global index.
 *
 * @param ownedIds the distinct ids of this thread's range, ascending
 * @param firstIndexes the first global index of each thread, followed by the size of the union
 * @param subscription links the ids that each thread contributed to their owners
 */
public record IdDirectory(
    ShuffleThread thread, VertexIds ownedIds, int[] firstIndexes, Subscription subscription) {
  private static final int MAX_ID_COUNT = Integer.MAX_VALUE - 8;

  /** Numbers the ids of all threads' ranges. This is one collective operation. */
  public static CompletableFuture<IdDirectory> build(IdRange range) {
    return range
        .thread()
        .computePrefixSums(range.ownedIds().getCount())
        .thenApply(sums ->
            new IdDirectory(
                range.thread(), range.ownedIds(), toIndexes(sums), range.subscription()));
  }

  public int getIdCount() {
    return firstIndexes[firstIndexes.length - 1];
  }

  /** Returns the global index of the first owned id. */
  public int getFirstIndex() {
    return firstIndexes[thread.getIndex()];
  }

  private static int[] toIndexes(long[] prefixSums) {
    long idCount = prefixSums[prefixSums.length - 1];
    if (idCount > MAX_ID_COUNT) {
      throw StaggerException.invalidInput(
          "the input has %d distinct ids, but the limit is %d".formatted(idCount, MAX_ID_COUNT));
    }
    int[] indexes = new int[prefixSums.length];
    Arrays.setAll(indexes, index -> (int) prefixSums[index]);
    return indexes;
  }
}
