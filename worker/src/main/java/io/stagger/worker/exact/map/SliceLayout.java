package io.stagger.worker.exact.map;

import io.stagger.api.JobParameters;
import io.stagger.api.points.PointPartition;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.worker.stage.TuningSwitches;
import java.util.stream.IntStream;

/**
 * Divides each partition into equal runs of rows. Such a <em>slice</em> is the unit of tasks,
 * ownership and coverage. All workers of an attempt derive the same layout.
 */
public record SliceLayout(int partitionCount, int slicesPerPartition) {
  /** More slices balance better, and each has a fixed cost. */
  private static final int DEFAULT_SLICES_PER_THREAD = 128;

  private static final int DEFAULT_MIN_ROW_COUNT = 2000;

  /** A job that prefers large slices still gets this many, so that its threads end together. */
  private static final int MIN_SLICES_PER_THREAD = 8;

  /** Uses the first workers of the slots, which a worker that joins knows too. */
  public static SliceLayout choose(
      StageAssignment assignment, int partitionCount, long pointCount, int preferredRowCount) {
    JobParameters tuning = TuningSwitches.parse(assignment.getSpec());
    int slicesPerThread =
        TuningSwitches.parseCount(
            tuning, "slices-per-thread", DEFAULT_SLICES_PER_THREAD, 1, Integer.MAX_VALUE);
    int minRowCount =
        TuningSwitches.parseCount(
            tuning, "min-slice-rows", DEFAULT_MIN_ROW_COUNT, 1, Integer.MAX_VALUE);
    long threadCount =
        assignment.getMembersList().stream().mapToLong(WorkerInfo::getThreadCount).sum();
    long targetCount = Math.ceilDiv(threadCount * slicesPerThread, partitionCount);
    long rowCount = pointCount / partitionCount;
    long preferredCount =
        Math.max(
            rowCount / Math.max(1, preferredRowCount),
            Math.ceilDiv(threadCount * MIN_SLICES_PER_THREAD, partitionCount));
    long maxCount = Math.min(rowCount / minRowCount, preferredCount);
    return new SliceLayout(partitionCount, (int) Math.max(1, Math.min(targetCount, maxCount)));
  }

  public int getSliceCount() {
    return partitionCount * slicesPerPartition;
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
    return points.selectRows((int) startRow, (int) rowCount);
  }
}
