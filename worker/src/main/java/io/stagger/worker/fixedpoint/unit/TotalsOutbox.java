package io.stagger.worker.fixedpoint.unit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The far rows that some units of one source have published in one global round. They are combined
 * in the order of the units, so equal values give equal totals under any schedule. A job without a
 * tolerance needs that to reach its fixed point. Thread-safe.
 */
public final class TotalsOutbox {
  private final UnitJob job;
  private final SourceIndex index;
  private final NavigableMap<Integer, UnitRows> rowsByUnit = new ConcurrentSkipListMap<>();

  private record UnitRows(SourceIndex.Rows layout, double[] values, Rounding rounding) {}

  TotalsOutbox(UnitJob job, SourceIndex index) {
    this.job = job;
    this.index = index;
  }

  /** Replaces any earlier rows of {@code unit}, so that a repeated task counts once. */
  void setRows(int unit, double[] values, Rounding rounding) {
    rowsByUnit.put(unit, new UnitRows(index.getRows(unit), values, rounding));
  }

  /** Returns the totals of the published units for {@code destinationUnits}, unless empty. */
  public List<Section> listSections(int[] destinationUnits) {
    List<UnitRows> published = List.copyOf(rowsByUnit.values());
    List<Section> sections = new ArrayList<>();
    Rounding rounding = Rounding.combineInputs(published.stream().map(UnitRows::rounding).toList());
    double[] totals = new double[0];
    for (int unit : destinationUnits) {
      int stripe = index.findStripe(unit);
      int start = index.getLayout(stripe).getStart(index.findList(unit));
      int length = index.listTargets(unit).getTargetCount();
      if (length == 0) {
        continue;
      }
      totals = totals.length < length ? new double[length] : totals;
      Arrays.fill(totals, 0, length, job.getIdentity());
      for (UnitRows rows : published) {
        combineRows(rows, stripe, start, length, totals);
      }
      encodeTotals(job, totals, index.listTargets(unit), rounding, sections);
    }
    return sections;
  }

  private void combineRows(UnitRows rows, int stripe, int start, int length, double[] totals) {
    int[] positions = rows.layout.positions();
    int end = rows.layout.stripeStarts()[stripe + 1];
    int from =
        SourceIndex.findLowerBound(positions, rows.layout.stripeStarts()[stripe], end, start);
    int to =
        SourceIndex.findLowerBound(positions, from, Math.min(end, from + length), start + length);
    job.getKernel().scatterValues(rows.values, from, positions, from, to - from, totals, start);
  }

  /** Adds a section of those {@code totals} of a list that are not the identity, if any. */
  static void encodeTotals(
      UnitJob job, double[] totals, TargetList list, Rounding rounding, List<Section> sections) {
    int length = list.getTargetCount();
    SectionCodec codec = SectionCodec.getThreadInstance();
    codec.reserveEntries(length);
    int[] positions = codec.getPositions();
    double[] values = codec.getValues();
    long identityBits = Double.doubleToRawLongBits(job.getIdentity());
    int count = 0;
    for (int position = 0; position < length; position++) {
      positions[count] = position;
      values[count] = totals[position];
      count += Double.doubleToRawLongBits(totals[position]) == identityBits ? 0 : 1;
    }
    // Even if all inputs have cancelled out, their error must reach the certificate.
    if (count > 0 || rounding.error() != 0) {
      sections.add(codec.encodeTotals(list, Math.max(1, count), rounding));
    }
  }
}
