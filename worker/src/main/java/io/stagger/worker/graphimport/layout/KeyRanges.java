package io.stagger.worker.graphimport.layout;

import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;
import io.stagger.worker.graphimport.ids.IdDirectory;
import io.stagger.worker.runtime.shuffle.Packet;
import io.stagger.worker.runtime.shuffle.Shuffle;
import io.stagger.worker.runtime.shuffle.ShuffleThread;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Gives each thread a range of {@link VertexKeys}, with work in proportion to its speed. Thread 0
 * chooses the ranges from a sample, in which the probability of a vertex is proportional to its
 * work.
 *
 * @param bounds the first salted key of each thread but the first
 * @param shareCounts the number of partitions that each thread should cut its range into
 */
record KeyRanges(long[] bounds, int[] shareCounts) {
  /** The work of a range then has a standard deviation of 3%. */
  private static final int THREAD_SAMPLE_COUNT = 1024;

  private static final int MAX_SAMPLE_COUNT = 1 << 19;

  /** A hash of the vertex follows its key, so that a bound can divide vertices with equal keys. */
  private static final int SALT_BITS = 12;

  // A sample is a salted key, then the vertex's in-degree within its cluster, then its work.
  private static final int FIELD_BITS = 10;
  private static final int MAX_FIELD = (1 << FIELD_BITS) - 1;
  private static final int KEY_SHIFT = 2 * FIELD_BITS;
  private static final int CLUSTER_SHIFT = KEY_SHIFT + SALT_BITS + VertexKeys.SUBCLUSTER_BITS;

  /** This is a collective operation. */
  static CompletableFuture<KeyRanges> chooseRanges(VertexKeys vertices, GraphOptions options) {
    IdDirectory directory = vertices.edges().directory();
    ShuffleThread thread = directory.thread();
    long minWork =
        vertices.edges().graphEdgeCount()
            + (long) VertexWork.MIN_VERTEX_WORK * directory.getIdCount();
    long sampleCount =
        Math.min(MAX_SAMPLE_COUNT, THREAD_SAMPLE_COUNT * thread.getShuffle().getThreadCount());
    long sampleWork = Math.ceilDiv(minWork, sampleCount);
    return thread
        .compute("sample keys", () -> encodeSamples(vertices, options, sampleWork))
        .thenCompose(samples ->
            thread.allReduce(
                samples,
                "choose ranges",
                packets -> encodeRanges(packets, thread.getShuffle(), options, sampleWork)))
        .thenApply(ColumnReader::new)
        .thenApply(reader -> new KeyRanges(reader.readPackedLongs(), reader.readInts()));
  }

  /** Returns the thread of each of {@code vertices}. */
  int[] findThreads(VertexKeys vertices) {
    int[] threads = new int[vertices.keys().length];
    for (int vertex = 0; vertex < threads.length; vertex++) {
      long key = getSaltedKey(vertices, vertex);
      int thread = 0;
      for (int count = bounds.length + 1; count > 1; count -= count / 2) {
        thread += (count / 2) & (int) ~((key - bounds[thread + count / 2 - 1]) >> 63);
      }
      threads[vertex] = thread;
    }
    return threads;
  }

  private static long getSaltedKey(VertexKeys vertices, int vertex) {
    int salt = HashCommon.mix(vertex) >>> (Integer.SIZE - SALT_BITS);
    return ((long) vertices.keys()[vertex] << SALT_BITS) | salt;
  }

  private static ByteBuffer encodeSamples(
      VertexKeys vertices, GraphOptions options, long sampleWork) {
    LongArrayList samples = new LongArrayList();
    long pendingWork = sampleWork / 2;
    for (int vertex = 0; vertex < vertices.keys().length; vertex++) {
      long work =
          (long) (options.remoteTargetWork() * vertices.remoteTargetCounts()[vertex])
              + VertexWork.MIN_VERTEX_WORK
              + vertices.edges().getDegree(vertex);
      for (pendingWork += work; pendingWork >= sampleWork; pendingWork -= sampleWork) {
        long inDegree = (long) Math.min(MAX_FIELD, vertices.clusterInDegrees()[vertex]);
        samples.add(
            (getSaltedKey(vertices, vertex) << KEY_SHIFT)
                | (inDegree << FIELD_BITS)
                | Math.min(MAX_FIELD, work));
      }
    }
    Arrays.sort(samples.elements(), 0, samples.size());
    return new ColumnWriter().writePackedLongs(samples.elements(), 0, samples.size()).toBuffer();
  }

  private static ByteBuffer encodeRanges(
      List<Packet> packets, Shuffle shuffle, GraphOptions options, long sampleWork) {
    LongArrayList sampleList = new LongArrayList();
    for (Packet packet : packets) {
      sampleList.addElements(
          sampleList.size(), new ColumnReader(packet.content()).readPackedLongs());
    }
    long[] samples = sampleList.toLongArray();
    LongArrays.radixSort(samples);
    int shareCount =
        RangeCutter.chooseShareCount(shuffle, options, Math.max(1, samples.length * sampleWork));
    double[] weights = computeSampleWeights(samples, shareCount, options.remoteTargetWork());
    double shareWeight = Arrays.stream(weights).sum() / shareCount;
    int[] shareCounts = divideShares(shuffle, shareCount);
    long[] bounds = new long[shareCounts.length - 1];
    double missingWeight = 0;
    for (int thread = 0, sample = 0; thread < bounds.length; thread++) {
      missingWeight += shareCounts[thread] * shareWeight;
      while (sample < samples.length && missingWeight > weights[sample] / 2) {
        missingWeight -= weights[sample++];
      }
      bounds[thread] =
          sample == samples.length
              ? Long.MAX_VALUE
              : sample == 0 ? 0 : samples[sample] >>> KEY_SHIFT;
    }
    return new ColumnWriter()
        .writePackedLongs(bounds, 0, bounds.length)
        .writeInts(shareCounts)
        .toBuffer();
  }

  /** Adds the remote targets within each cluster that spans several partitions to its samples. */
  private static double[] computeSampleWeights(
      long[] samples, int shareCount, int remoteTargetWork) {
    double[] weights = new double[samples.length];
    for (int from = 0, to = 1; from < samples.length; to++) {
      if (to == samples.length || (samples[from] ^ samples[to]) >>> CLUSTER_SHIFT != 0) {
        double partitionCount = (double) (to - from) * shareCount / samples.length;
        double targetsPerWork = 0;
        for (int i = from; i < to; i++) {
          int inDegree = (int) (samples[i] >>> FIELD_BITS) & MAX_FIELD;
          targetsPerWork +=
              VertexKeys.estimateRemoteCopies(inDegree, partitionCount)
                  / ((int) samples[i] & MAX_FIELD);
        }
        Arrays.fill(weights, from, to, 1 + remoteTargetWork * targetsPerWork / (to - from));
        from = to;
      }
    }
    return weights;
  }

  private static int[] divideShares(Shuffle shuffle, int shareCount) {
    int[] shareCounts = new int[shuffle.getThreadCount()];
    double totalSpeed =
        IntStream.range(0, shareCounts.length).mapToDouble(shuffle::getThreadSpeed).sum();
    double speed = 0;
    for (int thread = 0, firstShare = 0;
        thread < shareCounts.length;
        firstShare += shareCounts[thread++]) {
      speed += shuffle.getThreadSpeed(thread);
      shareCounts[thread] = (int) Math.round(shareCount * speed / totalSpeed) - firstShare;
    }
    return shareCounts;
  }
}
