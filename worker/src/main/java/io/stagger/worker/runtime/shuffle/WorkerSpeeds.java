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

  /** Measurements of equal workers differ by this much, so all faster ones get a whole share. */
  private static final double WHOLE_SHARE_RATE = 0.8;

  /**
   * A worker at this rate is occupied by the messages and rows that it handles without any share.
   */
  private static final double NO_SHARE_RATE = 0.18;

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
                : shuffle.getWorkerSpeed(worker));
    return speeds;
  }

  private static double computeShare(double relativeRate) {
    return Math.clamp(
        (relativeRate - NO_SHARE_RATE) / (WHOLE_SHARE_RATE - NO_SHARE_RATE), MIN_SPEED, 1);
  }
}
