package io.stagger.worker.graphimport.clustering;

import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;
import io.stagger.worker.graphimport.exchange.Lane;
import io.stagger.worker.graphimport.exchange.Packet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One lane's terms of a ratio over the whole graph. */
record Fraction(long numerator, long denominator) {
  /** Returns the ratio of the sums over all lanes, or 0 for an empty sample. Collective. */
  CompletableFuture<Double> sumOverLanes(Lane lane) {
    return lane.allGather(new ColumnWriter().writeLong(numerator).writeLong(denominator).toBuffer())
        .thenApply(Fraction::divideSums);
  }

  private static double divideSums(List<Packet> packets) {
    long numeratorSum = 0;
    long denominatorSum = 0;
    for (Packet packet : packets) {
      ColumnReader reader = new ColumnReader(packet.content());
      numeratorSum += reader.readLong();
      denominatorSum += reader.readLong();
    }
    return (double) numeratorSum / Math.max(1, denominatorSum);
  }
}
