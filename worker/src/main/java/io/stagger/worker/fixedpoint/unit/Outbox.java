package io.stagger.worker.fixedpoint.unit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Combines the changes or minima that the units of one source publish, until they are drained. It
 * keeps the rounding remainders, also of a unit that has moved away. Thread-safe. The getters never
 * block, and may omit what a running task has published.
 */
public final class Outbox {
  private final UnitJob job;
  private final SourceIndex index;
  private final Accumulator[] stripes;
  private final UrgentLog urgentLog;
  private final CachedSum denseSum = new CachedSum(this::sumStripes);

  Outbox(UnitJob job, SourceIndex index) {
    this.job = job;
    this.index = index;
    stripes = new Accumulator[index.getStripeCount()];
    Arrays.setAll(stripes, stripe -> Accumulator.create(job, index.getLayout(stripe)));
    urgentLog = new UrgentLog(job.getGraph().getUnitCount());
  }

  SourceIndex getIndex() {
    return index;
  }

  private Accumulator getStripe(int destinationUnit) {
    return stripes[index.findStripe(destinationUnit)];
  }

  /** Returns the L1 norm of the unsent changes for a unit, or about the count of unsent minima. */
  public double getPendingChange(int destinationUnit) {
    return getStripe(destinationUnit).getPendingChange(index.findList(destinationUnit))
        + urgentLog.getChange(destinationUnit);
  }

  /** Returns the sum of {@link #getPendingChange(int)} over all units. */
  public double getPendingChange() {
    return denseSum.getSum() + getUrgentChange();
  }

  private double sumStripes() {
    double sum = 0;
    for (Accumulator stripe : stripes) {
      sum += stripe.sumPendingChanges();
    }
    return sum;
  }

  /** Returns the sum of {@link #getUrgentChange(int)} over all units. */
  public double getUrgentChange() {
    return urgentLog.getTotalChange();
  }

  /** Returns the urgent part of {@link #getPendingChange(int)}, before any cancellation. */
  public double getUrgentChange(int destinationUnit) {
    return urgentLog.getChange(destinationUnit);
  }

  /**
   * Removes and returns what is unsent for {@code destinationUnits}, without empty sections.
   *
   * @param residual the estimated residual of the whole graph, or 0. Changes that are negligible
   *     beside it stay until they grow or it falls.
   */
  public List<Section> drainSections(int[] destinationUnits, double residual) {
    double threshold = job.computeSendThreshold(residual);
    List<Section> sections = drainUrgentSections(destinationUnits);
    for (int unit : destinationUnits) {
      getStripe(unit).drainList(index.findList(unit), threshold, sections);
    }
    denseSum.invalidate();
    return sections;
  }

  /**
   * As {@link #drainSections} for the urgent changes, in time proportional to their count. The
   * sections are {@linkplain Section#EXPLICIT explicit}.
   */
  public List<Section> drainUrgentSections(int[] destinationUnits) {
    List<Section> sections = new ArrayList<>();
    SectionCodec codec = SectionCodec.getThreadInstance();
    for (int unit : destinationUnits) {
      if (getUrgentChange(unit) != 0 && getStripe(unit) instanceof ChangeAccumulator stripe) {
        int[] positions = urgentLog.takeChanges(unit, codec);
        if (positions.length > 0) {
          sections.add(stripe.encodeUrgentChanges(index.findList(unit), positions, codec));
          denseSum.invalidate();
        }
      }
    }
    return sections;
  }

  /** Discards all content, and leaves its memory to the next outbox of the same index. */
  public void clear() {
    urgentLog.clear();
    for (Accumulator stripe : stripes) {
      stripe.clear();
    }
    denseSum.invalidate();
  }

  /** Moves what is unsent for {@code unit} to the {@code inbound} values of its {@code targets}. */
  void transferSection(int unit, int[] targets, double[] inbound) {
    getStripe(unit).transferList(index.findList(unit), targets, inbound);
    denseSum.invalidate();
  }

  /** Moves the urgent changes for {@code unit} to the entries of {@code codec}, and counts them. */
  int takeUrgentChanges(int unit, SectionCodec codec) {
    return getUrgentChange(unit) == 0 ? 0 : urgentLog.takeChanges(unit, codec).length;
  }

  UrgentLog getUrgentLog() {
    return urgentLog;
  }

  /** Returns the consumer of all far rows of {@code unit}. */
  VertexState.RowConsumer createPublisher(int unit) {
    SourceIndex.Rows rows = index.getRows(unit);
    return (firstRow, values, count) -> {
      rows.visitStripes(
          firstRow,
          count,
          (stripe, row, length) ->
              stripes[stripe].addEntries(values, row - firstRow, rows.positions(), row, length));
      denseSum.invalidate();
    };
  }
}
