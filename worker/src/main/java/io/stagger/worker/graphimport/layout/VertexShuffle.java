package io.stagger.worker.graphimport.layout;

import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;
import io.stagger.api.graph.GraphPartition;
import io.stagger.worker.graphimport.ids.IdDirectory;
import io.stagger.worker.graphimport.ids.IndexArrays;
import io.stagger.worker.graphimport.ids.RadixSorter;
import io.stagger.worker.graphimport.ids.Subscription;
import io.stagger.worker.graphimport.rows.RowChunk;
import io.stagger.worker.runtime.shuffle.Packet;
import io.stagger.worker.runtime.shuffle.ShuffleThread;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Builds partitions in the order of {@link VertexKeys}. Each vertex moves with its out-edges to the
 * thread of its key, which sorts, numbers and cuts its range. Targets get their final indexes only
 * after that move, when a thread has far fewer distinct ones.
 */
public final class VertexShuffle {
  /**
   * The vertices of this thread's range.
   *
   * @param order the indexes of {@code rows} by ascending key
   * @param replies give each sender the positions of its vertices in {@code order}
   */
  private record SortedRange(VertexRows rows, int[] order, List<Packet> replies, ByteBuffer cuts) {}

  private final IdDirectory directory;
  private final ShuffleThread thread;
  private final GraphOptions options;

  /** The owned vertices by the thread that they were sent to, and the end of each thread there. */
  private int[] sentVertices = IntArrays.EMPTY_ARRAY;

  private final int[] sentEnds;

  /** The first final index of each thread. */
  private final int[] rangeStarts;

  private int shareCount;
  private int[] ownedIndexes = IntArrays.EMPTY_ARRAY;

  public VertexShuffle(IdDirectory directory, GraphOptions options) {
    this.directory = directory;
    this.options = options;
    thread = directory.thread();
    sentEnds = new int[thread.getShuffle().getThreadCount()];
    rangeStarts = new int[sentEnds.length];
  }

  /** This is a collective operation. */
  public CompletableFuture<ThreadPartitions> buildPartitions(VertexKeys vertices) {
    thread.reportProgress(0.8);
    CompletableFuture<List<Packet>> received =
        KeyRanges.chooseRanges(vertices, options)
            .thenCompose(ranges ->
                thread.computeAllToAll("send vertices", () -> encodeVertices(vertices, ranges)));
    return thread
        .computeAfter(received, "sort vertices", this::sortRange)
        .thenCompose(this::resolveTargets);
  }

  private List<Packet> encodeVertices(VertexKeys vertices, KeyRanges ranges) {
    shareCount = ranges.shareCounts()[thread.getIndex()];
    sentVertices = IndexArrays.sortByGroup(ranges.findThreads(vertices), sentEnds);
    OwnedEdges edges = vertices.edges();
    VertexRows rows =
        new VertexRows(
            vertices.keys(),
            directory.ownedIds(),
            edges.offsets(),
            edges.targets(),
            edges.weights());
    ColumnWriter writer = new ColumnWriter();
    List<Packet> packets = new ArrayList<>();
    for (int target = 0, start = 0; target < sentEnds.length; start = sentEnds[target++]) {
      if (start < sentEnds[target]) {
        int[] selected = Arrays.copyOfRange(sentVertices, start, sentEnds[target]);
        packets.add(new Packet(target, rows.selectRows(selected).encode(writer)));
      }
    }
    return packets;
  }

  private SortedRange sortRange(List<Packet> packets) {
    VertexRows rows = VertexRows.decode(packets, options);
    int[] order = sortByKey(rows.keys());
    int[] positions = new int[order.length];
    for (int i = 0; i < order.length; i++) {
      positions[order[i]] = i;
    }
    ColumnWriter writer = new ColumnWriter();
    List<Packet> replies = new ArrayList<>();
    int from = 0;
    for (Packet packet : packets) {
      int to = from + VertexRows.countVertices(packet);
      replies.add(
          new Packet(packet.thread(), writer.writePackedInts(positions, from, to).drainBuffer()));
      from = to;
    }
    return new SortedRange(rows, order, replies, encodeCuts(rows, order));
  }

  private static int[] sortByKey(int[] vertexKeys) {
    RadixSorter sorter = new RadixSorter(VertexKeys.KEY_BITS);
    long[] keys = sorter.reserveKeys(vertexKeys.length);
    for (int vertex = 0; vertex < vertexKeys.length; vertex++) {
      keys[vertex] = ((long) vertexKeys[vertex] << Integer.SIZE) | vertex;
    }
    return IndexArrays.copyLowHalves(sorter.sortKeys(vertexKeys.length), vertexKeys.length);
  }

