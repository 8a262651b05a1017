package io.stagger.worker.exact.reassignment;

import io.stagger.worker.exact.map.Forecast;
import io.stagger.worker.exact.map.RoundProgress;
import io.stagger.worker.exact.map.SliceScheduler;
import io.stagger.worker.exact.member.StageServices;
import java.util.List;

/**
 * How this member's round ends if it grants nothing more. Durations start at {@code nowNanos}.
 *
 * @param forecasts those of the members that could take slices from this one
 * @param remainingNanos until this member is idle
 * @param balancedNanos until all of them would be idle, if they shared their work perfectly
 * @param roundNanos the duration of the whole round in that case
 * @param meanSliceNanos the harmonic mean of their threads' times for one slice
 */
record RoundProjection(
    List<Forecast> forecasts,
    long nowNanos,
    long remainingNanos,
    long balancedNanos,
    long roundNanos,
    long meanSliceNanos) {
  /** This member's speed, and its position in the round. */
  record OwnLoad(int threadCount, long sliceNanos, long elapsedNanos, long remainingNanos) {}

  static RoundProjection create(StageServices services, SliceScheduler<?> scheduler) {
    RoundProgress progress = scheduler.getProgress();
    return create(
        scheduler.getQueue().listForecasts(),
        scheduler.getQueue().getPeerCount(),
        services.getNanoTime(),
        new OwnLoad(
            services.context().getThreadCount(),
            progress.getSliceNanos(),
            progress.getElapsedNanos(),
            scheduler.estimateRemainingNanos()));
  }

  static RoundProjection create(
      List<Forecast> forecasts, int peerCount, long nowNanos, OwnLoad own) {
    long remainingNanos = own.remainingNanos();
    long sliceNanos = Math.max(1, own.sliceNanos());
    // A peer whose forecast has yet to arrive is assumed to equal this member.
    int threadCount = own.threadCount() * (1 + peerCount - forecasts.size());
    double totalSpeed = threadCount / (double) sliceNanos;
    double sliceCount = totalSpeed * (double) remainingNanos;
    for (Forecast forecast : forecasts) {
      double speed =
          forecast.thief().getThreadCount() / (double) forecast.estimateSliceNanos(0, sliceNanos);
      totalSpeed += speed;
      threadCount += forecast.thief().getThreadCount();
      sliceCount += speed * (double) forecast.getBusyNanos(nowNanos);
    }
    long balancedNanos = (long) (sliceCount / totalSpeed);
    return new RoundProjection(
        forecasts,
        nowNanos,
        remainingNanos,
        balancedNanos,
        own.elapsedNanos() + balancedNanos,
        (long) (threadCount / totalSpeed));
  }

  long getLagNanos() {
    return remainingNanos - balancedNanos;
  }
}
