package io.stagger.worker.fixedpoint;

import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.transport.proto.JobSummary;
import io.stagger.transport.proto.StageProgress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** One member's record of how far the job has converged, and its forecast. */
final class Convergence {
  static final String ERROR_BOUND = "errorBound";
  private static final String ERROR_ESTIMATE = "errorEstimate";

  /** The mean rate misses the slow last rounds and the final global round by about this factor. */
  private static final double REMAINING_WORK_FACTOR = 1.5;

  private static final int TYPICAL_ROUND_COUNT = 15;

  private final double tolerance;
  private final int fixedRoundCount;

  /** A change can be in flight, and so absent from the estimates, for about this many rounds. */
  private final int windowLength;

  /** At most two windows of estimates, oldest first. */
  private final List<Double> recentEstimates = new ArrayList<>();

  private int estimateCount;
  private long roundCount;
  private long globalRoundCount;
  private long freezeNanos;
  private long roundNanos;
  private double firstEstimate = Double.NaN;

  private double errorBound;

  /** The error below which sweeps may leave changes undone. */
  private double targetError;

  private double[] constantAggregates = new double[0];
  private double meanResidual = Double.POSITIVE_INFINITY;

  /** {@code checkpoint} is the summary of the global round from which the attempt starts. */
  Convergence(FixedPointJob job, Tuning tuning, JobSummary checkpoint, long startNanos) {
    windowLength = 2 + Math.min(1, tuning.maxStaleness()) * (tuning.grid() ? 2 : 1);
    tolerance = job.getTolerance();
    targetError = tolerance;
    fixedRoundCount = job.getFixedRoundCount();
    freezeNanos = startNanos;
    advanceCounts(checkpoint.getRounds(), checkpoint.getGlobalRounds());
    errorBound = checkpoint.getMetricsOrDefault(ERROR_BOUND, Double.NaN);
  }

  /** Raises the counts to at least the given values. */
  void advanceCounts(long rounds, long globalRounds) {
    roundCount = Math.max(roundCount, rounds);
    globalRoundCount = Math.max(globalRoundCount, globalRounds);
  }

  long getRoundCount() {
    return roundCount;
  }

  long getGlobalRoundCount() {
    return globalRoundCount;
  }

  /** Returns the aggregates that sweeps use in every view, or an empty array if none are set. */
  double[] getConstantAggregates() {
    return constantAggregates;
  }

  void setConstantAggregates(double[] aggregates) {
    constantAggregates = aggregates;
  }

  void recordRoundNanos(long nanos) {
    roundNanos = nanos;
  }

  /**
   * Returns the duration of the last round without the wait for its inputs, or 0 if there is none.
   */
  long getRoundNanos() {
    return roundNanos;
  }

  void recordFreeze(long nowNanos) {
    globalRoundCount++;
    freezeNanos = nowNanos;
  }

  /** Returns the time of the last global round's snapshot, or else of the attempt's start. */
  long getFreezeNanos() {
    return freezeNanos;
  }

  void recordErrorBound(double bound) {
    errorBound = bound;
    if (predictError() <= 2 * tolerance) {
      // The estimates were too low, so less must be left undone.
      targetError /= 4;
    }
  }

  /** Returns the latest estimate of the residual per edge, or infinity if there is none. */
  double getMeanResidual() {
    return meanResidual;
  }

  /** Returns the residual per edge that corresponds to the tolerance, or 0 if it is unknown. */
  double getTargetResidual() {
    boolean known = !recentEstimates.isEmpty() && recentEstimates.getLast() > 0;
    return known ? meanResidual * targetError / recentEstimates.getLast() : 0;
  }

  void recordEstimate(double estimate, double residualPerEdge) {
    meanResidual = residualPerEdge;

    if (recentEstimates.isEmpty()) {
      firstEstimate = estimate;
    } else if (recentEstimates.size() == 2 * windowLength) {
      recentEstimates.removeFirst();
    }
    recentEstimates.add(estimate);
    estimateCount++;
  }

  /**
   * Follows a reset of partitions to older values. Against the residual from before it, every row
   * would count as an outlier, which makes the next rounds several times slower.
   */
  void discardEstimates() {
    recentEstimates.clear();
    estimateCount = 0;
    meanResidual = Double.POSITIVE_INFINITY;
  }

  /** Predicts the error at the end of the current round, from the worst estimate of the window. */
  double predictError() {
    double rate = getRate();
    int count = recentEstimates.size();
    double prediction = 0;
    for (double estimate : recentEstimates.subList(Math.max(0, count - windowLength), count)) {
      prediction = Math.max(prediction, estimate) * rate;
    }
    return prediction;
  }

  /** Returns the recent factor by which a round multiplies the error, or 1 if it is unknown. */
  private double getRate() {
    int count = recentEstimates.size();
    if (count < 2) {
      return 1;
    }
    double olderPeak = Collections.max(recentEstimates.subList(0, count / 2));
    double newerPeak = Collections.max(recentEstimates.subList(count / 2, count));
    return newerPeak >= olderPeak
        ? 1
        : Math.pow(newerPeak / olderPeak, 1.0 / Math.floorDiv(count, 2));
  }

  /** Assumes the mean rate so far, because the slow last rounds of a job are also cheap. */
  double estimateRemainingRounds() {
    if (estimateCount < 2 || recentEstimates.getLast() >= firstEstimate) {
      return Double.POSITIVE_INFINITY;
    }
    double estimate = recentEstimates.getLast();
    return (estimateCount - 1)
        * Math.log(tolerance / estimate)
        / Math.log(estimate / firstEstimate);
  }

  /** Returns the time until the job ends, in full rounds. It is finite even without a trend. */
  double estimateRemainingWork() {
    double remainingRounds = estimateRemainingRounds();
    return Double.isFinite(remainingRounds)
        ? REMAINING_WORK_FACTOR * remainingRounds
        : (double) Math.max(TYPICAL_ROUND_COUNT, roundCount);
  }

  JobSummary.Builder toSummary() {
    return JobSummary.newBuilder().setRounds(roundCount).setGlobalRounds(globalRoundCount);
  }

  StageProgress toProgress() {
    JobSummary.Builder summary = toSummary();
    double fraction = 0;
    if (!recentEstimates.isEmpty()) {
      double estimate = recentEstimates.getLast();
      summary.putMetrics(ERROR_ESTIMATE, estimate);
      // A job with tolerance 0 counts changed vertices, so it ends soon after that count is 1.
      double goal = tolerance > 0 ? tolerance : 1;
      fraction =
          estimate <= goal || firstEstimate <= goal
              ? 1
              : Math.log(firstEstimate / estimate) / Math.log(firstEstimate / goal);
    }
    if (fixedRoundCount > 0) {
      fraction = (double) roundCount / fixedRoundCount;
    }
    if (Double.isFinite(errorBound)) {
      summary.putMetrics(ERROR_BOUND, errorBound);
    }
    return StageProgress.newBuilder()
        .setFraction(Math.clamp(fraction, 0, 1))
        .setSummary(summary)
        .build();
  }
}
