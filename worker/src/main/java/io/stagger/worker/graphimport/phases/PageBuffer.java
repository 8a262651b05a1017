package io.stagger.worker.graphimport.phases;

import io.stagger.formats.edge.EdgeBatch;
import io.stagger.worker.graphimport.pieces.EdgeRuns;
import io.stagger.worker.graphimport.pieces.IdPool;
import io.stagger.worker.graphimport.pieces.PageCodec;
import io.stagger.worker.graphimport.pieces.PieceWriter;
import io.stagger.worker.graphimport.pieces.TextIdPool;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * Accumulates parsed rows as one page, which is small enough to stay in the CPU cache. Where a page
 * ends depends only on the rows, because a reader may divide them into other batches on a retry.
 */
final class PageBuffer {
  private static final int MAX_ROW_COUNT = 1 << 15;
  private static final int MAX_TEXT_BYTES = 1 << 19;

  final IdPool pool;
  final EdgeRuns runs;
  private final boolean hasEdges;
  private final PageCodec codec;

  /** The ids of a page without edges. No cut could divide the repeats of one id among tasks. */
  private final LongSet listedIds = new LongOpenHashSet();

  /**
   * Without {@code hasEdges}, each row has one id, and each distinct id becomes a run without
   * edges.
   */
  PageBuffer(boolean textIds, boolean weighted, boolean hasEdges) {
    this.hasEdges = hasEdges;
    pool = IdPool.create(textIds);
    runs = new EdgeRuns(weighted, MAX_ROW_COUNT, MAX_ROW_COUNT);
    codec = new PageCodec(pool);
  }

  int getRowCount() {
    return hasEdges ? runs.getEdgeCount() : runs.runCount;
  }

  int getTextBytes() {
    return pool instanceof TextIdPool text ? text.getTextBytes() : 0;
  }

  /** Returns the number of sources if their runs ascend, and otherwise 0 for an unknown number. */
  int countSortedSources() {
    return runs.isSortedBySource(pool) ? runs.runCount : 0;
  }

  boolean isFull() {
    return getRowCount() == MAX_ROW_COUNT || getTextBytes() >= MAX_TEXT_BYTES;
  }

  /**
   * Adds the rows of {@code batch} from {@code firstRow} until the page is full, and returns the
   * next row. Overwrites the batch's integer columns if ids are strings.
   */
  int addRows(EdgeBatch batch, int firstRow) {
    int endRow = Math.min(batch.count, firstRow + MAX_ROW_COUNT - getRowCount());
    if (pool instanceof TextIdPool text) {
      endRow = internIds(text, batch, firstRow, endRow);
    }
    if (hasEdges) {
      appendEdges(batch.sources, batch.targets, batch.values, firstRow, endRow);
    } else {
      for (int row = firstRow; row < endRow; row++) {
        if (listedIds.add(batch.sources[row])) {
          runs.sources[runs.runCount++] = batch.sources[row];
        }
      }
    }
    return endRow;
  }

  /** Replaces the edges by the reverse of each that is no self-loop. */
  void reverseEdges() {
    long[] sources = new long[runs.getEdgeCount()];
    int count = 0;
    for (int run = 0, edge = 0; run < runs.runCount; run++) {
      for (; edge != runs.offsets[run + 1]; edge++) {
        sources[count] = runs.targets[edge];
        runs.targets[count] = runs.sources[run];
        if (runs.weighted) {
          runs.weights[count] = runs.weights[edge];
        }
        count += sources[count] == runs.sources[run] ? 0 : 1;
      }
    }
    runs.runCount = 0;
    appendEdges(sources, runs.targets, runs.weights, 0, count);
  }

  /** Writes the smallest and the largest source. */
  PieceWriter writeBounds(PieceWriter writer) {
    long smallest = runs.sources[0];
    long largest = smallest;
    for (int run = 1; run < runs.runCount; run++) {
      long source = runs.sources[run];
      smallest = pool.compareIds(source, smallest) < 0 ? source : smallest;
      largest = pool.compareIds(source, largest) > 0 ? source : largest;
    }
    pool.writeIdArray(new long[] {smallest, largest}, writer);
    return writer;
  }

  /** Gives each edge a run of its own, unless the runs save much. */
  void splitShortRuns() {
    if (hasEdges && runs.runCount > runs.getEdgeCount() * 3 / 4) {
      runs.splitRuns();
    }
  }

  PieceWriter writePage(PieceWriter writer) {
    return codec.writePage(runs, 0, runs.runCount, writer);
  }

  void clearRows() {
    listedIds.clear();
    runs.runCount = 0;
    if (pool instanceof TextIdPool text) {
      text.clearIds();
    }
  }

  /** Returns the row at which the page's text is full, or {@code endRow}. */
  private int internIds(TextIdPool text, EdgeBatch batch, int firstRow, int endRow) {
    int[] offsets = batch.textOffsets;
    int row = firstRow;
    for (int source = -1; row < endRow && text.getTextBytes() < MAX_TEXT_BYTES; row++) {
      int index = hasEdges ? 2 * row : row;
      if (source < 0
          || !text.matchesBytes(source, batch.text, offsets[index], offsets[index + 1])) {
        source = text.addId(batch.text, offsets[index], offsets[index + 1]);
      }
      batch.sources[row] = source;
      if (hasEdges) {
        batch.targets[row] = text.addId(batch.text, offsets[index + 1], offsets[index + 2]);
      }
    }
    return row;
  }

  private void appendEdges(long[] sources, long[] targets, double[] weights, int from, int to) {
    if (from == to) {
      return;
    }
    int edgeCount = runs.getEdgeCount();
    System.arraycopy(targets, from, runs.targets, edgeCount, to - from);
    if (runs.weighted) {
      System.arraycopy(weights, from, runs.weights, edgeCount, to - from);
    }
    long[] runSources = runs.sources;
    int[] offsets = runs.offsets;
    int runCount = runs.runCount;
    runs.hasSingleEdges = false;
    long previousSource = runCount == 0 ? ~sources[from] : runSources[runCount - 1];
    for (int row = from; row < to; row++) {
      long difference = sources[row] ^ previousSource;
      runCount += (int) ((difference | -difference) >>> 63);
      previousSource = sources[row];
      runSources[runCount - 1] = previousSource;
      offsets[runCount] = ++edgeCount;
    }
    runs.runCount = runCount;
  }
}
