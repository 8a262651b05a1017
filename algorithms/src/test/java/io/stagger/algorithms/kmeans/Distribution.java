package io.stagger.algorithms.kmeans;

import java.util.Random;

/** Point values that stress error bounds and ties. */
enum Distribution {
  GAUSSIAN,
  LATTICE_WITH_TIES,
  FAR_APART_CLUMPS,
  HEAVY_TAILED_NORMS,
  ALL_EXPONENTS,
  SUBNORMAL,
  NEAR_OVERFLOW,
  ADJACENT_FLOATS;

  float[] samplePoint(int dimensionCount, Random random) {
    float[] point = new float[dimensionCount];
    double rowFactor = random.nextGaussian();
    for (int dimension = 0; dimension < dimensionCount; dimension++) {
      double value =
          switch (this) {
            case GAUSSIAN -> random.nextGaussian();
            case LATTICE_WITH_TIES -> random.nextInt(-2, 3) * Math.signum(rowFactor);
            case FAR_APART_CLUMPS -> Math.rint(rowFactor) * 1e4 + random.nextGaussian();
            case HEAVY_TAILED_NORMS -> Math.exp(3 * rowFactor) * random.nextGaussian();
            case ALL_EXPONENTS -> Math.scalb(random.nextDouble(-1, 1), random.nextInt(-150, 128));
            case SUBNORMAL -> random.nextInt(-99, 99) * (double) Float.MIN_VALUE;
            case NEAR_OVERFLOW -> random.nextDouble(-1, 1) * Float.MAX_VALUE;
            case ADJACENT_FLOATS -> 1000 + random.nextInt(9) * (double) Math.ulp(1000f);
          };
      point[dimension] = (float) value;
    }
    return point;
  }
}
