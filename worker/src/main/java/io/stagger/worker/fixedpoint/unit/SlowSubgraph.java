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
 */
final class SlowSubgraph {
  /** A pushed vertex costs as much as this many of its edges. */
  static final int VERTEX_SIZE = 4;

  /** Bounds the time of a task, in pushes for each slow vertex. */
  private static final int MAX_PUSHES_PER_VERTEX = 16;

  private final FixedPointJob job;
  private final VertexProgram program;
  private final SlowEdges edges;

  /** The residual of each slow vertex, followed by the unpublished change of each far row. */
  private final double[] changes;

  /** The total change of each slow vertex. */
  private final double[] activities;

  private double leakedChange;
  private boolean hasUnpublishedRows;

  SlowSubgraph(FixedPointJob job, VertexProgram program, SlowEdges edges) {
    this.job = job;
    this.program = program;
    this.edges = edges;
    activities = new double[edges.vertices().getCount()];
    changes = new double[activities.length + edges.rows().positions().length];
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
    double sum = leakedChange;
    for (int index = 0; index < activities.length; index++) {
      sum += Math.abs(changes[index]);
    }
    return sum;
  }

  /**
   * Takes over two changes of a slow vertex's contribution. Its far rows lack the change of the
   * whole dense task. The last sweep had already passed the slow vertices up to itself, so they
   * lack that sweep's change. What they lack from other vertices is left to the next sweep.
   */
  void addSweepChanges(int index, double lastSweepChange, double taskChange) {
    for (int edge = edges.offsets()[index]; edge < edges.offsets()[index + 1]; edge++) {
      int target = edges.targets()[edge];
      if (target >= activities.length) {
        changes[target] += applyWeight(taskChange, edge);
        hasUnpublishedRows = true;
      } else if (target <= index) {
        changes[target] += applyWeight(lastSweepChange, edge);
      }
    }
  }

  private double applyWeight(double change, int edge) {
    return edges.weights().length == 0 ? change : job.applyWeight(change, edges.weights()[edge]);
  }

  /** Adds the first {@code count} entries to {@code inbound} and to the residuals. */
  void addChanges(int[] vertices, double[] entries, int count, double[] inbound) {
    for (int entry = 0; entry < count; entry++) {
      inbound[vertices[entry]] += entries[entry];
      int index = edges.vertices().findIndex(vertices[entry]);
      if (index >= 0) {
        changes[index] += entries[entry];
      } else {
        leakedChange += Math.abs(entries[entry]);
      }
    }
  }

  private boolean exceedsThreshold(int index, double threshold) {
    int size = VERTEX_SIZE + edges.offsets()[index + 1] - edges.offsets()[index];
    return Math.abs(changes[index]) > threshold * size;
  }

  /**
   * Pushes each residual that exceeds {@code threshold} times its vertex's size, until none does.
   * Returns the work in edge equivalents.
   */
  long pushResiduals(double threshold, double[] values, double[] contributions, Outbox outbox) {
    int count = activities.length;
    int[] queue = new int[Math.max(1, 2 * Integer.highestOneBit(count))];
    boolean[] isQueued = new boolean[count];
    int mask = queue.length - 1;
    long tail = 0;
    for (int index = 0; index < count; index++) {
      if (exceedsThreshold(index, threshold)) {
        isQueued[index] = true;
        queue[(int) tail++] = index;
      }
    }
    long work = count / 2;
    int[] offsets = edges.offsets();
    for (long head = 0; head < Math.min(tail, (long) MAX_PUSHES_PER_VERTEX * count); head++) {
      int index = queue[(int) head & mask];
      isQueued[index] = false;
      double change = updateVertex(index, values, contributions);
      for (int edge = offsets[index]; edge < offsets[index + 1]; edge++) {
        int target = edges.targets()[edge];
        changes[target] += applyWeight(change, edge);
        if (target < count && !isQueued[target] && exceedsThreshold(target, threshold)) {
          isQueued[target] = true;
          queue[(int) tail++ & mask] = target;
        }
      }
      work += VERTEX_SIZE + offsets[index + 1] - offsets[index];
    }
    if (tail > 0 || hasUnpublishedRows) {
      outbox.addRows(edges.rows(), 0, changes, count, changes.length - count, true);
      Arrays.fill(changes, count, changes.length, 0);
      hasUnpublishedRows = false;
      work += changes.length - count;
    }
    return work;
  }

  /** Returns the change of the vertex's contribution. It leaves an invalid update to a sweep. */
  private double updateVertex(int index, double[] values, double[] contributions) {
    int vertex = edges.vertices().getVertex(index);
    double residual = changes[index];
    double next = values[vertex] + residual;
    if (!job.isValidValue(next)) {
      return 0;
    }
    changes[index] = 0;
    activities[index] += Math.abs(residual);
    leakedChange += Math.abs(residual) * edges.leakShares()[index];
    values[vertex] = next;
    double previous = contributions[vertex];
    contributions[vertex] = program.map(vertex, next);
    return contributions[vertex] - previous;
  }
}
