package io.stagger.worker.runtime;

import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.runtime.proto.Envelope;
import io.stagger.worker.runtime.proto.Probe;
import java.time.Duration;
import java.util.BitSet;
import java.util.function.IntConsumer;

/**
 * Suspects workers that do not answer a probe, long before a coordinator declares them lost. A
 * wrong suspicion may cost time, never a right answer.
 *
 * <p>A worker goes from <em>responsive</em> to <em>probed</em> when this one waits for it and has
 * not heard from it, from there to <em>suspected</em> on a timeout, and back to responsive on any
 * message. Both delays follow the measured round trips. Time is counted in ticks, so a pause of
 * this worker causes no suspicion.
 */
public final class FailureDetector {
  /** Receives the events of a started detector. */
  public interface Listener {
    /** Calls {@link #probeIfSilent} for each worker for which this one waits. */
    void onTick();

    /** A suspicion of {@code worker} began or ended. */
    void onSuspicionChanged(int worker);
  }

  public static final Duration TICK_INTERVAL = Duration.ofMillis(50);

  private static final int MIN_TIMEOUT_TICKS = 6;

  /** A longer round trip indicates a pause of the peer, and says nothing about the load. */
  private static final int MAX_ROUND_TRIP_TICKS = 40;

  private static final double ROUND_TRIP_DECAY_PER_TICK = 0.99;

  private final EventLoop loop;
  private final Topology topology;
  private final Channel<Probe> channel;
  private final long[] lastMessageTicks;
  private final long[] probeTicks;
  private final BitSet probedWorkers = new BitSet();
  private final BitSet suspectedWorkers = new BitSet();
  private IntConsumer onSuspicionEnd = _ -> {};
  private long tick;
  private int minTimeoutTicks = MIN_TIMEOUT_TICKS;

  /** Starts high, because a stage begins by opening its connections. */
  private double peakRoundTripTicks = MIN_TIMEOUT_TICKS;

  FailureDetector(EventLoop loop, Topology topology, Messenger messenger) {
    this.loop = loop;
    this.topology = topology;
    lastMessageTicks = new long[topology.getWorkerCount()];
    probeTicks = new long[lastMessageTicks.length];
    channel = messenger.getChannel(Envelope.Channel.PROBE);
    messenger.setArrivalListener(this::recordMessage);
    messenger.setReceiver(
        Envelope.Channel.PROBE,
        Probe.parser(),
        (sender, probe, _) -> {
          if (!probe.getReply()) {
            channel.send(sender, Probe.newBuilder().setReply(true).build());
          }
        });
  }

  /** Starts the ticks. A detector answers probes even if it is never started. */
  public void start(Listener listener) {
    onSuspicionEnd = listener::onSuspicionChanged;
    loop.schedule(TICK_INTERVAL, () -> advanceTick(listener));
  }

  public boolean isSuspected(int worker) {
    return suspectedWorkers.get(worker) && topology.isLive(worker);
  }

  public boolean isResponsive(int worker) {
    return !suspectedWorkers.get(worker) && topology.isLive(worker);
  }

  public int[] listSuspectedWorkers() {
    return suspectedWorkers.stream().filter(topology::isLive).toArray();
  }

  /** Raises the timeout for a stage in which a probe can wait {@code delay} behind bulk data. */
  public void setQueueDelay(Duration delay) {
    long ticks = delay.toNanos() / TICK_INTERVAL.toNanos();
    minTimeoutTicks = Math.clamp(ticks, MIN_TIMEOUT_TICKS, Integer.MAX_VALUE >> 8);
  }

  public int getTimeoutTicks() {
    return Math.max(minTimeoutTicks, (int) (3 * peakRoundTripTicks));
  }

  /**
   * Under overload, probes of all peers would be most of a worker's messages, so they are rarer.
   */
  public void probeIfSilent(int worker) {
    if (worker != topology.getLocalWorker()
        && topology.isLive(worker)
        && !probedWorkers.get(worker)
        && tick - lastMessageTicks[worker]
            >= 2L * getTimeoutTicks() / 3 * loop.getOverloadFactor()) {
      probedWorkers.set(worker);
      probeTicks[worker] = tick;
      channel.send(worker, Probe.getDefaultInstance());
    }
  }

  /** Forgets the silence of the previous worker of a slot that has been bound again. */
  void resetWorker(int worker) {
    lastMessageTicks[worker] = tick;
    probedWorkers.clear(worker);
    suspectedWorkers.clear(worker);
  }

  private void recordMessage(int worker) {
    lastMessageTicks[worker] = tick;
    if (probedWorkers.get(worker) && tick - probeTicks[worker] <= MAX_ROUND_TRIP_TICKS) {
      peakRoundTripTicks = Math.max(peakRoundTripTicks, (double) (tick - probeTicks[worker]));
    }
    probedWorkers.clear(worker);
    if (suspectedWorkers.get(worker)) {
      suspectedWorkers.clear(worker);
      onSuspicionEnd.accept(worker);
    }
  }

  private void advanceTick(Listener listener) {
    long intervalNanos = loop.getOverloadFactor() * TICK_INTERVAL.toNanos();
    loop.schedule(Duration.ofNanos(intervalNanos), () -> advanceTick(listener));
    tick++;
    peakRoundTripTicks *= ROUND_TRIP_DECAY_PER_TICK;
    for (int worker : probedWorkers.stream().toArray()) {
      if (isResponsive(worker) && tick - probeTicks[worker] >= getTimeoutTicks()) {
        suspectedWorkers.set(worker);
        listener.onSuspicionChanged(worker);
      }
    }
    listener.onTick();
  }
}
