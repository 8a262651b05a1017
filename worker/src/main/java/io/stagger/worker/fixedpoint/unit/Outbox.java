package io.stagger.worker.fixedpoint.unit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Combines the changes or minima that the units of one source publish, until they are drained. It
 * keeps the rounding remainders, also of a unit that has moved away. Thread-safe.
 */
public final class Outbox {
  private final UnitJob job;
  private final SourceIndex index;
  private final StripeState[] stripes;

  /** Its monitor guards its fields. */
  private static final class StripeState {
    private final SourceIndex.Stripe layout;

    /** Bounds the norm of the unsent values for each unit. It is read without the lock. */
    private final double[] norms;

    private @Nullable Accumulator accumulator;

    StripeState(SourceIndex.Stripe layout) {
      this.layout = layout;
      norms = new double[layout.lists().length];
    }
  }

  Outbox(UnitJob job, SourceIndex index) {
    this.job = job;
    this.index = index;
    stripes = new StripeState[index.getStripeCount()];
    Arrays.setAll(stripes, stripe -> new StripeState(index.getStripe(stripe)));
  }

  SourceIndex getIndex() {
    return index;
  }

  /**
   * Returns a bound on the L1 norm of the unsent changes for a unit, or on the count of its unsent
   * minima. It never blocks, and may omit what a running task has published.
   */
  public double getPendingChange(int destinationUnit) {
    int stripe = index.findStripe(destinationUnit);
    return stripes[stripe].norms[destinationUnit - index.getFirstUnit(stripe)];
  }

  /** Returns the sum of {@link #getPendingChange(int)} over all units. */
  public double getPendingChange() {
    double sum = 0;
    for (StripeState state : stripes) {
      for (double norm : state.norms) {
        sum += norm;
      }
    }
    return sum;
  }

  /**
   * Removes and returns what is unsent for {@code destinationUnits}, without empty sections.
   *
   * @param residual the estimated residual of the whole graph, or 0. Changes that are negligible
   *     beside it stay until they grow or it falls.
   */
  public List<Section> drainSections(int[] destinationUnits, double residual) {
    double threshold = job.computeSendThreshold(residual);
    List<Section> sections = new ArrayList<>();
    for (int unit : destinationUnits) {
      byte[] bytes = drainUnit(unit, threshold);
      if (bytes != null) {
        sections.add(new Section(unit, index.getSource(), bytes));
      }
    }
    return sections;
  }

  private byte @Nullable [] drainUnit(int unit, double threshold) {
    int stripe = index.findStripe(unit);
    int offset = unit - index.getFirstUnit(stripe);
    StripeState state = stripes[stripe];
    synchronized (state) {
      if (state.accumulator == null || state.norms[offset] == 0) {
        return null;
      }
      int start = state.layout.starts()[offset];
      int length = state.layout.lists()[offset].getTargetCount();
      byte[] bytes =
          state.accumulator.drainRange(start, length, threshold, index.findExplicitTargets(unit));
      state.norms[offset] = state.accumulator.sumRemainders(start, length);
      return bytes;
    }
  }

  /** Discards all content, for a new epoch. */
  public void clear() {
    for (StripeState state : stripes) {
      synchronized (state) {
        state.accumulator = null;
        Arrays.fill(state.norms, 0);
      }
    }
  }

  /** Moves what is unsent for {@code unit} to the {@code inbound} values of its {@code targets}. */
  void transferSection(int unit, int[] targets, double[] inbound) {
    int stripe = index.findStripe(unit);
    int offset = unit - index.getFirstUnit(stripe);
    StripeState state = stripes[stripe];
    synchronized (state) {
      if (state.accumulator != null) {
        state.accumulator.transferRange(state.layout.starts()[offset], targets, inbound);
        state.norms[offset] = 0;
      }
    }
  }

  /** Adds the values of {@code count} far rows from {@code firstRow}, and overwrites them. */
  void addRows(SourceIndex.Rows rows, int firstRow, double[] values, int count) {
    int[] stripeStarts = rows.stripeStarts();
    int endRow = firstRow + count;
    // Any of several empty stripes that start at firstRow precedes the one that contains it.
    int found = Arrays.binarySearch(stripeStarts, firstRow);
    for (int stripe = found >= 0 ? found : -found - 2, row = firstRow; row < endRow; stripe++) {
      int length = Math.min(endRow, stripeStarts[stripe + 1]) - row;
      if (length > 0) {
        addEntries(stripes[stripe], values, row - firstRow, rows.positions(), row, length);
        row += length;
      }
    }
  }

  private void addEntries(
      StripeState state, double[] values, int firstValue, int[] positions, int row, int count) {
    int[] alignedUnits = state.layout.alignedUnits();
    double[] norms = state.norms;
    synchronized (state) {
      if (state.accumulator == null) {
        state.accumulator = new Accumulator(job, state.layout.starts()[norms.length]);
      }
      state.accumulator.addEntries(values, firstValue, positions, row, count);
      for (int entry = 0; entry < count; entry++) {
        norms[alignedUnits[positions[row + entry] >>> SourceIndex.ALIGNMENT_BITS]] +=
            values[firstValue + entry];
      }
    }
  }
}
