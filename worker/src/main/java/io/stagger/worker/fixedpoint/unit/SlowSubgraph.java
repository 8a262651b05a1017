package io.stagger.worker.fixedpoint.unit;

import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.api.fixedpoint.VertexProgram;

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

  /**
   * A ring of the slow vertices that wait for a push, and the far rows that have a change. {@link
   * #isListed} has the indexes of {@link #changes}.
   */
  private final int[] queue;

  private final int[] changedRows;
  private final boolean[] isListed;
  private int queueHead;
  private int queueTail;
  private int changedRowCount;

  /** Every residual outside the queue was tested against a threshold of at most this. */
  private double maxThreshold = Double.POSITIVE_INFINITY;

  /** The L1 norm of the residuals. */
  private double residualNorm;

  private double leakedChange;

  SlowSubgraph(FixedPointJob job, VertexProgram program, SlowEdges edges) {
    this.job = job;
    this.program = program;
    this.edges = edges;
    int count = edges.vertices().getCount();
    activities = new double[count];
    queue = new int[Math.max(1, 2 * Integer.highestOneBit(count))];
    changedRows = new int[edges.rows().positions().length];
    changes = new double[count + changedRows.length];
    isListed = new boolean[changes.length];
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
    return leakedChange + Math.abs(residualNorm);
  }

  /**
   * Takes over the changes of a slow vertex in a dense task. Its far rows lack {@code taskChange},
   * that of its contribution. The last sweep had already passed the slow vertices up to itself, so
   * they lack {@code sweepChange}, and all lack the {@code roundingChange} that has followed. What
   * they lack from other vertices is left to the next sweep. All calls precede the first push.
   */
  void addSweepChanges(int index, double sweepChange, double roundingChange, double taskChange) {
    int vertex = edges.vertices().getVertex(index);
    double earlierChange = program.map(vertex, sweepChange + roundingChange);
    double laterChange = program.map(vertex, roundingChange);
    changes[index] -= roundingChange;
    for (int edge = edges.offsets()[index]; edge < edges.offsets()[index + 1]; edge++) {
      int target = edges.targets()[edge];
      if (target >= activities.length) {
        addRowChange(target, applyWeight(taskChange, edge));
      } else {
        changes[target] += applyWeight(target <= index ? earlierChange : laterChange, edge);
      }
    }
  }

  private double applyWeight(double change, int edge) {
    return edges.weights().length == 0 ? change : job.applyWeight(change, edges.weights()[edge]);
  }

  private void addRowChange(int target, double change) {
    changes[target] += change;
    if (!isListed[target]) {
      isListed[target] = true;
      changedRows[changedRowCount++] = target - activities.length;
    }
  }

  /** Adds the first {@code count} entries to {@code inbound} and to the residuals. */
  void addChanges(int[] vertices, double[] entries, int count, double[] inbound) {
    for (int entry = 0; entry < count; entry++) {
      inbound[vertices[entry]] += entries[entry];
      int index = edges.vertices().findIndex(vertices[entry]);
      if (index >= 0) {
        addResidual(index, entries[entry]);
        enqueueVertex(index);
      } else {
        leakedChange += Math.abs(entries[entry]);
      }
    }
  }

  private void addResidual(int index, double change) {
    double previous = changes[index];
    changes[index] = previous + change;
    residualNorm += Math.abs(previous + change) - Math.abs(previous);
  }

  private void enqueueVertex(int index) {
    if (!isListed[index]) {
      isListed[index] = true;
      queue[queueTail++ & (queue.length - 1)] = index;
    }
  }

  private boolean exceedsThreshold(int index, double threshold) {
    int size = VERTEX_SIZE + edges.offsets()[index + 1] - edges.offsets()[index];
    return Math.abs(changes[index]) > threshold * size;
  }

  private void scanResiduals(double threshold) {
    for (int index = 0; index < activities.length; index++) {
      if (exceedsThreshold(index, threshold)) {
        enqueueVertex(index);
      }
    }
    residualNorm = SectionCodec.sumMagnitudes(changes, 0, activities.length);
    maxThreshold = threshold;
  }

  /**
   * Pushes the residuals that exceed {@code threshold} times their vertex's size. It finds all that
   * have changed, and the others once the threshold has halved. Returns the work in edge
   * equivalents.
   */
  long pushResiduals(double threshold, double[] values, double[] contributions, Outbox outbox) {
    int count = activities.length;
    long work = 0;
    if (2 * threshold <= maxThreshold) {
      scanResiduals(threshold);
      work += count / 2;
    }
    maxThreshold = Math.max(maxThreshold, threshold);
    long maxPopCount = (long) MAX_PUSHES_PER_VERTEX * count;
    for (long popCount = 0; queueHead != queueTail && popCount < maxPopCount; popCount++) {
      int index = queue[queueHead++ & (queue.length - 1)];
      isListed[index] = false;
      if (exceedsThreshold(index, threshold)) {
        work += pushVertex(index, threshold, values, contributions);
      }
    }
    return work + publishRows(outbox);
  }

  /** Returns the vertex's size. */
  private int pushVertex(int index, double threshold, double[] values, double[] contributions) {
    double change = updateVertex(index, values, contributions);
    int[] offsets = edges.offsets();
    for (int edge = offsets[index]; edge < offsets[index + 1]; edge++) {
      int target = edges.targets()[edge];
      if (target >= activities.length) {
        addRowChange(target, applyWeight(change, edge));
      } else {
        addResidual(target, applyWeight(change, edge));
        if (!isListed[target] && exceedsThreshold(target, threshold)) {
          enqueueVertex(target);
        }
      }
    }
    return VERTEX_SIZE + offsets[index + 1] - offsets[index];
  }

  /** Returns the number of rows. */
  private int publishRows(Outbox outbox) {
    int count = changedRowCount;
    outbox.getUrgentLog().addChanges(edges.rows(), changedRows, count, changes, activities.length);
    for (int index = 0; index < count; index++) {
      changes[activities.length + changedRows[index]] = 0;
      isListed[activities.length + changedRows[index]] = false;
    }
    changedRowCount = 0;
    return count;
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
    residualNorm -= Math.abs(residual);
    activities[index] += Math.abs(residual);
    leakedChange += Math.abs(residual) * edges.leakShares()[index];
    values[vertex] = next;
    double previous = contributions[vertex];
    contributions[vertex] = program.map(vertex, next);
    return contributions[vertex] - previous;
  }
}
