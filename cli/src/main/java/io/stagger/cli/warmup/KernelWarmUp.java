package io.stagger.cli.warmup;

import io.stagger.algorithms.kmeans.KMeans;
import io.stagger.api.JobParameters;
import io.stagger.api.exact.SequentialRunner;
import io.stagger.api.points.ExponentRange;
import io.stagger.api.points.PointDataset;
import io.stagger.api.points.PointPartition;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * A tiny k-means for the time in which the cluster of {@code --local} starts. Every compute thread
 * would otherwise wait while C2 compiles each SIMD method in turn; see journal/local-cluster.md.
 */
public final class KernelWarmUp {
  private static final int POINT_COUNT = 2048;
  private static final int DIMENSION_COUNT = 128;
  private static final Map<String, String> PARAMETERS = Map.of("k", "300", "max-rounds", "4");

  private KernelWarmUp() {}

  public static void runKMeans() {
    float[] values = new float[POINT_COUNT * DIMENSION_COUNT];
    var random = new SplittableRandom(1);
    for (int index = 0; index < values.length; index++) {
      values[index] = random.nextFloat();
    }
    var dataset =
        new PointDataset(POINT_COUNT, DIMENSION_COUNT, ExponentRange.of(values, 0, values.length));
    var partition =
        new PointPartition(
            0,
            POINT_COUNT,
            DIMENSION_COUNT,
            Arena.ofAuto().allocateFrom(ValueLayout.JAVA_FLOAT, values));
    new SequentialRunner<>(
            new KMeans().createJob(new JobParameters(PARAMETERS, Map.of()), dataset),
            List.of(partition))
        .runToCompletion();
  }
}
