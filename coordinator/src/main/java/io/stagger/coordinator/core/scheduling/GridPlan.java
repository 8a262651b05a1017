package io.stagger.coordinator.core.scheduling;

import io.stagger.coordinator.metadata.BlockTable;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.metadata.WorkerTable;
import io.stagger.transport.grid.MemoryBalancer;
import io.stagger.transport.grid.SlotLayout;
import io.stagger.transport.grid.UnitMemory;
import io.stagger.transport.grid.UnitPlanner;
import io.stagger.transport.grid.UnitSlots;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.DatasetKind;
import io.stagger.transport.proto.Grid;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.ResourceEstimate;
import io.stagger.transport.proto.WorkerInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * A grid for the next attempt of a stage, which leaves as many units as it can where they are.
 *
 * @param workers in slot order
 * @param unitBlocks the block that decides each unit's placement
 */
record GridPlan(List<WorkerInfo> workers, Grid grid, List<BlockRef> unitBlocks) {
  /**
   * Plans the grid of {@code members}, which must span two failure domains.
   *
   * @param followsMemory whether the shares follow the workers' memory, and not their threads
   */
  static GridPlan planGrid(
      BlockTable blocks, JobStage stage, Collection<WorkerInfo> members, boolean followsMemory) {
    return planGrid(
        blocks,
        stage.job().getSpec(),
        stage.getSource(),
        stage.job().getModelBytes(),
        members,
        followsMemory);
  }

  /** Plans the grid of a job whose stage may not exist yet. */
  static GridPlan planGrid(
      BlockTable blocks,
      JobSpec spec,
      Manifest dataset,
      long modelBytes,
      Collection<WorkerInfo> members,
      boolean followsMemory) {
    boolean isGraph = spec.getDatasetKind() == DatasetKind.DATASET_KIND_GRAPH;
    List<BlockRef> unitBlocks = BlockTable.listUnitBlocks(dataset);
    List<List<WorkerInfo>> holders = unitBlocks.stream().map(blocks::listLiveHolders).toList();
    List<WorkerInfo> workers = members.stream().sorted(WorkerTable.ATTEMPT_ORDER).toList();
    int groupSize = getGroupSize(spec, members.size());
    SlotLayout layout = arrangeWorkers(workers, groupSize, isGraph ? holders : List.of());
    Map<Long, Integer> slotsByIncarnation = new HashMap<>();
    layout
        .workers()
        .forEach(
            worker -> slotsByIncarnation.put(worker.getIncarnation(), slotsByIncarnation.size()));
    int[][] holderSlots =
        holders.stream()
            .map(unitHolders ->
                unitHolders.stream()
                    .map(holder -> slotsByIncarnation.get(holder.getIncarnation()))
                    .filter(Objects::nonNull)
                    .mapToInt(slot -> slot)
                    .toArray())
            .toArray(int[][]::new);
    SlotLayout capacities = subtractModel(layout, modelBytes);
    long capacityBytes = WorkerTable.computeMemoryCapacity(capacities.workers());
    ResourceEstimate estimate = UnitMemory.estimateResources(spec, dataset);
    long preferredBytes =
        estimate.getPreferredMemoryBytes() <= capacityBytes
            ? estimate.getPreferredMemoryBytes()
            : 0;
    long memoryBytes =
        followsMemory ? capacityBytes : Math.max(estimate.getMemoryBytes(), preferredBytes);
    UnitPlanner planner =
        new UnitPlanner(
            capacities,
            _ -> true,
            unitBlocks.stream().mapToLong(BlockRef::getLength).toArray(),
            memoryBytes);
    UnitSlots units;
    if (isGraph) {
      units =
          planner.planGraphUnits(
              holderSlots,
              new MemoryBalancer(
                  layout.workers(),
                  UnitMemory.listUnitBytes(spec, dataset),
                  GraphAdmission.computeMaxHomeFill(
                      workers, estimate.getMemoryBytes(), followsMemory)));
    } else {
      units = planner.planUnits(holderSlots, /* keepsGroups= */ false);
    }
    Grid.Builder grid = Grid.newBuilder().addAllGroupSizes(layout.groupSizes());
    IntStream.of(units.homes()).forEach(grid::addHomeSlots);
    IntStream.of(units.standbys()).forEach(grid::addStandbySlots);
    return new GridPlan(layout.workers(), grid.build(), unitBlocks);
  }

  /** The workers reject a switch that is not a number. */
  private static int getGroupSize(JobSpec spec, int workerCount) {
    String size = spec.getTuningOrDefault("group-size", "");
    return size.matches("\\d{1,4}")
        ? Integer.parseInt(size)
        : SlotLayout.chooseGroupSize(workerCount);
  }

  /** An import of local shards uses the default groups, whose units are no contiguous ranges. */
  private static SlotLayout arrangeWorkers(
      List<WorkerInfo> workers, int groupSize, List<List<WorkerInfo>> holders) {
    SlotLayout byPosition = SlotLayout.arrangeWorkers(workers, groupSize, findMedianUnits(holders));
    SlotLayout byDefault = SlotLayout.arrangeWorkers(workers, groupSize, Map.of());
    return byDefault.countUnitsInOneGroup(holders) > byPosition.countUnitsInOneGroup(holders)
        ? byDefault
        : byPosition;
  }

  /** A worker holds the units of its group, and a few others that repair has given it. */
  private static Map<Long, Integer> findMedianUnits(List<List<WorkerInfo>> holders) {
    Map<Long, List<Integer>> unitsByIncarnation = new HashMap<>();
    for (int unit = 0; unit < holders.size(); unit++) {
      for (WorkerInfo holder : holders.get(unit)) {
        unitsByIncarnation
            .computeIfAbsent(holder.getIncarnation(), _ -> new ArrayList<>())
            .add(unit);
      }
    }
    Map<Long, Integer> medians = new HashMap<>();
    unitsByIncarnation.forEach(
        (incarnation, units) -> medians.put(incarnation, units.get(units.size() / 2)));
    return medians;
  }

  /** Every worker holds the whole model, and only the rest of its memory is for units. */
  private static SlotLayout subtractModel(SlotLayout layout, long modelBytes) {
    return new SlotLayout(
        layout.workers().stream()
            .map(worker ->
                worker.toBuilder()
                    .setMemoryBytes(Math.max(1, worker.getMemoryBytes() - modelBytes))
                    .build())
            .toList(),
        layout.groupSizes());
  }
}
