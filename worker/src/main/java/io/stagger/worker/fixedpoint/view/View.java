package io.stagger.worker.fixedpoint.view;

import io.stagger.worker.fixedpoint.proto.Envelope;
import io.stagger.worker.fixedpoint.proto.LoadPolicy;
import io.stagger.worker.stage.PartitionGroups;
import io.stagger.worker.stage.Placement;
import io.stagger.worker.stage.SpanningTree;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * The owners and roles that follow from one placement and one load policy. Immutable.
 *
 * <p>The pair of placement epoch and policy number is the ownership epoch of every partition. Both
 * only increase, and every member eventually sees the greatest of each. A stream or a global round
 * belongs to one view, so it covers each partition exactly once even while members disagree about
 * which view is current.
 *
 * <p>A member is <em>active</em> if it owns a partition. Active members form a tree: the fastest
 * member of a group is its reducer, and the fastest reducer is the root.
 */
public final class View implements SpanningTree {
  private final Placement placement;
  private final LoadPolicy policy;
  private final PartitionGroups groups;
  private final IntFunction<int[]> holders;
  private final int[] owners;
  private final IntList[] partitionsByMember;
  private final BitSet activeMembers = new BitSet();
  private final int root;

  /** {@code holders} gives the members that store a partition's input. */
  public View(
      Placement placement,
      LoadPolicy policy,
      PartitionGroups groups,
      int memberCount,
      IntFunction<int[]> holders) {
    this.placement = placement;
    this.policy = policy;
    this.groups = groups;
    owners = Ownership.computeOwners(placement, policy, memberCount, holders);
    this.holders = holders;
    partitionsByMember = new IntList[memberCount];
    Arrays.setAll(partitionsByMember, _ -> new IntArrayList());
    for (int partition = 0; partition < owners.length; partition++) {
      activeMembers.set(owners[partition]);
      partitionsByMember[owners[partition]].add(partition);
    }
    root = findFastest(listActiveMembers());
  }

  public LoadPolicy getPolicy() {
    return policy;
  }

  public int getPlacementEpoch() {
    return placement.getEpoch();
  }

  /** Returns a number that increases with every view that a member enters. */
  public long getOrdinal() {
    return placement.getEpoch() + policy.getNumber();
  }

  public Envelope.Builder createEnvelope() {
    return Envelope.newBuilder()
        .setPlacementEpoch(placement.getEpoch())
        .setPolicyNumber(policy.getNumber());
  }

  public int getPartitionCount() {
    return owners.length;
  }

  public int getOwner(int partition) {
    return owners[partition];
  }

  public int[] listPartitions(int member) {
    return partitionsByMember[member].toIntArray();
  }

  public int getPlacementOwner(int partition) {
    return placement.getOwner(partition);
  }

  int[] listHolders(int partition) {
    return holders.apply(partition);
  }

  /** Returns whether a partition has left an owner of {@code previous} that cannot hand it over. */
  public boolean losesValuesOf(View previous) {
    return IntStream.range(0, owners.length)
        .anyMatch(index ->
            owners[index] != previous.owners[index] && !isResponsive(previous.owners[index]));
  }

  public boolean isActive(int member) {
    return activeMembers.get(member);
  }

  /** Returns whether {@code member} is neither lost nor suspended. */
  public boolean isResponsive(int member) {
    return placement.isLive(member) && getCapacity(member) > 0;
  }

  /** Returns 1 for a healthy member, 0 for a suspended one, and else its relative speed. */
  public float getCapacity(int member) {
    return policy.getCapacitiesOrDefault(member, 1);
  }

  int[] listActiveMembers() {
    return activeMembers.stream().toArray();
  }

  int[] listActiveMembers(int group) {
    return Arrays.stream(groups.listMembers(group)).filter(activeMembers::get).toArray();
  }

  PartitionGroups getGroups() {
    return groups;
  }

  @Override
  public int getRoot() {
    return root;
  }

  /** Returns the parent of {@code member}. That of the root or an inactive member is the root. */
  @Override
  public int getParent(int member) {
    int reducer = findFastest(listActiveMembers(groups.getGroup(member)));
    return isActive(member) && reducer != member ? reducer : root;
  }

  @Override
  public int[] listChildren(int member) {
    int[] groupMembers = listActiveMembers(groups.getGroup(member));
    if (findFastest(groupMembers) != member) {
      return new int[0];
    }
    IntStream reducers =
        IntStream.range(0, member == root ? groups.getGroupCount() : 0)
            .map(group -> findFastest(listActiveMembers(group)));
    return IntStream.concat(reducers, Arrays.stream(groupMembers))
        .filter(child -> child >= 0 && child != member)
        .toArray();
  }

  /** Returns the row and the column of {@code member} in the grid of all members. */
  public int[] listNeighbors(int member) {
    int[] row = groups.listMembers(groups.getGroup(member));
    IntStream column =
        IntStream.range(0, groups.getGroupCount())
            .mapToObj(groups::listMembers)
            .mapToInt(members -> members[(member - row[0]) % members.length]);
    IntStream tree =
        IntStream.concat(IntStream.of(getParent(member)), Arrays.stream(listChildren(member)));
    return IntStream.concat(IntStream.concat(Arrays.stream(row), column), tree)
        .filter(neighbor -> neighbor != member)
        .distinct()
        .toArray();
  }

  /** Returns the first of {@code members} with the greatest capacity, or -1 if there is none. */
  private int findFastest(int[] members) {
    int fastest = -1;
    for (int member : members) {
      if (fastest < 0 || getCapacity(member) > getCapacity(fastest)) {
        fastest = member;
      }
    }
    return fastest;
  }
}
