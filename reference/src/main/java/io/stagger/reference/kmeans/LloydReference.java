package io.stagger.reference.kmeans;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Synchronous Lloyd's algorithm with every distance in float64, on the common thread pool. */
public final class LloydReference {
  /** Every float32 is an integer multiple of 2 to this power. */
  private static final int FLOAT_UNIT_EXPONENT = -149;

  /** The number of 32-bit digits that hold any float32 in units of the above. */
  private static final int DIGIT_COUNT = 9;

  /**
   * The outcome of a run.
   *
   * @param labels each point's nearest final centroid
   * @param roundCount the number of centroid updates, including one that changed nothing
   */
  public record Clustering(float[][] centroids, int[] labels, int roundCount) {}

  private LloydReference() {}

  /** Runs Euclidean k-means. */
  public static Clustering computeClustering(
      float[][] points, float[][] initialCentroids, int maxRounds) {
    return computeClustering(points, initialCentroids, maxRounds, ReferenceMetric.EUCLIDEAN);
  }

  /**
   * Runs until {@code maxRounds} updates are done or the centroids repeat bit for bit. {@code
   * points} come from {@link ReferenceMetric#prepareRows}, and {@code initialCentroids} from there
   * or from an earlier round.
   */
  public static Clustering computeClustering(
      float[][] points, float[][] initialCentroids, int maxRounds, ReferenceMetric metric) {
    return computeClustering(points, initialCentroids, maxRounds, metric, _ -> {});
  }

  /** Also passes the centroids after each update to {@code onRound}. */
  public static Clustering computeClustering(
      float[][] points,
      float[][] initialCentroids,
      int maxRounds,
      ReferenceMetric metric,
      Consumer<float[][]> onRound) {
    float[][] centroids = initialCentroids;
    int[] labels = new ExhaustiveSearch(centroids).computeLabels(points);
    for (int round = 1; round <= maxRounds; round++) {
      float[][] updated = computeCentroids(points, labels, centroids, metric);
      onRound.accept(updated);
      if (Arrays.deepEquals(updated, centroids)) {
        return new Clustering(centroids, labels, round);
      }
      centroids = updated;
      labels = new ExhaustiveSearch(centroids).computeLabels(points);
    }
    return new Clustering(centroids, labels, maxRounds);
  }

  private static float[][] computeCentroids(
      float[][] points, int[] labels, float[][] previous, ReferenceMetric metric) {
    int[] counts = new int[previous.length];
    for (int label : labels) {
      counts[label]++;
    }
    float[][][] members = new float[previous.length][][];
    Arrays.setAll(members, cluster -> new float[counts[cluster]][]);
    for (int row = 0; row < points.length; row++) {
      members[labels[row]][--counts[labels[row]]] = points[row];
    }
    return IntStream.range(0, previous.length)
        .parallel()
        .mapToObj(cluster ->
            computeCentroid(
                members[cluster].length,
                index -> members[cluster][index],
                previous[cluster],
                metric))
        .toArray(float[][]::new);
  }

  /** Returns one cluster's updated centroid. It holds one of the {@code members} at a time. */
  static float[] computeCentroid(
      int memberCount, IntFunction<float[]> members, float[] previous, ReferenceMetric metric) {
    return memberCount == 0
        ? previous
        : metric.computeCentroid(
            computeSum(memberCount, members, previous.length), memberCount, previous);
  }

  private static double[] computeSum(
      int memberCount, IntFunction<float[]> members, int dimensionCount) {
    double[] sums = new double[dimensionCount];
    long[][] digits = new long[sums.length][DIGIT_COUNT];
    for (int index = 0; index < memberCount; index++) {
      float[] member = members.apply(index);
      for (int dimension = 0; dimension < sums.length; dimension++) {
        addToDigits(digits[dimension], member[dimension]);
      }
    }
    for (int dimension = 0; dimension < sums.length; dimension++) {
      BigInteger sum = BigInteger.ZERO;
      for (int digit = DIGIT_COUNT - 1; digit >= 0; digit--) {
        sum = sum.shiftLeft(32).add(BigInteger.valueOf(digits[dimension][digit]));
      }
      sums[dimension] = Math.scalb(sum.doubleValue(), FLOAT_UNIT_EXPONENT);
    }
    return sums;
  }

  /** Adds {@code value} exactly. Fewer than 2^31 additions cannot overflow a digit. */
  private static void addToDigits(long[] digits, float value) {
    int bits = Float.floatToRawIntBits(value);
    int biasedExponent = (bits >>> 23) & 0xff;
    long mantissa = (bits & 0x7fffff) | (biasedExponent == 0 ? 0 : 0x800000);
    int shift = Math.max(0, biasedExponent - 1);
    long sign = (bits >> 31) | 1;
    long shifted = sign * (mantissa << (shift % 32));
    digits[shift / 32] += shifted & 0xffffffffL;
    digits[shift / 32 + 1] += shifted >> 32;
  }
}
