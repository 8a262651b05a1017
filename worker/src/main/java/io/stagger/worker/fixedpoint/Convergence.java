package io.stagger.worker.fixedpoint;

import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.transport.proto.JobSummary;
import io.stagger.transport.proto.StageProgress;
import io.stagger.worker.fixedpoint.proto.Progress;

/** The rules by which a root decides that the values deserve a final snapshot. */
final class Convergence {
  /**
   * The residual estimate is multiplied by this, and by more after each missed tolerance. A
   * snapshot has its own aggregates, which can double a residual that has one sign in closed
   * cycles.
   */
  private static final double FIRST_RESIDUAL_FACTOR = 2;

  private static final double RESIDUAL_FACTOR_GROWTH = 1.5;

  private static final int MAX_GROWTH_COUNT = 16;

  /** A snapshot that misses the tolerance costs more than a surplus round. */
  private static final double PREDICTION_MARGIN = 1.2;

  /** An estimate or a bound has improved if it is below this fraction of the earlier one. */
  private static final double MIN_IMPROVEMENT = 0.9;

  private static final int MIN_STALLED_ROUNDS = 32;

  private Convergence() {}

  static double computeResidualFactor(Progress progress) {
    return FIRST_RESIDUAL_FACTOR
        * Math.pow(RESIDUAL_FACTOR_GROWTH, Math.min(progress.getFailureCount(), MAX_GROWTH_COUNT));
  }

  /** Returns {@code progress} after the values of {@code round} had {@code estimate}. */
  static Progress recordEstimate(Progress progress, double estimate, long round) {
    Progress.Builder next =
        progress.toBuilder()
            .setEstimate(estimate)
            .setFirstEstimate(
                Double.isFinite(estimate)
                    ? Math.max(progress.getFirstEstimate(), estimate)
                    : progress.getFirstEstimate());
    if (!progress.hasMinEstimate() || estimate < MIN_IMPROVEMENT * progress.getMinEstimate()) {
      next.setMinEstimate(estimate).setMinEstimateRound(round);
    }
    return next.build();
  }

  /** Rounded changes cannot take the estimate below their own error. */
  static boolean isStalled(Progress progress, long round) {
    long bestRound = progress.getMinEstimateRound();
    return progress.hasMinEstimate()
        && round - bestRound >= Math.max(MIN_STALLED_ROUNDS, bestRound);
  }

  /**
   * Returns the bound that one more exact round should give, from {@code bound} and its last rate.
   */
  static double predictBound(Progress progress, double bound) {
    double rate = progress.hasEstimate() ? bound / progress.getEstimate() : 1;
    return rate < 1
        ? bound
            * Math.min(
                1,
                rate * PREDICTION_MARGIN * computeResidualFactor(progress) / FIRST_RESIDUAL_FACTOR)
        : bound;
  }

  /** Returns whether a final snapshot with {@code bound} is no better than the previous one. */
  static boolean hasReachedRoundingError(Progress progress, double bound) {
    return progress.hasFailedBound() && bound >= MIN_IMPROVEMENT * progress.getFailedBound();
  }

  static Progress recordFailure(Progress progress, double bound) {
    return progress.toBuilder()
        .setFailureCount(progress.getFailureCount() + 1)
        .setFailedBound(bound)
        .clearMinEstimate()
        .build();
  }

  static JobSummary.Builder createSummary(Progress progress, long rounds, long exchanges) {
    JobSummary.Builder summary =
        JobSummary.newBuilder()
            .setRounds(rounds)
            .setGlobalRounds(progress.getGlobalRounds())
            .putMetrics(EpochPlanner.EXCHANGES, (double) exchanges);
    return progress.hasErrorBound()
        ? summary.putMetrics(EpochPlanner.ERROR_BOUND, progress.getErrorBound())
        : summary;
  }

  static StageProgress describeProgress(
      FixedPointJob job, Progress progress, long rounds, long exchanges) {
    JobSummary.Builder summary = createSummary(progress, rounds, exchanges);
    double fraction = 0;
    if (progress.hasEstimate() && Double.isFinite(progress.getEstimate())) {
      summary.putMetrics("errorEstimate", progress.getEstimate());
      // A job with tolerance 0 counts changed vertices, so it ends soon after that count is 1.
      double goal = job.getTolerance() > 0 ? job.getTolerance() : 1;
      double first = progress.getFirstEstimate();
      fraction =
          progress.getEstimate() <= goal
              ? 1
              : Math.log(first / progress.getEstimate()) / Math.log(first / goal);
    }
    if (job.getFixedRoundCount() > 0) {
      fraction = (double) rounds / job.getFixedRoundCount();
    }
    return StageProgress.newBuilder()
        .setFraction(fraction > 0 ? Math.min(fraction, 1) : 0)
        .setSummary(summary)
        .build();
  }
}
