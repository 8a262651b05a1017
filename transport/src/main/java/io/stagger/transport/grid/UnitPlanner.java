package io.stagger.transport.grid;

import io.stagger.transport.proto.WorkerInfo;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Gives each unit a home slot and a standby slot in another failure domain. Each slot's part of the
 * weight follows {@link SlotShares}, and the present holders keep as many units as that allows.
 * Deterministic.
 */
public final class UnitPlanner {
  private static final int NO_SLOT = -1;

  /**
   * Holders keep their units while their load is within this fraction of their target. Import
   * balances by another estimate of the work than the block lengths, and must not be undone.
   */
  private static final double LOAD_TOLERANCE = 0.25;

  /**
   * A slot that has read little of a graph's input is probably slow, and both the import and the
   * iteration would wait for blocks that it receives. Such slots get less than their shares, by up
   * to this fraction of all weight.
   */
  private static final double MAX_UNUSED_NEW_FRACTION = 0.04;

  /** The same for a stored graph, in which other slots may have replaced further slow builders. */
  private static final double MAX_UNUSED_GRAPH_FRACTION = 0.06;

  private static final double MIN_SLOW_SHARE = 1.0 / 8;

  /** The units of one role, home or standby, and the weight that each slot has in that role. */
  private final class Role {
    private final int[] slots = new int[weights.length];
    private final double[] loads = new double[targets.length];

    Role() {
      Arrays.fill(slots, NO_SLOT);
    }

    void assignUnit(int unit, int slot) {
      if (slots[unit] != NO_SLOT) {
        loads[slots[unit]] -= weights[unit];
      }
      slots[unit] = slot;
      if (slot != NO_SLOT) {
        loads[slot] += weights[unit];
      }
    }

    boolean hasCapacity(int slot, int unit) {
      return loads[slot] + weights[unit] / 2 <= targets[slot];
    }

    /** A slot's only unit is never a surplus, since no other slot could run it any faster. */
    boolean isSurplus(int unit, double tolerance) {
      int slot = slots[unit];
      return slot != NO_SLOT
          && loads[slot] > weights[unit]
          && loads[slot] - weights[unit] / 2 > (1 + tolerance) * targets[slot];
    }

    IntToDoubleFunction getRelativeLoads(int addedUnit) {
      return slot -> (loads[slot] + weights[addedUnit]) / targets[slot];
    }
  }

  private final List<WorkerInfo> workers;
  private final int[] usableSlots;
  private final int[] slotGroups;
  private final int[][] groupSlots;
  private final double[] weights;
  private final double[] targets;
  private final double weightPerMemoryByte;
  private final Role homes;
  private final Role standbys;

  /**
   * Creates a planner for one call of {@link #planUnits}.
   *
   * @param isUsable selects the slots that may get units, which must span two failure domains
   * @param memoryBytes the memory that all units need together, or 0 if it is unknown
   */
  public UnitPlanner(
      SlotLayout layout, IntPredicate isUsable, long[] unitWeights, long memoryBytes) {
    workers = layout.workers();
    usableSlots = IntStream.range(0, workers.size()).filter(isUsable).toArray();
    slotGroups = layout.listSlotGroups();
    groupSlots =
        IntStream.range(0, layout.groupSizes().size())
            .mapToObj(group ->
                IntStream.of(usableSlots).filter(slot -> slotGroups[slot] == group).toArray())
            .toArray(int[][]::new);
    weights =
        Arrays.stream(unitWeights).mapToDouble(weight -> Math.max(1, (double) weight)).toArray();
    double totalWeight = Arrays.stream(weights).sum();
    weightPerMemoryByte = totalWeight / Math.max(1, (double) memoryBytes);
    double[] shares =
        SlotShares.computeShares(
            IntStream.of(usableSlots).mapToObj(workers::get).toList(), memoryBytes);
    targets = new double[workers.size()];
    for (int index = 0; index < usableSlots.length; index++) {
      targets[usableSlots[index]] = shares[index] * totalWeight;
    }
    homes = new Role();
    standbys = new Role();
  }

  /**
   * Returns the plan. Without any holder, each slot is the home of a contiguous range of units.
   *
   * @param holders for each unit, the usable slots that have its block, the preferred home first
   * @param keepsGroups whether a unit's two slots are in one group, if that has two failure domains
   */
  public UnitSlots planUnits(int[][] holders, boolean keepsGroups) {
    assignHomes(holders, keepsGroups ? MAX_UNUSED_GRAPH_FRACTION : 0);
    assignStandbys(holders, listStandbyCandidates(keepsGroups));
    return new UnitSlots(homes.slots, standbys.slots);
  }

