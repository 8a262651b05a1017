package io.stagger.algorithms.kmeans;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Optional;

/** This worker's recent centroids, so that transferred bounds need not include their own. */
final class CentroidHistory {
  private static final int CAPACITY = 6;

  private final Deque<Centroids> newestFirst = new ArrayDeque<>();

  synchronized void add(Centroids centroids) {
    newestFirst.addFirst(centroids);
    if (newestFirst.size() > CAPACITY) {
      newestFirst.removeLast();
    }
  }

  synchronized Optional<Centroids> findByDigest(int[] digest) {
    return newestFirst.stream()
        .filter(centroids -> Arrays.equals(centroids.getDigest(), digest))
        .findFirst();
  }
}
