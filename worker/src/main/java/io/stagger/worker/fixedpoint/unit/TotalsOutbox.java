package io.stagger.worker.fixedpoint.unit;

import static java.util.Objects.requireNonNullElseGet;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * The far rows that some units of one source have published in one global round. Rows that share a
 * position are combined in the order of the units, so equal values give equal totals under any
 * schedule. A job without a tolerance needs that to reach its fixed point. Thread-safe.
 */
public final class TotalsOutbox {
  private final UnitJob job;
  private final SourceIndex index;
  private final NavigableMap<Integer, UnitRows> rowsByUnit = new ConcurrentSkipListMap<>();

  /** For each stripe that is not merged, the total of each position, or null before the first. */
  private final double[] @Nullable [] totalsByStripe;

  /** A unit's values in each merged stripe, or null for the other stripes. */
  private record UnitRows(
      SourceIndex.Rows layout, double[] @Nullable [] valuesByStripe, Rounding rounding) {}

  /** Replaces any earlier rows of one unit, so that a repeated task counts once. */
  final class Publisher implements VertexState.RowConsumer {
    private final int unit;
    private final SourceIndex.Rows rows;
    private final double[] @Nullable [] valuesByStripe = new double[index.getStripeCount()][];

    private Publisher(int unit) {
      this.unit = unit;
      rows = index.getRows(unit);
    }

    @Override
    public void acceptRows(int firstRow, double[] values, int count) {
      rows.visitStripes(
          firstRow,
          count,
          (stripe, row, length) -> storeRows(stripe, row, values, row - firstRow, length));
    }

    private void storeRows(int stripe, int firstRow, double[] values, int firstValue, int count) {
      if (index.getLayout(stripe).isMerged()) {
        int[] starts = rows.stripeStarts();
        double[] stored =
            requireNonNullElseGet(
                valuesByStripe[stripe], () -> new double[starts[stripe + 1] - starts[stripe]]);
        valuesByStripe[stripe] = stored;
        System.arraycopy(values, firstValue, stored, firstRow - starts[stripe], count);
        return;
      }
      double[] totals = getTotals(stripe);
      int[] positions = rows.positions();
      for (int offset = 0; offset < count; offset++) {
        totals[positions[firstRow + offset]] = values[firstValue + offset];
      }
    }

    void finishRows(Rounding rounding) {
      rowsByUnit.put(unit, new UnitRows(rows, valuesByStripe, rounding));
    }
  }

  TotalsOutbox(UnitJob job, SourceIndex index) {
    this.job = job;
    this.index = index;
    totalsByStripe = new double[index.getStripeCount()][];
  }

  Publisher createPublisher(int unit) {
    return new Publisher(unit);
  }

  private synchronized double[] getTotals(int stripe) {
    double[] totals =
        requireNonNullElseGet(
            totalsByStripe[stripe], () -> index.getLayout(stripe).allocateArray(job.getIdentity()));
    totalsByStripe[stripe] = totals;
    return totals;
  }

  /**
   * Returns the totals of the published units for {@code destinationUnits}, unless empty. Every
   * unit that has started to publish must have finished.
   */
  public List<Section> listSections(int[] destinationUnits) {
    List<UnitRows> published = List.copyOf(rowsByUnit.values());
    List<Section> sections = new ArrayList<>();
    Rounding rounding = Rounding.combineInputs(published.stream().map(UnitRows::rounding).toList());
    for (int unit : destinationUnits) {
      int stripe = index.findStripe(unit);
      TargetLayout layout = index.getLayout(stripe);
      TargetList list = index.listTargets(unit);
      int start = layout.getStart(index.findList(unit));
      int length = list.getTargetCount();
      if (length > 0 && layout.isMerged()) {
        double[] totals = Scratch.getDoubles(0, length);
        Arrays.fill(totals, 0, length, job.getIdentity());
        published.forEach(rows -> combineRows(rows, stripe, start, length, totals));
        encodeTotals(job, totals, 0, list, rounding, sections);
      } else if (length > 0) {
        encodeTotals(job, getTotals(stripe), start, list, rounding, sections);
      }
    }
    return sections;
  }

  private void combineRows(UnitRows rows, int stripe, int start, int length, double[] totals) {
    double[] values = rows.valuesByStripe[stripe];
    if (values != null) {
      int[] positions = rows.layout.positions();
      int firstRow = rows.layout.stripeStarts()[stripe];
      int end = firstRow + values.length;
      int from = SourceIndex.findLowerBound(positions, firstRow, end, start);
      int to =
          SourceIndex.findLowerBound(positions, from, Math.min(end, from + length), start + length);
      job.getKernel()
          .scatterValues(values, from - firstRow, positions, from, to - from, totals, start);
    }
  }

  /**
   * Adds a section of those {@code totals} of a list, from {@code start}, that are not the
   * identity, if any.
   */
  static void encodeTotals(
      UnitJob job,
      double[] totals,
      int start,
      TargetList list,
      Rounding rounding,
      List<Section> sections) {
    int length = list.getTargetCount();
    SectionCodec codec = SectionCodec.getThreadInstance();
    codec.reserveEntries(length);
    int[] positions = codec.getPositions();
    double[] values = codec.getValues();
    long identityBits = Double.doubleToRawLongBits(job.getIdentity());
    int count = 0;
    for (int position = 0; position < length; position++) {
      positions[count] = position;
      values[count] = totals[start + position];
      count += Double.doubleToRawLongBits(totals[start + position]) == identityBits ? 0 : 1;
    }
    // Even if all inputs have cancelled out, their error must reach the certificate.
    if (count > 0 || rounding.error() != 0) {
      sections.add(codec.encodeTotals(list, Math.max(1, count), rounding));
    }
  }
}
