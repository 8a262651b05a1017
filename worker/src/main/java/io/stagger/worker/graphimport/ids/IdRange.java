package io.stagger.worker.graphimport.ids;

import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;
import io.stagger.api.graph.VertexIds;
import io.stagger.worker.runtime.shuffle.Packet;
import io.stagger.worker.runtime.shuffle.ShuffleThread;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One thread's range of the sorted union of all threads' ids, built by a sample sort.
 *
 * @param ownedIds the distinct ids of the range, ascending
 * @param subscription links the ids that each thread contributed to their owners
 */
public record IdRange(ShuffleThread thread, VertexIds ownedIds, Subscription subscription) {
  private static final int MIN_THREAD_SAMPLE_COUNT = 32;
  private static final int TOTAL_SAMPLE_COUNT = 2048;

  /** Sorts the ids in all threads' segments. This is a collective operation. */
  public static CompletableFuture<IdRange> sortIds(ShuffleThread thread, IdSegment segment) {
    return divideIds(thread, CompletableFuture.completedFuture(segment), true)
        .thenCompose(subscription -> mergeIds(thread, segment, subscription));
  }

  /**
   * The first half of {@link #sortIds}: gives each thread a range of ids in proportion to its
   * speed. The result lacks the owner's side. This is a collective operation.
   *
   * @param isSampled if false, the ranges ignore this thread's ids, and no other waits for them
   */
  public static CompletableFuture<Subscription> divideIds(
      ShuffleThread thread, CompletableFuture<IdSegment> segment, boolean isSampled) {
    CompletableFuture<ByteBuffer> sample =
        isSampled
            ? segment.thenApply(result -> encodeSamples(thread, result.ids()))
            : CompletableFuture.completedFuture(new ColumnWriter().writeInt(0).toBuffer());
    return thread.computeAfter(
        thread
            .allGather(sample)
            .thenCombine(
                CompletableFuture.allOf(thread.awaitSpeeds(), segment), (samples, _) -> samples),
        "choose splitters",
        samples ->
            new Subscription(
                thread, segment.join(), computeRunStarts(thread, segment.join().ids(), samples)));
  }

  /** The second half of {@link #sortIds}, which completes {@code subscription}. Collective. */
  public static CompletableFuture<IdRange> mergeIds(
      ShuffleThread thread, IdSegment segment, Subscription subscription) {
    int threadCount = thread.getShuffle().getThreadCount();
    RunMerger merger = new RunMerger(segment.ids() instanceof VertexIds.Text, threadCount);
    return thread.computeAfter(
        thread.computeAllToAll("route ids", () -> encodeRuns(segment, subscription, threadCount)),
        "merge ids",
        runs -> {
          merger.addRuns(runs);
          VertexIds ownedIds = merger.sortIds();
          return new IdRange(
              thread,
              ownedIds,
              subscription.setSubscribers(merger.getIndexes(), ownedIds.getCount()));
        });
  }

  private static ByteBuffer encodeSamples(ShuffleThread thread, VertexIds sortedIds) {
    int threadCount = thread.getShuffle().getThreadCount();
    int idCount = sortedIds.getCount();
    int sampleCount = Math.max(MIN_THREAD_SAMPLE_COUNT, TOTAL_SAMPLE_COUNT / threadCount);
    int[] indexes = new int[Math.min(idCount, sampleCount)];
    // Threads whose ids have the same distribution must not all pick the same quantiles.
    double phase = (thread.getIndex() + 0.5) / threadCount;
    for (int i = 0; i < indexes.length; i++) {
      indexes[i] = (int) ((i + phase) * idCount / indexes.length);
    }
    return new ColumnWriter().writeInt(idCount).writeIds(sortedIds.selectIds(indexes)).toBuffer();
  }

  private static int[] computeRunStarts(
      ShuffleThread thread, VertexIds sortedIds, List<Packet> samplePackets) {
    int threadCount = samplePackets.size();
    IdDictionary dictionary = IdDictionary.create(sortedIds instanceof VertexIds.Text);
    int[] idCounts = new int[threadCount];
    int[][] sampleIndexes = new int[threadCount][0];
    double totalWeight = 0;
    double totalSpeed = 0;
    for (Packet packet : samplePackets) {
      ColumnReader reader = new ColumnReader(packet.content());
      idCounts[packet.thread()] = reader.readInt();
      if (idCounts[packet.thread()] > 0) {
        sampleIndexes[packet.thread()] = dictionary.addIds(reader.readIds());
      }
      totalWeight += idCounts[packet.thread()];
      totalSpeed += thread.getShuffle().getThreadSpeed(packet.thread());
    }
    VertexIds samples = dictionary.sortIds();
    double[] weights = new double[samples.getCount()];
    for (int source = 0; source < threadCount; source++) {
      for (int sample : sampleIndexes[source]) {
        weights[sample] += (double) idCounts[source] / sampleIndexes[source].length;
      }
    }
    int[] runStarts = new int[threadCount + 1];
    int sample = 0;
    double missingWeight = 0;
    for (int owner = 0; owner < threadCount; owner++) {
      missingWeight += totalWeight * thread.getShuffle().getThreadSpeed(owner) / totalSpeed;
      while (sample < weights.length && missingWeight > weights[sample] / 2) {
        missingWeight -= weights[sample++];
      }
      boolean unbounded = sample == weights.length || owner == threadCount - 1;
      int end =
          unbounded ? sortedIds.getCount() : IdOrder.countSmallerIds(sortedIds, samples, sample);
      runStarts[owner + 1] = end;
    }
    return runStarts;
  }

  private static List<Packet> encodeRuns(
      IdSegment segment, Subscription subscription, int threadCount) {
    ColumnWriter writer = new ColumnWriter();
    List<Packet> runs = new ArrayList<>();
    for (int owner = 0; owner < threadCount; owner++) {
      int from = subscription.getFirstKey(owner) - segment.start();
      int to = subscription.getFirstKey(owner + 1) - segment.start();
      if (from < to) {
        SortedIdCodec.writeIds(segment.ids(), from, to, writer);
        runs.add(new Packet(owner, writer.drainBuffer()));
      }
    }
    return runs;
  }
}
