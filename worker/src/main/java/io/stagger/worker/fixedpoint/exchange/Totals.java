package io.stagger.worker.fixedpoint.exchange;

import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.worker.fixedpoint.kernel.ActivePartition;
import io.stagger.worker.fixedpoint.proto.StreamVersion;
import java.util.Arrays;
import java.util.List;

/**
 * The estimated residual and the aggregates of some partitions. Every version of a stream carries
 * them, so each member learns the global totals without further messages.
 *
 * @param constantAggregates what sweeps used in an earlier view, or empty. Members can differ, so
 *     the reduction selects the greatest.
 */
public record Totals(double residual, double[] aggregates, double[] constantAggregates) {
  public static Totals ofPartitions(FixedPointJob job, List<ActivePartition> partitions) {
    return reduce(
        job,
        partitions.stream()
            .map(partition ->
                new Totals(partition.getResidual(), partition.getAggregates(), new double[0]))
            .toList());
  }

  static Totals ofVersion(StreamVersion version) {
    double[] aggregates = new double[version.getAggregatesCount()];
    Arrays.setAll(aggregates, version::getAggregates);
    double[] constantAggregates = new double[version.getConstantAggregatesCount()];
    Arrays.setAll(constantAggregates, version::getConstantAggregates);
    return new Totals(version.getResidual(), aggregates, constantAggregates);
  }

  static Totals reduce(FixedPointJob job, List<Totals> parts) {
    Totals sum = parts.getFirst();
    for (Totals part : parts.subList(1, parts.size())) {
      sum =
          new Totals(
              sum.residual + part.residual,
              job.reduceLocal(sum.aggregates, part.aggregates),
              Arrays.compare(sum.constantAggregates, part.constantAggregates) > 0
                  ? sum.constantAggregates
                  : part.constantAggregates);
    }
    return sum;
  }

  StreamVersion.Builder toVersion() {
    StreamVersion.Builder version = StreamVersion.newBuilder().setResidual(residual);
    for (double aggregate : aggregates) {
      version.addAggregates(aggregate);
    }
    for (double aggregate : constantAggregates) {
      version.addConstantAggregates(aggregate);
    }
    return version;
  }
}
