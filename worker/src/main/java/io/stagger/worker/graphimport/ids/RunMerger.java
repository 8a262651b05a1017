package io.stagger.worker.graphimport.ids;

import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.VertexIds;
import io.stagger.worker.runtime.shuffle.Packet;

/** Numbers the distinct ids of the runs that all threads send to one owner, in any order. */
final class RunMerger {
  private final boolean isText;
  private final int[][] indexesBySender;
  private final TextDictionary textIds = new TextDictionary();

  /** Many runs repeat each id, so the distinct ids are few enough for one table. */
  private final BucketTable numericIds = new BucketTable();

  RunMerger(boolean isText, int threadCount) {
    this.isText = isText;
    indexesBySender = new int[threadCount][0];
  }

  void addRun(Packet run) {
    VertexIds ids = SortedIdCodec.readIds(new ColumnReader(run.content()), isText);
    if (ids instanceof VertexIds.Numeric numeric) {
      numericIds.addEntries(numeric.values(), 0, ids.getCount(), true);
      indexesBySender[run.thread()] = IndexArrays.copyLowHalves(numeric.values(), ids.getCount());
    } else {
      indexesBySender[run.thread()] = textIds.addIds(ids);
    }
  }

  /** Returns the distinct ids in ascending order. */
  VertexIds sortIds() {
    if (isText) {
      return textIds.sortIds();
    }
    long[] ids = numericIds.sortIds(0);
    for (int[] numbers : indexesBySender) {
      IndexArrays.gatherValues(numericIds.getIndexes(), numbers, numbers);
    }
    return new VertexIds.Numeric(ids);
  }

  /** Returns the indexes of each sender's ids, after {@link #sortIds}. */
  int[][] getIndexes() {
    return indexesBySender;
  }
}
