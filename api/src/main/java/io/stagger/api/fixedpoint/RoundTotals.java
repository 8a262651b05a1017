package io.stagger.api.fixedpoint;

/**
 * The totals of one snapshot over all partitions.
 *
 * @param residual the sum of {@link FixedPointJob#measureChange} over one synchronous update of the
 *     snapshot
 * @param aggregates the reduction of every partition's {@link VertexProgram#aggregate}
 * @param reductionDepth an upper bound on the number of {@code combine} or {@code reduceLocal}
 *     calls that any one term passed through, for bounds on rounding errors
 */
public record RoundTotals(double residual, double[] aggregates, int reductionDepth) {}
