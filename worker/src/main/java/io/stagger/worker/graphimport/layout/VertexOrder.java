package io.stagger.worker.graphimport.layout;

import io.stagger.worker.graphimport.ids.IdDirectory;
import io.stagger.worker.graphimport.ids.IdRange;
import io.stagger.worker.graphimport.ids.IndexArrays;
import java.util.concurrent.CompletableFuture;

/**
 * One lane's view of a numbering of all vertices of an {@link IndexedGraph}. The lanes' ranges are
 * consecutive and cover all global indexes.
 *
 * @param laneIndexes the global index of each lane vertex
 * @param ownedIndexes the global index of each owned vertex
 * @param rangeStart the first global index of this lane's range
 * @param rangeDegrees the out-degree of the vertex at each global index of the range
 */
public record VertexOrder(
    int[] laneIndexes, int[] ownedIndexes, int rangeStart, int[] rangeDegrees) {

  /** The numbering of ids by their value. */
  public record ById(IdDirectory directory, VertexOrder order) {}

  /** Numbers the ids of all lanes' ranges, in one exchange. This is a collective operation. */
  public static CompletableFuture<ById> numberIds(IdRange range, int[] laneDegrees) {
    range.lane().fuseNextOperations(3);
    CompletableFuture<IdDirectory> directory = IdDirectory.build(range);
    CompletableFuture<int[]> laneIndexes =
        range.subscription().pullIndexes(directory.thenApply(IdDirectory::firstIndexes));
    CompletableFuture<int[]> degrees = range.subscription().pushSums(laneDegrees);
    return range
        .lane()
        .computeAfter(
            degrees.thenCombine(laneIndexes, (sums, _) -> sums),
            "number ids",
            sums -> {
              int firstIndex = directory.join().getFirstIndex();
              int[] ownedIndexes = IndexArrays.fillAscending(new int[sums.length], firstIndex);
              return new ById(
                  directory.join(),
                  new VertexOrder(laneIndexes.join(), ownedIndexes, firstIndex, sums));
            });
  }
}
