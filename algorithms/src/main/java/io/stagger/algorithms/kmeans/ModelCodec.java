package io.stagger.algorithms.kmeans;

import io.stagger.algorithms.kmeans.KMeansModel.Finished;
import io.stagger.algorithms.kmeans.KMeansModel.Lloyd;
import io.stagger.algorithms.kmeans.KMeansModel.Seeding;
import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.encoding.WordBuffer;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The stored form of a model: a version, a kind, and that kind's fields. */
final class ModelCodec {
  private static final int VERSION = 2;

  /** That version stored an order of the centroids after them. */
  private static final int ORDERED_VERSION = 1;

  private static final int SEEDING = 0;
  private static final int LLOYD = 1;
  private static final int FINISHED = 2;
  private static final int MAX_SCALAR_WORD_COUNT = 10;

  private ModelCodec() {}

  static ByteBuffer encodeModel(KMeansModel model, JobContext context) {
    int wordsPerCluster = 2 * context.dataset.dimensionCount() + 3;
    WordBuffer buffer =
        WordBuffer.allocate(
            MAX_SCALAR_WORD_COUNT + wordsPerCluster * context.settings.clusterCount());
    buffer.putInt(VERSION);
    switch (model) {
      case Seeding seeding -> {
        buffer.putInt(SEEDING);
        putCentroids(seeding.centroids(), buffer);
        buffer.putDouble(seeding.inertia());
      }
      case Lloyd lloyd -> {
        buffer.putInt(LLOYD);
        putRound(lloyd, buffer);
      }
      case Finished finished -> {
        buffer.putInt(FINISHED);
        putRound(finished.lastRound(), buffer);
        Arrays.stream(finished.clusterSizes()).forEach(buffer::putLong);
        buffer.putDouble(finished.inertia());
      }
    }
    return buffer.toBytes();
  }

  static KMeansModel decodeModel(ByteBuffer encoded, JobContext context) {
    WordBuffer buffer = new WordBuffer(encoded);
    int version = buffer.getInt();
    if (version != VERSION && version != ORDERED_VERSION) {
      throw new IllegalArgumentException(
          "the k-means model has format version %d, but this release reads up to version %d"
              .formatted(version, VERSION));
    }
    int kind = buffer.getInt();
    Centroids centroids = getCentroids(buffer, context);
    if (kind == SEEDING) {
      return new Seeding(centroids, buffer.getDouble());
    }
    if (version == ORDERED_VERSION) {
      buffer.skipWords(centroids.getCount());
    }
    Centroids initial = getCentroids(buffer, context);
    int updateCount = buffer.getInt();
    boolean isLastRound = buffer.getInt() != 0;
    Lloyd round = new Lloyd(centroids, initial, updateCount, isLastRound, buffer.getDouble());
    if (kind == LLOYD) {
      return round;
    }
    long[] clusterSizes = new long[centroids.getCount()];
    Arrays.setAll(clusterSizes, _ -> buffer.getLong());
    return new Finished(round, clusterSizes, buffer.getDouble());
  }

  private static void putRound(Lloyd round, WordBuffer buffer) {
    putCentroids(round.centroids(), buffer);

    putCentroids(round.initialCentroids(), buffer);
    buffer.putInt(round.updateCount());
    buffer.putInt(round.isLastRound() ? 1 : 0);
    buffer.putDouble(round.centroidShift());
  }

  private static void putCentroids(Centroids centroids, WordBuffer buffer) {
    buffer.putInt(centroids.getValues().length);
    buffer.putFloats(centroids.getValues());
  }

  private static Centroids getCentroids(WordBuffer buffer, JobContext context) {
    float[] values = new float[buffer.getInt()];
    buffer.getFloats(values);
    return new Centroids(values, context.dataset.dimensionCount());
  }
}
