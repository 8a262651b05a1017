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
    VertexIds sortedIds = segment.ids();
    int[] runStarts = new int[lane.getGroup().getLaneCount() + 1];
    return lane.allGather(encodeSamples(lane, sortedIds))
        .thenCombine(lane.awaitSpeeds(), (samples, _) -> samples)
        .thenCompose(samples ->
            lane.computeAllToAll(
                "route ids", () -> encodeRuns(lane, sortedIds, samples, runStarts)))
        .thenCompose(
            runs -> lane.compute("merge ids", () -> mergeRuns(lane, segment, runs, runStarts)));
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

  private static List<Packet> encodeRuns(
      Lane lane, VertexIds sortedIds, List<Packet> samplePackets, int[] runStarts) {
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
    List<Packet> runs = new ArrayList<>();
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
      if (end > runStarts[owner]) {
        VertexIds run = sortedIds.copyRange(runStarts[owner], end);
        runs.add(new Packet(owner, new ColumnWriter().writeIds(run).toBuffer()));
      }
    }
    return runs;
  }

  private static IdRange mergeRuns(
      Lane lane, IdSegment segment, List<Packet> runs, int[] runStarts) {
    IdDictionary dictionary = IdDictionary.create(segment.ids() instanceof VertexIds.Text);
    int[][] subscribedIndexes = new int[runStarts.length - 1][0];
    for (Packet run : runs) {
      subscribedIndexes[run.lane()] = dictionary.addIds(new ColumnReader(run.content()).readIds());
    }
    VertexIds ownedIds = dictionary.sortIds();
    return new IdRange(
        lane,
        ownedIds,
        new Subscription(lane, segment, runStarts, subscribedIndexes, ownedIds.getCount()));
  }
}
