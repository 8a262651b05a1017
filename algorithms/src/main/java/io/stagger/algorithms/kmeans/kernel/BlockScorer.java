package io.stagger.algorithms.kmeans.kernel;

import java.util.Arrays;

/**
 * Computes the scores of many rows against a block of columns, from its own encoding of both. A
 * <em>score</em> is a strict lower bound on the true and on the reference squared distance. Either
 * the rows or the columns are centroids.
 *
 * <p>Let x and c be a point and a centroid of d dimensions, relative to a common origin and scaled
 * by a power of two. Let N = |x|^2 + |c|^2 and u = 2^-24. In units of uN, |x|^2 + |c|^2 - 2 x.c in
 * float32 differs from the true squared distance by at most:
 *
 * <ul>
 *   <li>5 for rounding the coordinates, which moves the distance by at most u(|x| + |c|);
 *   <li>d + 17 for the sum, whose terms total at most 2N and pass through half as many roundings;
 *   <li>d/4 + 17 for the two norms, which are summed in at least four lanes;
 *   <li>12 for the remaining additions, whose results are at most 2N.
 * </ul>
 *
 * <p>The <em>margin</em> (5d/4 + 64) uN + 2^-119 exceeds that sum. The excess covers second-order
 * terms, underflow, and the rounding of the float64 reference rule. Scores have it subtracted.
 */
public interface BlockScorer {
  /** The number of rows whose sums fit in the registers. */
  int BLOCK_ROW_COUNT = 6;

  /** Returns {@code squaredNorm} minus the margin's share of one point or centroid. */
  static float reduceNorm(float squaredNorm, int dimensionCount) {
    return squaredNorm - ((1.25f * dimensionCount + 64) * 0x1p-24f * squaredNorm + 0x1p-120f);
  }

  /** Returns the number of columns in a block, which divides {@link ScoreBatch#COLUMN_COUNT}. */
  int getBlockWidth();

  /** Returns the length of the arrays that {@link #encodeRow} needs. */
  int getRowLength();

  /** Encodes {@code point} in {@code row}. */
  void encodeRow(CenteredPoint point, long[] row);

  /** Returns a block whose columns all have infinite scores. */
  long[] createBlock();

  /** Returns new blocks for {@code columnCount} columns and their padding. */
  default long[][] createBlocks(int columnCount) {
    long[][] blocks = new long[DistanceKernel.padLength(columnCount) / getBlockWidth()][];
    Arrays.setAll(blocks, _ -> createBlock());
    return blocks;
  }

  /** Encodes {@code point} in one column of {@code block}, and overwrites {@code scratchRow}. */
  void encodeColumn(CenteredPoint point, long[] scratchRow, long[] block, int column);

  /**
   * Scores {@link #BLOCK_ROW_COUNT} rows of {@code batch} from {@code position} on, even beyond its
   * row count, and stores the scores in the column whose score for row 0 has the index {@code
   * columnOffset}.
   */
  void computeScores(
      long[][] encodedRows, long[] block, ScoreBatch batch, int position, int columnOffset);
}
