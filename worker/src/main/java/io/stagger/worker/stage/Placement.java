package io.stagger.worker.stage;

import io.stagger.transport.grid.SlotLayout;
import io.stagger.transport.grid.SlotTable;
import io.stagger.transport.grid.UnitPlanner;
import io.stagger.transport.grid.UnitSlots;
import io.stagger.transport.proto.Grid;
import io.stagger.transport.proto.PlacementChange;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.WorkerInfo;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The committed workers of an attempt's slots, and the owners of its partitions, at one epoch.
 * Immutable. Every worker sees the same sequence of placements, each at its own time. A vacant slot
 * gets another worker only in an attempt that has a grid, and never in the change that vacates it.
 */
public final class Placement {
  private final SlotTable slots;
  private final Grid grid;
  private final UnitSlots units;
  private final int[] owners;
  private final int replacementEpoch;
  private final List<Long> restrictedIncarnations;

  private Placement(
      SlotTable slots,
      Grid grid,
      UnitSlots units,
      int[] owners,
      int replacementEpoch,
      List<Long> restrictedIncarnations) {
    this.slots = slots;
    this.grid = grid;
    this.units = units;
    this.owners = owners;
    this.replacementEpoch = replacementEpoch;
    this.restrictedIncarnations = restrictedIncarnations;
  }

  /** Returns the placement at which the receiver of {@code assignment} starts. */
  public static Placement of(StageAssignment assignment) {
    UnitSlots units = UnitSlots.of(assignment.getGrid(), List.of());
    Placement placement =
        new Placement(
            SlotTable.of(assignment.getMembersList(), List.of()),
            assignment.getGrid(),
            units,
            units.getUnitCount() > 0
                ? units.homes()
                : assignment.getInitialOwnersList().stream().mapToInt(owner -> owner).toArray(),
            0,
            assignment.getRestrictedIncarnationsList());
    for (PlacementChange change : assignment.getEarlierChangesList()) {
      placement = placement.applyChange(change);
    }
    return placement;
  }

  /** Returns the placement at the next epoch. */
  public Placement applyChange(PlacementChange change) {
    SlotTable nextSlots = slots.applyChange(change);
    UnitSlots nextUnits = units.applyChange(change);
    int[] nextOwners = owners.clone();
    for (int i = 0; i < change.getPartitionsCount(); i++) {
      nextOwners[change.getPartitions(i)] = change.getNewOwners(i);
    }
    for (int unit = 0; unit < units.getUnitCount(); unit++) {
      if (!nextSlots.isLive(owners[unit])) {
        int home = nextUnits.homes()[unit];
        nextOwners[unit] = nextSlots.isLive(home) ? home : nextUnits.standbys()[unit];
      }
    }
    return new Placement(
        nextSlots,
        grid,
        nextUnits,
        nextOwners,
        change.getReplacementsCount() > 0 ? nextSlots.getEpoch() : replacementEpoch,
        restrictedIncarnations);
  }

  public int getEpoch() {
    return slots.getEpoch();
  }

  public int getSlotCount() {
    return slots.getSlotCount();
  }

  /** Returns whether {@code slot} has a worker. */
  public boolean isLive(int slot) {
    return slots.isLive(slot);
  }

  /**
   * Returns whether the worker of {@code slot} will stop or leave the job soon, so that its work
   * must move.
   */
  public boolean isLeaving(int slot) {
    return slots.isLeaving(slot) || isRestricted(slot);
  }

  /**
   * Returns whether the worker of {@code slot} is excluded, and takes part only to read its files.
   */
  public boolean isRestricted(int slot) {
    return !restrictedIncarnations.isEmpty()
        && isLive(slot)
        && restrictedIncarnations.contains(getWorker(slot).getIncarnation());
  }

  private boolean isStaying(int slot) {
    return isLive(slot) && !isLeaving(slot);
  }

  /** Returns the present worker of {@code slot}, or its last one if it is vacant. */
  public WorkerInfo getWorker(int slot) {
    return slots.getWorker(slot);
  }

  /** Lists {@link #getWorker} of every slot. */
  public List<WorkerInfo> listWorkers() {
    return slots.listWorkers();
  }

  /** Returns the epoch at which {@link #getWorker} was bound: 0 for a slot's first worker. */
  public int getBindingEpoch(int slot) {
    return slots.getBindingEpoch(slot);
  }

  /** Returns the {@code BlockId.writer} of the slot's binding, which no other binding has. */
  public int getBlockWriter(int slot) {
    return slots.getBlockWriter(slot);
  }

  /** Returns the live slot of {@code incarnation}, or -1. */
  public int findSlot(long incarnation) {
    return slots.findSlot(incarnation);
  }

  /** Lists the slots that have lost the worker that they had in {@code previous}. */
  public int[] listLostSlots(Placement previous) {
    return IntStream.range(0, getSlotCount())
        .filter(slot -> previous.isLive(slot) && !(isLive(slot) && hasSameBinding(slot, previous)))
        .toArray();
  }

  /** Lists the live slots whose worker was bound after {@code previous}. */
  public int[] listBoundSlots(Placement previous) {
    return IntStream.range(0, getSlotCount())
        .filter(slot -> isLive(slot) && !hasSameBinding(slot, previous))
        .toArray();
  }

  private boolean hasSameBinding(int slot, Placement other) {
    return getBindingEpoch(slot) == other.getBindingEpoch(slot);
  }

  /** Returns whether the stage should make a handover commit, so that a new grid can start. */
  public boolean isHandoverRequested() {
    return slots.isHandoverRequested();
  }

  public int getPartitionCount() {
    return owners.length;
  }

  /** Returns the slot that runs {@code unit} at first. Only an attempt with a grid has it. */
  public int getHomeSlot(int unit) {
    return units.homes()[unit];
  }

  /** Returns the other slot that may run {@code unit}. Only an attempt with a grid has it. */
  public int getStandbySlot(int unit) {
    return units.standbys()[unit];
  }

  /**
   * Returns the last epoch in which a unit got a new slot in place of a vacant one, or 0. A live
   * slot never loses a unit.
   */
  public int getReplacementEpoch() {
    return replacementEpoch;
  }

  /**
   * Returns the slot that owns {@code partition} unless the stage has moved it. With a grid, that
   * is at first its home, and it changes only when that slot becomes vacant.
   */
  public int getOwner(int partition) {
    return owners[partition];
  }

  public int[] listPartitions(int slot) {
    return IntStream.range(0, owners.length).filter(index -> owners[index] == slot).toArray();
  }

  /** See {@link StageContext#planUnits}. */
  UnitSlots planUnits(long[] unitWeights, int[] builders, long memoryBytes, boolean keepsGroups) {
    long stayingDomainCount =
        IntStream.range(0, getSlotCount())
            .filter(this::isStaying)
            .mapToObj(slot -> getWorker(slot).getFailureDomain())
            .distinct()
            .count();
    SlotLayout layout =
        new SlotLayout(
            listWorkers(),
            grid.getGroupSizesCount() > 0 ? grid.getGroupSizesList() : List.of(getSlotCount()));
    return new UnitPlanner(
            layout,
            stayingDomainCount > 1 ? this::isStaying : slots::isLive,
            unitWeights,
            memoryBytes)
        .planNewUnits(builders, keepsGroups);
  }
}
