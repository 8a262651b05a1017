package io.stagger.algorithms.kmeans.search;

import io.stagger.algorithms.kmeans.centroids.CentroidGroups;
import io.stagger.algorithms.kmeans.centroids.CentroidIndex;
import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.kernel.DistanceKernel;
import io.stagger.algorithms.kmeans.kernel.ScorerSelector;
import io.stagger.api.points.PointPartition;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Has the JIT compile the kernel during the first seeding rounds, which do not use it. Otherwise
 * every thread of every worker would wait for that compilation. It shares no state with any job.
 */
public final class KernelWarmUp {
  /** With longer loops, the JIT would also compile each method for on-stack replacement. */
  private static final int DIMENSION_COUNT = 43;

  private static final int POINT_COUNT = 128;
  private static final int SEARCH_COUNT = 20;
  private static final AtomicBoolean IS_STARTED = new AtomicBoolean();

  private KernelWarmUp() {}

  /** Starts the warm-up on a thread of its own, for this JVM's first job with packed scores. */
  public static void startOnce(DistanceKernel kernel, int centroidCount, int dimensionCount) {
    ScorerSelector selector = new ScorerSelector(kernel, dimensionCount);
    if (!selector.chooseScorer(centroidCount).equals(selector.getFloatScorer())
        && !IS_STARTED.getAndSet(true)) {
      Thread.ofPlatform().name("kernel-warm-up").daemon().start(() -> runSearches(kernel));
    }
  }

  private static void runSearches(DistanceKernel kernel) {
    SplittableRandom random = new SplittableRandom(0);
    float[] values = new float[POINT_COUNT * DIMENSION_COUNT];
    for (int index = 0; index < values.length; index++) {
      values[index] = random.nextFloat();
    }
    Centroids centroids = new Centroids(values, DIMENSION_COUNT);
    CentroidIndex index =
        new CentroidIndex(centroids, CentroidGroups.groupInIndexOrder(centroids), 1, kernel);
    PartitionBounds bounds =
        new PanelBounds(
            new PointPartition(
                0,
                POINT_COUNT,
                DIMENSION_COUNT,
                Arena.ofAuto().allocateFrom(ValueLayout.JAVA_FLOAT, values)),
            POINT_COUNT,
            kernel);
    SearchScratch scratch = SearchScratch.create(kernel, DIMENSION_COUNT);
    int[] labels = new int[POINT_COUNT];
    for (int count = 0; count < SEARCH_COUNT; count++) {
      bounds.updateLabels(index, labels, scratch);
      bounds.clearBounds();
    }
  }
}
