package io.stagger.worker.fixedpoint;

import io.stagger.worker.runtime.Topology;
import io.stagger.worker.stage.Placement;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** The slots of an attempt and the two holders of each unit, which are in one group. */
final class Grid {
  /** The target lists that a worker can create. */
  enum Source {
    HOME_UNITS(0),
    RELAY(1),
    /** The home units that had moved away when the others were indexed. */
    LATE_HOME_UNITS(2),

    /** The units of one takeover. A worker has up to {@link #MAX_TAKEOVER_SOURCES} of these. */
    TAKEOVER(3);

    private final int offset;

    Source(int offset) {
      this.offset = offset;
    }
  }

  static final int MAX_TAKEOVER_SOURCES = 16;

  private final Topology topology;
  private final int localSlot;
  private final int[] groupsBySlot;
  private final int[][] slotsByGroup;
  private final int[][] unitsByGroup;
  private final int[] homes;
  private final int[] standbys;
  private final boolean hasDirectRoutes;

  Grid(Topology topology, boolean hasDirectRoutes) {
    this.hasDirectRoutes = hasDirectRoutes;
    this.topology = topology;
    localSlot = topology.getLocalWorker();
    groupsBySlot = IntStream.range(0, topology.getWorkerCount()).map(topology::getGroup).toArray();
    slotsByGroup = new int[topology.getGroupCount()][];
    Arrays.setAll(slotsByGroup, topology::listGroupWorkers);
    homes = new int[topology.getPlacement().getPartitionCount()];
    standbys = new int[homes.length];
    updateHolders();
    for (int unit = 0; unit < homes.length; unit++) {
      if (getGroup(homes[unit]) != getGroup(standbys[unit])) {
        throw new IllegalArgumentException(
            "unit %d has the slots %d and %d, expected two of one group"
                .formatted(unit, homes[unit], standbys[unit]));
      }
    }
    unitsByGroup = new int[slotsByGroup.length][];
    Arrays.setAll(
        unitsByGroup,
        group ->
            IntStream.range(0, homes.length).filter(unit -> getUnitGroup(unit) == group).toArray());
  }

  /** Returns whether only urgent changes pass through relays, and all else goes to its owner. */
  boolean hasDirectRoutes() {
    return hasDirectRoutes;
  }

  /** Follows the replacements of the current placement, which leave each unit in its group. */
  void updateHolders() {
    Arrays.setAll(homes, getPlacement()::getHomeSlot);
    Arrays.setAll(standbys, getPlacement()::getStandbySlot);
  }

  Placement getPlacement() {
    return topology.getPlacement();
  }

  int getLocalSlot() {
    return localSlot;
  }

  int getLocalGroup() {
    return groupsBySlot[localSlot];
  }

  /** Returns a number that no other worker of the attempt has, not even one of the same slot. */
  int getBindingNumber() {
    return getPlacement().getBindingEpoch(localSlot) * getSlotCount() + localSlot;
  }

  /** Returns the id of this worker's target lists of {@code source}, unique in the attempt. */
  int getSourceId(Source source) {
    return Source.values().length * getBindingNumber() + source.offset;
  }

  /** As {@link #getSourceId} for this worker's takeover with {@code ordinal}. */
  int getTakeoverSourceId(int ordinal) {
    return Source.values().length * (MAX_TAKEOVER_SOURCES * getBindingNumber() + ordinal)
        + Source.TAKEOVER.offset;
  }

  int getSlotCount() {
    return groupsBySlot.length;
  }

  int getGroupCount() {
    return slotsByGroup.length;
  }

  int getUnitCount() {
    return homes.length;
  }

  int getGroup(int slot) {
    return groupsBySlot[slot];
  }

  int getColumn(int slot) {
    return slot - slotsByGroup[groupsBySlot[slot]][0];
  }

  boolean isInLocalGroup(int slot) {
    return groupsBySlot[slot] == getLocalGroup();
  }

  /** The caller must not modify the result. */
  int[] listSlots(int group) {
    return slotsByGroup[group];
  }

  /** The caller must not modify the result. */
  int[] listUnits(int group) {
    return unitsByGroup[group];
  }

  int getUnitGroup(int unit) {
    return groupsBySlot[homes[unit]];
  }

  int getHome(int unit) {
    return homes[unit];
  }

  int getStandby(int unit) {
    return standbys[unit];
  }

  boolean isHeld(int unit) {
    return homes[unit] == localSlot || standbys[unit] == localSlot;
  }

  int getOtherHolder(int unit, int slot) {
    return homes[unit] == slot ? standbys[unit] : homes[unit];
  }

  /** Returns whether {@code slot} holds a unit whose other holder is in {@code slots}. */
  boolean sharesUnit(int slot, BitSet slots) {
    return IntStream.of(listUnits(getGroup(slot)))
        .filter(unit -> homes[unit] == slot || standbys[unit] == slot)
        .anyMatch(unit -> slots.get(getOtherHolder(unit, slot)));
  }

  /**
   * Returns the slot through which {@code group} reaches {@code target}, or -1 if all its slots are
   * {@code avoided}. That is the slot in the target's column. Its substitute depends on the
   * target's group, so each substitute gains about one link.
   */
  int findRelay(int group, int target, BitSet avoided) {
    if (group == getGroup(target)) {
      return target;
    }
    int[] slots = slotsByGroup[group];
    int column = getColumn(target) % slots.length;
    int relay = slots[column];
    for (int attempt = 0; avoided.get(relay); attempt++) {
      if (attempt == slots.length - 1) {
        return -1;
      }
      int offset = 1 + (getGroup(target) + attempt) % (slots.length - 1);
      relay = slots[(column + offset) % slots.length];
    }
    return relay;
  }

  /**
   * Returns the {@code absent} slots, and the {@code slow} ones of groups that have a faster one.
   */
  BitSet combineAvoidedSlots(BitSet absent, BitSet slow) {
    BitSet avoided = (BitSet) absent.clone();
    for (int[] slots : slotsByGroup) {
      if (IntStream.of(slots).anyMatch(slot -> !absent.get(slot) && !slow.get(slot))) {
        IntStream.of(slots).filter(slow::get).forEach(avoided::set);
      }
    }
    return avoided;
  }

  static BitSet toBitSet(List<Integer> indexes) {
    BitSet set = new BitSet();
    indexes.forEach(set::set);
    return set;
  }
}
