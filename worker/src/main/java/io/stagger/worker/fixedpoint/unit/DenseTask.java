package io.stagger.worker.fixedpoint.unit;

import static io.stagger.worker.dataset.GraphBlock.INT32;

import io.stagger.api.fixedpoint.VertexProgram;
import io.stagger.worker.dataset.GraphBlock;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.MemorySegment;

/**
 * One task of a linear job that visits all of a unit's edges, and selects its slow vertices.
 *
 * <p>The second sweep follows the first at a distance of one tile, so it finds its data in the
 * cache. The far edges read their sources at random, and so get {@link ShortFloats} changes, which
 * fit in the cache too. Each value is adjusted to match its rounded change, so nothing is lost.
 */
final class DenseTask {
  /**
   * @param minActivityRatio a candidate has changed this many times as much as the others, relative
   *     to its size
   * @param maxUncoveredShare new candidates with less than this share of the other activity stay
   *     without sparse tasks
   * @param maxInactiveShare an extraction includes the inactive vertices of possible cycles only up
   *     to this share of the unit, above which their pushes cost more than they save
   */
  private record SelectionRule(
      double minActivityRatio, double maxUncoveredShare, double maxInactiveShare) {}

  /** In a unit of one tile, an extraction is cheap and a push saves little against a sweep. */
  private static final SelectionRule SMALL_UNIT_RULE = new SelectionRule(6, 0.1, 0);

  /** An extraction costs half a task here, so the selection is wide enough to last. */
  private static final SelectionRule LARGE_UNIT_RULE = new SelectionRule(3, 0.2, 1.0 / 3);

  /**
   * A new candidate with this many times the mean activity for its size gets an extraction by
   * itself. It is a small part of the L1 error, but would end far less accurate than the others.
   */
  private static final double MAX_UNCOVERED_ACTIVITY_RATIO = 1000;

  /**
   * A residual circles through vertices with so few out-edges without spreading, so that only a
   * part of their cycle is active in one task. They are extracted whatever their activity.
   */
  private static final int MAX_CYCLE_DEGREE = 2;

  /** A slow vertex with up to this many out-edges stays slow while its pushes keep it inactive. */
  private static final int MAX_RETAINED_DEGREE = 8;

  private final UnitJob job;
  private final GraphBlock block;
  private final VertexProgram program;
  private final VertexState state;
  private final SelectionRule rule;

  /** By vertex: the unpublished change of its contribution. */
  private final short[] contributionChanges;

  /** By vertex: the magnitude of its change in all sweeps. */
  private final short[] activities;

  /** By vertex: its change in the last sweep, in two parts, and then by rounding. */
  private final short[] sweepChanges;

  private final short[] sweepRemainders;
  private final short[] roundingChanges;

  /** The values of one tile before its last sweep. */
  private final double[] previousValues;

  /** A tile, with its values before the task. */
  private record Tile(EdgeBuffer edges, double[] initialValues) {}

  private double firstChange;
  private double totalActivity;

  /** The activity of the vertices that were not slow before this task. */
  private double otherActivity;

  private double lastChange;
  private boolean hasRejectedUpdate;

  DenseTask(UnitJob job, GraphBlock block, VertexProgram program, VertexState state) {
    this.job = job;
    this.block = block;
    this.program = program;
    this.state = state;
    rule = block.getVertexCount() <= EdgeBuffer.TILE_VERTICES ? SMALL_UNIT_RULE : LARGE_UNIT_RULE;
    previousValues = new double[Math.min(EdgeBuffer.TILE_VERTICES, block.getVertexCount())];
    contributionChanges = Scratch.getShorts(0, block.getVertexCount());
    activities = Scratch.getShorts(1, block.getVertexCount());
    sweepChanges = Scratch.getShorts(2, block.getVertexCount());
    sweepRemainders = Scratch.getShorts(3, block.getVertexCount());
    roundingChanges = Scratch.getShorts(4, block.getVertexCount());
  }

  /** Returns the change of the first sweep, which is about the residual before it. */
  double getFirstChange() {
    return firstChange;
  }

  /** Returns the change of the last sweep, without the vertices that were selected as slow. */
  double getLastChange() {
    return Math.max(0, lastChange);
  }

  boolean hasRejectedUpdate() {
    return hasRejectedUpdate || !Double.isFinite(totalActivity);
  }

