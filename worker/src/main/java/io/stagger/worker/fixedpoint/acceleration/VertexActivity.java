package io.stagger.worker.fixedpoint.acceleration;

import com.google.protobuf.ByteString;
import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.api.graph.GraphPartition;
import io.stagger.worker.fixedpoint.kernel.ActivePartition;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.OptionalInt;

/**
 * Finds a partition's slowly converging vertices for a gathered solve. A vertex's <em>activity</em>
 * is a decaying sum of its changes, its <em>size</em> is what gathering it costs, and its
 * <em>class</em> is the binary exponent of their ratio.
 */
public final class VertexActivity {
  /** A change circulates in a cycle, so one quiet step does not show that a vertex converged. */
  private static final float DECAY = 0.1f;

  /** The size of a vertex without its out-edges, each of which adds 1. */
  private static final int VERTEX_SIZE = 4;

  private static final int SOLVER_BYTES_PER_SIZE = 24;
  private static final int CLASS_COUNT = 256;

  private final ActivePartition partition;
  private final int[] outDegrees;
  private final float[] activities;
  private int[] gatheredVertices = new int[0];
  private double[] gatheredValues = new double[0];

  public VertexActivity(ActivePartition partition) {
    this.partition = partition;
    outDegrees = partition.getEdges().outDegrees();
    activities = new float[outDegrees.length];
  }

  /** Records a step that began at {@code start}. Returns the activity and size of each class. */
  public float[] recordStep(double[] start) {
    double[] values = partition.getValues();
    float[] classTotals = new float[2 * CLASS_COUNT];
    for (int vertex = 0; vertex < activities.length; vertex++) {
      activities[vertex] =
          DECAY * activities[vertex] + (float) Math.abs(values[vertex] - start[vertex]);
      int index = 2 * getClassIndex(vertex);
      classTotals[index] += activities[vertex];
      classTotals[index + 1] += (float) (outDegrees[vertex] + VERTEX_SIZE);
    }
    return classTotals;
  }

  /**
   * Returns the least class from which the vertices have at most {@code maxSizeShare} of the size,
   * and fit in {@code maxBytes}, unless they have less than {@code minActivityShare} of the
   * activity.
   */
  public static OptionalInt chooseMinClass(
      List<Float> classTotals, double maxSizeShare, long maxBytes, double minActivityShare) {
    double remainingActivity = 0;
    double remainingSize = 0;
    for (int index = 0; index < classTotals.size(); index += 2) {
      remainingActivity += minActivityShare * classTotals.get(index);
      remainingSize += maxSizeShare * classTotals.get(index + 1);
    }
    remainingSize = Math.min(remainingSize, (double) maxBytes / SOLVER_BYTES_PER_SIZE);
    int minClass = classTotals.size() / 2;
    while (minClass > 1 && classTotals.get(2 * minClass - 1) <= remainingSize) {
      minClass--;
      remainingActivity -= classTotals.get(2 * minClass);
      remainingSize -= classTotals.get(2 * minClass + 1);
    }
    return remainingActivity < 0 ? OptionalInt.of(minClass) : OptionalInt.empty();
  }

  private int getClassIndex(int vertex) {
    return Math.getExponent(activities[vertex] / (float) (outDegrees[vertex] + VERTEX_SIZE))
        + Float.MAX_EXPONENT;
  }

  /**
   * Encodes the vertices from {@code minClass} on for {@link GatheredSystem}, with their out-edges.
   *
   * @param inbound the contributions of all other partitions
   */
  public ByteString gatherSubgraph(FixedPointJob job, int minClass, double[] inbound) {
    int[] ordinals = selectVertices(minClass);
    double[] values = partition.getValues();
    gatheredValues = new double[gatheredVertices.length];
    int[] globalIndexes = new int[gatheredVertices.length];

    float[] factors = new float[gatheredVertices.length];
    for (int index = 0; index < gatheredVertices.length; index++) {
      int vertex = gatheredVertices[index];

      globalIndexes[index] = partition.getFirstVertex() + vertex;

      factors[index] = (float) partition.getProgram().map(vertex, 1);
    }
    GraphPartition graph = partition.getEdges();
    int[] edges = selectEdges(graph.sources(), ordinals);
    int[] sources = new int[edges.length];
    int[] targets = new int[edges.length];
    double[] allWeights = job.usesWeights() ? graph.weights() : null;
    float[] weights = new float[allWeights == null ? 0 : edges.length];
    for (int index = 0, row = 0; index < edges.length; index++) {
      row = findRow(graph.rowOffsets(), row, edges[index]);
      sources[index] = ordinals[graph.sources()[edges[index]]];
      targets[index] =
          row < values.length
              ? graph.firstVertex() + row
              : graph.remoteTargets()[row - values.length];
      if (allWeights != null) {
        weights[index] = (float) allWeights[edges[index]];
      }
    }
    return new Subgraph(
            globalIndexes, computeResiduals(inbound), factors, sources, targets, weights)
        .encode();
  }

  /** Encodes the residuals of the vertices of the last {@link #gatherSubgraph}. */
  public ByteString gatherResiduals(double[] inbound) {
    return GatheredSystem.encodeFloats(computeResiduals(inbound), 0, gatheredVertices.length);
  }

  private float[] computeResiduals(double[] inbound) {
    float[] residuals = new float[gatheredVertices.length];
    for (int index = 0; index < residuals.length; index++) {
      int vertex = gatheredVertices[index];
      gatheredValues[index] = partition.getValues()[vertex];
      residuals[index] =
          (float) (partition.computeNextValue(vertex, inbound[vertex]) - gatheredValues[index]);
    }
    return residuals;
  }

  /** Returns each vertex's index among the gathered ones, or -1. */
  private int[] selectVertices(int minClass) {
    IntArrayList selected = new IntArrayList();
    int[] ordinals = new int[activities.length];
    for (int vertex = 0; vertex < ordinals.length; vertex++) {
      ordinals[vertex] = -1;
      if (getClassIndex(vertex) >= minClass) {
        ordinals[vertex] = selected.size();
        selected.add(vertex);
      }
    }
    gatheredVertices = selected.toIntArray();
    return ordinals;
  }

  private static int[] selectEdges(int[] sources, int[] ordinals) {
    IntArrayList selected = new IntArrayList();
    for (int edge = findEdge(sources, 0, ordinals);
        edge < sources.length;
        edge = findEdge(sources, edge + 1, ordinals)) {
      selected.add(edge);
    }
    return selected.toIntArray();
  }

  private static int findEdge(int[] sources, int from, int[] ordinals) {
    for (int edge = from; edge < sources.length; edge++) {
      if (ordinals[sources[edge]] >= 0) {
        return edge;
      }
    }
    return sources.length;
  }

  private static int findRow(int[] rowOffsets, int firstRow, int edge) {
    int row = firstRow;
    while (rowOffsets[row + 1] <= edge) {
      row++;
    }
    return row;
  }

  /** Sets the gathered vertices to their solution, where that is valid for {@code job}. */
  public void applyCorrections(FixedPointJob job, ByteString corrections) {
    float[] changes = GatheredSystem.decodeFloats(corrections);
    for (int index = 0; index < gatheredVertices.length; index++) {
      double value = gatheredValues[index] + changes[index];
      if (job.isValidValue(value) && Double.isFinite(value)) {
        partition.setValue(gatheredVertices[index], value);
      }
    }
  }
}
