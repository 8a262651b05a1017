package io.stagger.worker.fixedpoint.kernel;

import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;
import java.util.Arrays;

/**
 * Continues a change that most vertices of a partition share. When a densely linked region spans
 * several partitions, its total converges far slower than the proportions within it.
 *
 * <p>The <em>drift</em> is the median relative change of a round. It is near 0 unless most values
 * move in one direction. No value moves further than a small multiple of it, so none changes sign.
 */
final class DriftExtrapolator {
  static final int WORK_PER_VERTEX = 3;

  private static final int SAMPLE_COUNT = 127;

  /** The share of the predicted remaining change that is applied. */
  private static final double DAMPING = 0.7;

  /** A faster decay gains less than the extrapolation disturbs cycles. */
  private static final double MIN_RATE = 0.25;

  private static final double MAX_RATE = 0.7;
  private static final double MAX_DRIFT = 0.05;
  private static final double MAX_CHANGE_OVER_DRIFT = 6;

  /** Extrapolation has no convergence guarantee, so a partition uses it only this many times. */
  private static final int MAX_EXTRAPOLATIONS = 64;

  private double previousDrift;
  private double previousFactor;
  private int extrapolationCount;

  /**
   * Follows a round that changed {@code previous} to {@code values}. Returns whether it modified
   * them.
   */
  boolean extrapolateValues(double[] previous, double[] values) {
    double drift = measureDrift(previous, values);
    // The last extrapolation lowered the observed ratio from rate to rate - factor (1 - rate).
    double rate = (drift / previousDrift + previousFactor) / (1 + previousFactor);
    previousDrift = drift;
    previousFactor = 0;
    if (!(rate > MIN_RATE && rate < 1)
        || Math.abs(drift) > MAX_DRIFT
        || extrapolationCount == MAX_EXTRAPOLATIONS) {
      return false;
    }
    extrapolationCount++;
    double factor = DAMPING * Math.min(rate, MAX_RATE) / (1 - Math.min(rate, MAX_RATE));
    previousFactor = factor;
    double relativeLimit = MAX_CHANGE_OVER_DRIFT * drift;
    double scale = Math.copySign(factor / 2, drift);
    for (int vertex = 0; vertex < values.length; vertex++) {
      // Clamps the change to between 0 and the limit, without a branch.
      double change = values[vertex] - previous[vertex];
      double limit = relativeLimit * Math.abs(values[vertex]);
      values[vertex] += scale * (Math.abs(limit) + Math.abs(change) - Math.abs(change - limit));
    }
    return true;
  }

  void writeState(ColumnWriter writer) {
    writer.writeDoubles(new double[] {previousDrift, previousFactor}).writeInt(extrapolationCount);
  }

  void readState(ColumnReader reader) {
    double[] previous = reader.readDoubles();
    previousDrift = previous[0];
    previousFactor = previous[1];
    extrapolationCount = reader.readInt();
  }

  /** Returns 0 for a partition that is too small to show a trend. */
  private static double measureDrift(double[] previous, double[] values) {
    if (values.length < SAMPLE_COUNT) {
      return 0;
    }
    double[] changes = new double[SAMPLE_COUNT];
    for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
      int vertex = (int) ((long) sample * values.length / SAMPLE_COUNT);
      changes[sample] =
          values[vertex] == 0 ? 0 : (values[vertex] - previous[vertex]) / Math.abs(values[vertex]);
    }
    Arrays.sort(changes);
    return changes[SAMPLE_COUNT / 2];
  }
}
