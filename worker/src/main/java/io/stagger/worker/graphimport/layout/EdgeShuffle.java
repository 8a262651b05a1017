package io.stagger.worker.graphimport.layout;

import io.stagger.api.graph.GraphPartition;
import io.stagger.worker.graphimport.exchange.Lane;
import io.stagger.worker.graphimport.exchange.LaneGroup;
import io.stagger.worker.graphimport.exchange.Packet;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;

/**
 * Moves edges and ids to the lanes that own their partitions, and builds the partitions. All lanes
 * of a member share one instance, through which they pass fragments without encoding them.
 */
public final class EdgeShuffle {
  /** By partition and then by source lane, so that the order of edges does not depend on timing. */
  private final SortedMap<Long, Supplier<PartitionFragment>> inbox = new ConcurrentSkipListMap<>();

  /** Returns the partitions of the graph's lane. This is a collective operation. */
  public CompletableFuture<List<GraphPartition>> buildPartitions(
      IndexedGraph graph, VertexOrder order, PartitionLayout layout) {
    Lane lane = graph.getLane();

    return lane.computeAllToAll(
            "split edges",
            () ->
                routeFragments(lane, layout, new GraphSplitter(graph, order, layout).splitGraph()))
        .thenCompose(
            packets -> lane.compute("build", () -> buildOwnedPartitions(lane, layout, packets)));
  }

  private List<Packet> routeFragments(
      Lane lane, PartitionLayout layout, List<PartitionFragment> fragments) {
    LaneGroup group = lane.getGroup();
    List<Packet> packets = new ArrayList<>();
    while (!fragments.isEmpty()) {
      PartitionFragment fragment = fragments.removeLast();
      int ownerLane = layout.ownerLanes()[fragment.partition()];
      if (group.getMember(ownerLane) == group.getMemberIndex()) {
        inbox.put(createKey(fragment.partition(), lane.getIndex()), () -> fragment);
      } else {
        packets.add(new Packet(ownerLane, fragment.encode()));
      }
    }
    return packets;
  }

  private List<GraphPartition> buildOwnedPartitions(
      Lane lane, PartitionLayout layout, List<Packet> packets) {
    for (Packet packet : packets) {
      long key = createKey(PartitionFragment.decodePartitionIndex(packet.content()), packet.lane());
      inbox.put(key, () -> PartitionFragment.decode(packet.content()));
    }
    List<GraphPartition> partitions = new ArrayList<>();
    PartitionBuilder builder = new PartitionBuilder(layout.metadata());
    for (int partition : layout.listPartitions(lane.getIndex())) {
      var entries = inbox.subMap(createKey(partition, 0), createKey(partition + 1, 0));
      List<PartitionFragment> fragments = entries.values().stream().map(Supplier::get).toList();
      entries.clear();
      partitions.add(builder.buildPartition(partition, fragments));
    }
    return partitions;
  }

  private static long createKey(int partition, int sourceLane) {
    return ((long) partition << Integer.SIZE) | sourceLane;
  }
}
