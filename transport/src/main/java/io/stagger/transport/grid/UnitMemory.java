package io.stagger.transport.grid;

import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.ManifestEntry;
import io.stagger.transport.proto.ResourceEstimate;
import java.util.Arrays;

/**
 * The heap that a job needs for the units of a stored graph. Admission, the placement of units and
 * the workers' budgets all use it.
 */
public final class UnitMemory {
  /**
   * On the owner: a value, its inbound sum and its frozen copy, up to two contributions, and one
   * value of the program. On the standby: a value.
   */
  public static final int HEAP_BYTES_PER_VERTEX = 8 * (6 + 1);

  private UnitMemory() {}

  /** Returns the heap that the job of {@code spec} needs besides the estimate of its dataset. */
  public static long estimateJobBytes(JobSpec spec, Manifest dataset) {
    return getJobBytesPerVertex(spec)
        * (long) dataset.getSummary().getMetricsOrDefault("vertexCount", 0);
  }

  /** Returns the estimate of {@code dataset} with {@link #estimateJobBytes}. */
  public static ResourceEstimate estimateResources(JobSpec spec, Manifest dataset) {
    ResourceEstimate estimate = dataset.getEstimate();
    long jobBytes = estimateJobBytes(spec, dataset);
    return estimate.toBuilder()
        .setMemoryBytes(estimate.getMemoryBytes() + jobBytes)
        .setPreferredMemoryBytes(estimate.getPreferredMemoryBytes() + jobBytes)
        .build();
  }

  /** A program keeps one array for each file of vertex values. */
  private static long getJobBytesPerVertex(JobSpec spec) {
    return (long) Double.BYTES * spec.getVertexValuesCount();
  }

  /** Divides the memory of {@link #estimateResources} among the units of {@code dataset}. */
  public static long[] listUnitBytes(JobSpec spec, Manifest dataset) {
    long[] unitBytes = new long[dataset.getPartitionCount()];
    boolean hasCounts =
        dataset.getEntriesList().stream().allMatch(entry -> entry.getVertexCount() > 0);
    for (ManifestEntry entry : dataset.getEntriesList()) {
      long byteCount =
          hasCounts
              ? entry.getMemoryBytes() + getJobBytesPerVertex(spec) * entry.getVertexCount()
              : entry.getBlock().getLength();
      entry.getPartitionsList().forEach(unit -> unitBytes[unit] = byteCount);
    }
    return hasCounts ? unitBytes : estimateUncountedUnits(spec, dataset, unitBytes);
  }

  /**
   * An earlier release has only the vertex counts, in the graph's metadata. The rest of its
   * estimate is for far rows, which are taken to follow {@code blockLengths}.
   */
  private static long[] estimateUncountedUnits(
      JobSpec spec, Manifest dataset, long[] blockLengths) {
    long totalBytes = estimateResources(spec, dataset).getMemoryBytes();
    long[] vertexBytes =
        Arrays.stream(EarlierGraphMetadata.readVertexCounts(dataset))
            .map(count -> count * (HEAP_BYTES_PER_VERTEX + getJobBytesPerVertex(spec)))
            .toArray();
    long[] weights =
        divideBytes(Math.max(0, totalBytes - Arrays.stream(vertexBytes).sum()), blockLengths);
    Arrays.setAll(weights, unit -> weights[unit] + vertexBytes[unit]);
    return divideBytes(totalBytes, weights);
  }

  /** Divides {@code byteCount} in proportion to {@code weights}, or evenly if they are all 0. */
  public static long[] divideBytes(long byteCount, long[] weights) {
    double totalWeight = (double) Arrays.stream(weights).sum();
    return Arrays.stream(weights)
        .map(weight ->
            totalWeight == 0
                ? byteCount / weights.length
                : (long) ((double) weight / totalWeight * (double) byteCount))
        .toArray();
  }
}
