package io.stagger.worker.fixedpoint.acceleration;

import com.google.protobuf.ByteString;
import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.api.graph.GraphPartition;
import io.stagger.worker.fixedpoint.kernel.ActivePartition;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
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

  private static final int SOLVER_BYTES_PER_SIZE = 40;

  /** Slow vertices have few edges, so a denser graph needs no larger solve. */
  private static final double MAX_SIZE_PER_VERTEX = 0.6;

  private static final int CLASS_COUNT = 256;

  /**
   * The totals of a class are the activity, the size, and the activity of its gathered vertices.
   */
  private static final int TOTALS_PER_CLASS = 3;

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

  /** Records a step that began at {@code start}. Returns the totals of each class. */
  public ByteString recordStep(double[] start) {
    double[] values = partition.getValues();
    float[] classTotals = new float[TOTALS_PER_CLASS * CLASS_COUNT];
    for (int vertex = 0; vertex < activities.length; vertex++) {
      activities[vertex] =
          DECAY * activities[vertex] + (float) Math.abs(values[vertex] - start[vertex]);
      int index = TOTALS_PER_CLASS * getClassIndex(vertex);
      classTotals[index] += activities[vertex];
      classTotals[index + 1] += (float) (outDegrees[vertex] + VERTEX_SIZE);
    }
    for (int vertex : gatheredVertices) {
      classTotals[TOTALS_PER_CLASS * getClassIndex(vertex) + 2] += activities[vertex];
    }
    return FloatVectors.encodeFloats(classTotals, 0, classTotals.length);
  }

  /**
   * Returns the least class from which the vertices have at most {@code maxSizeShare} of the size,
   * and at most {@code maxSize}, unless those that are not yet gathered have less than {@code
   * minActivityShare} of the activity.
   */
  public static OptionalInt chooseMinClass(
      ByteString encodedTotals, double maxSizeShare, long maxSize, double minActivityShare) {
    float[] classTotals = FloatVectors.decodeFloats(encodedTotals);
    double remainingActivity = 0;
    double remainingSize = 0;
    for (int index = 0; index < classTotals.length; index += TOTALS_PER_CLASS) {
      remainingActivity += minActivityShare * classTotals[index];
      remainingSize += maxSizeShare * classTotals[index + 1];
    }
    remainingSize = Math.min(remainingSize, (double) maxSize);
    int minClass = classTotals.length / TOTALS_PER_CLASS;
    while (minClass > 1 && classTotals[TOTALS_PER_CLASS * (minClass - 1) + 1] <= remainingSize) {
      int index = TOTALS_PER_CLASS * --minClass;
      remainingActivity -= classTotals[index] - classTotals[index + 2];
      remainingSize -= classTotals[index + 1];
    }
    return remainingActivity < 0 ? OptionalInt.of(minClass) : OptionalInt.empty();
  }

  /** Returns the greatest size to gather, if the solvers have {@code freeBytes} in total. */
  public static long computeMaxSize(int vertexCount, long freeBytes) {
    return Math.min((long) (MAX_SIZE_PER_VERTEX * vertexCount), freeBytes / SOLVER_BYTES_PER_SIZE);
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
    int count = 0;
    for (int index = 0, row = 0; index < edges.length; index++) {
      row = findRow(graph.rowOffsets(), row, edges[index]);
      // Most edges are local, and only those to gathered vertices matter.
      if (row >= values.length || ordinals[row] >= 0) {
        sources[count] = ordinals[graph.sources()[edges[index]]];
        targets[count] =
            row < values.length
                ? graph.firstVertex() + row
                : graph.remoteTargets()[row - values.length];
        if (allWeights != null) {
          weights[count] = (float) allWeights[edges[index]];
        }
        count++;
      }
    }
    return new Subgraph(
            globalIndexes,
            computeResiduals(inbound),
            factors,
            Arrays.copyOf(sources, count),
            Arrays.copyOf(targets, count),
            Arrays.copyOf(weights, Math.min(count, weights.length)))
        .encode();
  }

  /** Encodes the residuals of the vertices of the last {@link #gatherSubgraph}. */
  public ByteString gatherResiduals(double[] inbound) {
    return FloatVectors.encodeFloats(computeResiduals(inbound), 0, gatheredVertices.length);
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
    float[] changes = FloatVectors.decodeFloats(corrections);
    for (int index = 0; index < gatheredVertices.length; index++) {
      double value = gatheredValues[index] + changes[index];
      if (job.isValidValue(value) && Double.isFinite(value)) {
        partition.setValue(gatheredVertices[index], value);
      }
    }
  }

  /** Records that no vertex is gathered. */
  public void clearSelection() {
    gatheredVertices = new int[0];
  }
}
