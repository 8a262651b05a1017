package io.stagger.transport.grid;

import io.stagger.transport.proto.WorkerInfo;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Corrects a plan that balances the work of a graph's units, where their heap differs from it. A
 * unit moves only from a slot that exceeds its limit, and only to one that is then less full.
 */
public final class MemoryBalancer {
  /**
   * A standby keeps a backup of the values and the target lists, in a twelfth of the unit's heap.
   */
  private static final int BYTES_PER_STANDBY_BYTE = 12;

  private final List<WorkerInfo> workers;
  private final long[] unitBytes;
  private final double maxHomeFill;

  /**
   * @param workers in slot order
   * @param unitBytes the result of {@link UnitMemory#listUnitBytes}
   * @param maxHomeFill the fraction of a worker's memory that its home units may take
   */
  public MemoryBalancer(List<WorkerInfo> workers, long[] unitBytes, double maxHomeFill) {
    this.workers = workers;
    this.unitBytes = unitBytes;
    this.maxHomeFill = maxHomeFill;
  }

  /** Returns the heap that each slot needs for its home and standby units in {@code units}. */
  public static long[] computeSlotBytes(UnitSlots units, long[] unitBytes, int slotCount) {
    long[] slotBytes = new long[slotCount];
    for (int unit = 0; unit < unitBytes.length; unit++) {
      long standbyBytes = unitBytes[unit] / BYTES_PER_STANDBY_BYTE;
      slotBytes[units.homes()[unit]] += unitBytes[unit] - standbyBytes;
      slotBytes[units.standbys()[unit]] += standbyBytes;
    }
    return slotBytes;
  }

  /** Moves the units with the most heap for their {@code weights} first, to a holder if it can. */
  void balanceHomes(int[] homes, double[] weights, int[][] holders, int[] slots) {
    long[] loads = sumHomeBytes(homes);
    List<Integer> order =
        IntStream.range(0, homes.length)
            .boxed()
            .sorted(Comparator.comparingDouble(unit -> (double) -unitBytes[unit] / weights[unit]))
            .toList();
    for (int unit : order) {
      if (computeFill(homes[unit], loads[homes[unit]]) > maxHomeFill) {
        int[] fittingHolders =
            IntStream.of(holders[unit])
                .filter(slot -> computeFill(slot, loads[slot] + unitBytes[unit]) <= maxHomeFill)
                .toArray();
        moveIfLessFull(
            unit,
            unitBytes[unit],
            homes,
            fittingHolders.length > 0 ? fittingHolders : slots,
            loads);
      }
    }
  }

  /** Moves standbys until each slot can keep them, and run those of any one failure domain. */
  void balanceStandbys(int[] homes, int[] standbys, int[][] candidatesByHome) {
    long[] slotBytes = computeSlotBytes(new UnitSlots(homes, standbys), unitBytes, workers.size());
    for (int unit = 0; unit < homes.length; unit++) {
      if (computeFill(standbys[unit], slotBytes[standbys[unit]]) > 1) {
        moveIfLessFull(
            unit,
            unitBytes[unit] / BYTES_PER_STANDBY_BYTE,
            standbys,
            candidatesByHome[homes[unit]],
            slotBytes);
      }
    }
    long[] homeLoads = sumHomeBytes(homes);
    Map<String, long[]> loadsByLostDomain = new HashMap<>();
    long[][] loadsByUnit = new long[homes.length][];
    for (int unit = 0; unit < homes.length; unit++) {
      loadsByUnit[unit] =
          loadsByLostDomain.computeIfAbsent(
              workers.get(homes[unit]).getFailureDomain(), _ -> homeLoads.clone());
      loadsByUnit[unit][standbys[unit]] += unitBytes[unit];
    }
    for (int unit = 0; unit < homes.length; unit++) {
      long[] loads = loadsByUnit[unit];
      int[] candidates = candidatesByHome[homes[unit]];
      // If the candidates lack the memory together, a move would only cost the copy of a block.
      if (computeFill(standbys[unit], loads[standbys[unit]]) > 1
          && IntStream.of(candidates)
                  .mapToLong(slot -> workers.get(slot).getMemoryBytes() - loads[slot])
                  .sum()
              >= 0) {
        moveIfLessFull(unit, unitBytes[unit], standbys, candidates, loads);
      }
    }
  }

  private void moveIfLessFull(
      int unit, long byteCount, int[] slotsByUnit, int[] candidates, long[] loads) {
    IntToDoubleFunction fillWithUnit = slot -> computeFill(slot, loads[slot] + byteCount);
    int source = slotsByUnit[unit];
    int target = UnitPlanner.findMinimum(candidates, fillWithUnit);
    if (fillWithUnit.applyAsDouble(target) < computeFill(source, loads[source])) {
      loads[source] -= byteCount;
      loads[target] += byteCount;
      slotsByUnit[unit] = target;
    }
  }

  private long[] sumHomeBytes(int[] homes) {
    long[] loads = new long[workers.size()];
    for (int unit = 0; unit < homes.length; unit++) {
      loads[homes[unit]] += unitBytes[unit];
    }
    return loads;
  }

  private double computeFill(int slot, long byteCount) {
    return (double) byteCount / (double) Math.max(1, workers.get(slot).getMemoryBytes());
  }
}
