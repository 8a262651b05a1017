package io.stagger.worker.node;

import io.stagger.transport.proto.WorkerInfo;
import io.stagger.worker.stage.PartitionGroups;
import io.stagger.worker.stage.Placement;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Scatters a member's second copies over other failure domains. They stay in the member's partition
 * group when it is large enough, so that a reassignment does not cross groups.
 */
final class ReplicaChooser {
  /** A slow worker's load is shared by the members that hold its second copies. */
  private static final int MIN_SCATTER_WIDTH = 15;

  private final List<WorkerInfo> members;
  private final PartitionGroups groups;
  private final Map<Integer, int[]> candidatesByOwner = new HashMap<>();

  ReplicaChooser(List<WorkerInfo> members, PartitionGroups groups) {
    this.members = members;
    this.groups = groups;
  }

  int chooseMember(int owner, int ordinal, Placement placement) {
    int[] candidates = candidatesByOwner.computeIfAbsent(owner, this::listCandidates);
    for (int offset = 0; offset < candidates.length; offset++) {
      int candidate = candidates[Math.floorMod((long) ordinal + offset, candidates.length)];
      if (placement.isLive(candidate)) {
        return candidate;
      }
    }
    int[] remaining = listOtherDomains(owner, placement.listLiveMembers());
    return remaining.length == 0 ? owner : remaining[Math.floorMod(ordinal, remaining.length)];
  }

  private int[] listCandidates(int owner) {
    int[] inGroup = listOtherDomains(owner, groups.listMembers(groups.getGroup(owner)));
    return inGroup.length >= MIN_SCATTER_WIDTH
        ? inGroup
        : listOtherDomains(owner, IntStream.range(0, members.size()).toArray());
  }

  /**
   * Lists {@code ring} without the owner's domain. The list starts one domain size after the owner,
   * so with equal domains each ordinal maps the owners one-to-one onto holders.
   */
  private int[] listOtherDomains(int owner, int[] ring) {
    long domainSize = Arrays.stream(ring).filter(member -> shareDomain(member, owner)).count();
    long start = Math.max(0, Arrays.binarySearch(ring, owner)) + domainSize;
    return IntStream.range(0, ring.length)
        .map(offset -> ring[Math.floorMod(start + offset, ring.length)])
        .filter(member -> !shareDomain(member, owner))
        .toArray();
  }

  private boolean shareDomain(int first, int second) {
    return members.get(first).getFailureDomain().equals(members.get(second).getFailureDomain());
  }
}
