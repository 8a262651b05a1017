package io.stagger.transport.grid;

import io.stagger.transport.proto.WorkerInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The workers of a grid in slot order, and the sizes of its groups, which are runs of consecutive
 * slots. Every group mixes the failure domains, because a graph unit's two slots are in one group.
 */
public record SlotLayout(List<WorkerInfo> workers, List<Integer> groupSizes) {
  /** The units of a lost or slow slot go to the others of its group: at most 1/15 to each. */
  private static final int MIN_GROUP_SIZE = 16;

  private static final int MAX_GROUP_SIZE = 32;

  public SlotLayout {
    workers = List.copyOf(workers);
    groupSizes = List.copyOf(groupSizes);
  }

  public static int chooseGroupSize(int workerCount) {
    return Math.clamp(
        (long) Math.ceil(1.5 * Math.sqrt(workerCount)), MIN_GROUP_SIZE, MAX_GROUP_SIZE);
  }

  /**
   * Arranges {@code workers} in groups of at least {@code groupSize}.
   *
   * @param positions for the incarnations that hold units: the index of a typical one. Workers with
   *     neighboring positions share a group if the groups still mix the failure domains.
   */
  public static SlotLayout arrangeWorkers(
      List<WorkerInfo> workers, int groupSize, Map<Long, Integer> positions) {
    Map<String, Long> domainSizes = countByDomain(workers);
    long otherDomainWorkerCount = workers.size() - Collections.max(domainSizes.values());
    int groupCount =
        (int)
            Math.max(1, Math.min(workers.size() / Math.max(2, groupSize), otherDomainWorkerCount));
    List<Integer> groupSizes =
        IntStream.range(0, groupCount)
            .mapToObj(group -> Math.ceilDiv(workers.size() - group, groupCount))
            .toList();
    if (groupCount == 1) {
      return new SlotLayout(workers, groupSizes);
    }
    SlotLayout byPosition = new SlotLayout(sortByPosition(workers, positions), groupSizes);
    if (!positions.isEmpty() && byPosition.mixesDomains(domainSizes)) {
      return byPosition;
    }
    // The workers after the largest domain reach every group, so no group has only one domain.
    List<WorkerInfo> sorted =
        workers.stream()
            .sorted(
                Comparator.<WorkerInfo>comparingLong(
                        worker -> -domainSizes.getOrDefault(worker.getFailureDomain(), 0L))
                    .thenComparing(WorkerInfo::getFailureDomain))
            .toList();
    return new SlotLayout(
        IntStream.range(0, sorted.size())
            .boxed()
            .sorted(Comparator.comparingInt(index -> index % groupCount))
            .map(sorted::get)
            .toList(),
        groupSizes);
  }

  /** Returns the number of units that have at least two of their {@code holders} in one group. */
  public long countUnitsInOneGroup(List<List<WorkerInfo>> holders) {
    int[] slotGroups = listSlotGroups();
    Map<Long, Integer> groups = new HashMap<>();
    workers.forEach(worker -> groups.put(worker.getIncarnation(), slotGroups[groups.size()]));
    return holders.stream()
        .map(unit ->
            unit.stream()
                .map(holder -> groups.get(holder.getIncarnation()))
                .filter(Objects::nonNull)
                .toList())
        .filter(unitGroups -> Set.copyOf(unitGroups).size() < unitGroups.size())
        .count();
  }

  /** Returns the group of each slot. */
  int[] listSlotGroups() {
    return IntStream.range(0, groupSizes.size())
        .flatMap(group -> IntStream.range(0, groupSizes.get(group)).map(_ -> group))
        .toArray();
  }

  /** Inserts the workers without a position at equal distances among the others. */
  private static List<WorkerInfo> sortByPosition(
      List<WorkerInfo> workers, Map<Long, Integer> positions) {
    record Ranked(WorkerInfo worker, double rank) {}
    List<WorkerInfo> holders = new ArrayList<>();
    List<WorkerInfo> others = new ArrayList<>();
    workers.forEach(
        worker -> (positions.containsKey(worker.getIncarnation()) ? holders : others).add(worker));
    holders.sort(
        Comparator.comparingInt(worker -> positions.getOrDefault(worker.getIncarnation(), 0)));
    return Stream.of(holders, others)
        .flatMap(list ->
            IntStream.range(0, list.size())
                .mapToObj(index -> new Ranked(list.get(index), (index + 0.5) / list.size())))
        .sorted(Comparator.comparingDouble(Ranked::rank))
        .map(Ranked::worker)
        .toList();
  }

  /** A domain may have half of a group, or the part that it has of the cluster if that is more. */
  private boolean mixesDomains(Map<String, Long> domainSizes) {
    int start = 0;
    for (int size : groupSizes) {
      for (var domain : countByDomain(workers.subList(start, start + size)).entrySet()) {
        long proportionalCount =
            Math.ceilDiv(domainSizes.getOrDefault(domain.getKey(), 0L) * size, workers.size());
        if (domain.getValue() == size
            || domain.getValue() > Math.max(size / 2, proportionalCount)) {
          return false;
        }
      }
      start += size;
    }
    return true;
  }

  private static Map<String, Long> countByDomain(List<WorkerInfo> workers) {
    return workers.stream()
        .map(WorkerInfo::getFailureDomain)
        .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
  }
}
