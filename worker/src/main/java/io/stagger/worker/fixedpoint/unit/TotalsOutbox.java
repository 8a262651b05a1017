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
    int[] cursors = new int[published.size()];
    int previousUnit = -1;
    for (int unit : destinationUnits) {
      int stripe = index.findStripe(unit);
      int list = index.findList(unit);
      int start = index.getLayout(stripe).getStart(list);
      int length = index.getLayout(stripe).getStart(list + 1) - start;
      totals = totals.length < length ? new double[length] : totals;
      Arrays.fill(totals, 0, length, job.getIdentity());
      for (int member = 0; member < cursors.length; member++) {
        UnitRows rows = published.get(member);
        int[] positions = rows.layout.positions();
        int[] stripeStarts = rows.layout.stripeStarts();
        int end = stripeStarts[stripe + 1];
        int from =
            unit == previousUnit + 1
                ? cursors[member]
                : SourceIndex.findLowerBound(positions, stripeStarts[stripe], end, start);
        int to = findRunEnd(positions, from, end, start + length);
        job.getKernel().scatterValues(rows.values, from, positions, from, to - from, totals, start);
        cursors[member] = to;
      }
      previousUnit = unit;
      if (length > 0) {
        encodeTotals(job, totals, index.listTargets(unit), rounding, sections);
      }
    }
    return sections;
  }

  /** A linear search, because the rows are few and are read next. */
  private static int findRunEnd(int[] positions, int from, int to, int limit) {
    int row = from;
    while (row < to && positions[row] < limit) {
      row++;
    }
    return row;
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
