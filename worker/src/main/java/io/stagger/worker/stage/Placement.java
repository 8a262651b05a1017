package io.stagger.worker.stage;

import io.stagger.transport.proto.PlacementChange;
import io.stagger.transport.proto.StageAssignment;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * The committed owners of an attempt's partitions at one epoch. Immutable. Every member sees the
 * same sequence of placements, each at its own time. A lost member never returns to the attempt.
 */
public final class Placement {
  private final int epoch;
  private final BitSet liveMembers;
  private final int[] owners;

  private Placement(int epoch, BitSet liveMembers, int[] owners) {
    this.epoch = epoch;
    this.liveMembers = liveMembers;
    this.owners = owners;
  }

  /** Returns the placement at epoch 0. */
  public static Placement of(StageAssignment assignment) {
    BitSet liveMembers = new BitSet();
    liveMembers.set(0, assignment.getMembersCount());
    int[] owners = assignment.getInitialOwnersList().stream().mapToInt(owner -> owner).toArray();
    return new Placement(0, liveMembers, owners);
  }

  /** Returns the placement at the next epoch. */
  public Placement applyChange(PlacementChange change) {
    BitSet nextLiveMembers = (BitSet) liveMembers.clone();
    change.getLostMembersList().forEach(nextLiveMembers::clear);
    int[] nextOwners = owners.clone();
    for (int i = 0; i < change.getPartitionsCount(); i++) {
      nextOwners[change.getPartitions(i)] = change.getNewOwners(i);
    }
    return new Placement(epoch + 1, nextLiveMembers, nextOwners);
  }

  public int getEpoch() {
    return epoch;
  }

  public boolean isLive(int member) {
    return liveMembers.get(member);
  }

  public int getPartitionCount() {
    return owners.length;
  }

  public int getOwner(int partition) {
    return owners[partition];
  }

  public int[] listPartitions(int member) {
    return IntStream.range(0, owners.length).filter(index -> owners[index] == member).toArray();
  }
}
