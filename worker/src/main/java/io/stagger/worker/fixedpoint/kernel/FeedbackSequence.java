package io.stagger.worker.fixedpoint.kernel;

import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;
import java.util.Arrays;

/**
 * Predicts the limit of an output that depends on its own earlier versions through a cycle.
 *
 * <p>A <em>term</em> is a distinct value of the output. The model is {@code term = constant + gain
 * * published}, where {@code published} is the value that was sent {@code lag} terms earlier. Lags
 * count terms and not rounds, so a late or repeated input does not break the model. The model also
 * covers the response to a published limit, so each further term makes that limit more accurate.
 */
final class FeedbackSequence {
  /** A cycle has a lag of up to one term for each partition that it crosses. */
  private static final int MAX_LAG = 4;

  private static final double MIN_GAIN = 0.3;
  private static final double MAX_GAIN = 0.99;

  /** The greatest uncertainty of a new limit, relative to its distance from the newest term. */
  private static final double MAX_UNCERTAINTY = 0.1;

  /** The greatest revision of a limit, relative to the published change that precedes it. */
  private static final double MAX_REVISION = 0.2;

  /** A change below this share of the previous one is no new term. */
  private static final double MIN_RELATIVE_CHANGE = 0.03;

  /** A limit that causes no new term for this long is withdrawn. */
  private static final int MAX_LIMIT_AGE_ROUNDS = 4;

  /** Newest first. NaN marks a missing term, and fails every comparison. */
  private final double[] terms = {Double.NaN, Double.NaN, Double.NaN};

  /** The value that was published for each of the last terms, newest first. */
  private final double[] published = new double[MAX_LAG + terms.length];

  private double gain;
  private int limitAge;

  FeedbackSequence() {
    Arrays.fill(published, Double.NaN);
  }

  void writeState(ColumnWriter writer) {
    writer.writeDoubles(terms).writeDoubles(published);
    writer.writeLong(Double.doubleToRawLongBits(gain)).writeInt(limitAge);
  }

  void readState(ColumnReader reader) {
    System.arraycopy(reader.readDoubles(), 0, terms, 0, terms.length);
    System.arraycopy(reader.readDoubles(), 0, published, 0, published.length);
    gain = Double.longBitsToDouble(reader.readLong());
    limitAge = reader.readInt();
  }

  /** Returns the last result of {@link #predictLimit}. */
  double getPublishedValue() {
    return published[0];
  }

  /** Returns the distance between the published value and the newest term. */
  double getDistance() {
    return Math.abs(published[0] - terms[0]);
  }

  /**
   * Returns the value to publish: the limit, or the true output if no model fits. A change of
   * {@code output} up to {@code noise} is no new term: the cycle's input is late.
   */
  double predictLimit(double output, double noise) {
    boolean hasLimit = getDistance() > 0;
    // An output that the round has not recomputed still holds the published value.
    double term = output == published[0] ? terms[0] : output;
    if (isRepeated(term, noise)) {
      if (!hasLimit || ++limitAge == MAX_LIMIT_AGE_ROUNDS) {
        terms[0] = term;
        published[0] = term;
      }
      return published[0];
    }
    System.arraycopy(terms, 0, terms, 1, terms.length - 1);
    System.arraycopy(published, 0, published, 1, published.length - 1);
    terms[0] = term;
    published[0] = hasLimit ? reviseLimit() : findLimit();
    limitAge = 0;
    return published[0];
  }

  private boolean isRepeated(double term, double noise) {
    double change = Math.abs(term - terms[0]);
    // After a limit, true changes are far smaller than the previous one.
    boolean followsLimit = published[0] != terms[0] || published[1] != terms[1];
    return change <= noise
        || (!followsLimit && change < MIN_RELATIVE_CHANGE * Math.abs(terms[0] - terms[1]));
  }

  /** Looks for a lag at which the last two differences of terms show the same gain. */
  private double findLimit() {
    double limit = terms[0];
    double leastUncertainty = MAX_UNCERTAINTY;
    for (int lag = 1; lag <= MAX_LAG; lag++) {
      double newerGain = measureGain(0, lag);
      double uncertainty = Math.abs(newerGain - measureGain(1, lag)) / (1 - newerGain);
      if (newerGain > MIN_GAIN && newerGain < MAX_GAIN && uncertainty < leastUncertainty) {
        leastUncertainty = uncertainty;
        gain = newerGain;
        limit = computeLimit(lag);
      }
    }
    return limit;
  }

  /** Assumes the lag that changes the limit least. Revisions must shrink, or the model is wrong. */
  private double reviseLimit() {
    double limit = terms[0];
    double leastRevision = Double.POSITIVE_INFINITY;
    for (int lag = 1; lag <= MAX_LAG; lag++) {
      double revision = Math.abs(computeLimit(lag) - published[1]);
      if (revision < leastRevision) {
        leastRevision = revision;
        boolean shrinks = revision < MAX_REVISION * Math.abs(published[1] - published[lag + 1]);
        limit = shrinks ? computeLimit(lag) : terms[0];
      }
    }
    return limit;
  }

  private double measureGain(int age, int lag) {
    return (terms[age] - terms[age + 1]) / (published[age + lag] - published[age + lag + 1]);
  }

  private double computeLimit(int lag) {
    return (terms[0] - gain * published[lag]) / (1 - gain);
  }
}
