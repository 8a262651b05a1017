package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.Multiplier.MAX_ROW_COUNT;
import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;

/**
 * The centroids that a panel's prefixes did not exclude under its thresholds so far. Without
 * labels, those start far too high, and the final ones exclude most of these centroids.
 *
 * <p>A centroid that has the least prefix score of a column so far is not deferred. Such centroids
 * are few, and bring the thresholds near their final values.
 */
final class DeferredSurvivors {
  /** On embeddings, about one pair of a point and a centroid in 200 adds an entry. */
  private static final int PAIRS_PER_ENTRY = 128;

  private static final int SCORES_PER_ENTRY = 4;

  // For each entry: its index among the selected centroids, and a bit for each surviving column.
  final int[] indexes;
  final int[] columnMasks;

  /** The prefix scores of the surviving columns of each entry in turn. */
  final float[] scores;

  /** The least prefix score of each column so far. */
  final float[] minScores = new float[WIDTH];

  int entryCount;
  int scoreCount;

  /** The number of {@link #indexes} that the last {@link VectorSurvivors#filterEntries} kept. */
  int survivorCount;

  DeferredSurvivors(int centroidCount) {
    indexes = new int[centroidCount / (PAIRS_PER_ENTRY / WIDTH) + MAX_ROW_COUNT];
    columnMasks = new int[indexes.length];
    scores = new float[indexes.length * SCORES_PER_ENTRY + (MAX_ROW_COUNT + 1) * WIDTH];
  }

  /** Returns whether the survivors of one more product may not fit. */
  boolean isFull() {
    return entryCount + MAX_ROW_COUNT > indexes.length
        || scoreCount + (MAX_ROW_COUNT + 1) * WIDTH > scores.length;
  }
}
