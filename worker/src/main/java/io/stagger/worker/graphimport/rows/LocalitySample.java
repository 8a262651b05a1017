package io.stagger.worker.graphimport.rows;

import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;
import io.stagger.api.graph.VertexIds;
import io.stagger.worker.graphimport.ids.IdDictionary;
import io.stagger.worker.runtime.shuffle.Packet;
import io.stagger.worker.runtime.shuffle.ShuffleThread;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * Measures on a few of the parsed edges whether the order of the ids keeps linked vertices close.
 */
final class LocalitySample {
  /** An edge is short if it spans less than the number of sampled ids divided by this. */
  private static final int SHORT_EDGE_DIVISOR = 64;

  private static final int ROW_STRIDE = 509;
  private static final int TOTAL_EDGE_COUNT = 2048;

  /** The source and the target of each sampled edge. */
  private final List<VertexIds> endpoints = new ArrayList<>();

  private final ShuffleThread thread;
  private final boolean textIds;
  private final int capacity;
  private final SplittableRandom random;
  private long candidateCount;

  LocalitySample(ShuffleThread thread, boolean textIds) {
    this.thread = thread;
    this.textIds = textIds;
    capacity = Math.ceilDiv(TOTAL_EDGE_COUNT, thread.getShuffle().getThreadCount());
    random = new SplittableRandom(thread.getIndex());
  }

  /** Offers some of {@code rows} to a reservoir sample. */
  void addRows(RowBatch rows) {
    for (int row = 0; row < rows.targetCount(); row += ROW_STRIDE) {
      long edge = random.nextLong(++candidateCount);
      if (edge < capacity) {
        if (candidateCount > capacity) {
          endpoints.subList(2 * (int) edge, 2 * (int) edge + 2).clear();
        }
        int run = RowChunk.findRun(rows.runEnds(), row);
        endpoints.add(rows.sources().copyRange(run, run + 1));
        endpoints.add(rows.targets().copyRange(row, row + 1));
      }
    }
  }

  /** Returns the share of short edges in the graph. This is one collective operation. */
  CompletableFuture<Double> measureLocality() {
    ColumnWriter writer = new ColumnWriter().writeLong(candidateCount);
    if (candidateCount > 0) {
      writer.writeIds(VertexIds.concatenate(endpoints));
    }
    // On a compute thread, this would wait behind indexing.
    return thread.allGather(writer.toBuffer()).thenApply(this::countShortEdges);
  }

  private double countShortEdges(List<Packet> samples) {
    IdDictionary dictionary = IdDictionary.create(textIds);
    long[] weights = new long[samples.size()];
    int[][] indexes = new int[samples.size()][0];
    for (Packet sample : samples) {
      ColumnReader reader = new ColumnReader(sample.content());
      weights[sample.thread()] = reader.readLong();
      if (weights[sample.thread()] > 0) {
        indexes[sample.thread()] = dictionary.addIds(reader.readIds());
      }
    }
    int maxSpan = Math.max(1, dictionary.sortIds().getCount() / SHORT_EDGE_DIVISOR);
    double shortWeight = 0;
    for (int source = 0; source < indexes.length; source++) {
      int[] ends = indexes[source];
      for (int i = 0; i < ends.length; i += 2) {
        shortWeight +=
            Math.abs(ends[i] - ends[i + 1]) <= maxSpan ? 2.0 * weights[source] / ends.length : 0;
      }
    }
    return shortWeight / Math.max(1, Arrays.stream(weights).sum());
  }
}
