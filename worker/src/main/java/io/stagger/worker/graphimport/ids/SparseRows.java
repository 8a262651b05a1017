package io.stagger.worker.graphimport.ids;

import io.stagger.api.graph.ColumnReader;
import io.stagger.worker.runtime.shuffle.Packet;
import java.util.ArrayList;
import java.util.List;

/**
 * Values grouped by row.
 *
 * @param offsets the start of each row in {@code values}, followed by the value count
 */
public record SparseRows(int[] offsets, int[] values) {
  /** Groups the pairs that all threads' {@link PairOutbox}es sent to this thread. */
  public static SparseRows decode(List<Packet> packets, int rowCount) {
    int[] offsets = new int[rowCount + 1];
    List<ColumnReader> readers = new ArrayList<>();
    List<int[]> rowColumns = new ArrayList<>();
    for (Packet packet : packets) {
      readers.add(new ColumnReader(packet.content()));
      rowColumns.add(readers.getLast().readPackedInts());
      IndexArrays.countIndexes(rowColumns.getLast(), offsets);
    }
    IndexArrays.convertCountsToOffsets(offsets);
    int[] values = new int[offsets[rowCount]];
    int[] cursors = offsets.clone();
    for (int i = 0; i < readers.size(); i++) {
      IndexArrays.scatterValues(
          readers.get(i).readPackedInts(), rowColumns.get(i), cursors, values);
    }
    return new SparseRows(offsets, values);
  }
}
