package io.stagger.algorithms.kmeans;

/**
 * The inner loops of the nearest-centroid search. They work in float32 and only filter candidates.
 *
 * <p>Let x and c be a point and a centroid of d dimensions, relative to the origin of a {@link
 * CentroidIndex} and scaled by a power of two. Let N = |x|^2 + |c|^2 and u = 2^-24. In units of uN,
 * the computed |x|^2 + |c|^2 - 2 x.c differs from the true squared distance by at most:
 *
 * <ul>
 *   <li>5 for rounding the coordinates, which moves the distance by at most u(|x| + |c|);
 *   <li>d + 17 for the sum, whose terms total at most 2N and pass through half as many roundings;
 *   <li>d/4 + 17 for the two norms, which are summed in at least four lanes;
 *   <li>12 for the remaining additions, whose results are at most 2N.
 * </ul>
 *
 * <p>The <em>margin</em> (5d/4 + 64) uN + 2^-119 exceeds that sum. The excess covers second-order
 * terms, underflow, and the rounding of the float64 reference rule. A <em>score</em> is the
 * computed value minus the margin. The true and the reference squared distance therefore lie
 * strictly between the score and the score plus twice the margin.
 */
interface DistanceKernel {
  /** Row lengths and column ranges are multiples of this, the largest lane count. */
  int PADDING = 16;

  /** {@link #computeScores} may process up to this many rows beyond those requested. */
  int MAX_EXTRA_ROW_COUNT = 5;

  static DistanceKernel createPreferred() {
    return ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent()
            && VectorDistanceKernel.isSupported()
        ? new VectorDistanceKernel()
        : new ScalarDistanceKernel();
  }

  static int padLength(int length) {
    return Math.ceilDiv(length, PADDING) * PADDING;
  }

  /** Returns the share of the margin that belongs to one point or centroid. */
  static float computeMargin(float squaredNorm, int dimensionCount) {
    return (1.25f * dimensionCount + 64) * 0x1p-24f * squaredNorm + 0x1p-120f;
  }

  /** Returns the number of columns in a block of {@link CentroidIndex#blocks}. It is even. */
  int getBlockWidth();

  /**
   * Writes {@code values * scale - origin} to {@code pairs}, two float32 in each element with the
   * even dimension in the low half. Returns the squared norm.
   */
  float packRow(float[] values, float scale, float[] origin, long[] pairs);

  /** Returns the dot product of two packed rows. */
  float computeDotProduct(long[] left, long[] right);

  /**
   * Scores the tile's rows {@code rows[fromIndex, toIndex)} against {@code batch}'s column range,
   * and stores the scores and each row's minimum in {@code batch}. Negative scores are not ordered
   * among each other.
   */
  void computeScores(
      PointTile tile,
      int[] rows,
      int fromIndex,
      int toIndex,
      CentroidIndex index,
      ScoreBatch batch);

  /**
   * Removes the minimum score of the batch's row {@code position}, updates that row's minimum and
   * returns the column of the removed score.
   */
  int removeMinimum(ScoreBatch batch, int position);

  /**
   * Lists in {@code rows} each row whose {@code level * steps[row] - drift} is below {@code
   * thresholds[row]}, where the level is the byte at bit {@code shift} of {@code levels[row]}.
   * Returns their count. The length of {@code levels} is a multiple of 64.
   */
  int selectRows(
      int[] levels, int shift, float[] steps, float drift, float[] thresholds, int[] rows);

  /**
   * Stores {@link TileBounds#computeLevel}, or the level below, in the byte at bit {@code shift} of
   * each row of {@code levels} whose score is not negative.
   */
  void storeLevels(
      int[] levels, int shift, float[] bases, float[] steps, float drift, float[] scores);
}
