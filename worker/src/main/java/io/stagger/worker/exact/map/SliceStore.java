package io.stagger.worker.exact.map;

import io.stagger.api.points.PointPartition;
import io.stagger.worker.pointimport.PointLayout;
import io.stagger.worker.runtime.OwnershipTable;
import io.stagger.worker.runtime.PartitionLoader;
import io.stagger.worker.runtime.Topology;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The slices of the partitions that this worker holds, whether it owns them or not. */
public final class SliceStore<M> {
  /** The share of each partition that a holder keeps ready to take from its owner. */
  private static final int STANDBY_PERCENT = 25;

  /** Bounds the caches of other homes' slices that it does not own, relative to its home slices. */
  private static final int MAX_STALE_CACHE_PERCENT = 40;

  /** Keeps the cost of a scan for new replicas constant as the cluster grows. */
  private static final int SCANNED_PARTITION_COUNT = 128;

  private final Topology topology;
  private final OwnershipTable ownership;
  private final SliceLayout layout;
  private final PartitionLoader<MemorySegment> loader;
  private final PointLayout points;
  private final Map<Integer, Slice<M>> slices = new TreeMap<>();

  /** The other holder of each partition that the layout assigns to this worker. */
  private final Map<Integer, Integer> peersByPartition = new TreeMap<>();

  private int nextScannedPartition;

  public SliceStore(
      Topology topology,
      OwnershipTable ownership,
      SliceLayout layout,
      PartitionLoader<MemorySegment> loader,
      PointLayout points,
      IntStream assignedPartitions) {
    this.topology = topology;
    this.ownership = ownership;
    this.layout = layout;
    this.loader = loader;
    this.points = points;
    int localWorker = topology.getLocalWorker();
    assignedPartitions.forEach(partition ->
        peersByPartition.put(
            partition,
            IntStream.of(loader.listHolders(partition))
                .filter(holder -> holder != localWorker)
                .findFirst()
                .orElse(localWorker)));
    addHomePartitions();
  }

  /** Adds the partitions of which the placement makes this worker the home. */
  public void addHomePartitions() {
    IntStream.of(topology.getPlacement().listPartitions(topology.getLocalWorker()))
        .forEach(this::addPartition);
  }

  /** Adds replicas that have arrived. Hedged writes and repairs put some outside the layout. */
  public void discoverReplicas() {
    for (int partition : peersByPartition.keySet()) {
      addPartitionIfLocal(partition);
    }
    for (int count = Math.min(SCANNED_PARTITION_COUNT, layout.partitionCount());
        count > 0;
        count--) {
      nextScannedPartition = (nextScannedPartition + 1) % layout.partitionCount();
      addPartitionIfLocal(nextScannedPartition);
    }
  }

  Slice<M> getSlice(int id) {
    return slices.computeIfAbsent(id, Slice::new);
  }

  Collection<Slice<M>> listSlices() {
    return slices.values();
  }

  /** Returns the slices that other workers own. */
  IntStream streamRemoteSlices() {
    return slices.values().stream()
        .mapToInt(slice -> slice.id)
        .filter(id -> !ownership.isOwned(id));
  }

  /** Lists the slices that this worker would steal first: one of each partition, then another. */
  List<Slice<M>> listStandbySlices() {
    Collection<List<Integer>> partitions =
        streamRemoteSlices()
            .filter(id -> peersByPartition.containsKey(ownership.getPartition(id)))
            .boxed()
            .collect(Collectors.groupingBy(ownership::getPartition))
            .values();
    List<Slice<M>> standbySlices = new ArrayList<>();
    for (int index = 0; index < layout.slicesPerPartition() * STANDBY_PERCENT / 100; index++) {
      for (List<Integer> ids : partitions) {
        if (index < ids.size()) {
          standbySlices.add(getSlice((isHome(ids.getFirst()) ? ids : ids.reversed()).get(index)));
        }
      }
    }
    return standbySlices;
  }

  /** Returns the worker that most probably can steal from {@code partition}. */
  int getPeer(int partition) {
    return peersByPartition.getOrDefault(partition, topology.getPlacement().getOwner(partition));
  }

  /** Returns whether {@code partition} is loaded. If not, {@code onLoaded} runs once it is. */
  boolean requestPoints(int partition, Runnable onLoaded) {
    boolean isLoaded = loader.findLoaded(partition) != null;
    if (!isLoaded && !loader.isLoading(partition)) {
      loader.loadPartition(partition, _ -> onLoaded.run());
    }
    return isLoaded;
  }

  /** Returns the points of {@code slice}, whose partition must be loaded. */
  PointPartition getPoints(int slice) {
    int partition = ownership.getPartition(slice);
    MemorySegment block = Objects.requireNonNull(loader.findLoaded(partition));
    return layout.selectRows(slice, points.decodePartition(partition, block));
  }

  /** A home keeps all of its caches, because even a stale one shortens a later map. */
  void evictStaleCaches(IntPredicate isComputed) {
    long homeCount = slices.keySet().stream().filter(this::isHome).count();
    slices.values().stream()
        .filter(slice -> slice.getMappedRound() >= 0 && !isComputed.test(slice.id))
        .filter(slice -> !isHome(slice.id))
        .sorted(Comparator.comparingInt(slice -> -slice.getMappedRound()))
        .skip(homeCount * MAX_STALE_CACHE_PERCENT / 100)
        .toList()
        .forEach(slice -> slices.put(slice.id, new Slice<>(slice.id)));
  }

  private boolean isHome(int slice) {
    return ownership.getHome(slice) == topology.getLocalWorker();
  }

  private void addPartitionIfLocal(int partition) {
    if (!slices.containsKey(partition * layout.slicesPerPartition()) && loader.isLocal(partition)) {
      addPartition(partition);
    }
  }

  private void addPartition(int partition) {
    for (int id : layout.listSlices(partition)) {
      slices.putIfAbsent(id, new Slice<>(id));
    }
  }
}
