package io.stagger.algorithms.kmeans;

import static io.stagger.algorithms.kmeans.VectorShapes.FLOATS;
import static io.stagger.algorithms.kmeans.VectorShapes.LANES;

import java.util.Arrays;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorShuffle;

/**
 * Scores in float32.
 *
 * <p>Each step broadcasts two dimensions of a point at once, against two vectors that hold those
 * dimensions of one block of centroids. A broadcast thus feeds two FMAs although the block is only
 * one vector wide, which keeps the groups that bounds can skip small.
 *
 * <p>Rows and blocks are {@link FloatPairs}, and end with the reduced norms. A block of w columns
 * has the centroids times -2: for each pair of dimensions, w <em>direct</em> and then w
 * <em>swapped</em> values. Value j of either holds the dimension whose parity is that of j; the
 * direct one belongs to column j, and the swapped one to column j ^ 1.
 */
record VectorFloatScorer(int pairCount) implements BlockScorer {
  static final int TRAILER_LENGTH = 1;
  static final VectorShuffle<Float> SWAP_PAIRS = VectorShuffle.fromOp(FLOATS, lane -> lane ^ 1);

  @Override
  public int getBlockWidth() {
    return LANES;
  }

  @Override
  public int getRowLength() {
    return TRAILER_LENGTH + DistanceKernel.padLength(2 * pairCount) / 2;
  }

  @Override
  public void encodeRow(CenteredPoint point, long[] row) {
    for (int pair = 0; pair < row.length - TRAILER_LENGTH; pair += LANES / 2) {
      FloatVector.fromArray(FLOATS, point.coordinates, 2 * pair)
          .reinterpretAsLongs()
          .intoArray(row, pair);
    }
    row[pairCount] = FloatPairs.repeatValue(point.reducedNorm);
  }

  @Override
  public long[] createBlock() {
    long[] block = new long[(TRAILER_LENGTH + pairCount) * LANES];
    Arrays.fill(
        block, pairCount * LANES, block.length, FloatPairs.repeatValue(Float.POSITIVE_INFINITY));
    return block;
  }

  @Override
  public void encodeColumn(CenteredPoint centroid, long[] scratchRow, long[] block, int column) {
    FloatPairs.setValue(block, 2 * pairCount * LANES + column, centroid.reducedNorm);
    int evenOffset = (column & 1) == 0 ? column : LANES + column - 1;
    int oddOffset = (column & 1) == 0 ? LANES + column + 1 : column;
    for (int dimension = 0; dimension < 2 * pairCount; dimension += 2) {
      int offset = dimension * LANES;
      FloatPairs.setValue(block, offset + evenOffset, -2 * centroid.coordinates[dimension]);
      FloatPairs.setValue(block, offset + oddOffset, -2 * centroid.coordinates[dimension + 1]);
    }
  }

  @Override
  public void computeScores(
      long[][] encodedRows, long[] block, ScoreBatch batch, int position, int columnOffset) {
    VectorBlockProduct.computeScores(false, encodedRows, block, batch, position, columnOffset);
  }
}
