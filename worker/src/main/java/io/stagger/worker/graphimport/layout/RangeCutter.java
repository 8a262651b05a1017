package io.stagger.worker.graphimport.layout;

import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;
import io.stagger.worker.graphimport.exchange.Lane;
import io.stagger.worker.graphimport.exchange.LaneGroup;
import io.stagger.worker.graphimport.exchange.Packet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Cuts a vertex order into ranges of equal work, from the exact out-degrees. */
public final class RangeCutter {
  /** The cost of a vertex in a sweep, in edges. */
  private static final int VERTEX_WORK = 4;

  private static final int PARTITIONS_PER_MEMBER = 16;
  private static final int MIN_PARTITIONS_PER_LANE = 4;
  private static final long MIN_PARTITION_WORK = 1 << 13;

  /** Keeps a partition below 2 million vertices, so that a local index fits in 21 bits. */
  private static final long MAX_PARTITION_WORK = 1_900_000L * VERTEX_WORK;

  private final IndexedGraph graph;
  private final VertexOrder order;
  private final GraphOptions options;
  private final Lane lane;
  private long totalWork;
  private int shareCount;

  public RangeCutter(IndexedGraph graph, VertexOrder order, GraphOptions options) {
    this.graph = graph;
    this.order = order;
    this.options = options;
    lane = graph.getLane();
  }

  /** Computes the layout. This is a collective operation. */
  public CompletableFuture<PartitionLayout> cutRanges() {
    return lane.compute("sum work", this::sumWork)
        .thenCompose(lane::computePrefixSums)
        .thenCompose(workSums -> lane.compute("cut ranges", () -> encodeCuts(workSums)))
        .thenCompose(lane::allGather)
        .thenCompose(cuts -> lane.compute("place partitions", () -> createLayout(cuts)));
  }

  private long sumWork() {
    long work = 0;
    for (int degree : order.rangeDegrees()) {
      work += Integer.toUnsignedLong(degree) + VERTEX_WORK;
    }
    return work;
  }

  private int chooseShareCount() {
    if (options.partitionCount() > 0) {
      return (int) Math.max(options.partitionCount(), Math.ceilDiv(totalWork, MAX_PARTITION_WORK));
    }
    LaneGroup group = lane.getGroup();
    int laneCount = group.getLaneCount();
    long maxCount = Math.ceilDiv(totalWork, MIN_PARTITION_WORK);
    if (maxCount < laneCount) {
      return (int) maxCount;
    }
    long perLane = Math.ceilDiv(PARTITIONS_PER_MEMBER * group.getMemberCount(), laneCount);
    perLane = Math.max(perLane, MIN_PARTITIONS_PER_LANE);
    perLane = Math.max(perLane, Math.ceilDiv(totalWork, MAX_PARTITION_WORK * laneCount));
    return (int) Math.min(perLane, maxCount / laneCount) * laneCount;
  }

  /**
   * Ends a partition after each vertex that completes an equal share of the work. A vertex heavier
   * than a share completes several, and its partition then counts as that many.
   */
  private ByteBuffer encodeCuts(long[] workSums) {
    totalWork = workSums[workSums.length - 1];
    shareCount = chooseShareCount();
    IntArrayList endVertices = new IntArrayList();
    IntArrayList endShares = new IntArrayList();
    int[] degrees = order.rangeDegrees();
    long work = workSums[lane.getIndex()];
    long share = work * shareCount / totalWork;
    for (int i = 0; i < degrees.length; i++) {
      work += Integer.toUnsignedLong(degrees[i]) + VERTEX_WORK;
      if (work * shareCount >= (share + 1) * totalWork) {
        share = work * shareCount / totalWork;
        endVertices.add(order.rangeStart() + i + 1);
        endShares.add((int) share);
      }
    }
    return new ColumnWriter()
        .writeInt(estimateMedianSource())
        .writeInts(endVertices.toIntArray())
        .writeInts(endShares.toIntArray())
        .toBuffer();
  }

  private int estimateMedianSource() {
    int[] sources =
        graph.edges().stream()
            .filter(chunk -> chunk.sources().length > 0)
            .mapToInt(chunk -> order.laneIndexes()[chunk.sources()[0]])
            .sorted()
            .toArray();
    return sources.length == 0 ? PartitionAssigner.NO_SOURCE : sources[sources.length / 2];
  }

  private PartitionLayout createLayout(List<Packet> cuts) {
    int[] medianSources = new int[cuts.size()];
    IntArrayList firstVertices = IntArrayList.of(0);
    IntArrayList firstShares = IntArrayList.of(0);
    for (Packet packet : cuts) {
      ColumnReader reader = new ColumnReader(packet.content());
      medianSources[packet.lane()] = reader.readInt();
      firstVertices.addElements(firstVertices.size(), reader.readInts());
      firstShares.addElements(firstShares.size(), reader.readInts());
    }
    int vertexCount = graph.directory().getIdCount();
    long edgeCount = totalWork - (long) VERTEX_WORK * vertexCount;
    return new PartitionLayout(
        options.createMetadata(firstVertices.toIntArray(), edgeCount),
        new PartitionAssigner(lane.getGroup(), firstShares.toIntArray())
            .assignLanes(medianSources, vertexCount));
  }
}