  /** Ends a partition after each vertex that completes an equal share of the range's work. */
  private ByteBuffer encodeCuts(VertexRows rows, int[] order) {
    long totalWork = rows.targets().length + (long) VertexWork.MIN_VERTEX_WORK * order.length;
    long count = Math.max(shareCount, Math.ceilDiv(totalWork, RangeCutter.MAX_PARTITION_WORK));
    IntArrayList endVertices = new IntArrayList();
    long work = 0;
    long share = 0;
    for (int i = 0; i < order.length; i++) {
      work += VertexWork.MIN_VERTEX_WORK + rows.getDegree(order[i]);
      if (work * count >= (share + 1) * totalWork) {
        share = work * count / totalWork;
        endVertices.add(i + 1);
      }
    }
    return new ColumnWriter()
        .writeInt(rows.targets().length)
        .writeInts(endVertices.toIntArray())
        .toBuffer();
  }

  private CompletableFuture<ThreadPartitions> resolveTargets(SortedRange range) {
    thread.reportProgress(0.9);
    thread.fuseNextOperations(3);
    CompletableFuture<PartitionLayout> layout =
        thread.allGather(range.cuts).thenApply(this::createLayout);
    CompletableFuture<List<Packet>> replies = thread.allToAll(range.replies);
    CompletableFuture<int[]> finalIndexes =
        Subscription.subscribe(thread, directory.firstIndexes(), range.rows.targets())
            .thenCombine(
                CompletableFuture.allOf(layout, replies), (subscription, _) -> subscription)
            .thenCompose(
                subscription -> subscription.pullValues(() -> decodeIndexes(replies.join())));
    return thread.computeAfter(
        finalIndexes, "build", indexes -> buildRange(range, layout.join(), indexes));
  }

  private PartitionLayout createLayout(List<Packet> cuts) {
    long edgeCount = 0;
    IntArrayList firstVertices = IntArrayList.of(0);
    IntArrayList ownerThreads = new IntArrayList();
    for (Packet packet : cuts) {
      ColumnReader reader = new ColumnReader(packet.content());
      edgeCount += reader.readInt();
      rangeStarts[packet.thread()] = firstVertices.topInt();
      for (int endVertex : reader.readInts()) {
        firstVertices.add(rangeStarts[packet.thread()] + endVertex);
        ownerThreads.add(packet.thread());
      }
    }
    return new PartitionLayout(
        options.createMetadata(firstVertices.toIntArray(), edgeCount),
        ownerThreads.toIntArray(),
        LongArrays.EMPTY_ARRAY);
  }

  /** Returns the final index of each owned vertex. */
  private int[] decodeIndexes(List<Packet> replies) {
    ownedIndexes = new int[sentVertices.length];
    for (Packet reply : replies) {
      int[] positions = new ColumnReader(reply.content()).readPackedInts();
      IndexArrays.addOffset(positions, 0, positions.length, rangeStarts[reply.thread()]);
      IndexArrays.storeValues(
          positions, sentVertices, sentEnds[reply.thread()] - positions.length, ownedIndexes);
    }
    return ownedIndexes;
  }

  private ThreadPartitions buildRange(
      SortedRange range, PartitionLayout layout, int[] finalIndexes) {
    PartitionBuilder builder = new PartitionBuilder(layout.metadata());
    int[] firstVertices = layout.metadata().firstVertices();
    int rangeStart = rangeStarts[thread.getIndex()];
    List<GraphPartition> partitions = new ArrayList<>();
    for (int partition : layout.listPartitions(thread.getIndex())) {
      int firstVertex = firstVertices[partition];
      VertexRows rows =
          range.rows.selectRows(
              Arrays.copyOfRange(
                  range.order,
                  firstVertex - rangeStart,
                  firstVertices[partition + 1] - rangeStart));
      partitions.add(
          builder.buildPartition(
              partition, List.of(createFragment(partition, firstVertex, rows, finalIndexes))));
    }
    return new ThreadPartitions(layout, partitions, ownedIndexes);
  }

  private static PartitionFragment createFragment(
      int partition, int firstVertex, VertexRows rows, int[] finalIndexes) {
    int[] vertices = IndexArrays.fillAscending(new int[rows.keys().length], firstVertex);
    int[] sources = new int[rows.targets().length];
    for (int i = 0; i < vertices.length; i++) {
      Arrays.fill(sources, rows.offsets()[i], rows.offsets()[i + 1], vertices[i]);
    }
    int[] targets = IndexArrays.gatherValues(finalIndexes, rows.targets(), rows.targets());
    return new PartitionFragment(
        partition, vertices, rows.ids(), List.of(new RowChunk(sources, targets, rows.weights())));
  }
}
