package io.stagger.worker.graphimport.ids;

import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.VertexIds;
import io.stagger.worker.runtime.shuffle.Packet;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;

/** Numbers the distinct ids of the runs that all threads send to one owner. */
final class RunMerger {
  private static final int SLICE_COUNT = 64;

  private final boolean isText;
  private final int[][] indexesBySender;
  private final TextDictionary textIds = new TextDictionary();

  /** Many runs repeat each id, so the distinct ids are few enough for one table. */
  private final BucketTable numericIds = new BucketTable();

  private long[] entries = LongArrays.EMPTY_ARRAY;

  RunMerger(boolean isText, int threadCount) {
    this.isText = isText;
    indexesBySender = new int[threadCount][0];
  }

  void addRuns(List<Packet> runs) {
    if (!isText) {
      addNumericRuns(runs);
      return;
    }
    for (Packet run : runs) {
      indexesBySender[run.thread()] =
          textIds.addIds(SortedIdCodec.readIds(new ColumnReader(run.content()), true));
    }
  }

  /** Equal slices of runs have similar ids, whose part of the table fits in the CPU cache. */
  private void addNumericRuns(List<Packet> runs) {
    List<ColumnReader.PackedLongs> columns = new ArrayList<>();
    for (Packet run : runs) {
      columns.add(new ColumnReader(run.content()).new PackedLongs());
      indexesBySender[run.thread()] = new int[columns.getLast().getRemainingCount()];
    }
    for (int sliceCount = SLICE_COUNT; sliceCount > 0; sliceCount--) {
      for (int run = 0; run < runs.size(); run++) {
        addSlice(columns.get(run), sliceCount, indexesBySender[runs.get(run).thread()]);
      }
    }
  }

  /** Adds the first of the {@code sliceCount} remaining slices of {@code column}. */
  private void addSlice(ColumnReader.PackedLongs column, int sliceCount, int[] numbers) {
    int from = numbers.length - column.getRemainingCount();
    int count = column.roundCount(column.getRemainingCount() / sliceCount);
    entries = LongArrays.grow(entries, count, 0);
    column.readValues(entries, count);
    numericIds.addEntries(entries, 0, count, true);
    for (int i = 0; i < count; i++) {
      numbers[from + i] = (int) entries[i];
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
