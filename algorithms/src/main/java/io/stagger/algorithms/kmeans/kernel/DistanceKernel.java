package io.stagger.algorithms.kmeans.kernel;

/** The inner loops of the nearest-centroid search. They only filter candidates. */
public interface DistanceKernel {
  /** Row lengths and column ranges are multiples of this, the largest lane count. */
  int PADDING = 16;

  /** Marks a row without a score. Above the bits of any score. */
  int NO_SCORE_BITS = Integer.MAX_VALUE;

  /** Bounds are stored in one byte each, as a <em>level</em> that counts steps of a distance. */
  int MAX_LEVEL = 255;

  /**
   * Subtracted before a level is rounded down. Every operand of a useful bound is below 2,048
   * steps, so the float32 errors of storing and of testing it are below 2^-10 steps together.
   */
  float LEVEL_SLACK = 0x1p-7f;

  static DistanceKernel createPreferred() {
    return ClassLoader.getSystemResource("jdk/incubator/vector/Vector.class") != null
            && VectorDistanceKernel.isSupported()
        ? new VectorDistanceKernel()
        : new ScalarDistanceKernel();
  }

  static int padLength(int length) {
    return Math.ceilDiv(length, PADDING) * PADDING;
  }

  /** Returns the highest level that is valid for a squared distance of at least {@code score}. */
  static int computeLevel(float score, float drift, float base, float step) {
    // A negative score gives NaN, which converts to 0.
    int level = (int) (((float) Math.sqrt(score) + drift - base) / step - LEVEL_SLACK);
    return Math.clamp(level, 0, MAX_LEVEL);
  }

  BlockScorer createFloatScorer(int dimensionCount);

  /** Returns the fastest scorer, whose scores may be far below the distances. */
  BlockScorer createPackedScorer(int dimensionCount);

  /**
   * Writes {@code point * scale - origin} to {@code centered}, for the point at {@code offset} in
   * {@code points}. Returns the squared norm.
   */
  float centerPoint(float[] points, int offset, float scale, float[] origin, float[] centered);

  /**
   * Returns the squared distance of {@code point * scale} from one row of {@code centroids *
   * scale}, for the point at {@code offset} in {@code points}.
   */
  float computeSquaredDistance(
      float[] points, int offset, float[] centroids, int centroid, int dimensionCount, float scale);

  /** Sets each score of panel 0 of {@code batch} to its minimum over the other panels. */
  void mergePanels(ScoreBatch batch);

  /** Sets the minimum of each row of {@code batch} from panel 0. */
  void computeMinima(ScoreBatch batch);

  /**
   * Removes the minimum score of the batch's row {@code position} from panel 0, updates that row's
   * minimum and returns the panel column of the removed score.
   */
  int removeMinimum(ScoreBatch batch, int position);

  /**
   * Lists in {@code rows} each row whose {@code level * steps[row] - drift} is below {@code
   * thresholds[row]}, where the level is the byte at bit {@code shift} of {@code levels[row]}.
   * Returns their count. The length of {@code levels} is a multiple of 64. Later elements of {@code
   * rows} may change to any row.
   */
  int selectRows(
      int[] levels, int shift, float[] steps, float drift, float[] thresholds, int[] rows);

  /** The inverse of {@link #storeLevels}: converts the level of each row to a score. */
  void loadScores(
      int[] levels, int shift, float[] bases, float[] steps, float drift, int[] scoreBits);

  /**
   * Stores {@link #computeLevel}, or the level below, in the byte at bit {@code shift} of each row
   * of {@code levels} that has a score. Resets {@code scoreBits} to {@link #NO_SCORE_BITS}.
   */
  void storeLevels(
      int[] levels, int shift, float[] bases, float[] steps, float drift, int[] scoreBits);

  /**
   * Subtracts {@code drifts[index] + growth} from each gap {@code (level - 1) * step}, and converts
   * it to {@code newStep}. Byte b of element i is the level with the index {@code b * levels.length
   * + i}. Lists the ascending {@code indexes} of the levels that are now 0, and returns their
   * count.
   */
  int lowerGaps(
      int[] levels, float step, float[] drifts, float growth, float newStep, int[] indexes);

  /**
   * Sets each level that is 0 from the next element of {@code gapBits}, in index order. {@code
   * gapBits} has {@link #PADDING} further elements.
   */
  void storeGaps(int[] levels, float step, int[] gapBits);

  /**
   * Replaces each score in panel 0 of {@code batch} by the gap {@code sqrt(score) -
   * upperBounds[column]}. A negative score counts as 0.
   */
  void convertToGaps(ScoreBatch batch, float[] upperBounds);

  /** Returns a bit for each row of {@code batch} whose minimum is negative. */
  long findNegativeMinima(ScoreBatch batch);
}
