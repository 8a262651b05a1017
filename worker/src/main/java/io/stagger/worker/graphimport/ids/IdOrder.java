package io.stagger.worker.graphimport.ids;

import io.stagger.api.graph.VertexIds;
import java.util.Arrays;

/** The order of ids of one type: by value if numeric, by unsigned UTF-8 bytes if text. */
final class IdOrder {
  private IdOrder() {}

  static int compareIds(VertexIds left, int leftIndex, VertexIds right, int rightIndex) {
    return switch (left) {
      case VertexIds.Numeric numeric ->
          Long.compare(
              numeric.values()[leftIndex], ((VertexIds.Numeric) right).values()[rightIndex]);
      case VertexIds.Text text -> {
        VertexIds.Text other = (VertexIds.Text) right;
        yield Arrays.compareUnsigned(
            text.utf8(),
            text.offsets()[leftIndex],
            text.offsets()[leftIndex + 1],
            other.utf8(),
            other.offsets()[rightIndex],
            other.offsets()[rightIndex + 1]);
      }
    };
  }

  /**
   * Returns the number of {@code sortedIds} below the id at {@code boundIndex} of {@code bounds}.
   */
  static int countSmallerIds(VertexIds sortedIds, VertexIds bounds, int boundIndex) {
    int low = 0;
    int high = sortedIds.getCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compareIds(sortedIds, middle, bounds, boundIndex) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
