package io.stagger.worker.graphimport.clustering;

import io.stagger.worker.graphimport.ids.IdDirectory;
import io.stagger.worker.runtime.shuffle.ShuffleThread;
import java.util.concurrent.CompletableFuture;

/**
 * Synchronous label propagation: in each round, every vertex takes the most frequent label among
 * itself and its sampled neighbors.
 *
 * <p>A label is the global index of the vertex that it started from, below that vertex's degree
 * class. The larger label wins a tie, so a host agrees on one of its best-linked pages in few
 * rounds. Hubs link many hosts: they have the lowest class, and abstain until hosts have formed.
 */
final class LabelPropagation {
  private static final int HUB_ABSTENTION_ROUND_COUNT = 3;

  /** The degree of a hub exceeds this multiple of the mean, and {@link #MIN_HUB_DEGREE}. */
  private static final int HUB_DEGREE_FACTOR = 10;

  private static final int MIN_HUB_DEGREE = 400;

  private final ShuffleThread thread;
  private final NeighborSample sample;
  private final int firstIndex;
  private final int indexBits;
  private final int hubDegree;
  private final int[] labels;

  private int[] keyLabels = new int[0];
  private Fraction agreement = new Fraction(0, 0);
  private int round;

  LabelPropagation(IdDirectory directory, NeighborSample sample, double meanDegree) {
    this.sample = sample;
    thread = directory.thread();
    firstIndex = directory.getFirstIndex();
    indexBits = countBits(directory.getIdCount());
    hubDegree = (int) Math.max(MIN_HUB_DEGREE, HUB_DEGREE_FACTOR * meanDegree);
    labels = new int[sample.degrees().length];
  }

  int[] getDegrees() {
    return sample.degrees();
  }

  Adjacency getAdjacency() {
    return sample.adjacency();
  }

  int getRoundCount() {
    return round;
  }

  /**
   * Fetches the neighbors' labels, and returns the share of edges whose ends had the same label
   * before the last round. This is one collective operation.
   */
  CompletableFuture<Double> exchangeLabels() {
    thread.fuseNextOperations(2);
    return agreement
        .sumOverThreads(thread)
        .thenCombine(
            getAdjacency().subscription().pullChanges(this::publishLabels),
            (fraction, values) -> {
              keyLabels = values;
              return fraction;
            });
  }

  /** Runs one round and {@link #exchangeLabels}. */
  CompletableFuture<Double> runRound() {
    return thread
        .compute("propagate labels", this::updateLabels)
        .thenCompose(fraction -> {
          agreement = fraction;
          round++;
          return exchangeLabels();
        });
  }

  /** Returns for each owned vertex the global index of the vertex whose label it has. */
  int[] listOwnedOrigins() {
    return listOrigins(labels);
  }

  /** Like {@link #listOwnedOrigins} for the keys of the adjacency, once hubs no longer abstain. */
  int[] listKeyOrigins() {
    return listOrigins(keyLabels);
  }

  private int[] listOrigins(int[] values) {
    int[] origins = new int[values.length];
    for (int i = 0; i < values.length; i++) {
      origins[i] = values[i] & ~(-1 << indexBits);
    }
    return origins;
  }

  private int[] publishLabels() {
    if (round >= HUB_ABSTENTION_ROUND_COUNT) {
      return labels;
    }
    if (round == 0) {
      initializeLabels();
    }
    int[] published = new int[labels.length];
    for (int vertex = 0; vertex < labels.length; vertex++) {
      published[vertex] =
          sample.degrees()[vertex] > hubDegree ? VoteCounter.NO_LABEL : labels[vertex];
    }
    return published;
  }

  private void initializeLabels() {
    int hubBits = countBits(hubDegree);
    int maxClass = Math.min(hubBits, -1 >>> indexBits);
    for (int vertex = 0; vertex < labels.length; vertex++) {
      int degree = sample.degrees()[vertex];
      int degreeClass =
          degree > hubDegree ? 0 : Math.ceilDiv(countBits(degree) * maxClass, hubBits);
      labels[vertex] = degreeClass << indexBits | (firstIndex + vertex);
    }
  }

  /** Runs one round, and returns the share of edges whose ends had the same label before it. */
  private Fraction updateLabels() {
    VoteCounter counter = new VoteCounter();
    getAdjacency()
        .visitNodes(
            keyLabels,
            (vertex, votes, from, to) ->
                labels[vertex] = counter.findWinner(labels[vertex], votes, from, to));
    return new Fraction(counter.getAgreeingVoteCount(), getAdjacency().neighbors().length);
  }

  private static int countBits(int value) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(value);
  }
}
