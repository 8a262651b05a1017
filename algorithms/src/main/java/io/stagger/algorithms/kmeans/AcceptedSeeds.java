package io.stagger.algorithms.kmeans;

import io.stagger.algorithms.kmeans.centroids.CentroidGroups;
import io.stagger.algorithms.kmeans.centroids.CentroidIndex;
import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.kernel.ScoreBatch;
import io.stagger.algorithms.kmeans.search.NearestCentroids;
import io.stagger.api.points.PointPartition;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The seeds during one replay of {@link SeedSelector}, and each candidate's distance to those that
 * the replay has accepted. A <em>chunk</em> of consecutive candidates is compared with each full
 * batch of seeds by a blocked search, once one of them is needed; about half never are. A candidate
 * is compared with the seeds after the last batch on its own.
 */
final class AcceptedSeeds {
  private static final int BATCH_SIZE = 256;
  private static final int CHUNK_SIZE = 2 * ScoreBatch.ROW_CAPACITY;

  private final JobContext context;
  private final List<long[]> encodedCandidates;
  private final IdentityHashMap<long[], Integer> indexByCandidate;
  private final List<CentroidIndex> batches = new ArrayList<>();
  private final Map<Integer, Chunk> chunks = new HashMap<>();
  private final int dimensionCount;
  private final float[] seeds;
  private final NearestCentroids intervals;
  private final float[] point;
  private final int previousSeedCount;
  private int seedCount;

  private static final class Chunk {
    final PointPartition points;

    /** Each candidate's scaled squared distance to the nearest seed of the searched batches. */
    final float[] distances;

    int searchedBatchCount;

    Chunk(PointPartition points) {
      this.points = points;
      distances = new float[points.rowCount()];
      Arrays.fill(distances, Float.POSITIVE_INFINITY);
    }
  }

  /** {@code encodedCandidates} should be in the order of their first use. */
  AcceptedSeeds(Centroids previous, List<long[]> encodedCandidates, JobContext context) {
    this.context = context;
    this.encodedCandidates = encodedCandidates;
    indexByCandidate = new IdentityHashMap<>(encodedCandidates.size());
    for (long[] encoded : encodedCandidates) {
      indexByCandidate.put(encoded, indexByCandidate.size());
    }
    dimensionCount = previous.getDimensionCount();
    seeds = Arrays.copyOf(previous.getValues(), context.settings.clusterCount() * dimensionCount);
    intervals = new NearestCentroids(0, dimensionCount);
    point = new float[dimensionCount];
    previousSeedCount = previous.getCount();
    seedCount = previousSeedCount;
  }

  boolean isComplete() {
    return seedCount == context.settings.clusterCount();
  }

  Centroids toCentroids() {
    return copySeeds(0);
  }

  void acceptCandidate(long[] encoded) {
    int candidate = getIndex(encoded);
    getChunk(candidate).points.copyRow(candidate % CHUNK_SIZE, seeds, seedCount * dimensionCount);
    seedCount++;
  }

  /** Returns the squared distance to the nearest accepted seed, or infinity. */
  double computeMinDistance(long[] encoded) {
    int candidate = getIndex(encoded);
    if (seedCount == getFirstSeed(batches.size() + 1)) {
      Centroids batch = copySeeds(seedCount - BATCH_SIZE);
      batches.add(
          new CentroidIndex(
              batch, CentroidGroups.groupInIndexOrder(batch), context.scale, context.kernel));
    }
    Chunk chunk = getChunk(candidate);
    while (chunk.searchedBatchCount < batches.size()) {
      searchBatch(chunk, chunk.searchedBatchCount++);
    }
    chunk.points.copyRow(candidate % CHUNK_SIZE, point, 0);
    float minimum = chunk.distances[candidate % CHUNK_SIZE];
    for (int seed = getFirstSeed(batches.size()); seed < seedCount; seed++) {
      float estimate =
          context.kernel.computeSquaredDistance(
              point, 0, seeds, seed, dimensionCount, context.scale);
      // The estimate and the portable distance each have an error of one margin.
      if (intervals.computeScore(intervals.computeScore(estimate)) < minimum) {
        minimum = Math.min(minimum, computePortableDistance(seed));
      }
    }
    return (double) minimum / context.scale / context.scale;
  }

  private int getIndex(long[] encoded) {
    return Objects.requireNonNull(indexByCandidate.get(encoded));
  }

  private int getFirstSeed(int batch) {
    return previousSeedCount + batch * BATCH_SIZE;
  }

  private Chunk getChunk(int candidate) {
    return chunks.computeIfAbsent(candidate / CHUNK_SIZE, this::decodeChunk);
  }

  private Chunk decodeChunk(int index) {
    int rowCount = Math.min(CHUNK_SIZE, encodedCandidates.size() - index * CHUNK_SIZE);
    MemorySegment values = MemorySegment.ofArray(new float[rowCount * dimensionCount]);
    long rowBytes = (long) dimensionCount * Float.BYTES;
    for (int row = 0; row < rowCount; row++) {
      MemorySegment pairs = MemorySegment.ofArray(encodedCandidates.get(index * CHUNK_SIZE + row));
      MemorySegment.copy(pairs, 0, values, row * rowBytes, rowBytes);
    }
    return new Chunk(new PointPartition(0, rowCount, dimensionCount, values));
  }

  private void searchBatch(Chunk chunk, int batch) {
    PartitionLabels labels = new PartitionLabels(chunk.points, context);
    labels.updateWithoutPruning(batches.get(batch));
    for (int row = 0; row < chunk.distances.length; row++) {
      chunk.points.copyRow(row, point, 0);
      float distance = computePortableDistance(getFirstSeed(batch) + labels.getLabels()[row]);
      chunk.distances[row] = Math.min(chunk.distances[row], distance);
    }
  }

  /** Uses plain float32 arithmetic in a fixed order, which is the same on every CPU. */
  private float computePortableDistance(int seed) {
    float sum = 0;
    for (int dimension = 0; dimension < dimensionCount; dimension += 4) {
      sum +=
          (computeSquare(seed, dimension) + computeSquare(seed, dimension + 1))
              + (computeSquare(seed, dimension + 2) + computeSquare(seed, dimension + 3));
    }
    return sum;
  }

  private float computeSquare(int seed, int dimension) {
    if (dimension >= dimensionCount) {
      return 0;
    }
    float difference =
        point[dimension] * context.scale - seeds[seed * dimensionCount + dimension] * context.scale;
    return difference * difference;
  }

  private Centroids copySeeds(int firstSeed) {
    return new Centroids(
        Arrays.copyOfRange(seeds, firstSeed * dimensionCount, seedCount * dimensionCount),
        dimensionCount);
  }
}
