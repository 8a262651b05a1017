package io.stagger.worker.fixedpoint.kernel;

/**
 * What all partitions of a member share in one round.
 *
 * @param aggregates the argument of {@code VertexProgram.setAggregates}
 * @param meanResidual the job's residual per edge, or infinity if it is unknown
 * @param targetResidual the residual per edge at which the job would meet its tolerance
 */
public record RoundSettings(double[] aggregates, double meanResidual, double targetResidual) {
  private static final double HOT_SHARE = 16;
  private static final double NEGLIGIBLE_SHARE_OF_MEAN = 0.001;
  private static final double NEGLIGIBLE_SHARE_OF_TARGET = 0.8;

  /** Returns the change per edge above which sparse rounds include a band. */
  double getHotChange() {
    return HOT_SHARE * Math.max(meanResidual, targetResidual);
  }

  /** Returns the change per edge that a round may leave undone. */
  double getNegligibleChange() {
    return Double.isFinite(meanResidual)
        ? Math.max(
            NEGLIGIBLE_SHARE_OF_MEAN * meanResidual, NEGLIGIBLE_SHARE_OF_TARGET * targetResidual)
        : 0;
  }
}