  /**
   * As {@link #planUnits} for a graph, whose slots also stay within the limits of {@code memory}.
   */
  public UnitSlots planGraphUnits(int[][] holders, MemoryBalancer memory) {
    assignHomes(holders, MAX_UNUSED_GRAPH_FRACTION);
    memory.balanceHomes(homes.slots, weights, holders, usableSlots);
    int[][] candidatesByHome = listStandbyCandidates(/* keepsGroups= */ true);
    assignStandbys(holders, candidatesByHome);
    memory.balanceStandbys(homes.slots, standbys.slots, candidatesByHome);
    return new UnitSlots(homes.slots, standbys.slots);
  }

  /**
   * Returns the plan of units that are not stored yet. Each slot is the home of a contiguous range,
   * unless most units would then be sent to both of their slots, as from shards on local disks.
   *
   * @param builders for each unit, the slot that will probably build it, or -1
   */
  public UnitSlots planNewUnits(int[] builders, boolean keepsGroups) {
    assignRanges();
    int[][] holders = new int[weights.length][0];
    double remoteWeight = 0;
    for (int unit = 0; unit < weights.length; unit++) {
      if (Arrays.binarySearch(usableSlots, builders[unit]) >= 0) {
        holders[unit] = new int[] {builders[unit]};
        remoteWeight += builders[unit] == homes.slots[unit] ? 0 : weights[unit];
      }
    }
    if (remoteWeight > Arrays.stream(weights).sum() / 2) {
      assignFirstHolders(holders);
      boolean hasSlowSlots = keepsGroups && tryLowerSlowTargets();
      removeSurplus();
      if (hasSlowSlots) {
        spreadSurplus(holders);
      }
      assignMissingHomes(holders);
    } else {
      Arrays.fill(holders, new int[0]);
    }
    assignStandbys(holders, listStandbyCandidates(keepsGroups));
    return new UnitSlots(homes.slots, standbys.slots);
  }

  /** Returns whether the targets of the slots that build far less than those are now lower. */
  private boolean tryLowerSlowTargets() {
    double[] lowered = targets.clone();
    for (int slot : usableSlots) {
      if (homes.loads[slot] < (1 - LOAD_TOLERANCE) * targets[slot]) {
        lowered[slot] = Math.max(homes.loads[slot], MIN_SLOW_SHARE * targets[slot]);
      }
    }
    double usedFraction = Arrays.stream(lowered).sum() / Arrays.stream(targets).sum();
    if (usedFraction == 1 || usedFraction < 1 - MAX_UNUSED_NEW_FRACTION) {
      return false;
    }
    Arrays.setAll(targets, slot -> lowered[slot] / usedFraction);
    return true;
  }

  /** Chooses homes whose standby can be the builder, so that it sends each block only once. */
  private void spreadSurplus(int[][] builders) {
    int[][] candidatesByBuilder = listStandbyCandidates(/* keepsGroups= */ true);
    for (int unit = 0; unit < weights.length; unit++) {
      if (homes.slots[unit] == NO_SLOT && builders[unit].length > 0) {
        int[] candidates = candidatesByBuilder[builders[unit][0]];
        homes.assignUnit(unit, findMinimum(candidates, homes.getRelativeLoads(unit)));
      }
    }
  }

  private void assignRanges() {
    int index = 0;
    double end = targets[usableSlots[0]];
    double start = 0;
    for (int unit = 0; unit < weights.length; unit++) {
      while (index < usableSlots.length - 1 && start + weights[unit] / 2 > end) {
        end += targets[usableSlots[++index]];
      }
      homes.assignUnit(unit, usableSlots[index]);
      start += weights[unit];
    }
  }

  private void assignHomes(int[][] holders, double maxUnusedFraction) {
    if (Arrays.stream(holders).allMatch(slots -> slots.length == 0)) {
      assignRanges();
      return;
    }
    assignFirstHolders(holders);
    long holderCount = Arrays.stream(holders).flatMapToInt(IntStream::of).distinct().count();
    // A slot without any block is new, and gets its whole share.
    double unusedFraction = holderCount < usableSlots.length ? 0 : maxUnusedFraction;
    if (!areHomesBalanced(unusedFraction)) {
      moveSurplusToHolders(holders);
    }
    if (!areHomesBalanced(unusedFraction)) {
      removeSurplus();
    }
    assignMissingHomes(holders);
  }

  private void assignFirstHolders(int[][] holders) {
    for (int unit = 0; unit < weights.length; unit++) {
      homes.assignUnit(unit, holders[unit].length == 0 ? NO_SLOT : holders[unit][0]);
    }
  }

  /** A slot gives up its last units, so that it keeps a contiguous range. */
  private void removeSurplus() {
    for (int unit = weights.length - 1; unit >= 0; unit--) {
      if (homes.isSurplus(unit, 0)) {
        homes.assignUnit(unit, NO_SLOT);
      }
    }
  }

  private void assignMissingHomes(int[][] holders) {
    int previousSlot = NO_SLOT;
    for (int unit = 0; unit < weights.length; unit++) {
      if (homes.slots[unit] == NO_SLOT) {
        previousSlot = chooseNewHome(unit, holders[unit], previousSlot);
        homes.assignUnit(unit, previousSlot);
      }
    }
  }

