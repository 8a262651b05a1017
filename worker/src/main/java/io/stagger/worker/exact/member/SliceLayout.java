package io.stagger.worker.exact.member;

import io.stagger.api.points.PointPartition;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.WorkerInfo;
import java.util.stream.IntStream;

/**
 * Divides each partition into equal runs of rows. Such a <em>slice</em> is the unit of tasks,
 * ownership and coverage. All members of an attempt derive the same layout.
 */
public record SliceLayout(int partitionCount, int slicesPerPartition) {
  static SliceLayout choose(
      StageAssignment assignment, long pointCount, ExactRoundOptions options) {
    int partitionCount = assignment.getInitialOwnersCount();
    long targetCount =
        Math.ceilDiv(countThreads(assignment) * options.slicesPerThread(), partitionCount);
    long maxCount = pointCount / partitionCount / options.minSliceRowCount();
    return new SliceLayout(partitionCount, (int) Math.max(1, Math.min(targetCount, maxCount)));
  }

  public static long countThreads(StageAssignment assignment) {
    return assignment.getMembersList().stream().mapToLong(WorkerInfo::getThreadCount).sum();
  }

  public int getSliceCount() {
    return partitionCount * slicesPerPartition;
  }

  public int getPartition(int slice) {
    return slice / slicesPerPartition;
  }

  public int[] listSlices(int partition) {
    return IntStream.range(partition * slicesPerPartition, (partition + 1) * slicesPerPartition)
        .toArray();
  }

  /** Returns the rows of {@code slice}, given the {@code points} of its partition. */
  public PointPartition selectRows(int slice, PointPartition points) {
    long index = slice % slicesPerPartition;
    long startRow = points.rowCount() * index / slicesPerPartition;
    long rowCount = points.rowCount() * (index + 1) / slicesPerPartition - startRow;
    long rowBytes = (long) points.dimensionCount() * Float.BYTES;
    return new PointPartition(
        points.firstRow() + startRow,
        (int) rowCount,
        points.dimensionCount(),
        points.values().asSlice(startRow * rowBytes, rowCount * rowBytes));
  }
}
