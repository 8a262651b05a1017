package io.stagger.worker.node;

import io.stagger.transport.proto.WorkerInfo;
import io.stagger.worker.stage.Placement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Scatters a member's second copies over other failure domains. Consecutive copies, and the copies
 * of one machine's workers, go to different domains: replication then uses many links at once, and
 * the load of a slow or lost machine is shared by many.
 */
final class ReplicaChooser {
  /** The distance, in domains, between the first copies of two neighbors in one domain. */
  private static final int NEIGHBOR_STRIDE = 3;

  private final List<List<Integer>> domains;
  private final Map<Integer, int[]> candidatesByOwner = new HashMap<>();

  ReplicaChooser(List<WorkerInfo> members) {
    Map<String, List<Integer>> membersByDomain = new LinkedHashMap<>();
    for (int member = 0; member < members.size(); member++) {
      membersByDomain
          .computeIfAbsent(members.get(member).getFailureDomain(), _ -> new ArrayList<>())
          .add(member);
    }
    domains = List.copyOf(membersByDomain.values());
  }

  int chooseMember(int owner, int ordinal, Placement placement) {
    int[] candidates = candidatesByOwner.computeIfAbsent(owner, this::listCandidates);
    for (int offset = 0; offset < candidates.length; offset++) {
      int candidate = candidates[Math.floorMod((long) ordinal + offset, candidates.length)];
      if (placement.isLive(candidate)) {
        return candidate;
      }
    }
    return owner;
  }

  /** With equal domains, each position in this list maps the owners one-to-one onto holders. */
  private int[] listCandidates(int owner) {
    int ownerDomain = 0;
    while (!domains.get(ownerDomain).contains(owner)) {
      ownerDomain++;
    }
    int rank = domains.get(ownerDomain).indexOf(owner);
    int otherCount = domains.size() - 1;
    int passCount = domains.stream().mapToInt(List::size).max().orElseThrow();
    IntStream.Builder candidates = IntStream.builder();
    for (int pass = 0; pass < passCount; pass++) {
      for (int step = 0; step < otherCount; step++) {
        int distance = 1 + (step + NEIGHBOR_STRIDE * rank) % otherCount;
        List<Integer> domain = domains.get((ownerDomain + distance) % domains.size());
        if (pass < domain.size()) {
          // The rank varies too, because the same core can be slow on every machine.
          candidates.add(domain.get((rank + pass + step) % domain.size()));
        }
      }
    }
    return candidates.build().toArray();
  }
}
