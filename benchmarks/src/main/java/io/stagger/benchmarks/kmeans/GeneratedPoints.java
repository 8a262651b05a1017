package io.stagger.benchmarks.kmeans;

import io.stagger.algorithms.kmeans.KMeans;
import io.stagger.api.JobParameters;
import io.stagger.api.exact.ExactRoundJob;
import io.stagger.api.points.ExponentRange;
import io.stagger.api.points.PointDataset;
import io.stagger.api.points.PointPartition;
import io.stagger.generator.points.PointSampler;
import io.stagger.generator.points.PointShape;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import picocli.CommandLine.Option;

/** The options that describe points generated in memory, and the jobs on them. */
final class GeneratedPoints {
  private static final int ROWS_PER_PARTITION = 5_000;

  @Option(names = "--shape", description = "The point shape. Default: topics.")
  PointShape shape = PointShape.TOPICS;

  @Option(names = "--points", description = "Default: 200000.")
  int pointCount = 200_000;

  @Option(names = "--dimensions", description = "Default: 128.")
  int dimensionCount = 128;

  @Option(names = "--k", description = "Default: 2000.")
  int clusterCount = 2_000;

  @Option(names = "--seed", description = "Default: 1.")
  long seed = 1;

  List<PointPartition> generatePartitions() {
    PointSampler sampler = new PointSampler(shape, dimensionCount, seed);
    return IntStream.range(0, Math.ceilDiv(pointCount, ROWS_PER_PARTITION))
        .parallel()
        .mapToObj(index -> {
          int firstRow = index * ROWS_PER_PARTITION;
          int rowCount = Math.min(ROWS_PER_PARTITION, pointCount - firstRow);
          MemorySegment values = MemorySegment.ofArray(sampler.sampleRows(firstRow, rowCount));
          return new PointPartition(firstRow, rowCount, dimensionCount, values);
        })
        .toList();
  }

  ExactRoundJob<?> createJob(List<PointPartition> partitions, int maxRounds, boolean pruning) {
    ExponentRange range =
        partitions.stream()
            .map(partition -> partition.values().toArray(ValueLayout.JAVA_FLOAT))
            .map(values -> ExponentRange.of(values, 0, values.length))
            .reduce(ExponentRange.EMPTY, ExponentRange::union);
    Map<String, String> values =
        Map.of(
            "k", Integer.toString(clusterCount),
            "max-rounds", Integer.toString(maxRounds),
            "seed", Long.toString(seed),
            "pruning", Boolean.toString(pruning));
    return new KMeans()
        .createJob(
            new JobParameters(values, Map.of()),
            new PointDataset(pointCount, dimensionCount, range));
  }
}
