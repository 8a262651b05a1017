package io.stagger.reference.pagerank;

import java.util.Arrays;
import java.util.stream.IntStream;

/** The outcome of synchronous power iteration: ranks, and a bound on their L1 error. */
record PowerIteration(double[] ranks, double errorBound) {
  private static final double TARGET_ERROR_BOUND = 1e-12;

  /** Iterates until the L1 error is below 1e-12, or until rounding stops the progress. */
  static PowerIteration solve(TransitionMatrix matrix, double[] teleport, double damping) {
    double[] ranks = teleport;
    double previousBound = Double.POSITIVE_INFINITY;
    while (true) {
      double[] previous = ranks;
      double[] linked = matrix.multiplyVector(previous);
      double teleportedRank = 1 - damping * Arrays.stream(linked).parallel().sum();
      double[] next = new double[previous.length];
      Arrays.parallelSetAll(
          next, vertex -> damping * linked[vertex] + teleportedRank * teleport[vertex]);
      double change =
          IntStream.range(0, next.length)
              .parallel()
              .mapToDouble(vertex -> Math.abs(next[vertex] - previous[vertex]))
              .sum();
      double errorBound = change * damping / (1 - damping);
      if (errorBound <= TARGET_ERROR_BOUND || !(errorBound < previousBound)) {
        return new PowerIteration(next, Math.max(errorBound, TARGET_ERROR_BOUND));
      }
      ranks = next;
      previousBound = errorBound;
    }
  }
}
