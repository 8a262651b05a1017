package io.stagger.worker.exact.map;

import io.stagger.worker.exact.member.SliceLayout;
import io.stagger.worker.exact.member.StageServices;
import io.stagger.worker.exact.state.RoundState;
import io.stagger.worker.stage.Placement;
import io.stagger.worker.stage.StageContext;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The slices that this member can compute. A partition's <em>home</em> is its owner in the
 * placement. The home grants slices to holders of the partition's replicas and gets them back; no
 * slice moves between two thieves, so the home always knows where a slice is.
 */
public final class SliceTable<M> {
  private static final int BEFORE_FIRST_ROUND = -1;

  /** Bounds the caches of returned slices, relative to the number of home slices. */
  private static final int MAX_STALE_CACHE_PERCENT = 25;

  private final StageContext context;
  private final SliceLayout layout;
  private final PartitionLoader loader;
  private final double fairSliceCount;
  private final Map<Integer, Slice<M>> slices = new TreeMap<>();
  private final BitSet knownPartitions = new BitSet();

  public SliceTable(StageServices services, PartitionLoader loader) {
    this.context = services.context();
    this.layout = services.layout();
    this.loader = loader;
    fairSliceCount =
        (double) layout.getSliceCount()
            * context.getThreadCount()
            / SliceLayout.countThreads(context.getAssignment());
    for (int partition : context.getPlacement().listPartitions(context.getMemberIndex())) {
      addPartition(partition, context.getMemberIndex());
    }
    slices.values().forEach(slice -> slice.acquireOwnership(BEFORE_FIRST_ROUND));
  }

  public Slice<M> getSlice(int id) {
    return slices.computeIfAbsent(
        id, _ -> new Slice<>(id, context.getPlacement().getOwner(layout.getPartition(id))));
  }

  public Stream<Slice<M>> streamSlices() {
    return slices.values().stream();
  }

  /** Returns the slices that this member neither owns nor claims, by the member to ask for them. */
  public Map<Integer, List<Slice<M>>> groupRemoteSlices() {
    return streamRemoteSlices()
        .collect(Collectors.groupingBy(Slice::getRemoteOwner, TreeMap::new, Collectors.toList()));
  }

  /** Returns the part of {@link #groupRemoteSlices} that {@code owner} has. */
  public List<Slice<M>> listRemoteSlices(int owner) {
    return streamRemoteSlices().filter(slice -> slice.getRemoteOwner() == owner).toList();
  }

  /** Gives up {@code slice}. Its home always keeps the stale cache, which shortens a later map. */
  public void releaseSlice(Slice<M> slice, int nextOwner, boolean keepsCache) {
    slice.releaseOwnership(nextOwner);
    if (!keepsCache && !isHome(slice)) {
      slice.setMapper(new SliceMapper<>());
    }
  }

  /** Frees all but the newest caches of the slices that this member has returned. */
  void evictStaleCaches(RoundState<M> state) {
    streamRemoteSlices()
        .filter(slice -> !isHome(slice))
        .sorted(Comparator.comparingInt(slice -> slice.getMapper().getCacheAge(state)))
        .skip(countHomeSlices() * MAX_STALE_CACHE_PERCENT / 100)
        .forEach(slice -> slice.setMapper(new SliceMapper<>()));
  }

  /** Counts one reassignment for each partition of {@code acquiredSlices}. */
  public void recordReassignments(List<Slice<M>> acquiredSlices, int previousOwner) {
    acquiredSlices.stream()
        .map(this::getPartition)
        .distinct()
        .forEach(partition -> context.recordReassignment(partition, previousOwner));
  }

  public int getPartition(Slice<M> slice) {
    return layout.getPartition(slice.getId());
  }

  int getHome(Slice<M> slice) {
    return context.getPlacement().getOwner(getPartition(slice));
  }

  public boolean isHome(Slice<M> slice) {
    return getHome(slice) == context.getMemberIndex();
  }

  /** Returns how many slices this member owns, relative to its threads' share of all slices. */
  public double getOwnedShare() {
    long ownedCount = streamSlices().filter(slice -> !slice.isRemote()).count();
    return countHomeSlices() == 0 ? 1 : (double) ownedCount / fairSliceCount;
  }

  /** Adds the partitions whose replicas have arrived here, and returns whether there were any. */
  public boolean discoverReplicas() {
    int knownCount = knownPartitions.cardinality();
    for (int partition = 0; partition < layout.partitionCount(); partition++) {
      if (!knownPartitions.get(partition) && loader.isLocal(partition)) {
        addPartition(partition, context.getPlacement().getOwner(partition));
      }
    }
    return knownPartitions.cardinality() > knownCount;
  }

  /**
   * Takes over the slices that lost members had.
   *
   * @return the slices that this member must give up, because a third member is their new home
   */
  public BitSet applyPlacement(Placement previous, Placement current) {
    for (int partition : current.listPartitions(context.getMemberIndex())) {
      addPartition(partition, previous.getOwner(partition));
    }
    BitSet revokedSlices = new BitSet();
    for (Slice<M> slice : slices.values()) {
      boolean hasNewHome = previous.getOwner(getPartition(slice)) != getHome(slice);
      boolean hasLostOwner = slice.isRemote() && !current.isLive(slice.getRemoteOwner());
      if (isHome(slice) && (hasNewHome || hasLostOwner)) {
        slice.acquireOwnership(BEFORE_FIRST_ROUND);
      } else if (hasNewHome) {
        slice.releaseOwnership(getHome(slice));
        revokedSlices.set(slice.getId());
      }
    }
    return revokedSlices;
  }

  private Stream<Slice<M>> streamRemoteSlices() {
    return streamSlices().filter(slice -> slice.isRemote() && !slice.isClaimed());
  }

  private long countHomeSlices() {
    return streamSlices().filter(this::isHome).count();
  }

  private void addPartition(int partition, int owner) {
    knownPartitions.set(partition);
    for (int id : layout.listSlices(partition)) {
      slices.putIfAbsent(id, new Slice<>(id, owner));
    }
  }
}
