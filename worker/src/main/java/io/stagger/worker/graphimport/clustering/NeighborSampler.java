package io.stagger.worker.graphimport.clustering;

import io.stagger.formats.edge.EdgeBatch;
import io.stagger.worker.graphimport.ids.IdDirectory;
import io.stagger.worker.graphimport.ids.IndexArrays;
import io.stagger.worker.graphimport.ids.PairOutbox;
import io.stagger.worker.graphimport.ids.RangeLookup;
import io.stagger.worker.graphimport.ids.SparseRows;
import io.stagger.worker.graphimport.layout.IndexedGraph;
import io.stagger.worker.graphimport.rows.RowChunk;
import io.stagger.worker.runtime.shuffle.Packet;
import io.stagger.worker.runtime.shuffle.ShuffleThread;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Sends about {@code 8 + sqrt(degree)} random neighbors of each vertex to its owner. That is enough
 * for a majority vote, and a vertex with 100 million edges costs its owner only 10,000 of them.
 */
final class NeighborSampler {
  private static final int MIN_SAMPLE_SIZE = 8;

  /**
   * A vertex of level 0 keeps almost no edge, and one of level {@code n + 1} keeps an edge with
   * probability {@code 2^(-n / LEVELS_PER_OCTAVE)}. A level fits in a byte, so that the levels of
   * many vertices fit in the CPU cache.
   */
  private static final int LEVELS_PER_OCTAVE = 2;

  /** For each level, the largest 31-bit draw that keeps an edge. */
  private static final int[] MAX_DRAWS =
      IntStream.rangeClosed(0, Byte.MAX_VALUE)
          .map(level ->
              level == 0
                  ? 0
                  : (int)
                      (Integer.MAX_VALUE * StrictMath.pow(0.5, (level - 1.0) / LEVELS_PER_OCTAVE)))
          .toArray();

  private static final int[] LEVELS_BY_DEGREE =
      IntStream.range(0, 1024).map(NeighborSampler::computeLevel).toArray();

  private final IndexedGraph graph;
  private final IdDirectory directory;

  /** A slow thread samples only its share of its edges, so that the others need not wait. */
  private final List<RowChunk> chunks;

  private final ShuffleThread thread;
  private final byte[] sourceLevels = new byte[EdgeBatch.CAPACITY];
  private final byte[] targetLevels = new byte[EdgeBatch.CAPACITY];

  NeighborSampler(IndexedGraph graph) {
    this.graph = graph;
    directory = graph.directory();
    thread = graph.getThread();
    double share = thread.getShuffle().getThreadSpeed(thread.getIndex());
    chunks = graph.edges().subList(0, (int) Math.ceil(share * graph.edges().size()));
  }

  /** Samples the neighbors of the owned vertices that {@code isSampled} accepts. Collective. */
  CompletableFuture<NeighborSample> sampleNeighbors(IntPredicate isSampled) {
    return thread
        .compute("count degrees", this::countDegrees)
        .thenCompose(directory.subscription()::pushSums)
        .thenCompose(degrees -> exchangeNeighbors(degrees, isSampled));
  }

  private CompletableFuture<NeighborSample> exchangeNeighbors(
      int[] degrees, IntPredicate isSampled) {
    return directory
        .subscription()
        .pullValues(() -> computeLevels(degrees, isSampled))
        .thenCompose(levels -> thread.computeAllToAll("sample edges", () -> sampleEdges(levels)))
        .thenCompose(packets ->
            thread.compute("sort neighbors", () -> SparseRows.decode(packets, degrees.length)))
        .thenCompose(rows -> Adjacency.subscribe(thread, directory.firstIndexes(), rows))
        .thenApply(adjacency -> new NeighborSample(degrees, adjacency));
  }

  private int[] countDegrees() {
    int[] counts = graph.threadDegrees().clone();
    for (RowChunk chunk : chunks) {
      IndexArrays.countIndexes(chunk.targets(), counts);
    }
    return counts;
  }

  private static int[] computeLevels(int[] degrees, IntPredicate isSampled) {
    int[] levels = new int[degrees.length];
    for (int i = 0; i < degrees.length; i++) {
      int degree = isSampled.test(i) ? degrees[i] & Integer.MAX_VALUE : 0;
      levels[i] =
          degree < LEVELS_BY_DEGREE.length ? LEVELS_BY_DEGREE[degree] : computeLevel(degree);
    }
    return levels;
  }

  private static int computeLevel(int degree) {
    double edgesPerSample = Math.max(1, degree / (MIN_SAMPLE_SIZE + Math.sqrt(degree)));
    return degree == 0
        ? 0
        : Math.min(
            Byte.MAX_VALUE,
            1
                + (int)
                    Math.round(
                        LEVELS_PER_OCTAVE * StrictMath.log(edgesPerSample) / StrictMath.log(2)));
  }

  private List<Packet> sampleEdges(int[] wideLevels) {
    byte[] levels = narrowLevels(wideLevels);
    PairOutbox outbox = new PairOutbox(thread.getShuffle().getThreadCount());
    RangeLookup owners = new RangeLookup(directory.firstIndexes());
    int[] buffer = RowChunk.allocateSourceBuffer();
    int[] pairs = new int[4 * buffer.length];
    for (RowChunk chunk : chunks) {
      int count = selectPairs(chunk.expandSources(buffer), chunk.targets(), levels, pairs);
      IndexArrays.gatherRange(graph.idOrder().threadIndexes(), pairs, 0, count, pairs);
      routePairs(pairs, count, owners, outbox);
    }
    return outbox.encodePackets();
  }

  private static byte[] narrowLevels(int[] wideLevels) {
    byte[] levels = new byte[wideLevels.length];
    for (int i = 0; i < levels.length; i++) {
      levels[i] = (byte) wideLevels[i];
    }
    return levels;
  }

  /** Stores each kept vertex and neighbor in {@code pairs}, and returns the number of entries. */
  private int selectPairs(int[] sources, int[] targets, byte[] levels, int[] pairs) {
    gatherLevels(levels, sources, targets.length, sourceLevels);
    gatherLevels(levels, targets, targets.length, targetLevels);
    int count = 0;
    for (int i = 0; i < targets.length; i++) {
      int source = sources[i];
      int target = targets[i];
      if (source != target) {
        int draw = (int) (HashCommon.murmurHash3(((long) source << Integer.SIZE) | target) >>> 33);
        pairs[count] = source;
        pairs[count + 1] = target;
        count += 2 * countKept(sourceLevels[i], draw);
        pairs[count] = target;
        pairs[count + 1] = source;
        count += 2 * countKept(targetLevels[i], draw);
      }
    }
    return count;
  }

  /** A loop of its own, in which no store address depends on a load, so cache misses overlap. */
  private static void gatherLevels(byte[] levels, int[] vertices, int count, byte[] result) {
    for (int i = 0; i < count; i++) {
      result[i] = levels[vertices[i]];
    }
  }

  /** Returns 1 if a vertex of {@code level} keeps an edge with {@code draw}, and 0 otherwise. */
  private static int countKept(byte level, int draw) {
    return (draw - 1 - MAX_DRAWS[level]) >>> 31;
  }

  private void routePairs(int[] pairs, int count, RangeLookup owners, PairOutbox outbox) {
    for (int i = 0; i < count; i += 2) {
      int owner = owners.findRange(pairs[i]);
      outbox.addPair(owner, pairs[i] - directory.firstIndexes()[owner], pairs[i + 1]);
    }
  }
}
