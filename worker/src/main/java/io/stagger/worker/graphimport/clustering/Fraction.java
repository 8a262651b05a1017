package io.stagger.worker.graphimport.clustering;

import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;
import io.stagger.worker.runtime.shuffle.Packet;
import io.stagger.worker.runtime.shuffle.ShuffleThread;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One thread's terms of a ratio over the whole graph. */
record Fraction(long numerator, long denominator) {
  /** Returns the ratio of the sums over all threads, or 0 for an empty sample. Collective. */
  CompletableFuture<Double> sumOverThreads(ShuffleThread thread) {
    return thread
        .allGather(new ColumnWriter().writeLong(numerator).writeLong(denominator).toBuffer())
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
