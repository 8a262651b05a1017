package io.stagger.worker.fixedpoint;

import io.stagger.worker.fixedpoint.proto.Totals;
import io.stagger.worker.fixedpoint.unit.UnitJob;
import io.stagger.worker.fixedpoint.unit.UnitTotals;
import java.util.Arrays;
import java.util.List;

/** Converts totals to and from their message, and reduces lists of them. */
final class TotalsCodec {
  private TotalsCodec() {}

  static Totals encodeTotals(UnitTotals totals) {
    Totals.Builder message =
        Totals.newBuilder().setResidual(totals.residual()).setDepth(totals.depth());
    for (double aggregate : totals.aggregates()) {
      message.addAggregates(aggregate);
    }
    return message.build();
  }

  static UnitTotals decodeTotals(Totals message) {
    double[] aggregates = new double[message.getAggregatesCount()];
    Arrays.setAll(aggregates, message::getAggregates);
    return new UnitTotals(message.getResidual(), aggregates, message.getDepth());
  }

  /** Reduces at least one element in a balanced tree. Calls the job, so it runs in a task. */
  static UnitTotals reduceTotals(UnitJob job, List<UnitTotals> totals) {
    int middle = totals.size() / 2;
    return middle == 0
        ? totals.getFirst()
        : job.reduceTotals(
            reduceTotals(job, totals.subList(0, middle)),
            reduceTotals(job, totals.subList(middle, totals.size())));
  }
}
