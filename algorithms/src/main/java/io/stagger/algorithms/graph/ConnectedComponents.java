package io.stagger.algorithms.graph;

import io.stagger.api.ArgumentNames;
import io.stagger.api.JobParameters;
import io.stagger.api.StaggerException;
import io.stagger.api.fixedpoint.LargeGraphAlgorithm;
import io.stagger.api.fixedpoint.LargeGraphJob;
import io.stagger.api.fixedpoint.LargeGraphSummary;
import io.stagger.api.fixedpoint.VertexProgram;
import io.stagger.api.graph.GraphUnit;
import io.stagger.api.graph.VertexIds;
import io.stagger.api.result.ResultValues;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Weakly connected components. The label of a component is its least vertex id, or its least global
 * index if the ids are strings or exceed the range of a signed label.
 */
public final class ConnectedComponents implements LargeGraphAlgorithm {
  @Override
  public String getName() {
    return "wcc";
  }

  @Override
  public Optional<ArgumentNames> findArgumentNames() {
    return Optional.of(ArgumentNames.ofParameters());
  }

  @Override
  public LargeGraphJob createJob(JobParameters parameters, LargeGraphSummary graph) {
    if (!graph.undirected()) {
      throw StaggerException.invalidInput(
          "wcc follows edges in both directions: import the graph with the option undirected");
    }
    return new Job(graph.textIds());
  }

  /**
   * Stores a 63-bit label in the bits of a double. The rotation moves the label's zero sign bit
   * into the exponent, so the result is never NaN.
   */
  private static double encodeLabel(long label) {
    return Double.longBitsToDouble(Long.rotateRight(label, 1));
  }

  private static long decodeLabel(double value) {
    return Long.rotateLeft(Double.doubleToRawLongBits(value), 1);
  }

  private static double selectLeastLabel(double left, double right) {
    return decodeLabel(left) <= decodeLabel(right) ? left : right;
  }

  private record Job(boolean hasTextIds) implements LargeGraphJob {
    @Override
    public String getResultName() {
      return "components";
    }

    @Override
    public VertexProgram createProgram(GraphUnit unit, Map<String, double[]> vertexValues) {
      long[] labels =
          !hasTextIds && unit.readIds() instanceof VertexIds.Numeric ids && !ids.isUnsigned()
              ? ids.values()
              : null;
      return new Program(labels, unit.getFirstVertex());
    }

    @Override
    public double getIdentity() {
      return encodeLabel(Long.MAX_VALUE);
    }

    @Override
    public double combine(double left, double right) {
      return selectLeastLabel(left, right);
    }

    @Override
    public boolean isMonotone() {
      return true;
    }

    @Override
    public double measureChange(double value, double nextValue) {
      return decodeLabel(value) == decodeLabel(nextValue) ? 0 : 1;
    }

    /** The bits of a 64-bit label can be those of a NaN. */
    @Override
    public boolean isValidValue(double value) {
      return true;
    }

    @Override
    public ResultValues encodeResult(double[] values) {
      return ResultValues.of(
          Arrays.stream(values).mapToLong(ConnectedComponents::decodeLabel).toArray());
    }

    @Override
    public double[] decodeResult(ResultValues result) {
      return Arrays.stream(result.toLongArray())
          .mapToDouble(ConnectedComponents::encodeLabel)
          .toArray();
    }
  }

  /** Without {@code labels}, each vertex starts with its global index. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Program(long @Nullable [] labels, long firstVertex) implements VertexProgram {
    @Override
    public double getInitialValue(int vertex) {
      return encodeLabel(labels == null ? firstVertex + vertex : labels[vertex]);
    }

    @Override
    public double map(int vertex, double value) {
      return value;
    }

    @Override
    public double update(int vertex, double value, double combined) {
      return selectLeastLabel(value, combined);
    }
  }
}
