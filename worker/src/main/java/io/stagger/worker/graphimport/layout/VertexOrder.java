package io.stagger.worker.graphimport.layout;

import io.stagger.worker.graphimport.ids.IdDirectory;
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

  /** Returns the order of the ids of {@code directory}. This is a collective operation. */
  public static CompletableFuture<VertexOrder> of(IdDirectory directory, int[] laneDegrees) {
    int[] ownedIndexes = new int[directory.ownedIds().getCount()];
    int firstIndex = directory.getFirstIndex();
    return directory
        .subscription()
        .pullValues(() -> IndexArrays.fillAscending(ownedIndexes, firstIndex))
        .thenCombine(
            directory.subscription().pushSums(laneDegrees),
            (laneIndexes, degrees) ->
                new VertexOrder(laneIndexes, ownedIndexes, firstIndex, degrees));
  }

  public VertexOrder withIndexes(int[] newLaneIndexes, int[] newOwnedIndexes) {
    return new VertexOrder(newLaneIndexes, newOwnedIndexes, rangeStart, rangeDegrees);
  }
}
