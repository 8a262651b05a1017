package io.stagger.worker.graphimport.ids;

import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;
import io.stagger.api.graph.VertexIds;
import io.stagger.worker.graphimport.exchange.Lane;
import io.stagger.worker.graphimport.exchange.Packet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One lane's range of the sorted union of all lanes' ids, built by a sample sort.
 *
 * @param ownedIds the distinct ids of the range, ascending
 * @param subscription links the ids that each lane contributed to their owners
 */
public record IdRange(Lane lane, VertexIds ownedIds, Subscription subscription) {
  private static final int MIN_LANE_SAMPLE_COUNT = 32;
  private static final int TOTAL_SAMPLE_COUNT = 2048;

  /** Sorts the ids in all lanes' segments. This is a collective operation. */
  public static CompletableFuture<IdRange> sortIds(Lane lane, IdSegment segment) {
    return findRunStarts(lane, segment.ids())
        .thenCompose(runStarts ->
            lane.computeAfter(
                lane.computeAllToAll("route ids", () -> encodeRuns(segment.ids(), runStarts)),
                "merge ids",
                runs -> mergeRuns(lane, segment, runs, runStarts)));
  }

  /**
   * Divides the union of all lanes' {@code sortedIds} into one range for each lane, by its speed.
   * This is a collective operation.
   *
   * @return the first index of {@code sortedIds} in each range, followed by their count
   */
  public static CompletableFuture<int[]> findRunStarts(Lane lane, VertexIds sortedIds) {
    return lane.computeAfter(
        lane.allGather(encodeSamples(lane, sortedIds))
            .thenCombine(lane.awaitSpeeds(), (samples, _) -> samples),
        "choose splitters",
        samples -> computeRunStarts(lane, sortedIds, samples));
  }

  private static ByteBuffer encodeSamples(Lane lane, VertexIds sortedIds) {
    int laneCount = lane.getGroup().getLaneCount();
    int idCount = sortedIds.getCount();
    int sampleCount = Math.max(MIN_LANE_SAMPLE_COUNT, TOTAL_SAMPLE_COUNT / laneCount);
    int[] indexes = new int[Math.min(idCount, sampleCount)];
    // Lanes whose ids have the same distribution must not all pick the same quantiles.
    double phase = (lane.getIndex() + 0.5) / laneCount;
    for (int i = 0; i < indexes.length; i++) {
      indexes[i] = (int) ((i + phase) * idCount / indexes.length);
    }
    return new ColumnWriter().writeInt(idCount).writeIds(sortedIds.selectIds(indexes)).toBuffer();
  }

  private static int[] computeRunStarts(
      Lane lane, VertexIds sortedIds, List<Packet> samplePackets) {
    int laneCount = samplePackets.size();
    IdDictionary dictionary = IdDictionary.create(sortedIds instanceof VertexIds.Text);
    int[] idCounts = new int[laneCount];
    int[][] sampleIndexes = new int[laneCount][];
    double totalWeight = 0;
    double totalSpeed = 0;
    for (Packet packet : samplePackets) {
      ColumnReader reader = new ColumnReader(packet.content());
      idCounts[packet.lane()] = reader.readInt();
      sampleIndexes[packet.lane()] = dictionary.addIds(reader.readIds());
      totalWeight += idCounts[packet.lane()];
      totalSpeed += lane.getGroup().getLaneSpeed(packet.lane());
    }
    VertexIds samples = dictionary.sortIds();
    double[] weights = new double[samples.getCount()];
    for (int source = 0; source < laneCount; source++) {
      for (int sample : sampleIndexes[source]) {
        weights[sample] += (double) idCounts[source] / sampleIndexes[source].length;
      }
    }
    int[] runStarts = new int[laneCount + 1];
    int sample = 0;
    double missingWeight = 0;
    for (int owner = 0; owner < laneCount; owner++) {
      missingWeight += totalWeight * lane.getGroup().getLaneSpeed(owner) / totalSpeed;
      while (sample < weights.length && missingWeight > weights[sample] / 2) {
        missingWeight -= weights[sample++];
      }
      boolean unbounded = sample == weights.length || owner == laneCount - 1;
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

  private static IdRange mergeRuns(
      Lane lane, IdSegment segment, List<Packet> runs, int[] runStarts) {
    boolean isText = segment.ids() instanceof VertexIds.Text;
    IdDictionary dictionary = IdDictionary.create(isText);
    int[][] subscribedIndexes = new int[runStarts.length - 1][0];
    for (Packet run : runs) {
      subscribedIndexes[run.lane()] =
          dictionary.addIds(SortedIdCodec.readIds(new ColumnReader(run.content()), isText));
    }
    VertexIds ownedIds = dictionary.sortIds();
    return new IdRange(
        lane,
        ownedIds,
        new Subscription(lane, segment, runStarts, subscribedIndexes, ownedIds.getCount()));
  }
}
