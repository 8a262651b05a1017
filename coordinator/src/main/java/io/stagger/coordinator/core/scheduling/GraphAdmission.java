package io.stagger.coordinator.core.scheduling;

import static io.stagger.coordinator.core.repair.DiskSpace.formatBytes;
import static io.stagger.coordinator.metadata.WorkerTable.computeMemoryCapacity;
import static io.stagger.coordinator.metadata.WorkerTable.countFailureDomains;

import io.stagger.coordinator.metadata.BlockTable;
import io.stagger.storage.BlockClient;
import io.stagger.transport.grid.MemoryBalancer;
import io.stagger.transport.grid.UnitMemory;
import io.stagger.transport.grid.UnitSlots;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.WorkerInfo;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Checks the heap of each worker in the grid that a graph job would get. */
final class GraphAdmission {
  /** Whole units cannot fill all workers equally. A heap is 9 to 25% above a worker's memory. */
  private static final double MAX_FILL = 1.2;

  /** Leaves the rest of {@link #MAX_FILL} to the standbys. */
  private static final double MAX_HOME_FILL = 1.1;

  private GraphAdmission() {}

  /**
   * Returns {@code workers} without the failure domain that has the most memory. With the least
   * number of domains it returns all, since a job then waits for a lost one and takes over nothing.
   */
  static List<WorkerInfo> omitLargestDomain(List<WorkerInfo> workers) {
    Map<String, Long> bytesByDomain = new TreeMap<>();
    workers.forEach(worker ->
        bytesByDomain.merge(worker.getFailureDomain(), worker.getMemoryBytes(), Long::sum));
    if (bytesByDomain.size() <= BlockClient.DURABLE_COPY_COUNT) {
      return workers;
    }
    String domain =
        Collections.max(bytesByDomain.entrySet(), Map.Entry.comparingByValue()).getKey();
    return workers.stream().filter(worker -> !worker.getFailureDomain().equals(domain)).toList();
  }

  /**
   * Returns the fraction of each worker's memory that its home units may take. If it can, that
   * leaves room for the units of a lost failure domain.
   *
   * @param fillsEvenly whether all workers get equally full instead
   */
  static double computeMaxHomeFill(List<WorkerInfo> workers, long heapBytes, boolean fillsEvenly) {
    double capacityBytes = (double) computeMemoryCapacity(workers);
    if (fillsEvenly) {
      return (double) heapBytes / capacityBytes;
    }
    long survivingBytes = computeMemoryCapacity(omitLargestDomain(workers));
    return heapBytes <= survivingBytes ? (double) survivingBytes / capacityBytes : MAX_HOME_FILL;
  }

  /** Returns why the share of one of {@code workers} exceeds its memory, or null. */
  static @Nullable String findShareShortage(
      BlockTable blocks, JobSpec spec, Manifest dataset, List<WorkerInfo> workers) {
    long totalBytes = UnitMemory.estimateResources(spec, dataset).getMemoryBytes();
    if (countFailureDomains(workers) < BlockClient.DURABLE_COPY_COUNT
        || workers.stream().allMatch(worker -> totalBytes <= worker.getMemoryBytes())) {
      return null;
    }
    GridPlan plan =
        GridPlan.planGrid(blocks, spec, dataset, 0, workers, /* followsMemory= */ false);
    long[] slotBytes =
        MemoryBalancer.computeSlotBytes(
            UnitSlots.of(plan.grid(), List.of()),
            UnitMemory.listUnitBytes(spec, dataset),
            workers.size());
    for (int slot = 0; slot < slotBytes.length; slot++) {
      WorkerInfo worker = plan.workers().get(slot);
      if ((double) slotBytes[slot] > MAX_FILL * (double) worker.getMemoryBytes()) {
        return ("the job needs about %s of the %s on %d workers, but %s of it on %s, which has %s;"
                + " raise --worker-memory there, or import the graph on these workers")
            .formatted(
                formatBytes(totalBytes),
                formatBytes(computeMemoryCapacity(workers)),
                workers.size(),
                formatBytes(slotBytes[slot]),
                worker.getNodeId(),
                formatBytes(worker.getMemoryBytes()));
      }
    }
    return null;
  }
}