  void sweepTiles() {
    Runnable onInvalid = () -> hasRejectedUpdate = true;
    double[] values = state.getValues();
    Tile[] tiles = {createTile(0), createTile(1)};
    int tileCount = Math.ceilDiv(values.length, EdgeBuffer.TILE_VERTICES);
    for (int index = 0; index <= tileCount; index++) {
      if (index < tileCount) {
        Tile tile = tiles[index % 2];
        tile.edges.loadTile(index * EdgeBuffer.TILE_VERTICES);
        copyValues(tile.edges, tile.initialValues);
        firstChange += state.sweepTile(tile.edges, onInvalid);
      }
      if (index > 0) {
        Tile tile = tiles[(index - 1) % 2];
        copyValues(tile.edges, previousValues);
        lastChange += state.sweepTile(tile.edges, onInvalid);
        totalActivity += recordActivities(tile);
        lastChange +=
            job.getKernel()
                .roundChanges(
                    tile.edges,
                    program,
                    tile.initialValues,
                    values,
                    state.getContributions(),
                    contributionChanges,
                    roundingChanges);
      }
    }
  }

  private Tile createTile(int bufferIndex) {
    return new Tile(state.createBuffer(bufferIndex), new double[previousValues.length]);
  }

  private void copyValues(EdgeBuffer tile, double[] copy) {
    System.arraycopy(
        state.getValues(), tile.firstVertex, copy, 0, tile.endVertex - tile.firstVertex);
  }

  /** Returns their sum. */
  private double recordActivities(Tile tile) {
    double[] values = state.getValues();
    double[] initialValues = tile.initialValues;
    int first = tile.edges.firstVertex;
    double sum = 0;
    for (int row = 0, count = tile.edges.endVertex - first; row < count; row++) {
      double value = values[first + row];
      double activity = Math.abs(value - initialValues[row]);
      activities[first + row] = ShortFloats.encodeNearest(activity);
      double change = value - previousValues[row];
      short code = ShortFloats.encodeNearest(change);
      sweepChanges[first + row] = code;
      sweepRemainders[first + row] =
          ShortFloats.encodeNearest(change - ShortFloats.decodeValue(code));
      sum += activity;
    }
    return sum;
  }

  /**
   * Selects the slow vertices by their change in this task and in the sparse tasks of {@code
   * previous}. The result publishes their changes, so that their cycles stay on the urgent path.
   *
   * @param memory covers {@code previous}, and grows by the extraction of other vertices. If it
   *     cannot, the result is {@code previous} again.
   */
  SlowSubgraph selectSlowVertices(
      SlowSubgraph previous, CacheBudget.Reservation memory, SourceIndex.Rows rows) {
    VertexSet candidates = selectCandidates(previous);
    SlowSubgraph subgraph = previous;
    if (!isCovered(candidates, previous.getEdges().candidates())) {
      VertexSet extended = addCycleVertices(candidates, previous.getVertices());
      if (extended.getCount() - candidates.getCount()
              <= rule.maxInactiveShare * block.getVertexCount()
          && memory.tryGrowWithinHalf(SlowEdges.estimateExtractionBytes(block, extended))) {
        subgraph = extractSubgraph(extended, rows);
      } else if (memory.tryResize(
          memory.getByteCount() + SlowEdges.estimateExtractionBytes(block, candidates))) {
        subgraph = extractSubgraph(candidates, rows);
      }
    }
    subgraph.clear();
    SlowEdges edges = subgraph.getEdges();
    for (int index = 0; index < edges.vertices().getCount(); index++) {
      int vertex = edges.vertices().getVertex(index);
      double sweepChange =
          ShortFloats.decodeValue(sweepChanges[vertex])
              + ShortFloats.decodeValue(sweepRemainders[vertex]);
      double roundingChange = ShortFloats.decodeValue(roundingChanges[vertex]);
      subgraph.addSweepChanges(
          index, sweepChange, roundingChange, ShortFloats.decodeValue(contributionChanges[vertex]));
      contributionChanges[vertex] = 0;
      lastChange -= Math.abs(sweepChange) + Math.abs(roundingChange);
    }
    return subgraph;
  }

