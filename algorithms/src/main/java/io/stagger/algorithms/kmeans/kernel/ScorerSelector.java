package io.stagger.algorithms.kmeans.kernel;

/**
 * Chooses a scorer for each tile of one thread. Packed scores are cheaper but less precise, and
 * each column that its score does not exclude is a <em>candidate</em> that costs an unblocked
 * distance.
 */
public final class ScorerSelector {
  private static final int MIN_PACKED_DIMENSION_COUNT = 24;

  /** The error of packed scores grows with the dimension count. */
  private static final int MAX_PACKED_DIMENSION_COUNT = 1024;

  /** With fewer columns, packing a row costs more than it saves. */
  private static final int MIN_PACKED_COLUMN_COUNT = 128;

  /** A rejected candidate costs about as much as packing saves on this many scores. */
  private static final int SCORES_PER_CANDIDATE = 64;

  /** After a tile on which packing lost, this many tiles use float32. */
  private static final int BACKOFF_TILE_COUNT = 64;

  private final BlockScorer floatScorer;
  private final BlockScorer packedScorer;
  private int remainingBackoffCount;
  private long scoreCount;
  private long rejectedCount;

  public ScorerSelector(DistanceKernel kernel, int dimensionCount) {
    floatScorer = kernel.createFloatScorer(dimensionCount);
    packedScorer =
        dimensionCount >= MIN_PACKED_DIMENSION_COUNT && dimensionCount <= MAX_PACKED_DIMENSION_COUNT
            ? kernel.createPackedScorer(dimensionCount)
            : floatScorer;
  }

  public BlockScorer getFloatScorer() {
    return floatScorer;
  }

  /** Returns the scorer for the next tile, from what was recorded for the previous one. */
  public BlockScorer chooseScorer(int columnCount) {
    if (remainingBackoffCount > 0) {
      remainingBackoffCount--;
    } else if (rejectedCount * SCORES_PER_CANDIDATE > scoreCount) {
      remainingBackoffCount = BACKOFF_TILE_COUNT;
    }
    scoreCount = 0;
    rejectedCount = 0;
    return remainingBackoffCount == 0 && columnCount >= MIN_PACKED_COLUMN_COUNT
        ? packedScorer
        : floatScorer;
  }

  public void recordScores(int count) {
    scoreCount += count;
  }

  public void recordRejectedCandidate() {
    rejectedCount++;
  }
}
