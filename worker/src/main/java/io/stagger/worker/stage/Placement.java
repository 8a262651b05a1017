package io.stagger.worker.stage;

import io.stagger.transport.proto.PlacementChange;
import io.stagger.transport.proto.StageAssignment;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * The committed owners of an attempt's partitions at one epoch. Immutable. Every worker sees the
 * same sequence of placements, each at its own time. A lost worker never returns to the attempt.
 */
public final class Placement {
  private final int epoch;
  private final BitSet liveWorkers;
  private final int[] owners;

  private Placement(int epoch, BitSet liveWorkers, int[] owners) {
    this.epoch = epoch;
    this.liveWorkers = liveWorkers;
    this.owners = owners;
  }

  /** Returns the placement at epoch 0. */
  public static Placement of(StageAssignment assignment) {
    BitSet liveWorkers = new BitSet();
    liveWorkers.set(0, assignment.getMembersCount());
    int[] owners = assignment.getInitialOwnersList().stream().mapToInt(owner -> owner).toArray();
    return new Placement(0, liveWorkers, owners);
  }

  /** Returns the placement at the next epoch. */
  public Placement applyChange(PlacementChange change) {
    BitSet nextLiveWorkers = (BitSet) liveWorkers.clone();
    change.getLostMembersList().forEach(nextLiveWorkers::clear);
    int[] nextOwners = owners.clone();
    for (int i = 0; i < change.getPartitionsCount(); i++) {
      nextOwners[change.getPartitions(i)] = change.getNewOwners(i);
    }
    return new Placement(epoch + 1, nextLiveWorkers, nextOwners);
  }

  public int getEpoch() {
    return epoch;
  }

  public boolean isLive(int worker) {
    return liveWorkers.get(worker);
  }

  public int getPartitionCount() {
    return owners.length;
  }

  public int getOwner(int partition) {
    return owners[partition];
  }

  public int[] listPartitions(int worker) {
    return IntStream.range(0, owners.length).filter(index -> owners[index] == worker).toArray();
  }
}
