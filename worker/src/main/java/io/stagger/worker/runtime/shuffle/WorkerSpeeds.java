package io.stagger.worker.runtime.shuffle;

import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/** Estimates each worker's speed, relative to the median worker, from one phase's throughput. */
final class WorkerSpeeds {
  /** A shorter measurement is mostly class loading and scheduling noise. */
  private static final long MIN_MEASURED_NANOS = Duration.ofMillis(25).toNanos();

  /** Healthy workers differ by less than this, and all count as 1. */
  private static final double SLOW_THRESHOLD = 0.45;

  /** A slow worker also handles as many messages as any other, which leaves less for its share. */
  private static final double SLOW_SHARE_FACTOR = 0.75;

  private static final double MIN_SPEED = 0.05;

  private WorkerSpeeds() {}

  static ByteBuffer encodeMeasurement(long itemCount, long nanos) {
    return new ColumnWriter().writeLong(itemCount).writeLong(nanos).toBuffer();
  }

  static double[] estimateSpeeds(Shuffle shuffle, List<Packet> measurements) {
    double[] itemCounts = new double[shuffle.getWorkerCount()];
    double[] nanos = new double[itemCounts.length];
    for (Packet measurement : measurements) {
      ColumnReader reader = new ColumnReader(measurement.content());
      long itemCount = reader.readLong();
      long measuredNanos = reader.readLong();
      if (measuredNanos >= MIN_MEASURED_NANOS) {
        int worker = shuffle.getWorker(measurement.thread());
        itemCounts[worker] += (double) itemCount;
        nanos[worker] += (double) measuredNanos;
      }
    }
    double[] rates = new double[nanos.length];
    Arrays.setAll(rates, worker -> nanos[worker] == 0 ? 0 : itemCounts[worker] / nanos[worker]);
    double[] measuredRates = Arrays.stream(rates).filter(rate -> rate > 0).sorted().toArray();
    double median = measuredRates.length == 0 ? 0 : measuredRates[measuredRates.length / 2];
    double[] speeds = new double[rates.length];
    Arrays.setAll(
        speeds,
        worker ->
            rates[worker] > 0
                ? computeShare(rates[worker] / median)
                : shuffle.getThreadSpeed(shuffle.getFirstThread(worker)));
    return speeds;
  }

  private static double computeShare(double relativeRate) {
    return relativeRate < SLOW_THRESHOLD
        ? Math.max(MIN_SPEED, SLOW_SHARE_FACTOR * relativeRate)
        : 1;
  }
}
