package io.stagger.worker.exact.map;

import io.stagger.api.JobParameters;
import io.stagger.api.points.PointPartition;
import io.stagger.transport.proto.JobSpec;
import io.stagger.worker.runtime.Topology;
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

  public static SliceLayout choose(Topology topology, long pointCount, JobSpec spec) {
    JobParameters tuning = TuningSwitches.parse(spec);
    int slicesPerThread =
        TuningSwitches.parseCount(
            tuning, "slices-per-thread", DEFAULT_SLICES_PER_THREAD, 1, Integer.MAX_VALUE);
    int minRowCount =
        TuningSwitches.parseCount(
            tuning, "min-slice-rows", DEFAULT_MIN_ROW_COUNT, 1, Integer.MAX_VALUE);
    int partitionCount = topology.getPlacement().getPartitionCount();
    long targetCount = Math.ceilDiv(topology.countThreads() * slicesPerThread, partitionCount);
    long maxCount = pointCount / partitionCount / minRowCount;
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
