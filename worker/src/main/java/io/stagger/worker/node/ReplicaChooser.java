package io.stagger.worker.node;

import io.stagger.transport.proto.WorkerInfo;
import io.stagger.worker.stage.Placement;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Scatters a worker's second copies over other failure domains, near and far in the order of their
 * names, so that the load of a slow or lost machine or rack is shared by many. Copies go in pairs
 * to opposite directions, so a worker holds the copies of the workers that hold its own, and needs
 * half as many connections.
 */
final class ReplicaChooser {
  /** Multiples of the golden ratio are spread evenly, however many are taken. */
  private static final double STRIDE_RATIO = 0.618;

  private final List<List<Integer>> domains;
  private final Map<Integer, int[]> candidatesByOwner = new HashMap<>();

  ReplicaChooser(List<WorkerInfo> workers) {
    Map<String, List<Integer>> workersByDomain = new LinkedHashMap<>();
    for (int worker = 0; worker < workers.size(); worker++) {
      workersByDomain
          .computeIfAbsent(workers.get(worker).getFailureDomain(), _ -> new ArrayList<>())
          .add(worker);
    }
    domains = List.copyOf(workersByDomain.values());
  }

  int chooseWorker(int owner, int ordinal, Placement placement) {
    int[] candidates = candidatesByOwner.computeIfAbsent(owner, this::listCandidates);
    int leavingCandidate = owner;
    for (int offset = 0; offset < candidates.length; offset++) {
      int candidate = candidates[Math.floorMod((long) ordinal + offset, candidates.length)];
      if (placement.isLeaving(candidate)) {
        leavingCandidate = candidate;
      } else if (placement.isLive(candidate)) {
        return candidate;
      }
    }
    return leavingCandidate;
  }

  /** With equal domains, each position in this list maps the owners one-to-one onto holders. */
  int[] listCandidates(int owner) {
    int ownerDomain = 0;
    while (!domains.get(ownerDomain).contains(owner)) {
      ownerDomain++;
    }
    int rank = domains.get(ownerDomain).indexOf(owner);
    int otherCount = domains.size() - 1;
    int passCount = domains.stream().mapToInt(List::size).max().orElseThrow();
    IntStream.Builder candidates = IntStream.builder();
    int pairCount = otherCount / 2;
    int stride = chooseStride(pairCount);
    for (int pass = 0; pass < passCount; pass++) {
      for (int step = 0; step < otherCount; step++) {
        int pair = step / 2;
        int direction = step % 2 == 0 ? 1 : -1;
        int distance = 1 + (pair < pairCount ? (pair + 1) * stride % pairCount : pairCount);
        List<Integer> domain =
            domains.get(Math.floorMod(ownerDomain + direction * distance, domains.size()));
        if (pass < domain.size()) {
          // The rank varies too, because the same core can be slow on every machine.
          candidates.add(
              domain.get(Math.floorMod(rank + direction * (pass + pair), domain.size())));
        }
      }
    }
    return candidates.build().toArray();
  }

  /** Returns a stride whose multiples visit every residue of {@code modulus}. */
  private static int chooseStride(int modulus) {
    return IntStream.iterate((int) (STRIDE_RATIO * modulus), stride -> stride + 1)
        .filter(
            stride -> BigInteger.valueOf(stride).gcd(BigInteger.valueOf(modulus)).intValue() == 1)
        .findFirst()
        .orElseThrow();
  }
}
