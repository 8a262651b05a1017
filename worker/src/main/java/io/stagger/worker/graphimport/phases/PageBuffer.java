package io.stagger.worker.graphimport.phases;

import io.stagger.formats.edge.EdgeBatch;
import io.stagger.worker.graphimport.pieces.EdgeRuns;
import io.stagger.worker.graphimport.pieces.IdPool;
import io.stagger.worker.graphimport.pieces.PageCodec;
import io.stagger.worker.graphimport.pieces.PieceWriter;
import io.stagger.worker.graphimport.pieces.TextIdPool;

/** Accumulates parsed rows as one page, which is small enough to stay in the CPU cache. */
final class PageBuffer {
  private static final int MAX_ROW_COUNT = 16 * EdgeBatch.CAPACITY;
  private static final int MAX_TEXT_BYTES = 1 << 19;

  final IdPool pool;
  final EdgeRuns runs;
  private final PageCodec codec;

  PageBuffer(boolean textIds, boolean weighted) {
    pool = IdPool.create(textIds);
    runs = new EdgeRuns(weighted, MAX_ROW_COUNT, MAX_ROW_COUNT);
    codec = new PageCodec(pool);
  }

  int getRowCount() {
    return Math.max(runs.runCount, runs.getEdgeCount());
  }

  int getTextBytes() {
    return pool instanceof TextIdPool text ? text.getTextBytes() : 0;
  }

  /** Returns the number of sources if their runs ascend, and otherwise 0 for an unknown number. */
  int countSortedSources() {
    return runs.isSortedBySource(pool) ? runs.runCount : 0;
  }

  boolean isFull() {
    return getRowCount() + EdgeBatch.CAPACITY > MAX_ROW_COUNT || getTextBytes() >= MAX_TEXT_BYTES;
  }

  /** Adds the rows of {@code batch} as edges. Overwrites its integer columns if ids are strings. */
  void addEdges(EdgeBatch batch) {
    internIds(batch, 2);
    appendEdges(batch.sources, batch.targets, batch.values, batch.count);
  }

  /** Adds the reverse of each row of {@code batch} that is no self-loop. Modifies the batch. */
  void addReversedEdges(EdgeBatch batch) {
    internIds(batch, 2);
    int count = 0;
    for (int row = 0; row < batch.count; row++) {
      batch.sources[count] = batch.sources[row];
      batch.targets[count] = batch.targets[row];
      batch.values[count] = batch.values[row];
      count += batch.sources[row] == batch.targets[row] ? 0 : 1;
    }
    appendEdges(batch.targets, batch.sources, batch.values, count);
  }

  /** Adds the rows of {@code batch}, which have one id, as runs without edges. */
  void addVertices(EdgeBatch batch) {
    internIds(batch, 1);
    System.arraycopy(batch.sources, 0, runs.sources, runs.runCount, batch.count);
    runs.runCount += batch.count;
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

  /** Writes the page, and empties this buffer. */
  PieceWriter drainPage(PieceWriter writer) {
    codec.writePage(runs, 0, runs.runCount, writer);
    runs.runCount = 0;
    if (pool instanceof TextIdPool text) {
      text.clearIds();
    }
    return writer;
  }

  private void internIds(EdgeBatch batch, int idsPerRow) {
    if (!(pool instanceof TextIdPool text)) {
      return;
    }
    int[] offsets = batch.textOffsets;
    for (int row = 0, source = -1; row < batch.count; row++) {
      int index = row * idsPerRow;
      if (source < 0
          || !text.matchesBytes(source, batch.text, offsets[index], offsets[index + 1])) {
        source = text.addId(batch.text, offsets[index], offsets[index + 1]);
      }
      batch.sources[row] = source;
      if (idsPerRow == 2) {
        batch.targets[row] = text.addId(batch.text, offsets[index + 1], offsets[index + 2]);
      }
    }
  }

  private void appendEdges(long[] sources, long[] targets, double[] weights, int count) {
    if (count == 0) {
      return;
    }
    int edgeCount = runs.getEdgeCount();
    System.arraycopy(targets, 0, runs.targets, edgeCount, count);
    if (runs.weighted) {
      System.arraycopy(weights, 0, runs.weights, edgeCount, count);
    }
    long[] runSources = runs.sources;
    int[] offsets = runs.offsets;
    int runCount = runs.runCount;
    long previousSource = runCount == 0 ? ~sources[0] : runSources[runCount - 1];
    for (int row = 0; row < count; row++) {
      long difference = sources[row] ^ previousSource;
      runCount += (int) ((difference | -difference) >>> 63);
      previousSource = sources[row];
      runSources[runCount - 1] = previousSource;
      offsets[runCount] = edgeCount + row + 1;
    }
    runs.runCount = runCount;
  }
}
