package io.stagger.worker.graphimport.layout;

import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;
import io.stagger.api.graph.GraphPartition;
import io.stagger.worker.graphimport.ids.IndexArrays;
import io.stagger.worker.graphimport.ids.RangeLookup;
import io.stagger.worker.runtime.shuffle.Packet;
import io.stagger.worker.runtime.shuffle.ShuffleThread;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Moves a value for each vertex from the owner of its id to the thread that stores it. */
public record ValueShuffle(ShuffleThread thread, ThreadPartitions graph) {
  /** Returns the values of each of this thread's partitions. This is a collective operation. */
  public CompletableFuture<Map<Integer, double[]>> moveValues(double[] ownedValues) {
    return thread.computeAfter(
        thread.computeAllToAll("send values", () -> encodeValues(ownedValues)),
        "receive values",
        this::decodeValues);
  }

  private List<Packet> encodeValues(double[] ownedValues) {
    int[] threads = createLookup().findRanges(graph.ownedIndexes());
    IndexArrays.gatherValues(graph.layout().ownerThreads(), threads, threads);
    int[] ends = new int[thread.getShuffle().getThreadCount()];
    int[] order = IndexArrays.sortByGroup(threads, ends);
    int[] indexes = IndexArrays.gatherValues(graph.ownedIndexes(), order, threads);
    double[] values = new double[order.length];
    Arrays.setAll(values, i -> ownedValues[order[i]]);
    ColumnWriter writer = new ColumnWriter();
    List<Packet> packets = new ArrayList<>();
    for (int target = 0, start = 0; target < ends.length; start = ends[target++]) {
      if (start < ends[target]) {
        writer.writePackedInts(indexes, start, ends[target]);
        writer.writeDoubles(Arrays.copyOfRange(values, start, ends[target]));
        packets.add(new Packet(target, writer.drainBuffer()));
      }
    }
    return packets;
  }

  private Map<Integer, double[]> decodeValues(List<Packet> packets) {
    Int2ObjectMap<double[]> valuesByPartition = new Int2ObjectOpenHashMap<>();
    for (GraphPartition partition : graph.partitions()) {
      valuesByPartition.put(partition.index(), new double[partition.getVertexCount()]);
    }
    RangeLookup lookup = createLookup();
    int[] firstVertices = graph.layout().metadata().firstVertices();
    for (Packet packet : packets) {
      ColumnReader reader = new ColumnReader(packet.content());
      int[] indexes = reader.readPackedInts();
      double[] values = reader.readDoubles();
      for (int i = 0; i < indexes.length; i++) {
        int partition = lookup.findRange(indexes[i]);
        valuesByPartition.get(partition)[indexes[i] - firstVertices[partition]] = values[i];
      }
    }
    return valuesByPartition;
  }

  private RangeLookup createLookup() {
    return new RangeLookup(graph.layout().metadata().firstVertices());
  }
}