  private boolean areHomesBalanced(double maxUnusedFraction) {
    double maxWeight = Arrays.stream(weights).max().orElse(0);
    double allowedWeight = maxUnusedFraction * Arrays.stream(weights).sum();
    for (int slot : usableSlots) {
      double load = homes.loads[slot];
      double tolerance = Math.max(LOAD_TOLERANCE * targets[slot], 0.99 * maxWeight);
      if (load < targets[slot] - tolerance) {
        allowedWeight -= targets[slot] - load;
      }
      if (allowedWeight < 0
          || load > targets[slot] + tolerance
          || load - maxWeight > weightPerMemoryByte * workers.get(slot).getMemoryBytes()) {
        return false;
      }
    }
    return true;
  }

  private void moveSurplusToHolders(int[][] holders) {
    for (int unit = weights.length - 1; unit >= 0; unit--) {
      if (homes.isSurplus(unit, 0)) {
        int holder = findMinimum(holders[unit], homes.getRelativeLoads(unit));
        if (homes.hasCapacity(holder, unit)) {
          homes.assignUnit(unit, holder);
        }
      }
    }
  }

  /** Prefers the group of a holder, which can then be the standby, and the previous unit's slot. */
  private int chooseNewHome(int unit, int[] holders, int previousSlot) {
    int[] candidates = holders.length == 0 ? usableSlots : groupSlots[slotGroups[holders[0]]];
    if (IntStream.of(candidates).noneMatch(slot -> homes.hasCapacity(slot, unit))) {
      candidates = usableSlots;
    }
    return Arrays.binarySearch(candidates, previousSlot) >= 0
            && homes.hasCapacity(previousSlot, unit)
        ? previousSlot
        : findMinimum(candidates, homes.getRelativeLoads(unit));
  }

  private int[][] listStandbyCandidates(boolean keepsGroups) {
    int[][] candidatesByHome = new int[workers.size()][];
    for (int home : usableSlots) {
      candidatesByHome[home] = listStandbyCandidates(home, keepsGroups);
    }
    return candidatesByHome;
  }

  private void assignStandbys(int[][] holders, int[][] candidatesByHome) {
    int[][] pairCounts = new int[workers.size()][workers.size()];
    for (int unit = 0; unit < weights.length; unit++) {
      int home = homes.slots[unit];
      int[] eligibleHolders =
          IntStream.of(holders[unit])
              .filter(slot -> Arrays.binarySearch(candidatesByHome[home], slot) >= 0)
              .toArray();
      if (eligibleHolders.length > 0) {
        standbys.assignUnit(unit, findMinimum(eligibleHolders, standbys.getRelativeLoads(unit)));
        pairCounts[home][standbys.slots[unit]]++;
      }
    }
    for (int unit = 0; unit < weights.length; unit++) {
      int home = homes.slots[unit];
      int previous = standbys.slots[unit];
      if (previous == NO_SLOT || standbys.isSurplus(unit, LOAD_TOLERANCE)) {
        int standby = chooseNewStandby(unit, candidatesByHome[home], pairCounts[home]);
        if (previous == NO_SLOT || standbys.hasCapacity(standby, unit)) {
          standbys.assignUnit(unit, standby);
          pairCounts[home][standby]++;
        }
      }
    }
  }

  /**
   * The count of units that a candidate already shares with the home spreads that home's standbys,
   * and so the work that its loss leaves. The candidate's load decides among equal counts.
   */
  private int chooseNewStandby(int unit, int[] candidates, int[] pairCounts) {
    IntToDoubleFunction loads = standbys.getRelativeLoads(unit);
    return findMinimum(
        candidates,
        slot ->
            loads.applyAsDouble(slot)
                + (double) candidates.length * pairCounts[slot] * weights[unit] / targets[slot]);
  }

  private int[] listStandbyCandidates(int home, boolean keepsGroups) {
    String domain = workers.get(home).getFailureDomain();
    int[] candidates =
        IntStream.of(keepsGroups ? groupSlots[slotGroups[home]] : usableSlots)
            .filter(slot -> !workers.get(slot).getFailureDomain().equals(domain))
            .toArray();
    if (candidates.length == 0 && !keepsGroups) {
      throw new IllegalArgumentException("all usable slots are in failure domain " + domain);
    }
    return candidates.length > 0 ? candidates : listStandbyCandidates(home, false);
  }

  static int findMinimum(int[] slots, IntToDoubleFunction cost) {
    int bestSlot = slots[0];
    double bestCost = Double.POSITIVE_INFINITY;
    for (int slot : slots) {
      double slotCost = cost.applyAsDouble(slot);
      if (slotCost < bestCost) {
        bestSlot = slot;
        bestCost = slotCost;
      }
    }
    return bestSlot;
  }
}
