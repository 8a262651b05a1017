package io.stagger.worker.graphimport.layout;

import io.stagger.worker.graphimport.ids.IdDirectory;
import io.stagger.worker.graphimport.ids.IdRange;
import io.stagger.worker.graphimport.ids.IndexArrays;
import io.stagger.worker.runtime.shuffle.Packet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One thread's view of a numbering of all vertices of an {@link IndexedGraph}. The threads' ranges
 * are consecutive and cover all global indexes.
 *
 * @param threadIndexes the global index of each thread vertex
 * @param ownedIndexes the global index of each owned vertex
 * @param rangeStart the first global index of this thread's range
 * @param rangeDegrees the out-degree of the vertex at each global index of the range
 */
public record VertexOrder(
    int[] threadIndexes, int[] ownedIndexes, int rangeStart, int[] rangeDegrees) {

  /** The numbering of ids by their value. */
  public record ById(IdDirectory directory, VertexOrder order) {}

  /** Numbers the ids of all threads' ranges. These are three collective operations. */
  public static CompletableFuture<ById> numberIds(
      IdRange range, CompletableFuture<List<Packet>> threadDegrees) {
    CompletableFuture<IdDirectory> directory = IdDirectory.build(range);
    CompletableFuture<int[]> threadIndexes =
        range.subscription().pullIndexes(directory.thenApply(IdDirectory::firstIndexes));
    CompletableFuture<int[]> degrees = range.subscription().pushCounts(threadDegrees);
    return range
        .thread()
        .computeAfter(
            degrees.thenCombine(threadIndexes, (sums, _) -> sums),
            "number ids",
            sums -> {
              int firstIndex = directory.join().getFirstIndex();
              int[] ownedIndexes = IndexArrays.fillAscending(new int[sums.length], firstIndex);
              return new ById(
                  directory.join(),
                  new VertexOrder(threadIndexes.join(), ownedIndexes, firstIndex, sums));
            });
  }
}
