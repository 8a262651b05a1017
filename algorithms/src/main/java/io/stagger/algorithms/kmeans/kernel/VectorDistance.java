package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.VectorShapes.FLOATS;
import static io.stagger.algorithms.kmeans.kernel.VectorShapes.LANES;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorOperators;

/** The unblocked float32 distance. {@link DistanceEstimator} bounds its error. */
final class VectorDistance {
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
    return sum + squares.reduceLanes(VectorOperators.ADD);
  }
}
