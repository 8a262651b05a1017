package io.stagger.worker.fixedpoint.unit;

import io.stagger.api.fixedpoint.FixedPointJob;

/** What units send to each other between global rounds. */
public enum ExchangeMode {
  /** Differences of contributions, in one byte each. Receivers add them. */
  CHANGES,

  /** Contributions that improve on those sent before. Receivers combine them. */
  MINIMA,

  /** Nothing, because a contribution cannot be withdrawn. Every round is a global round. */
  TOTALS;

  static ExchangeMode selectMode(FixedPointJob job) {
    if (job.getFixedRoundCount() > 0) {
      return TOTALS;
    }
    // An exact fixed point depends on the rounding of every update, so it allows no quantization.
    if (job.isLinear() && job.getTolerance() > 0) {
      return CHANGES;
    }
    return job.isMonotone() ? MINIMA : TOTALS;
  }
}
