package io.stagger.worker.graphimport.layout;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;
import io.stagger.worker.runtime.shuffle.Packet;
import io.stagger.worker.runtime.shuffle.Shuffle;
import io.stagger.worker.runtime.shuffle.ShuffleThread;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Cuts a vertex order into ranges of equal work, from out-degrees and {@link VertexWork}. */
public final class RangeCutter {
  private static final int DEFAULT_PARTITIONS_PER_WORKER = 16;
  private static final int MIN_PARTITIONS_PER_THREAD = 4;
  private static final long MIN_PARTITION_WORK = 1 << 13;

  /** Keeps a partition below 2 million vertices, so that a local index fits in 21 bits. */
  static final long MAX_PARTITION_WORK = 1_900_000L * VertexWork.MIN_VERTEX_WORK;

  private final IndexedGraph graph;
  private final VertexOrder order;
  private final GraphOptions options;
  private final ShuffleThread thread;
  private long totalWork;
  private int shareCount;

  public RangeCutter(IndexedGraph graph, GraphOptions options) {
    this.graph = graph;
    order = graph.idOrder();
    this.options = options;
    thread = graph.getThread();
  }

  /** Computes the layout, and gives the edges global indexes. This is a collective operation. */
  public CompletableFuture<PartitionLayout> cutRanges() {
    int partitionCount = getTargetPartitionCount(thread.getShuffle(), options);
    return new VertexWork.Estimator(graph, partitionCount)
        .estimateWork(options.remoteTargetWork())
        .thenCompose(work -> thread.compute("cut ranges", () -> encodeCuts(work)))
        .thenCompose(thread::allGather)
        .thenCompose(cuts -> thread.compute("assign partitions", () -> createLayout(cuts)));
  }

  private long getWork(VertexWork vertexWork, int rangeIndex) {
    return Integer.toUnsignedLong(order.rangeDegrees()[rangeIndex])
        + vertexWork.getWork(order.rangeStart() + rangeIndex);
  }

  /** Returns the number of partitions of a graph that is neither very small nor very large. */
  public static int getTargetPartitionCount(Shuffle shuffle, GraphOptions options) {
    return options.partitionCount() > 0
        ? options.partitionCount()
        : getPartitionsPerThread(shuffle) * shuffle.getThreadCount();
  }

  private static int getPartitionsPerThread(Shuffle shuffle) {
    return Math.max(
        MIN_PARTITIONS_PER_THREAD,
        Math.ceilDiv(
            DEFAULT_PARTITIONS_PER_WORKER * shuffle.getWorkerCount(), shuffle.getThreadCount()));
  }

  static int chooseShareCount(Shuffle shuffle, GraphOptions options, long totalWork) {
    int minCount = (int) Math.ceilDiv(totalWork, MAX_PARTITION_WORK);
    if (options.partitionCount() > 0) {
      return Math.max(options.partitionCount(), minCount);
    }
    int threadCount = shuffle.getThreadCount();
    long maxCount = Math.ceilDiv(totalWork, MIN_PARTITION_WORK);
    if (maxCount < threadCount) {
      return (int) maxCount;
    }
    int perThread = Math.max(getPartitionsPerThread(shuffle), Math.ceilDiv(minCount, threadCount));
    return (int) Math.min(perThread, maxCount / threadCount) * threadCount;
  }

  /**
   * Ends a partition after each vertex that completes an equal share of the work. A vertex with
   * more work than a share completes several, and its partition then counts as that many.
   */
  private ByteBuffer encodeCuts(VertexWork vertexWork) {
    long[] workSums = vertexWork.prefixSums();
    totalWork = workSums[workSums.length - 1];
    shareCount = chooseShareCount(thread.getShuffle(), options, totalWork);
    IntArrayList endVertices = new IntArrayList();
    IntArrayList endShares = new IntArrayList();
    // One for each partition that ends in this range, and one for the rest of the range.
    LongArrayList itemCounts = new LongArrayList();
    long itemCount = 0;
    int[] degrees = order.rangeDegrees();
    long work = workSums[thread.getIndex()];
    long share = work * shareCount / totalWork;
    for (int i = 0; i < degrees.length; i++) {
      work += getWork(vertexWork, i);
      itemCount += 1 + Integer.toUnsignedLong(degrees[i]);
      if (work * shareCount >= (share + 1) * totalWork) {
        share = work * shareCount / totalWork;
        endVertices.add(order.rangeStart() + i + 1);
        endShares.add((int) share);
        itemCounts.add(itemCount);
        itemCount = 0;
      }
    }
    itemCounts.add(itemCount);
    return new ColumnWriter()
        .writeLong(graph.countEdges())
        .writeInt(estimateMedianSource())
        .writeInts(endVertices.toIntArray())
        .writeInts(endShares.toIntArray())
        .writeLongs(itemCounts.toLongArray())
        .toBuffer();
  }

  private int estimateMedianSource() {
    int[] sources =
        graph.edges().stream()
            .filter(chunk -> chunk.sources().length > 0)
            .mapToInt(chunk -> chunk.sources()[0])
            .sorted()
            .toArray();
    return sources.length == 0 ? PartitionAssigner.NO_SOURCE : sources[sources.length / 2];
  }

  private PartitionLayout createLayout(List<Packet> cuts) {
    long edgeCount = 0;
    int[] medianSources = new int[cuts.size()];
    IntArrayList firstVertices = IntArrayList.of(0);
    IntArrayList firstShares = IntArrayList.of(0);
    LongArrayList itemCounts = LongArrayList.of(0);
    for (Packet packet : cuts) {
      ColumnReader reader = new ColumnReader(packet.content());
      edgeCount += reader.readLong();
      medianSources[packet.thread()] = reader.readInt();
      firstVertices.addElements(firstVertices.size(), reader.readInts());
      firstShares.addElements(firstShares.size(), reader.readInts());
      long[] rangeItemCounts = reader.readLongs();
      rangeItemCounts[0] += itemCounts.popLong();
      itemCounts.addElements(itemCounts.size(), rangeItemCounts);
    }
    int vertexCount = graph.directory().getIdCount();
    if (itemCounts.longStream().sum() != vertexCount + edgeCount) {
      throw new StaggerException(ErrorCode.REFUSED, "the out-degree of a vertex overflows 32 bits");
    }

    return new PartitionLayout(
        options.createMetadata(firstVertices.toIntArray(), edgeCount),
        new PartitionAssigner(thread.getShuffle(), firstShares.toIntArray())
            .assignThreads(medianSources, vertexCount),
        itemCounts.subList(0, itemCounts.size() - 1).toLongArray());
  }
}
