package io.stagger.worker.fixedpoint;

import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Where this worker sends the sections for each unit, under one view of owners and slow slots.
 * Immutable. An outdated view costs one hop, because a holder forwards to the unit's other holder.
 */
final class Routes {
  private final Grid grid;
  private final BitSet movedUnits;

  /** For each target slot. */
  private final int[] firstHops;

  Routes(Grid grid, BitSet avoidedSlots, BitSet movedUnits) {
    this.grid = grid;
    this.movedUnits = (BitSet) movedUnits.clone();
    firstHops = new int[grid.getSlotCount()];
    for (int target = 0; target < firstHops.length; target++) {
      int relay = grid.findRelay(grid.getLocalGroup(), target, avoidedSlots);
      firstHops[target] = relay < 0 ? grid.getLocalSlot() : relay;
    }
  }

  /** Returns the slot that owns {@code unit}. */
  int getTarget(int unit) {
    return movedUnits.get(unit) ? grid.getStandby(unit) : grid.getHome(unit);
  }

  /** Returns the slot that gets this worker's totals and ordinary changes for {@code unit}. */
  int getFirstHop(int unit) {
    return grid.hasDirectRoutes() ? getTarget(unit) : getUrgentHop(unit);
  }

  /** Returns the slot of this group that owns {@code unit} or relays to its owner. */
  int getUrgentHop(int unit) {
    return firstHops[getTarget(unit)];
  }

  /** Returns the slot of this group that is {@code target} or relays to it. */
  int getRelay(int target) {
    return firstHops[target];
  }

  /** Returns the other slots of this group, and those of other groups to which this one relays. */
  int[] listNeighbors() {
    int localSlot = grid.getLocalSlot();
    return IntStream.range(0, firstHops.length)
        .filter(slot -> slot != localSlot)
        .filter(slot -> grid.isInLocalGroup(slot) || firstHops[slot] == localSlot)
        .toArray();
  }
}
