package io.stagger.worker.exact.map;

import io.stagger.api.points.PointPartition;
import io.stagger.storage.BlockContent;
import io.stagger.worker.pointimport.PointLayout;
import io.stagger.worker.runtime.OwnershipTable;
import io.stagger.worker.runtime.PartitionLoader;
import io.stagger.worker.runtime.Topology;
import io.stagger.worker.stage.Placement;
import io.stagger.worker.stage.StageBlocks;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The slices of the partitions that this worker holds, whether it owns them or not. */
public final class SliceStore<M> {
  /** Bounds the caches of other homes' slices that it has returned, relative to those it owns. */
  private static final int MAX_STALE_CACHE_PERCENT = 25;

  /** Keeps the cost of a scan for new replicas constant as the cluster grows. */
  private static final int SCANNED_PARTITION_COUNT = 128;

  private final Topology topology;
  private final OwnershipTable ownership;
  private final SliceLayout layout;
  private final PartitionLoader<BlockContent> loader;
  private final PointLayout points;

  /** The number of points whose state fits in memory. Only a loss makes a worker exceed it. */
  private final long maxRowCount;

  private final Map<Integer, Slice<M>> slices = new TreeMap<>();

  /** The other slot of each partition that is assigned to this worker's slot. */
  private final Map<Integer, Integer> peersByPartition = new TreeMap<>();

  /** The partitions that are being copied to this worker's disk. */
  private final BitSet incomingPartitions = new BitSet();

  /** Mappers keep reading a mapping after the job cache has replaced it. */
  private final Map<Integer, BlockContent> mappingsByPartition = new TreeMap<>();

  private int nextScannedPartition;

  public SliceStore(
      Topology topology,
      OwnershipTable ownership,
      SliceLayout layout,
      PartitionLoader<BlockContent> loader,
      PointLayout points,
      long maxRowCount) {
    this.maxRowCount = maxRowCount;
    this.topology = topology;
    this.ownership = ownership;
    this.layout = layout;
    this.loader = loader;
    this.points = points;
    updatePeers();
    addHomePartitions();
  }

  private void updatePeers() {
    Placement placement = topology.getPlacement();
    for (int partition = 0; partition < layout.partitionCount(); partition++) {
      if (placement.getHomeSlot(partition) == topology.getLocalWorker()) {
        peersByPartition.put(partition, placement.getStandbySlot(partition));
      } else if (placement.getStandbySlot(partition) == topology.getLocalWorker()) {
        peersByPartition.put(partition, placement.getHomeSlot(partition));
      }
    }
  }

  /**
   * Copies the partitions that the current placement assigns to this worker, and that it lacks, to
   * its disk, its own first. {@code onLocal} runs after each.
   */
  public void fetchPartitions(StageBlocks blocks, Runnable onLocal) {
    updatePeers();
    peersByPartition.keySet().stream()
        .filter(partition -> !loader.isLocal(partition) && !incomingPartitions.get(partition))
        .sorted(
            Comparator.comparing(partition ->
                topology.getPlacement().getOwner(partition) != topology.getLocalWorker()))
        .forEach(partition -> {
          incomingPartitions.set(partition);
          blocks.fetchBlock(
              points.getBlock(partition),
              () -> {
                incomingPartitions.clear(partition);
                onLocal.run();
              });
        });
  }

  /** Adds the partitions of which the placement makes this worker the home. */
  public void addHomePartitions() {
    IntStream.of(topology.getPlacement().listPartitions(topology.getLocalWorker()))
        .forEach(this::addPartition);
  }

  /** Adds replicas that have arrived. Hedged writes and repairs put some outside the grid. */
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

  boolean isAwaitingReplica(int partition) {
    return loader.isAwaitingReplica(partition);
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

  /**
   * Returns the remote slices of this slot's partitions. Any other holder would lose a stolen slice
   * with its home, after it has added it to the sums of its own slices.
   */
  IntStream streamStealableSlices() {
    return streamRemoteSlices()
        .filter(id -> peersByPartition.containsKey(ownership.getPartition(id)));
  }

  /** Returns the worker that most probably can steal from {@code partition}. */
  int getPeer(int partition) {
    return peersByPartition.getOrDefault(partition, topology.getPlacement().getOwner(partition));
  }

  /**
   * Returns whether {@code partition} is loaded. If not, {@code onLoaded} runs once it is, unless
   * it is being fetched.
   */
  boolean requestPoints(int partition, Runnable onLoaded) {
    boolean isLoaded = loader.findLoaded(partition) != null;
    // Loading a partition before it is local would read it into memory.
    boolean isAvailable = !incomingPartitions.get(partition) || loader.isLocal(partition);
    if (!isLoaded && isAvailable && !loader.isLoading(partition)) {
      loader.loadPartition(partition, _ -> onLoaded.run());
    }
    return isLoaded;
  }

  /**
   * Returns a task on the points of {@code slice}, whose partition must be loaded. It succeeds only
   * if they are intact after it.
   */
  <T> Callable<T> createVerifiedTask(int slice, Function<PointPartition, Callable<T>> taskFactory) {
    int partition = ownership.getPartition(slice);
    BlockContent block =
        mappingsByPartition.getOrDefault(
            partition, Objects.requireNonNull(loader.findLoaded(partition)));
    if (block.isMapped()) {
      mappingsByPartition.put(partition, block);
    }
    PointPartition rows = layout.selectRows(slice, points.decodePartition(partition, block));
    return block.verifyAfter(rows.getStoredValues(), taskFactory.apply(rows));
  }

  /** Returns whether the state of the slices that {@code isComputed} accepts fits in memory. */
  boolean hasMemoryFor(IntPredicate isComputed) {
    return countSpareRows(isComputed) >= 0;
  }

  /** Returns how many more slices this worker has the memory to own. */
  long countSpareSlices() {
    long maxSliceRowCount = streamRemoteSlices().mapToLong(this::getRowCount).max().orElse(0);
    return Math.max(0, countSpareRows(ownership::isOwned)) / Math.max(1, maxSliceRowCount);
  }

  private long countSpareRows(IntPredicate hasState) {
    return maxRowCount
        - slices.keySet().stream().filter(hasState::test).mapToLong(this::getRowCount).sum();
  }

  private long getRowCount(int slice) {
    return Math.ceilDiv(
        points.getRowCount(ownership.getPartition(slice)), layout.slicesPerPartition());
  }

  /**
   * While they fit, a home keeps all of its caches, because even a stale one shortens a later map.
   */
  void evictStaleCaches(IntPredicate isComputed) {
    long computedCount = slices.keySet().stream().filter(isComputed::test).count();
    slices.values().stream()
        .filter(slice -> slice.getMappedRound() >= 0 && !isComputed.test(slice.id))
        .filter(slice -> ownership.getHome(slice.id) != topology.getLocalWorker())
        .sorted(Comparator.comparingInt(slice -> -slice.getMappedRound()))
        .skip(computedCount * MAX_STALE_CACHE_PERCENT / 100)
        .toList()
        .forEach(slice -> slices.put(slice.id, new Slice<>(slice.id)));
    if (!hasMemoryFor(id -> isComputed.test(id) || getSlice(id).getMappedRound() >= 0)) {
      slices.replaceAll((id, slice) ->
          isComputed.test(id) || slice.getMappedRound() < 0 ? slice : new Slice<>(id));
    }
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
