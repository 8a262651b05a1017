package io.stagger.worker.fixedpoint.unit;

import static io.stagger.worker.dataset.GraphBlock.INT32;

import io.stagger.api.fixedpoint.VertexProgram;
import io.stagger.worker.dataset.GraphBlock;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.MemorySegment;

/** One task of a linear job that visits all of a unit's edges, and selects its slow vertices. */
final class DenseTask {
  /** A candidate has changed this many times as much as the others, relative to its size. */
  private static final double MIN_ACTIVITY_RATIO = 6;

  /** New candidates with less than this share of the other activity stay without sparse tasks. */
  private static final double MAX_UNCOVERED_SHARE = 0.1;

  private final UnitJob job;
  private final GraphBlock block;
  private final VertexProgram program;
  private final VertexState state;
  private final EdgeBuffer tile;

  /** By vertex: the unpublished change of its contribution. */
  private final double[] contributionChanges;

  /** By vertex: the magnitude of its change in all sweeps. */
  private final double[] activities;

  /** The values before the last sweep. */
  private final double[] previousValues;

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
    tile = state.createBuffer();
    contributionChanges = Scratch.getDoubles(0, block.getVertexCount());
    activities = Scratch.getDoubles(1, block.getVertexCount());
    previousValues = Scratch.getDoubles(2, block.getVertexCount());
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
    for (int from = 0; from < values.length; from = tile.endVertex) {
      tile.loadTile(from);
      int count = tile.endVertex - from;
      System.arraycopy(state.getContributions(), from, contributionChanges, from, count);
      System.arraycopy(values, from, activities, from, count);
      firstChange += state.sweepTile(tile, onInvalid);
    }
    for (int from = 0; from < values.length; from = tile.endVertex) {
      tile.loadTile(from);
      System.arraycopy(values, from, previousValues, from, tile.endVertex - from);
      lastChange += state.sweepTile(tile, onInvalid);
      totalActivity += subtractCopies(from, tile.endVertex);
    }
  }

  private double subtractCopies(int from, int to) {
    double[] values = state.getValues();
    double[] contributions = state.getContributions();
    double sum = 0;
    for (int vertex = from; vertex < to; vertex++) {
      contributionChanges[vertex] = contributions[vertex] - contributionChanges[vertex];
      activities[vertex] = Math.abs(values[vertex] - activities[vertex]);
      sum += activities[vertex];
    }
    return sum;
  }

  /**
   * Selects the slow vertices by their change in this task and in the sparse tasks of {@code
   * previous}. The result publishes their changes, so that their cycles stay on the urgent path.
   */
  SlowSubgraph selectSlowVertices(SlowSubgraph previous, SourceIndex.Rows rows) {
    VertexSet candidates = selectCandidates(previous);
    SlowEdges edges =
        isCovered(candidates, previous.getEdges().candidates())
            ? previous.getEdges()
            : extractEdges(candidates, rows);
    SlowSubgraph subgraph = new SlowSubgraph(job.getJob(), program, edges);
    for (int index = 0; index < edges.vertices().getCount(); index++) {
      int vertex = edges.vertices().getVertex(index);
      double previousContribution = program.map(vertex, previousValues[vertex]);
      subgraph.addSweepChanges(
          index,
          state.getContributions()[vertex] - previousContribution,
          contributionChanges[vertex]);
      contributionChanges[vertex] = 0;
      lastChange -= Math.abs(state.getValues()[vertex] - previousValues[vertex]);
    }
    return subgraph;
  }

  /** Returns whether the new candidates have too little activity to pay for an extraction. */
  private boolean isCovered(VertexSet candidates, VertexSet previousCandidates) {
    double newActivity = 0;
    for (int index = 0; index < candidates.getCount(); index++) {
      int vertex = candidates.getVertex(index);
      newActivity += previousCandidates.findIndex(vertex) < 0 ? activities[vertex] : 0;
    }
    return newActivity <= MAX_UNCOVERED_SHARE * otherActivity;
  }

  private SlowEdges extractEdges(VertexSet candidates, SourceIndex.Rows rows) {
    SlowEdges.Builder builder = new SlowEdges.Builder(block, tile, candidates);
    for (int index = 0; index < candidates.getCount(); index++) {
      builder.addNearRow(index);
    }
    builder.addFarRows();
    return builder.build(rows);
  }

  private VertexSet selectCandidates(SlowSubgraph previous) {
    otherActivity = totalActivity;
    for (int index = 0; index < previous.getVertices().getCount(); index++) {
      int vertex = previous.getVertices().getVertex(index);
      otherActivity -= activities[vertex];
      activities[vertex] += previous.getActivity(index);
    }
    long unitSize = block.getEdgeCount() + (long) SlowSubgraph.VERTEX_SIZE * block.getVertexCount();
    double threshold = MIN_ACTIVITY_RATIO * Math.max(0, otherActivity) / unitSize;
    MemorySegment offsets = block.getNearOffsets();
    IntArrayList candidates = new IntArrayList();
    for (int vertex = 0, count = block.getVertexCount(); vertex < count; vertex++) {
      if (activities[vertex] > threshold * (SlowSubgraph.VERTEX_SIZE + 1)
          && isCandidate(vertex, offsets, threshold)) {
        candidates.add(vertex);
      }
    }
    return new VertexSet(candidates.toIntArray());
  }

  /** Each selection reads a candidate's near row, which is long for the hubs that change most. */
  private boolean isCandidate(int vertex, MemorySegment offsets, double threshold) {
    int outDegree = block.getOutDegree(vertex);
    int inDegree = offsets.getAtIndex(INT32, vertex + 1L) - offsets.getAtIndex(INT32, vertex);
    return outDegree > 0
        && activities[vertex] > threshold * (SlowSubgraph.VERTEX_SIZE + outDegree + inDegree / 4.0);
  }

  void publishChanges(Outbox outbox) {
    state.sumFarRows(contributionChanges, outbox.createPublisher(block.getIndex()));
  }
}
