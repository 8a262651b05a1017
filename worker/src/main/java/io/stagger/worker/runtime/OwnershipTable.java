package io.stagger.worker.runtime;

import io.stagger.worker.stage.Placement;
import java.util.HashMap;
import java.util.Map;

/**
 * One worker's knowledge of who owns each <em>unit</em> of work: a partition, or one of the equal
 * parts of a partition. A unit's <em>home</em> is its partition's owner in the placement, and owns
 * it unless an entry names another live worker.
 *
 * <p>Every entry has an epoch that no other entry of its unit has, and the higher epoch wins, so
 * entries can spread in any order. A new home invalidates the entries of earlier placements.
 */
public final class OwnershipTable {
  /** An epoch is the placement epoch, a count of moves, and the worker that issued it. */
  private static final int PLACEMENT_SHIFT = 44;

  private static final int MOVE_SHIFT = 20;

  private record Entry(int owner, long epoch) {}

  private final Topology topology;
  private final int unitsPerPartition;
  private final Map<Integer, Entry> entries = new HashMap<>();

  public OwnershipTable(Topology topology, int unitsPerPartition) {
    this.topology = topology;
    this.unitsPerPartition = unitsPerPartition;
  }

  public int getPartition(int unit) {
    return unit / unitsPerPartition;
  }

  public int getHome(int unit) {
    return topology.getPlacement().getOwner(getPartition(unit));
  }

  public int getOwner(int unit) {
    Entry entry = entries.get(unit);
    return entry != null && topology.isLive(entry.owner()) ? entry.owner() : getHome(unit);
  }

  public boolean isOwned(int unit) {
    return getOwner(unit) == topology.getLocalWorker();
  }

  public long getEpoch(int unit) {
    Entry entry = entries.get(unit);
    return entry == null ? 0 : entry.epoch();
  }

  /**
   * Gives {@code unit} to {@code owner}, and returns the new epoch. If only a unit's owner calls
   * this, no unit ever has two owners under one placement.
   */
  public long assignUnit(int unit, int owner) {
    long moveCount = Math.max(getEpoch(unit), getPlacementBase()) >> MOVE_SHIFT;
    long epoch = ((moveCount + 1) << MOVE_SHIFT) + topology.getLocalWorker();
    entries.put(unit, new Entry(owner, epoch));
    return epoch;
  }

  /** Applies another worker's {@link #assignUnit}, and returns false if it is outdated. */
  public boolean mergeEntry(int unit, int owner, long epoch) {
    boolean isNewer = epoch > getEpoch(unit);
    if (isNewer) {
      entries.put(unit, new Entry(owner, epoch));
    }
    return isNewer;
  }

  /** Returns the units of lost workers to their homes, under new epochs. */
  public void applyPlacement(Placement previous, Placement current) {
    for (int partition = 0; partition < current.getPartitionCount(); partition++) {
      int home = current.getOwner(partition);
      if (home != previous.getOwner(partition)) {
        for (int index = 0; index < unitsPerPartition; index++) {
          mergeEntry(partition * unitsPerPartition + index, home, getPlacementBase());
        }
      }
    }
    Map.copyOf(entries)
        .forEach((unit, entry) -> {
          if (!current.isLive(entry.owner()) && isOwned(unit)) {
            assignUnit(unit, topology.getLocalWorker());
          }
        });
  }

  private long getPlacementBase() {
    return (long) topology.getPlacement().getEpoch() << PLACEMENT_SHIFT;
  }
}
