package io.stagger.worker.graphimport.clustering;

import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;
import io.stagger.api.graph.VertexIds;
import io.stagger.worker.graphimport.ids.IdRange;
import io.stagger.worker.graphimport.ids.IndexArrays;
import io.stagger.worker.graphimport.layout.IndexedGraph;
import io.stagger.worker.graphimport.layout.VertexOrder;
import io.stagger.worker.runtime.shuffle.Packet;
import io.stagger.worker.runtime.shuffle.ShuffleThread;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Orders the vertices by a key each, with one sample sort. Keys may repeat. */
final class KeySorter {
  /** {@code replies} give each sender the indexes of its vertices in this sorted range. */
  private record SortedRange(int[] outDegrees, List<Packet> replies) {}

  private final IndexedGraph graph;
  private final ShuffleThread thread;

  /** The owned vertices by ascending key. */
  private final int[] order;

  private final VertexIds.Numeric sortedKeys;

  /** Sorts the {@code keys} of the owned vertices. Call it on a compute thread. */
  KeySorter(IndexedGraph graph, long[] keys) {
    this.graph = graph;
    thread = graph.getThread();
    order = computeOrder(keys, keys.length);
    sortedKeys = new VertexIds.Numeric(keys).selectIds(order);
  }

  private static int[] computeOrder(long[] keys, int count) {
    int[] order = IndexArrays.fillAscending(new int[count], 0);
    LongArrays.radixSortIndirect(order, keys, 0, count, true);
    return order;
  }

  /** This is a collective operation. */
  CompletableFuture<VertexOrder> orderVertices() {
    return IdRange.findRunStarts(thread, sortedKeys)
        .thenCompose(runStarts ->
            thread
                .computeAfter(
                    thread.computeAllToAll("route keys", () -> encodeRuns(runStarts)),
                    "sort keys",
                    KeySorter::sortRange)
                .thenCompose(range -> returnIndexes(range, runStarts)));
  }

  private List<Packet> encodeRuns(int[] runStarts) {
    int[] outDegrees =
        IndexArrays.gatherValues(graph.idOrder().rangeDegrees(), order, new int[order.length]);
    ColumnWriter writer = new ColumnWriter();
    List<Packet> packets = new ArrayList<>();
    for (int owner = 0; owner < runStarts.length - 1; owner++) {
      int from = runStarts[owner];
      int to = runStarts[owner + 1];
      if (from < to) {
        writer
            .writePackedLongs(sortedKeys.values(), from, to)
            .writePackedInts(outDegrees, from, to);
        packets.add(new Packet(owner, writer.drainBuffer()));
      }
    }
    return packets;
  }

  private static SortedRange sortRange(List<Packet> runs) {
    LongArrayList keys = new LongArrayList();
    IntArrayList outDegrees = new IntArrayList();
    IntArrayList starts = IntArrayList.of(0);
    for (Packet run : runs) {
      ColumnReader reader = new ColumnReader(run.content());
      keys.addElements(keys.size(), reader.readPackedLongs());
      outDegrees.addElements(outDegrees.size(), reader.readPackedInts());
      starts.add(keys.size());
    }
    int[] order = computeOrder(keys.elements(), keys.size());
    int[] indexes = new int[order.length];
    for (int i = 0; i < order.length; i++) {
      indexes[order[i]] = i;
    }
    ColumnWriter writer = new ColumnWriter();
    List<Packet> replies = new ArrayList<>();
    for (int run = 0; run < runs.size(); run++) {
      writer.writePackedInts(indexes, starts.getInt(run), starts.getInt(run + 1));
      replies.add(new Packet(runs.get(run).thread(), writer.drainBuffer()));
    }
    return new SortedRange(IndexArrays.gatherValues(outDegrees.elements(), order, order), replies);
  }

  private CompletableFuture<VertexOrder> returnIndexes(SortedRange range, int[] runStarts) {
    thread.fuseNextOperations(2);
    CompletableFuture<long[]> rangeStarts = thread.computePrefixSums(range.outDegrees.length);
    return thread
        .computeAfter(
            thread.allToAll(range.replies).thenCombine(rangeStarts, (replies, _) -> replies),
            "number vertices",
            replies -> decodeIndexes(replies, runStarts, rangeStarts.join()))
        .thenCompose(ownedIndexes ->
            graph
                .directory()
                .subscription()
                .pullValues(() -> ownedIndexes)
                .thenApply(threadIndexes ->
                    new VertexOrder(
                        threadIndexes,
                        ownedIndexes,
                        (int) rangeStarts.join()[thread.getIndex()],
                        range.outDegrees)));
  }

  private int[] decodeIndexes(List<Packet> replies, int[] runStarts, long[] rangeStarts) {
    int[] ownedIndexes = new int[order.length];
    for (Packet reply : replies) {
      int position = runStarts[reply.thread()];
      int rangeStart = (int) rangeStarts[reply.thread()];
      for (int index : new ColumnReader(reply.content()).readPackedInts()) {
        ownedIndexes[order[position++]] = rangeStart + index;
      }
    }
    return ownedIndexes;
  }
}
