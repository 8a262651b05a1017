package io.stagger.worker.graphimport.layout;

import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;
import io.stagger.worker.graphimport.ids.IndexArrays;
import io.stagger.worker.graphimport.ids.PairOutbox;
import io.stagger.worker.graphimport.ids.SparseRows;
import io.stagger.worker.graphimport.rows.RowChunk;
import io.stagger.worker.runtime.shuffle.Packet;
import io.stagger.worker.runtime.shuffle.ShuffleThread;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The cost of each vertex in a round apart from its edges, in units of one local edge. It includes
 * the vertex's share of its partition's distinct remote targets, of which a partition inside a huge
 * site has several times as many as others.
 *
 * @param intervalBits the base-2 logarithm of the vertex count of an interval
 * @param workByInterval the cost of one vertex in each interval of global indexes
 * @param prefixSums the work, edges included, before the range of each thread, followed by the
 *     total
 */
record VertexWork(int intervalBits, int[] workByInterval, long[] prefixSums) {
  static final int MIN_VERTEX_WORK = 6;

  /**
   * One target in this many is sampled, with all its edges, which keeps distinct counts unbiased.
   */
  private static final int TARGET_STRIDE = 128;

  int getWork(int vertex) {
    return workByInterval[vertex >>> intervalBits];
  }

  /** Returns the work of the vertices from {@code from} inclusive to {@code to} exclusive. */
  private long sumWork(int from, int to) {
    long work = 0;
    for (int start = from; start < to; ) {
      int end = (int) Math.min(to, ((start >>> intervalBits) + 1L) << intervalBits);
      work += (long) (end - start) * getWork(start);
      start = end;
    }
    return work;
  }

  /** Counts remote targets for intervals about as large as the partitions will be. */
  static final class Estimator {
    private static final int MIN_INTERVAL_SIZE = 1024;

    private final IndexedGraph graph;
    private final VertexOrder order;
    private final ShuffleThread thread;
    private final int threadCount;
    private final int intervalBits;
    private final int intervalsPerThread;

    Estimator(IndexedGraph graph, int partitionCount) {
      this.graph = graph;
      order = graph.idOrder();
      thread = graph.getThread();
      threadCount = thread.getShuffle().getThreadCount();
      int vertexCount = graph.directory().getIdCount();
      long maxSize =
          Math.max(MIN_INTERVAL_SIZE, 3L * vertexCount / 2 / Math.max(2, partitionCount));
      intervalBits = Long.numberOfTrailingZeros(Long.highestOneBit(maxSize));
      intervalsPerThread = (vertexCount >>> intervalBits) / threadCount + 1;
    }

    /**
     * Estimates the work, given that of one remote target, and replaces the thread vertices of the
     * edges with global indexes in the same pass. This is a collective operation.
     */
    CompletableFuture<VertexWork> estimateWork(int remoteTargetWork) {
      return thread
          .computeAllToAll("renumber edges", this::sampleTargets)
          .thenCompose(packets ->
              thread.compute("count targets", () -> encodeWork(packets, remoteTargetWork)))
          .thenCompose(thread::allGather)
          .thenApply(this::decodeWork);
    }

    private List<Packet> sampleTargets() {
      PairOutbox outbox = new PairOutbox(threadCount);
      for (RowChunk chunk : graph.edges()) {
        IndexArrays.gatherValues(order.threadIndexes(), chunk.sources(), chunk.sources());
        IndexArrays.gatherValues(order.threadIndexes(), chunk.targets(), chunk.targets());
        sampleChunk(chunk, outbox);
      }
      return outbox.encodePackets();
    }

    private void sampleChunk(RowChunk chunk, PairOutbox outbox) {
      int[] targets = chunk.targets();
      for (int i = findSample(targets, 0); i < targets.length; i = findSample(targets, i + 1)) {
        int interval = chunk.findSource(i) >>> intervalBits;
        if (interval != targets[i] >>> intervalBits) {
          outbox.addPair(interval / intervalsPerThread, interval % intervalsPerThread, targets[i]);
        }
      }
    }

    private static int findSample(int[] targets, int from) {
      for (int i = from; i < targets.length; i++) {
        if ((HashCommon.mix(targets[i] + 1) & (TARGET_STRIDE - 1)) == 0) {
          return i;
        }
      }
      return targets.length;
    }

    private ByteBuffer encodeWork(List<Packet> packets, int remoteTargetWork) {
      SparseRows rows = SparseRows.decode(packets, intervalsPerThread);
      int[] offsets = rows.offsets();
      int[] work = new int[intervalsPerThread];
      for (int row = 0; row < intervalsPerThread; row++) {
        long targetCount =
            new IntOpenHashSet(rows.values(), offsets[row], offsets[row + 1] - offsets[row]).size();
        work[row] =
            MIN_VERTEX_WORK
                + (int) ((targetCount * TARGET_STRIDE * remoteTargetWork) >>> intervalBits);
      }
      return new ColumnWriter()
          .writeInts(work)
          .writeInt(order.rangeDegrees().length)
          .writeLong(sumDegrees(order.rangeDegrees()))
          .toBuffer();
    }

    private static long sumDegrees(int[] degrees) {
      long sum = 0;
      for (int degree : degrees) {
        sum += Integer.toUnsignedLong(degree);
      }
      return sum;
    }

    private VertexWork decodeWork(List<Packet> packets) {
      int[] work = new int[threadCount * intervalsPerThread];
      List<ColumnReader> readers = new ArrayList<>();
      for (Packet packet : packets) {
        readers.add(new ColumnReader(packet.content()));
        readers.getLast().readInts(work, packet.thread() * intervalsPerThread);
      }
      long[] sums = new long[threadCount + 1];
      VertexWork result = new VertexWork(intervalBits, work, sums);
      for (int source = 0, rangeStart = 0; source < threadCount; source++) {
        int rangeEnd = rangeStart + readers.get(source).readInt();
        sums[source + 1] =
            sums[source] + readers.get(source).readLong() + result.sumWork(rangeStart, rangeEnd);
        rangeStart = rangeEnd;
      }
      return result;
    }
  }
}
