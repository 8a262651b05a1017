package io.stagger.worker.fixedpoint;

import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.worker.fixedpoint.kernel.ActivePartition;
import java.util.List;

/** Chooses the precision of a member's versions. See journal/fixed-point-exchange.md. */
final class QuantizationStep {
  /** The step over the mean change of an output. The mean error is a quarter of it. */
  private static final double RELATIVE_STEP = 0.3;

  /** A view starts with a step this many times smaller, since its changes are not yet known. */
  private static final double STEP_RATIO_PER_ROUND = 3;

  /** Quantization errors can sustain an oscillation, so the step shrinks after this many rounds. */
  private static final int COARSE_STEP_ROUNDS = 24;

  /** The errors of fewer values do not average out, and a finer step for them costs few bytes. */
  private static final int MIN_VALUE_COUNT = 1024;

  private final boolean lossless;
  private double lastStep;

  QuantizationStep(FixedPointJob job) {
    lossless = !job.isContraction() || job.getFixedRoundCount() > 0;
  }

  /** Returns the step at which {@code valueCount} values lose a fixed share of the last change. */
  double chooseStep(List<ActivePartition> partitions, long roundCount, long valueCount) {
    if (lossless) {
      return 0;
    }
    double change = 0;
    for (ActivePartition partition : partitions) {
      change += partition.getOutputChange();
    }
    double refinement = Math.max(1, (double) roundCount / COARSE_STEP_ROUNDS);
    return RELATIVE_STEP
        * change
        / (refinement * refinement * (double) Math.max(valueCount, MIN_VALUE_COUNT));
  }

  void recordPublishedStep(double step) {
    lastStep = step;
  }

  /** Returns the step for the first version of a view, or 0 if none has been published. */
  double predictNextStep() {
    return lastStep / STEP_RATIO_PER_ROUND;
  }
}
