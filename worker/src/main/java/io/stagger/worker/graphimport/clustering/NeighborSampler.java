package io.stagger.worker.graphimport.clustering;

import io.stagger.worker.graphimport.exchange.Lane;
import io.stagger.worker.graphimport.exchange.Packet;
import io.stagger.worker.graphimport.ids.IdDirectory;
import io.stagger.worker.graphimport.ids.IndexArrays;
import io.stagger.worker.graphimport.ids.PairOutbox;
import io.stagger.worker.graphimport.ids.SparseRows;
import io.stagger.worker.graphimport.layout.IndexedGraph;
import io.stagger.worker.graphimport.rows.RowChunk;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Sends about {@code 8 + sqrt(degree)} random neighbors of each vertex to its owner. That is enough
 * for a majority vote, and a vertex with 100 million edges costs its owner only 10,000 of them.
 */
final class NeighborSampler {
  private static final int MIN_SAMPLE_SIZE = 8;

  // A descriptor holds what sampling needs of a lane vertex in one long, to miss the cache once:
  // its global index, then its owner, then the probability of keeping one of its edges.
  private static final int FIELD_BITS = 16;
  private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;

  private final IndexedGraph graph;
  private final IdDirectory directory;
  private final Lane lane;

  NeighborSampler(IndexedGraph graph) {
    this.graph = graph;
    directory = graph.directory();
    lane = graph.getLane();
  }

  /** Samples the neighbors of this lane's owned vertices. This is a collective operation. */
  CompletableFuture<NeighborSample> sampleNeighbors() {
    return lane.compute("count degrees", this::countDegrees)
        .thenCompose(directory.subscription()::pushSums)
        .thenCompose(this::exchangeNeighbors);
  }

  private CompletableFuture<NeighborSample> exchangeNeighbors(int[] degrees) {
    return directory
        .subscription()
        .pullValues(() -> degrees)
        .thenCompose(totals -> lane.computeAllToAll("sample edges", () -> sampleEdges(totals)))
        .thenCompose(packets ->
            lane.compute("sort neighbors", () -> SparseRows.decode(packets, degrees.length)))
        .thenCompose(rows -> Adjacency.subscribe(lane, directory.firstIndexes(), rows))
        .thenApply(adjacency -> new NeighborSample(degrees, adjacency));
  }

  private int[] countDegrees() {
    int[] counts = graph.laneDegrees().clone();
    for (RowChunk chunk : graph.edges()) {
      IndexArrays.countIndexes(chunk.targets(), counts);
    }
    return counts;
  }

  private List<Packet> sampleEdges(int[] totalDegrees) {
    long[] descriptors = createDescriptors(totalDegrees);
    PairOutbox outbox = new PairOutbox(lane.getGroup().getLaneCount());
    long[] ends = LongArrays.EMPTY_ARRAY;
    long[] kept = LongArrays.EMPTY_ARRAY;
    for (RowChunk chunk : graph.edges()) {
      int endCount = 2 * chunk.sources().length;
      ends = LongArrays.grow(ends, endCount, 0);
      kept = LongArrays.grow(kept, 2 * endCount, 0);
      gatherEnds(chunk, descriptors, ends);
      routePairs(kept, selectPairs(ends, endCount, kept), outbox);
    }
    return outbox.encodePackets();
  }

  private long[] createDescriptors(int[] totalDegrees) {
    int[] indexes = graph.idOrder().laneIndexes();
    long[] descriptors = new long[indexes.length];
    int owner = 0;
    for (int i = 0; i < indexes.length; i++) {
      while (indexes[i] >= directory.firstIndexes()[owner + 1]) {
        owner++;
      }
      double probability = (MIN_SAMPLE_SIZE + Math.sqrt(totalDegrees[i])) / totalDegrees[i];
      int threshold = Math.min(FIELD_MASK, (int) (probability * FIELD_MASK));
      descriptors[i] =
          ((long) indexes[i] << Integer.SIZE) | ((long) owner << FIELD_BITS) | threshold;
    }
    return descriptors;
  }

  /** A loop of its own, in which no store address depends on a load, so cache misses overlap. */
  private static void gatherEnds(RowChunk chunk, long[] descriptors, long[] ends) {
    for (int i = 0; i < chunk.sources().length; i++) {
      ends[2 * i] = descriptors[chunk.sources()[i]];
      ends[2 * i + 1] = descriptors[chunk.targets()[i]];
    }
  }

  /** Stores the descriptors of each kept vertex and neighbor, and returns their number. */
  private static int selectPairs(long[] ends, int endCount, long[] kept) {
    int count = 0;
    for (int i = 0; i < endCount; i += 2) {
      long source = ends[i];
      long target = ends[i + 1];
      long hash = HashCommon.murmurHash3(source ^ (target >>> Integer.SIZE));
      // No threshold reaches the draw of a self-loop.
      int draw = source == target ? FIELD_MASK + 1 : (int) hash & FIELD_MASK;
      kept[count] = source;
      kept[count + 1] = target;
      count += 2 * countKept(source, draw);
      kept[count] = target;
      kept[count + 1] = source;
      count += 2 * countKept(target, draw);
    }
    return count;
  }

  /** Returns 1 if the threshold of {@code descriptor} is at least {@code draw}, and 0 otherwise. */
  private static int countKept(long descriptor, int draw) {
    return (draw - 1 - ((int) descriptor & FIELD_MASK)) >>> 31;
  }

  private void routePairs(long[] kept, int count, PairOutbox outbox) {
    for (int i = 0; i < count; i += 2) {
      int owner = (int) kept[i] >>> FIELD_BITS;
      int ownedVertex = (int) (kept[i] >>> Integer.SIZE) - directory.firstIndexes()[owner];
      outbox.addPair(owner, ownedVertex, (int) (kept[i + 1] >>> Integer.SIZE));
    }
  }
}
