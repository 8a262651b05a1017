package io.stagger.coordinator.metadata;

import io.stagger.transport.grid.SlotTable;
import io.stagger.transport.grid.UnitSlots;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.PlacementChange;
import io.stagger.transport.proto.SlotReplacement;
import io.stagger.transport.proto.StageKind;
import io.stagger.transport.proto.WorkerInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Gives each unit of an iteration that has no staying slot a new one, in place of a vacant one. No
 * live worker loses a unit, so the attempt keeps its indexes and caches. It is part of a
 * transition: a change of its choices needs a new metadata version. See
 * journal/slot-replacement.md.
 */
public final class SlotReplacer {
  private final BlockTable blocks;
  private final JobStage stage;
  private final SlotTable slots;
  private final UnitSlots units;

  /** For each slot, the units that it runs once the leaving slots are vacant. */
  private final int[] unitCounts;

  /** For each slot, those that can take its units. The slots of a group share one list. */
  private final List<List<Integer>> candidatesBySlot;

  private SlotReplacer(BlockTable blocks, JobStage stage, SlotTable slots) {
    this.blocks = blocks;
    this.stage = stage;
    this.slots = slots;
    units = stage.getUnitSlots();
    unitCounts = new int[slots.getSlotCount()];
    for (int unit = 0; unit < units.getUnitCount(); unit++) {
      int home = units.homes()[unit];
      unitCounts[slots.isStaying(home) ? home : units.standbys()[unit]]++;
    }
    candidatesBySlot = listCandidatesBySlot(stage, slots);
  }

  private static List<List<Integer>> listCandidatesBySlot(JobStage stage, SlotTable slots) {
    List<List<Integer>> candidatesBySlot = new ArrayList<>();
    for (int size : stage.listMovementGroupSizes()) {
      int start = candidatesBySlot.size();
      List<Integer> staying =
          IntStream.range(start, start + size).filter(slots::isStaying).boxed().toList();
      // A new grid can spread what would more than double the load of this group.
      candidatesBySlot.addAll(
          Collections.nCopies(size, 2 * staying.size() >= size ? staying : List.of()));
    }
    return candidatesBySlot;
  }

  /** Until its final commit, a point import restores each partition on its second holder. */
  private static boolean allowsReplacements(JobStage stage) {
    return stage.getKind() == StageKind.STAGE_KIND_ITERATE && stage.hasDurableInput();
  }

  /** Returns whether other slots can replace {@code slot} once it is vacant. */
  public static boolean canReplaceSlot(JobStage stage, SlotTable slots, int slot) {
    return allowsReplacements(stage) && !listCandidatesBySlot(stage, slots).get(slot).isEmpty();
  }

  /** Returns {@code change} with the replacements that it makes necessary, as far as possible. */
  static PlacementChange addReplacements(
      BlockTable blocks, JobStage stage, PlacementChange change) {
    if (!allowsReplacements(stage)) {
      return change;
    }
    SlotReplacer replacer = new SlotReplacer(blocks, stage, stage.getSlots().applyChange(change));
    return change.toBuilder().addAllReplacements(replacer.chooseReplacements()).build();
  }

  private List<SlotReplacement> chooseReplacements() {
    List<BlockRef> unitBlocks = BlockTable.listUnitBlocks(stage.getSource());
    List<SlotReplacement> replacements = new ArrayList<>();
    for (int unit = 0; unit < units.getUnitCount(); unit++) {
      int home = units.homes()[unit];
      int standby = units.standbys()[unit];
      List<Integer> candidates = candidatesBySlot.get(home);
      if (units.hasStayingSlot(unit, slots)
          || (slots.isLive(home) && slots.isLive(standby))
          || candidates.isEmpty()) {
        continue;
      }
      int slot = chooseSlot(candidates, blocks.listLiveHolders(unitBlocks.get(unit)));
      unitCounts[slot]++;
      // If both are vacant, the home stays for the worker that takes its slot.
      replacements.add(
          SlotReplacement.newBuilder()
              .setUnit(unit)
              .setIsHome(slots.isLive(standby))
              .setSlot(slot)
              .build());
    }
    return replacements;
  }

  /** Prefers a slot that has the block, then the least work, then the oldest binding. */
  private int chooseSlot(List<Integer> candidates, List<WorkerInfo> holders) {
    Set<Long> incarnations =
        holders.stream().map(WorkerInfo::getIncarnation).collect(Collectors.toSet());
    return Collections.min(
        candidates,
        Comparator.comparing(
                (Integer slot) -> !incarnations.contains(slots.getWorker(slot).getIncarnation()))
            .thenComparingDouble(slot ->
                (unitCounts[slot] + 1.0) / Math.max(1, slots.getWorker(slot).getThreadCount()))
            .thenComparingInt(slots::getBindingEpoch));
  }
}
