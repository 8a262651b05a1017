package io.stagger.generator.points;

import java.util.SplittableRandom;

/**
 * An orthogonal map that spreads each axis over all dimensions in O(d log d) operations. Each stage
 * rotates the pairs (i, i + d/2) by 45 degrees, with random signs, and interleaves the results.
 * Thread-safe.
 */
final class RandomRotation {
  private static final float COSINE = (float) Math.sqrt(0.5);

  /** Indexed by stage and input dimension. Each is the cosine or its negation. */
  private final float[][] factors;

  RandomRotation(int dimensionCount, SplittableRandom random) {
    int stageCount = Integer.SIZE - Integer.numberOfLeadingZeros(dimensionCount) + 2;
    factors = new float[stageCount][dimensionCount];
    for (float[] stage : factors) {
      for (int dimension = 0; dimension < dimensionCount; dimension++) {
        stage[dimension] = random.nextBoolean() ? COSINE : -COSINE;
      }
    }
  }

  /** Returns the rotated {@code vector}, and overwrites the argument. */
  float[] rotateVector(float[] vector) {
    float[] input = vector;
    float[] output = new float[vector.length];
    int pairCount = vector.length / 2;
    int offset = vector.length % 2;
    for (float[] stage : factors) {
      // With an odd length, the unpaired last element moves to the front.
      output[0] = input[vector.length - 1];
      for (int pair = 0; pair < pairCount; pair++) {
        float first = stage[pair] * input[pair];
        float second = stage[pair + pairCount] * input[pair + pairCount];
        output[offset + 2 * pair] = first + second;
        output[offset + 2 * pair + 1] = first - second;
      }
      float[] rotated = output;
      output = input;
      input = rotated;
    }
    return input;
  }
}
