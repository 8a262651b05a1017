package io.stagger.worker.graphimport.layout;

import io.stagger.api.graph.ColumnWriter;
import io.stagger.api.graph.GraphPartition;
import io.stagger.worker.runtime.shuffle.Packet;
import io.stagger.worker.runtime.shuffle.Shuffle;
import io.stagger.worker.runtime.shuffle.ShuffleThread;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;

/**
 * Moves edges and ids to the workers that own their partitions. The layout gives the size of each
 * partition, so it is built as soon as its own fragments have arrived, on any thread. All threads
 * of a worker share one instance, through which they pass fragments without encoding them.
 */
public final class EdgeShuffle {
  private record RoutedFragments(List<PartitionFragment> local, List<Packet> remote) {}

  /** Confined to the event loop. */
  private static final class PendingPartition {
    /** Sorted, so that the order of edges does not depend on timing. */
    final SortedMap<Integer, Supplier<PartitionFragment>> fragmentsBySourceThread = new TreeMap<>();

    final CompletableFuture<GraphPartition> result = new CompletableFuture<>();
    long receivedItemCount;
  }

  private final Map<Integer, PendingPartition> partitions = new HashMap<>();
  private final Queue<PartitionBuilder> idleBuilders = new ConcurrentLinkedQueue<>();
  private int finishedThreadCount;

  /** Returns the partitions of the graph's thread. This is a collective operation. */
  public CompletableFuture<List<GraphPartition>> buildPartitions(
      IndexedGraph graph, PartitionLayout layout) {
    ShuffleThread thread = graph.getThread();
    CompletableFuture<List<Packet>> packets =
        thread
            .compute("split edges", () -> routeFragments(graph, layout))
            .thenApply(routed -> {
              for (PartitionFragment fragment : routed.local()) {
                addFragment(
                    thread, layout, thread.getIndex(), fragment.getHeader(), () -> fragment);
              }
              return routed.remote();
            });
    thread.streamAllToAll(
        packets,
        packet ->
            addFragment(
                thread,
                layout,
                packet.thread(),
                PartitionFragment.decodeHeader(packet.content()),
                () -> PartitionFragment.decode(packet.content())));
    return awaitPartitions(thread, layout);
  }

  private CompletableFuture<List<GraphPartition>> awaitPartitions(
      ShuffleThread thread, PartitionLayout layout) {
    List<CompletableFuture<GraphPartition>> results =
        Arrays.stream(layout.listPartitions(thread.getIndex()))
            .mapToObj(partition -> getPending(partition).result)
            .toList();
    return CompletableFuture.allOf(results.toArray(CompletableFuture[]::new))
        .thenApply(_ -> {
          if (++finishedThreadCount == thread.getShuffle().getLocalThreads().size()) {
            idleBuilders.clear();
            partitions.clear();
          }
          return results.stream().map(CompletableFuture::join).toList();
        });
  }

  private PendingPartition getPending(int partition) {
    return partitions.computeIfAbsent(partition, _ -> new PendingPartition());
  }

  private static RoutedFragments routeFragments(IndexedGraph graph, PartitionLayout layout) {
    Shuffle shuffle = graph.getThread().getShuffle();
    List<PartitionFragment> fragments = new GraphSplitter(graph, layout).splitGraph();
    RoutedFragments routed = new RoutedFragments(new ArrayList<>(), new ArrayList<>());
    ColumnWriter writer = new ColumnWriter();
    while (!fragments.isEmpty()) {
      PartitionFragment fragment = fragments.removeLast();
      int ownerThread = layout.ownerThreads()[fragment.partition()];
      if (shuffle.getWorker(ownerThread) == shuffle.getWorkerIndex()) {
        routed.local().add(fragment);
      } else {
        routed.remote().add(new Packet(ownerThread, fragment.encode(writer)));
      }
    }
    return routed;
  }

  private void addFragment(
      ShuffleThread thread,
      PartitionLayout layout,
      int sourceThread,
      PartitionFragment.Header header,
      Supplier<PartitionFragment> fragment) {
    int partition = header.partition();
    PendingPartition pending = getPending(partition);
    pending.fragmentsBySourceThread.put(sourceThread, fragment);
    pending.receivedItemCount += header.itemCount();

    if (pending.receivedItemCount == layout.itemCounts()[partition]) {
      var fragments = new ArrayList<>(pending.fragmentsBySourceThread.values());
      pending.fragmentsBySourceThread.clear();
      thread.failJobOnError(
          thread
              .compute("build", () -> buildPartition(layout, partition, fragments))
              .thenAccept(pending.result::complete));
    }
  }

  private GraphPartition buildPartition(
      PartitionLayout layout, int partition, List<Supplier<PartitionFragment>> suppliers) {
    List<PartitionFragment> fragments = suppliers.stream().map(Supplier::get).toList();
    suppliers.clear();
    PartitionBuilder builder =
        Objects.requireNonNullElseGet(
            idleBuilders.poll(), () -> new PartitionBuilder(layout.metadata()));
    GraphPartition result = builder.buildPartition(partition, fragments);
    idleBuilders.add(builder);
    return result;
  }
}
