package io.stagger.worker.fixedpoint.unit;

import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.api.fixedpoint.VertexProgram;
import java.util.Arrays;

/**
 * The residuals of a linear job's slow vertices between two dense tasks of their unit.
 *
 * <p>The error of a closed cycle across units falls only by the damping factor in each hop, so it
 * needs five times as many hops as the other vertices need sweeps. A sparse task pushes such
 * residuals along the out-edges, and publishes the far ones as urgent changes. It only chooses
 * which vertices are updated when, so a poor selection costs time and nothing else.
 *
 * <p>A unit is out of the cache at each hop. So pushes run in ascending order on compact copies of
 * the slow vertices' state, until {@link #storeState} writes them back.
 */
final class SlowSubgraph {
  /** A pushed vertex costs as much as this many of its edges. */
  static final int VERTEX_SIZE = 4;

  /** Bounds the time of a task, in pushes for each slow vertex. */
  private static final int MAX_PUSHES_PER_VERTEX = 16;

  private final FixedPointJob job;
  private final VertexProgram program;
  private final SlowEdges edges;
  private final int vertexCount;

  /** The residual of each slow vertex, followed by the unpublished change of each far row. */
  private final double[] changes;

  /** A bit for each element of {@link #changes} that has changed since it was last read. */
  private final long[] changedBits;

  /** For each slow vertex: its contribution for the value 1, and its total change. */
  private final double[] shares;

  private final double[] activities;

  /** While {@link #isLoaded}: the values and inbound sums, which replace those of the unit. */
  private final double[] values;

  private final double[] inbound;
  private boolean isLoaded;

  /** Every unchanged residual was tested against a threshold of at most this. */
  private double maxThreshold = Double.POSITIVE_INFINITY;

  /** The L1 norm of {@link #changes}, after the first push. */
  private double norm;

  private double leakedChange;

  SlowSubgraph(FixedPointJob job, VertexProgram program, SlowEdges edges) {
    this.job = job;
    this.program = program;
    this.edges = edges;
    vertexCount = edges.vertices().getCount();
    changes = new double[vertexCount + edges.rows().positions().length];
    changedBits = new long[changes.length / Long.SIZE + 1];
    shares = new double[vertexCount];
    activities = new double[vertexCount];
    values = new double[vertexCount];
    inbound = new double[vertexCount];
    for (int index = 0; index < vertexCount; index++) {
      shares[index] = program.map(edges.vertices().getVertex(index), 1);
    }
  }

  SlowEdges getEdges() {
    return edges;
  }

  VertexSet getVertices() {
    return edges.vertices();
  }

  double getActivity(int index) {
    return activities[index];
  }

  /** Returns the residuals, plus what has reached other vertices of the unit. */
  double sumChanges() {
    return leakedChange + Math.abs(norm);
  }

  /** Forgets the residuals and activities, and any state that was not stored. */
  void clear() {
    Arrays.fill(changes, 0);
    Arrays.fill(changedBits, 0);
    Arrays.fill(activities, 0);
    isLoaded = false;
    maxThreshold = Double.POSITIVE_INFINITY;
    norm = 0;
    leakedChange = 0;
  }

  private void loadState(VertexState state) {
    if (!isLoaded) {
      isLoaded = true;
      for (int index = 0; index < vertexCount; index++) {
        int vertex = edges.vertices().getVertex(index);
        values[index] = state.getValues()[vertex];
        inbound[index] = state.getInbound()[vertex];
      }
    }
  }

  /** Must precede any other use of {@code state} after a push or an addition. */
  void storeState(VertexState state) {
    if (isLoaded) {
      isLoaded = false;
      for (int index = 0; index < vertexCount; index++) {
        int vertex = edges.vertices().getVertex(index);
        state.getValues()[vertex] = values[index];
        state.getInbound()[vertex] = inbound[index];
        state.getContributions()[vertex] = program.map(vertex, values[index]);
      }
    }
  }

  /**
   * Takes over the changes of a slow vertex in a dense task. Its far rows lack {@code taskChange},
   * that of its contribution, and so do the tiles that had finished before its first sweep. The
   * last sweep had already passed the other slow vertices up to itself, so they lack {@code
   * sweepChange}, and all lack the {@code roundingChange} that has followed. What they lack from
   * other vertices is left to the next sweep. All calls precede the first push.
   */
  void addSweepChanges(int index, double sweepChange, double roundingChange, double taskChange) {
    double earlierChange = shares[index] * (sweepChange + roundingChange);
    double laterChange = shares[index] * roundingChange;
    changes[index] -= roundingChange;
    int finishedEnd =
        (edges.vertices().getVertex(index) / EdgeBuffer.TILE_VERTICES - 1)
            * EdgeBuffer.TILE_VERTICES;
    for (int edge = edges.offsets()[index]; edge < edges.offsets()[index + 1]; edge++) {
      int target = edges.targets()[edge];
      boolean lacksAll = target >= vertexCount || edges.vertices().getVertex(target) < finishedEnd;
      double change = lacksAll ? taskChange : target <= index ? earlierChange : laterChange;
      addChange(target, applyWeight(change, edge));
    }
  }

