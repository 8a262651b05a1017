package io.stagger.api.fixedpoint;

import io.stagger.api.graph.GraphPartition;
import io.stagger.api.graph.GraphUnit;
import java.util.Map;

/**
 * One run of a {@link LargeGraphAlgorithm}. It reads only the columns of a {@link GraphUnit} that
 * it needs, whereas a {@link GraphPartition} has all of them on the heap. Implementations override
 * the methods that take a unit, and not those that take a partition.
 */
public interface LargeGraphJob extends FixedPointJob {
  /**
   * Has the contract of {@link FixedPointJob#createProgram}, so the program should not retain
   * {@code unit}.
   */
  VertexProgram createProgram(GraphUnit unit, Map<String, double[]> vertexValues);

  @Override
  default VertexProgram createProgram(
      GraphPartition partition, Map<String, double[]> vertexValues) {
    return createProgram(GraphUnit.of(partition), vertexValues);
  }

  /** Has the contract of {@link FixedPointJob#transformWeights}. */
  default double[] transformWeights(GraphUnit unit, double[] weights) {
    return weights;
  }

  @Override
  default double[] transformWeights(GraphPartition partition, double[] weights) {
    return transformWeights(GraphUnit.of(partition), weights);
  }
}
