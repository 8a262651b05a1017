package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.VectorShapes.DOUBLES;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.FLOATS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.HALF_FLOATS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.LANES;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorOperators;

/** Loops over single rows. {@link DistanceEstimator} bounds the error of the float32 distance. */
public final class VectorDistance {
  private VectorDistance() {}

  static float computeSquaredDistance(
      float[] left, int leftOffset, float[] right, int rightOffset, int length, float scale) {
    int vectorEnd = length & -LANES;
    FloatVector scales = FloatVector.broadcast(FLOATS, scale);
    FloatVector squares = FloatVector.zero(FLOATS);
    for (int index = 0; index < vectorEnd; index += LANES) {
      FloatVector difference =
          FloatVector.fromArray(FLOATS, left, leftOffset + index)
              .mul(scales)
              .sub(FloatVector.fromArray(FLOATS, right, rightOffset + index).mul(scales));
      squares = difference.mul(difference).add(squares);
    }
    float sum = 0;
    for (int index = vectorEnd; index < length; index++) {
      float difference = left[leftOffset + index] * scale - right[rightOffset + index] * scale;
      sum += difference * difference;
    }
    return sum + FloatVector.zero(FLOATS).add(squares).reduceLanes(VectorOperators.ADD);
  }

  /**
   * Sets each of {@code squares} to the float64 square of a difference, as the reference rule does.
   */
  public static void squareDifferences(
      float[] point, float[] centroids, int offset, double[] squares) {
    int vectorEnd = DOUBLES.loopBound(squares.length);
    for (int index = 0; index < vectorEnd; index += LANES / 2) {
      DoubleVector difference =
          ((DoubleVector)
                  FloatVector.fromArray(HALF_FLOATS, point, index)
                      .convertShape(VectorOperators.F2D, DOUBLES, 0))
              .sub(
                  FloatVector.fromArray(HALF_FLOATS, centroids, offset + index)
                      .convertShape(VectorOperators.F2D, DOUBLES, 0));
      difference.mul(difference).intoArray(squares, index);
    }
    for (int index = vectorEnd; index < squares.length; index++) {
      double difference = (double) point[index] - centroids[offset + index];
      squares[index] = difference * difference;
    }
  }

  /** Returns the dot product of {@code right} and {@code left[offset...]} times {@code scale}. */
  public static float computeDotProduct(float[] left, int offset, float scale, float[] right) {
    int vectorEnd = right.length & -LANES;
    FloatVector sums = FloatVector.zero(FLOATS);
    for (int index = 0; index < vectorEnd; index += LANES) {
      sums =
          FloatVector.fromArray(FLOATS, left, offset + index)
              .mul(scale)
              .mul(FloatVector.fromArray(FLOATS, right, index))
              .add(sums);
    }
    float sum = 0;
    for (int index = vectorEnd; index < right.length; index++) {
      sum += left[offset + index] * scale * right[index];
    }
    return sum + FloatVector.zero(FLOATS).add(sums).reduceLanes(VectorOperators.ADD);
  }

  /** Adds {@code source[offset...]} times {@code factor} to {@code target}. */
  public static void addMultiple(float[] source, int offset, float factor, float[] target) {
    int vectorEnd = target.length & -LANES;
    for (int index = 0; index < vectorEnd; index += LANES) {
      FloatVector.fromArray(FLOATS, source, offset + index)
          .mul(factor)
          .add(FloatVector.fromArray(FLOATS, target, index))
          .intoArray(target, index);
    }
    for (int index = vectorEnd; index < target.length; index++) {
      target[index] += source[offset + index] * factor;
    }
  }

  /** Converts float16 values to {@code target[offset...]}. C2 vectorizes this loop. */
  public static void widenHalves(short[] halves, float[] target, int offset) {
    for (int index = 0; index < halves.length; index++) {
      target[offset + index] = Float.float16ToFloat(halves[index]);
    }
  }

  /** Sums each row in dimension order. */
  public static void sumFourRows(double[][] squares, double[] sums) {
    double sum0 = 0;
    double sum1 = 0;
    double sum2 = 0;
    double sum3 = 0;
    for (int dimension = 0; dimension < squares[0].length; dimension++) {
      sum0 += squares[0][dimension];
      sum1 += squares[1][dimension];
      sum2 += squares[2][dimension];
      sum3 += squares[3][dimension];
    }
    sums[0] = sum0;
    sums[1] = sum1;
    sums[2] = sum2;
    sums[3] = sum3;
  }
}