  private double applyWeight(double change, int edge) {
    return edges.weights().length == 0 ? change : job.applyWeight(change, edges.weights()[edge]);
  }

  /** Returns the growth of the norm. */
  private double addChange(int target, double change) {
    double previous = changes[target];
    changes[target] = previous + change;
    changedBits[target >>> 6] |= 1L << target;
    return Math.abs(previous + change) - Math.abs(previous);
  }

  /** Adds the first {@code count} entries to the inbound sums and to the residuals. */
  void addChanges(int[] vertices, double[] entries, int count, VertexState state) {
    loadState(state);
    for (int entry = 0; entry < count; entry++) {
      int index = edges.vertices().findIndex(vertices[entry]);
      if (index >= 0) {
        inbound[index] += entries[entry];
        norm += addChange(index, entries[entry]);
      } else {
        state.getInbound()[vertices[entry]] += entries[entry];
        leakedChange += Math.abs(entries[entry]);
      }
    }
  }

  /**
   * Pushes the residuals that exceed {@code threshold} times their vertex's size. It finds all that
   * have changed, and the others once the threshold has halved. Returns the work in edge
   * equivalents.
   */
  long pushResiduals(double threshold, VertexState state, Outbox outbox) {
    loadState(state);
    long work = 0;
    if (2 * threshold <= maxThreshold) {
      Arrays.fill(changedBits, 0, vertexCount >>> 6, -1);
      changedBits[vertexCount >>> 6] |= ~(-1L << vertexCount);
      norm = SectionCodec.sumMagnitudes(changes, 0, changes.length);
      maxThreshold = threshold;
      work += vertexCount / 2;
    }
    maxThreshold = Math.max(maxThreshold, threshold);
    long maxWork =
        MAX_PUSHES_PER_VERTEX * ((long) VERTEX_SIZE * vertexCount + edges.targets().length);
    for (long passWork = 1; passWork > 0 && work < maxWork; work += passWork) {
      passWork = pushChangedVertices(threshold);
    }
    return work + publishRows(outbox);
  }

  /** Runs one pass in ascending order, and returns its work. */
  private long pushChangedVertices(double threshold) {
    int[] offsets = edges.offsets();
    long work = 0;
    for (int word = 0; word << 6 < vertexCount; word++) {
      long mask = word < vertexCount >>> 6 ? -1 : ~(-1L << vertexCount);
      for (long bits = changedBits[word] & mask; bits != 0; bits = changedBits[word] & mask) {
        long bit = Long.lowestOneBit(bits);
        changedBits[word] &= ~bit;
        mask &= -bit << 1;
        int index = word << 6 | Long.numberOfTrailingZeros(bits);
        int size = VERTEX_SIZE + offsets[index + 1] - offsets[index];
        // An invalid update is left to a sweep.
        if (Math.abs(changes[index]) > threshold * size
            && job.isValidValue(values[index] + changes[index])) {
          pushVertex(index);
          work += size;
        }
      }
    }
    return work;
  }

  private void pushVertex(int index) {
    double residual = changes[index];
    changes[index] = 0;
    values[index] += residual;
    activities[index] += Math.abs(residual);
    leakedChange += Math.abs(residual) * edges.leakShares()[index];
    double change = shares[index] * residual;
    double growth = -Math.abs(residual);
    int[] targets = edges.targets();
    for (int edge = edges.offsets()[index], end = edges.offsets()[index + 1]; edge != end; edge++) {
      growth += addChange(targets[edge], applyWeight(change, edge));
    }
    norm += growth;
  }

  /** Returns the number of rows. */
  private int publishRows(Outbox outbox) {
    SectionCodec codec = SectionCodec.getThreadInstance();
    codec.reserveEntries(changes.length - vertexCount);
    int[] rows = codec.getPositions();
    double[] entries = codec.getValues();
    int count = 0;
    for (int word = vertexCount >>> 6; word < changedBits.length; word++) {
      long mask = word == vertexCount >>> 6 ? -1L << vertexCount : -1;
      for (long bits = changedBits[word] & mask; bits != 0; bits &= bits - 1) {
        int index = word << 6 | Long.numberOfTrailingZeros(bits);
        rows[count] = index - vertexCount;
        entries[count++] = changes[index];
        changes[index] = 0;
      }
      changedBits[word] &= ~mask;
    }
    norm -= SectionCodec.sumMagnitudes(entries, 0, count);
    outbox.getUrgentLog().addChanges(edges.rows(), rows, entries, count);
    return count;
  }
}
