package io.stagger.worker.fixedpoint.kernel;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;

/**
 * Replaces an output that converges geometrically by its limit (Aitken's method). The slowest
 * errors circulate in closed cycles across workers, and otherwise shrink by one hop a round.
 *
 * <p>It needs no global sum and no lockstep. An irregular sequence fails the test for a constant
 * ratio and is left alone, and a wrong limit is only a stale contribution that the next change
 * replaces. Snapshots recompute every output.
 */
final class OutputExtrapolator {
  /** Outputs that change by this many times the residual per edge are tracked, so few are. */
  private static final double TRACKING_THRESHOLD = 2000;

  private static final int MAX_IDLE_ROUNDS = 8;

  /** A limit that changes nothing upstream for this long is withdrawn. */
  private static final int MAX_LIMIT_AGE_ROUNDS = 4;

  /** A change below this share of the previous ones is quantization noise. */
  private static final double NOISE_SHARE = 0.1;

  /** The greatest difference between two successive limits, relative to the distance to them. */
  private static final double MAX_LIMIT_DRIFT = 0.1;

  private static final double MIN_RATIO = 0.3;
  private static final double MAX_RATIO = 0.99;

  private final double[] outputs;
  private final Int2ObjectMap<Sequence> sequences = new Int2ObjectLinkedOpenHashMap<>();

  OutputExtrapolator(double[] outputs) {
    this.outputs = outputs;
  }

  /** Follows a pass that recomputed the outputs of {@code set}. */
  void extrapolateOutputs(SliceSet set, double meanResidual) {
    EdgeMatrix matrix = set.matrix();
    for (int index = 0; index < set.slices().length; index++) {
      if (set.changes()[index] > TRACKING_THRESHOLD * meanResidual) {
        int slice = set.slices()[index];
        for (int position = matrix.firstRows[slice];
            position < matrix.firstRows[slice + 1];
            position++) {
          int row = position - position % EdgeMatrix.WINDOW_ROWS + matrix.sortedRows[position];
          sequences.computeIfAbsent(row, _ -> new Sequence()).idleRounds = 0;
        }
      }
    }
    sequences.values().removeIf(sequence -> sequence.idleRounds++ > MAX_IDLE_ROUNDS);
    sequences.forEach((row, sequence) -> outputs[row] = sequence.predictLimit(outputs[row]));
  }

  private static final class Sequence {
    /** The last distinct values, newest first. */
    private final double[] terms = new double[6];

    private int termCount;
    private int idleRounds;
    private int limitAge;
    private double limit = Double.NaN;

    /** Returns the limit of the sequence, or {@code value} if the sequence is irregular. */
    double predictLimit(double value) {
      double noise =
          NOISE_SHARE * Math.min(Math.abs(terms[0] - terms[1]), Math.abs(terms[1] - terms[2]));
      if (value != limit && (termCount < 3 || Math.abs(value - terms[0]) > noise)) {
        System.arraycopy(terms, 0, terms, 1, terms.length - 1);
        terms[0] = value;
        limit = ++termCount < terms.length ? Double.NaN : computeLimit();
        limitAge = 0;
      } else if (++limitAge == MAX_LIMIT_AGE_ROUNDS) {
        double recomputed = value == limit ? terms[0] : value;
        limit = Double.NaN;
        return recomputed;
      }
      return Double.isNaN(limit) ? value : limit;
    }

    /** Uses every second term, because a cycle between two workers interleaves two sequences. */
    private double computeLimit() {
      double ratio = (terms[0] - terms[2]) / (terms[2] - terms[4]);
      double previousRatio = (terms[1] - terms[3]) / (terms[3] - terms[5]);
      boolean geometric =
          ratio > MIN_RATIO
              && ratio < MAX_RATIO
              && Math.abs(ratio - previousRatio) < MAX_LIMIT_DRIFT * (1 - ratio);
      return geometric ? terms[0] + (terms[0] - terms[2]) * ratio / (1 - ratio) : Double.NaN;
    }
  }
}