  /** Returns whether the new candidates have too little activity to pay for an extraction. */
  private boolean isCovered(VertexSet candidates, VertexSet previousCandidates) {
    double maxDensity = MAX_UNCOVERED_ACTIVITY_RATIO * computeMeanActivity();
    double newActivity = 0;
    for (int index = 0; index < candidates.getCount(); index++) {
      int vertex = candidates.getVertex(index);
      double activity = previousCandidates.findIndex(vertex) < 0 ? getActivity(vertex) : 0;
      if (activity > maxDensity
          && activity > maxDensity * (SlowSubgraph.VERTEX_SIZE + block.getOutDegree(vertex))) {
        return false;
      }
      newActivity += activity;
    }
    return newActivity <= rule.maxUncoveredShare * otherActivity;
  }

  /** Adds the inactive vertices through which a residual of a closed cycle may pass later. */
  private VertexSet addCycleVertices(VertexSet candidates, VertexSet slowVertices) {
    IntArrayList vertices = new IntArrayList();
    for (int vertex = 0; vertex < block.getVertexCount(); vertex++) {
      int degree = block.getOutDegree(vertex);
      int maxDegree = slowVertices.findIndex(vertex) < 0 ? MAX_CYCLE_DEGREE : MAX_RETAINED_DEGREE;
      if ((degree > 0 && degree <= maxDegree) || candidates.findIndex(vertex) >= 0) {
        vertices.add(vertex);
      }
    }
    return new VertexSet(vertices.toIntArray());
  }

  private SlowSubgraph extractSubgraph(VertexSet candidates, SourceIndex.Rows rows) {
    return new SlowSubgraph(
        job.getJob(),
        program,
        SlowEdges.extractEdges(block, state, candidates, rows, job.getGraph()));
  }

  /** Returns {@link #otherActivity} for each unit of size. */
  private double computeMeanActivity() {
    long unitSize = block.getEdgeCount() + (long) SlowSubgraph.VERTEX_SIZE * block.getVertexCount();
    return otherActivity / (double) unitSize;
  }

  private double getActivity(int vertex) {
    return ShortFloats.decodeValue(activities[vertex]);
  }

  private VertexSet selectCandidates(SlowSubgraph previous) {
    otherActivity = totalActivity;
    for (int index = 0; index < previous.getVertices().getCount(); index++) {
      int vertex = previous.getVertices().getVertex(index);
      otherActivity -= getActivity(vertex);
      activities[vertex] =
          ShortFloats.encodeNearest(getActivity(vertex) + previous.getActivity(index));
    }
    // The rounded activities of the slow vertices must not cancel the others.
    otherActivity = Math.max(otherActivity, ShortFloats.MEAN_RELATIVE_ERROR * totalActivity);
    double threshold = rule.minActivityRatio * computeMeanActivity();
    IntArrayList candidates = new IntArrayList();
    int[] offsets = new int[previousValues.length + 1];
    int[] outDegrees = new int[previousValues.length];
    int[] selected = new int[previousValues.length];
    for (int first = 0, count; first < block.getVertexCount(); first += count) {
      count = Math.min(EdgeBuffer.TILE_VERTICES, block.getVertexCount() - first);
      long byteOffset = (long) Integer.BYTES * first;
      MemorySegment.copy(block.getNearOffsets(), INT32, byteOffset, offsets, 0, count + 1);
      MemorySegment.copy(block.getOutDegrees(), INT32, byteOffset, outDegrees, 0, count);
      int selectedCount = selectInTile(first, count, offsets, outDegrees, threshold, selected);
      candidates.addElements(candidates.size(), selected, 0, selectedCount);
    }
    return new VertexSet(candidates.toIntArray());
  }

  /**
   * Returns the number of candidates that it stores in {@code selected}. A vertex's size includes
   * its near row, which each extraction reads, and which is long for the hubs that change most.
   */
  private int selectInTile(
      int first, int count, int[] offsets, int[] outDegrees, double threshold, int[] selected) {
    int selectedCount = 0;
    for (int row = 0; row < count; row++) {
      int size =
          SlowSubgraph.VERTEX_SIZE + outDegrees[row] + ((offsets[row + 1] - offsets[row]) >> 2);
      long signs = Double.doubleToRawLongBits(threshold * size - getActivity(first + row));
      selected[selectedCount] = first + row;
      selectedCount += (int) ((signs & -outDegrees[row]) >>> 63);
    }
    return selectedCount;
  }

  void publishChanges(Outbox outbox) {
    state.sumFarRows(contributionChanges, outbox.createPublisher(block.getIndex()));
  }
}
