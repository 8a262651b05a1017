package io.stagger.worker.stage;

import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.WorkerInfo;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Divides an attempt's slots into partition groups, which are runs of consecutive slots. Without a
 * grid, they have about sqrt(N) slots, and end at the boundary of a failure domain if one is near.
 */
public final class PartitionGroups {
  /**
   * Up to this worker count, idle workers stay connected to all others, and not only their grid.
   */
  public static final int MAX_MESH_WORKER_COUNT = 256;

  private static final int MAX_GROUP_SIZE = 32;

  /** The first worker of each group, followed by the worker count. */
  private final int[] firstWorkers;

  public static PartitionGroups of(StageAssignment assignment) {
    return assignment.hasGrid()
        ? ofSizes(assignment.getGrid().getGroupSizesList())
        : new PartitionGroups(assignment.getMembersList());
  }

  public static PartitionGroups ofSizes(List<Integer> sizes) {
    int[] firstWorkers = new int[sizes.size() + 1];
    for (int group = 0; group < sizes.size(); group++) {
      firstWorkers[group + 1] = firstWorkers[group] + sizes.get(group);
    }
    return new PartitionGroups(firstWorkers);
  }

  private PartitionGroups(int[] firstWorkers) {
    this.firstWorkers = firstWorkers;
  }

  public PartitionGroups(List<WorkerInfo> workers) {
    int targetSize = Math.min(MAX_GROUP_SIZE, (int) Math.ceil(Math.sqrt(workers.size())));
    IntStream.Builder boundaries = IntStream.builder().add(0);
    for (int start = 0; start < workers.size(); ) {
      int remaining = workers.size() - start;
      int evenSize = Math.ceilDiv(remaining, Math.ceilDiv(remaining, targetSize));
      start += alignSize(workers.subList(start, workers.size()), evenSize);
      boundaries.add(start);
    }
    firstWorkers = boundaries.build().toArray();
  }

  private static int alignSize(List<WorkerInfo> workers, int evenSize) {
    for (int distance = 0; distance <= evenSize / 3; distance++) {
      for (int size : new int[] {evenSize + distance, evenSize - distance}) {
        if (size <= Math.min(MAX_GROUP_SIZE, workers.size()) && isDomainBoundary(workers, size)) {
          return size;
        }
      }
    }
    return evenSize;
  }

  private static boolean isDomainBoundary(List<WorkerInfo> workers, int index) {
    return index == workers.size()
        || !workers.get(index).getFailureDomain().equals(workers.get(index - 1).getFailureDomain());
  }

  public int getWorkerCount() {
    return firstWorkers[getGroupCount()];
  }

  public int getGroupCount() {
    return firstWorkers.length - 1;
  }

  public int getGroup(int worker) {
    int index = Arrays.binarySearch(firstWorkers, worker);
    return index >= 0 ? index : -index - 2;
  }

  /** Returns the index of {@code worker} within its group. */
  public int getColumn(int worker) {
    return worker - firstWorkers[getGroup(worker)];
  }

  /** Returns the worker of {@code group} in {@code column}. Columns wrap in a smaller group. */
  public int getColumnWorker(int group, int column) {
    return firstWorkers[group] + column % (firstWorkers[group + 1] - firstWorkers[group]);
  }

  /** Returns the workers of {@code group} in ascending order, lost ones included. */
  public int[] listWorkers(int group) {
    return IntStream.range(firstWorkers[group], firstWorkers[group + 1]).toArray();
  }
}
