package io.stagger.api.fixedpoint;

import io.stagger.api.graph.GraphPartition;
import io.stagger.api.result.ResultValues;
import java.util.Arrays;
import java.util.Map;
import java.util.OptionalDouble;

/**
 * One run of a {@link FixedPointAlgorithm}. Each vertex sends {@link VertexProgram#map} of its
 * value along its out-edges, and {@link VertexProgram#update} gets the combination of what arrives.
 * The runtime updates vertices in any order from stale contributions, and may reset any partition
 * to earlier values, so the result must depend on neither. Many threads call a job at once.
 */
public interface FixedPointJob {
  /** Returns the name of the output directory, such as {@code ranks}. */
  String getResultName();

  /**
   * Returns the program of one partition. It should not retain {@code partition}, whose edges the
   * runtime releases when memory is short.
   *
   * @param vertexValues each file of {@code id value} rows by local index. A vertex without a row
   *     has the value of {@link #findDefaultVertexValue}.
   */
  VertexProgram createProgram(GraphPartition partition, Map<String, double[]> vertexValues);

  /**
   * Returns the value of a vertex that the vertex values {@code name} omit. If it is empty, an
   * omitted vertex fails the job. A program that treats such vertices itself can ask for NaN, which
   * no file contains.
   */
  default OptionalDouble findDefaultVertexValue(String name) {
    return OptionalDouble.empty();
  }

  /**
   * Returns whether a snapshot may contain {@code value}. An invalid value fails the job. Updates
   * from valid values must be valid.
   */
  default boolean isValidValue(double value) {
    return !Double.isNaN(value);
  }

  /** Returns the combination of no contributions. */
  double getIdentity();

  /** Combines two contributions to one vertex. Must be associative and commutative. */
  double combine(double left, double right);

  /** Returns whether contributions pass through {@link #applyWeight} if the graph has weights. */
  default boolean usesWeights() {
    return false;
  }

  /**
   * Returns the weights that this job uses instead of the stored {@code weights} of {@code
   * partition}, in the same order. It must be deterministic, and must not modify its arguments.
   * {@link #createProgram} and {@link #applyWeight} get the result.
   */
  default double[] transformWeights(GraphPartition partition, double[] weights) {
    return weights;
  }

  /** Returns what arrives when {@code contribution} crosses an edge of the given weight. */
  default double applyWeight(double contribution, double weight) {
    return contribution * weight;
  }

  /** Returns one vertex's non-negative term of {@link RoundTotals#residual}. */
  default double measureChange(double value, double nextValue) {
    return Double.compare(value, nextValue) == 0 ? 0 : 1;
  }

  /**
   * Merges two results of {@link VertexProgram#aggregate} or of this method, on the worker and then
   * in the partition group. Must be associative and commutative, and must not modify its arguments.
   */
  default double[] reduceLocal(double[] left, double[] right) {
    double[] sums = new double[left.length];
    Arrays.setAll(sums, index -> left[index] + right[index]);
    return sums;
  }

  /**
   * Bounds the error of a snapshot from its totals over all groups. The runtime also calls this
   * with estimated totals, to decide when to take a snapshot.
   */
  default Certificate reduceGlobal(RoundTotals totals) {
    return new Certificate(totals.residual(), 1);
  }

  /** Returns the greatest error bound with which the job completes. */
  default double getTolerance() {
    return 0;
  }

  /**
   * Returns whether every update shrinks the error by a constant factor. It has no effect: only the
   * changes of a {@linkplain #isLinear linear} job are quantized.
   */
  default boolean isContraction() {
    return false;
  }

  /**
   * Returns whether the job solves a linear system, and every update shrinks its error by a
   * constant factor: {@code map} and {@link #applyWeight} multiply, {@link #combine} adds, {@code
   * update} adds a term that depends on no value, and {@link #measureChange} is the absolute
   * difference.
   *
   * <p>If the tolerance is positive, the runtime then sends changes in one byte each, and no worker
   * waits for another. It discards an update that this has made {@linkplain #isValidValue invalid},
   * and continues with exact rounds. The residual of a snapshot includes all errors of encodings.
   */
  default boolean isLinear() {
    return false;
  }

  /**
   * Returns whether values only improve, as in a search for a minimum: {@link #combine} returns the
   * better of its arguments, and no update makes a contribution worse. The runtime then sends only
   * contributions that have improved, and skips the partitions that none has reached.
   */
  default boolean isMonotone() {
    return false;
  }

  /**
   * Returns whether sweeps reach a fixed point with the aggregates of any valid state. The runtime
   * then keeps the aggregates constant, so that they do not disturb converged regions. The first
   * sweeps of a linear job may get the aggregates of only some units' initial values, if {@link
   * #reduceGlobal} gives these a finite result scale.
   */
  default boolean acceptsConstantAggregates() {
    return false;
  }

  /**
   * Returns a positive count to run exactly that many synchronous rounds, each of which updates
   * every vertex once from the previous round's values, or 0 to run to the tolerance.
   */
  default int getFixedRoundCount() {
    return 0;
  }

  /** Converts a partition's values to the INT64 or FLOAT64 values that are stored and exported. */
  default ResultValues encodeResult(double[] values) {
    return ResultValues.of(values);
  }

  /** Inverts {@link #encodeResult}, for a restart from a committed global round. */
  default double[] decodeResult(ResultValues result) {
    return result.toDoubleArray();
  }
}
