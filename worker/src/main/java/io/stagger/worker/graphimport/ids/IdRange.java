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
    return findRunStarts(thread, segment.ids())
        .thenCompose(runStarts ->
            thread.computeAfter(
                thread.computeAllToAll("route ids", () -> encodeRuns(segment.ids(), runStarts)),
                "merge ids",
                runs -> mergeRuns(thread, segment, runs, runStarts)));
  }

  /**
   * Divides the union of all threads' {@code sortedIds} into one range for each thread, by its
   * speed. This is a collective operation.
   *
   * @return the first index of {@code sortedIds} in each range, followed by their count
   */
  public static CompletableFuture<int[]> findRunStarts(ShuffleThread thread, VertexIds sortedIds) {
    return thread.computeAfter(
        thread
            .allGather(encodeSamples(thread, sortedIds))
            .thenCombine(thread.awaitSpeeds(), (samples, _) -> samples),
        "choose splitters",
        samples -> computeRunStarts(thread, sortedIds, samples));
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
    int[][] sampleIndexes = new int[threadCount][];
    double totalWeight = 0;
    double totalSpeed = 0;
    for (Packet packet : samplePackets) {
      ColumnReader reader = new ColumnReader(packet.content());
      idCounts[packet.thread()] = reader.readInt();
      sampleIndexes[packet.thread()] = dictionary.addIds(reader.readIds());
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

  private static List<Packet> encodeRuns(VertexIds sortedIds, int[] runStarts) {
    ColumnWriter writer = new ColumnWriter();
    List<Packet> runs = new ArrayList<>();
    for (int owner = 0; owner < runStarts.length - 1; owner++) {
      int from = runStarts[owner];
      int to = runStarts[owner + 1];
      if (from < to) {
        SortedIdCodec.writeIds(sortedIds, from, to, writer);
        runs.add(new Packet(owner, writer.drainBuffer()));
      }
    }
    return runs;
  }

  private static VertexIds mergeTextRuns(List<Packet> runs, int[][] subscribedIndexes) {
    IdDictionary dictionary = new TextDictionary();
    for (Packet run : runs) {
      subscribedIndexes[run.thread()] =
          dictionary.addIds(SortedIdCodec.readIds(new ColumnReader(run.content()), true));
    }
    return dictionary.sortIds();
  }

  /** Many runs repeat each id, so the distinct ids are few enough for one table. */
  private static VertexIds mergeNumericRuns(List<Packet> runs, int[][] subscribedIndexes) {
    BucketTable table = new BucketTable();
    for (Packet run : runs) {
      long[] entries = new ColumnReader(run.content()).readPackedLongs();
      table.addEntries(entries, 0, entries.length, true);
      subscribedIndexes[run.thread()] = IndexArrays.copyLowHalves(entries, entries.length);
    }
    long[] ids = table.sortIds(0);
    for (int[] numbers : subscribedIndexes) {
      IndexArrays.gatherValues(table.getIndexes(), numbers, numbers);
    }
    return new VertexIds.Numeric(ids);
  }

  private static IdRange mergeRuns(
      ShuffleThread thread, IdSegment segment, List<Packet> runs, int[] runStarts) {
    int[][] subscribedIndexes = new int[runStarts.length - 1][0];
    VertexIds ownedIds =
        segment.ids() instanceof VertexIds.Text
            ? mergeTextRuns(runs, subscribedIndexes)
            : mergeNumericRuns(runs, subscribedIndexes);
    return new IdRange(
        thread,
        ownedIds,
        new Subscription(thread, segment, runStarts, subscribedIndexes, ownedIds.getCount()));
  }
}
