package io.stagger.worker.fixedpoint.exchange;

import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.worker.fixedpoint.kernel.ActivePartition;
import io.stagger.worker.fixedpoint.proto.StreamVersion;
import java.util.Arrays;
import java.util.List;

/**
 * The estimated residual and the aggregates of some partitions. Every version of a stream carries
 * them, so each member learns the global totals without further messages.
 */
public record Totals(double residual, double[] aggregates) {
  public static Totals ofPartitions(FixedPointJob job, List<ActivePartition> partitions) {
    return reduce(
        job,
        partitions.stream()
            .map(partition -> new Totals(partition.getResidual(), partition.getAggregates()))
            .toList());
  }

  static Totals ofVersion(StreamVersion version) {
    double[] aggregates = new double[version.getAggregatesCount()];
    Arrays.setAll(aggregates, version::getAggregates);
    return new Totals(version.getResidual(), aggregates);
  }

  static Totals reduce(FixedPointJob job, List<Totals> parts) {
    Totals sum = parts.getFirst();
    for (Totals part : parts.subList(1, parts.size())) {
      sum =
          new Totals(
              sum.residual + part.residual, job.reduceLocal(sum.aggregates, part.aggregates));
    }
    return sum;
  }

  StreamVersion.Builder toVersion() {
    StreamVersion.Builder version = StreamVersion.newBuilder().setResidual(residual);
    for (double aggregate : aggregates) {
      version.addAggregates(aggregate);
    }
    return version;
  }
}
