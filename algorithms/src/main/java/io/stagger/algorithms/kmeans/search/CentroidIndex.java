package io.stagger.algorithms.kmeans.search;

import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.kernel.DistanceEstimator;
import io.stagger.algorithms.kmeans.kernel.EncodedCentroids;
import io.stagger.algorithms.kmeans.kernel.Multiplier;
import io.stagger.algorithms.kmeans.kernel.NetDrifts;
import io.stagger.algorithms.kmeans.kernel.PanelEncoder;
import io.stagger.algorithms.kmeans.kernel.Projection;
import java.util.Arrays;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What all searches on one worker derive from a set of centroids. The threads that first need a
 * part compute it together. Thread-safe.
 */
final class CentroidIndex {
  private static final int NORM_SAMPLE_SIZE = 31;
  private static final int CHUNK_SIZE = 256;

  final long modelId;
  final Centroids centroids;
  final float medianSquaredNorm;

  private final boolean[] isDuplicate;
  private final NetDrifts drifts;
  private final SharedTask driftTask;
  private final IdentityHashMap<Multiplier, Encoding> encodings = new IdentityHashMap<>();

  /** Released once the drifts are complete. */
  private volatile @Nullable CentroidIndex previous;

  /** The encoding of an evicted index, until this one has taken over its memory. */
  private @Nullable EncodedCentroids retiredEncoding;

  /** The running searches. Guarded by the {@link SearchContext}. */
  int userCount;

  /** The threads that are copying unchanged centroids from an encoding to the next index. */
  private int pinCount;

  private record Encoding(EncodedCentroids centroids, SharedTask task) {}

  /** {@code previous} must have as many centroids. */
  CentroidIndex(
      long modelId,
      Centroids centroids,
      @Nullable CentroidIndex previous,
      @Nullable EncodedCentroids retiredEncoding,
      float[] origin,
      DistanceEstimator estimator) {
    this.modelId = modelId;
    this.centroids = centroids;
    this.previous = previous;
    this.retiredEncoding = retiredEncoding;
    int count = centroids.getCount();
    isDuplicate = centroids.findDuplicateRows();
    drifts =
        previous == null
            ? new NetDrifts(modelId, count, estimator, origin)
            : new NetDrifts(modelId, previous.drifts);
    driftTask = createTask();
    float[] squaredNorms = new float[NORM_SAMPLE_SIZE];
    for (int index = 0; index < NORM_SAMPLE_SIZE; index++) {
      squaredNorms[index] =
          estimator.estimateDistance(
              centroids.getValues(), index * count / NORM_SAMPLE_SIZE, origin, 0);
    }
    Arrays.sort(squaredNorms);
    medianSquaredNorm = squaredNorms[NORM_SAMPLE_SIZE / 2];
  }

  NetDrifts getDrifts() {
    CentroidIndex start = previous;
    if (start != null) {
      start.getDrifts();
    }
    float[] previousValues = start == null ? new float[0] : start.centroids.getValues();
    driftTask.completeChunks(chunk ->
        drifts.computeRange(
            centroids.getValues(), previousValues, chunk * CHUNK_SIZE, getChunkEnd(chunk)));
    previous = null;
    return drifts;
  }

  /**
   * {@code hasRemainders} and {@code projection} must be the same in every call with one {@code
   * multiplier}.
   */
  EncodedCentroids getEncoding(
      Multiplier multiplier,
      boolean hasRemainders,
      @Nullable Projection projection,
      PanelEncoder encoder) {
    Encoding encoding;
    synchronized (this) {
      encoding =
          encodings.computeIfAbsent(
              multiplier,
              _ ->
                  new Encoding(
                      new EncodedCentroids(
                          isDuplicate,
                          centroids.getDimensionCount(),
                          multiplier,
                          hasRemainders,
                          projection,
                          retiredEncoding),
                      createTask()));
      retiredEncoding = null;
    }
    CentroidIndex start = previous;
    EncodedCentroids source = start == null ? null : start.pinEncoding(multiplier);
    EncodedCentroids target = encoding.centroids();
    float[] values = centroids.getValues();
    if (start == null || source == null) {
      encoding
          .task()
          .completeChunks(
              chunk -> target.encodeRange(values, chunk * CHUNK_SIZE, getChunkEnd(chunk), encoder));
    } else {
      float[] startValues = start.centroids.getValues();
      encoding
          .task()
          .completeChunks(chunk ->
              target.updateRange(
                  values, startValues, source, chunk * CHUNK_SIZE, getChunkEnd(chunk), encoder));
      start.unpinEncoding();
    }
    return target;
  }

  /** Gives up an encoding, unless the next index is copying from one. No search may be using it. */
  synchronized @Nullable EncodedCentroids retireEncoding(Multiplier multiplier) {
    Encoding encoding = pinCount == 0 ? encodings.remove(multiplier) : null;
    return encoding == null ? null : encoding.centroids();
  }

  /** Returns a complete encoding, which is not retired before {@link #unpinEncoding}, or null. */
  private synchronized @Nullable EncodedCentroids pinEncoding(Multiplier multiplier) {
    Encoding encoding = encodings.get(multiplier);
    if (encoding == null || !encoding.task().isComplete()) {
      return null;
    }
    pinCount++;
    return encoding.centroids();
  }

  private synchronized void unpinEncoding() {
    pinCount--;
  }

  private SharedTask createTask() {
    return new SharedTask(Math.ceilDiv(centroids.getCount(), CHUNK_SIZE));
  }

  private int getChunkEnd(int chunk) {
    return Math.min(centroids.getCount(), (chunk + 1) * CHUNK_SIZE);
  }
}
