package io.stagger.worker.health;

import io.stagger.transport.Network;
import io.stagger.transport.Peer;
import io.stagger.transport.Service;
import io.stagger.transport.proto.LinkTest;
import io.stagger.transport.proto.LinkTestResult;
import io.stagger.transport.proto.PeerWait;
import io.stagger.transport.proto.WaitReport;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.transport.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Measures how long this worker's messages wait for other workers, whatever the stage and the
 * cause. In each tick it sends an echo request behind the messages of one link, drawn from those in
 * use, and one on the link that was late last. So its cost depends neither on the traffic nor on
 * the number of workers. See journal/degraded-workers.md.
 */
public final class WaitMeter {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(100);

  /** A shorter round trip is no wait. A slow processor or a shared core stays below it. */
  private static final long MIN_WAIT_NANOS = Duration.ofMillis(80).toNanos();

  /** A request may be lost. It is repeated at this age, and whenever its age has doubled. */
  private static final long FIRST_RETRY_NANOS = Duration.ofMillis(400).toNanos();

  /** Ends an unanswered sample, and the use of an idle link. */
  private static final long EXPIRY_NANOS = Duration.ofSeconds(10).toNanos();

  /** A longer time between two reports shows that this worker was paused itself. */
  private static final long MAX_REPORT_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** A link is sampled in every tick for this long after a wait. */
  private static final long LATE_LINK_NANOS = Duration.ofSeconds(1).toNanos();

  private static final int MAX_SAMPLE_COUNT = 16;

  private record Link(Peer peer, Service service) {}

  private record Wait(Peer peer, long startNanos, long endNanos) {}

  private static final class Sample {
    private final Link link;
    private final long sendNanos;
    private long retryAgeNanos = FIRST_RETRY_NANOS;
    private long unreportedStartNanos;

    Sample(Link link, long nowNanos) {
      this.link = link;
      sendNanos = nowNanos;
      unreportedStartNanos = nowNanos;
    }
  }

  private final EventLoop loop;
  private final LoopLoadMeter loopLoad;
  private final MeteredNetwork network;
  private final RandomGenerator random;
  private final RateMeter rateMeter;

  /** The links with messages since their last sample. The list has the same links as the map. */
  private final Map<Link, Long> lastSendNanosByLink = new HashMap<>();

  private final List<Link> unsampledLinks = new ArrayList<>();
  private final Map<Long, Sample> samplesByEchoId = new LinkedHashMap<>();
  private final List<Wait> waits = new ArrayList<>();
  private Set<Peer> workers = Set.of();
  private @Nullable Link lateLink;
  private long lastWaitNanos;
  private long lastEchoId;
  private long lastReportNanos;
  private boolean isTickScheduled;

  /**
   * Creates a meter, which calls both clocks on the event loop.
   *
   * @param loopCpuNanos the processor time of the calling thread
   * @param processCpuNanos that of the process for each core, without garbage collection
   */
  public WaitMeter(
      EventLoop loop, LongSupplier loopCpuNanos, LongSupplier processCpuNanos, Network transport) {
    this.loop = loop;
    loopLoad = new LoopLoadMeter(loop, loopCpuNanos, processCpuNanos);
    network = new MeteredNetwork(transport, this::recordSend, this::recordEchoReply);
    random = new SplittableRandom(transport.getLocalPeer().incarnation());
    rateMeter = new RateMeter(loop, network, () -> ++lastEchoId);
    lastReportNanos = loop.nanoTime();
  }

  /** Returns the network through which the worker must send and receive. */
  public Network getNetwork() {
    return network;
  }

  /** Names the peers of block transfers that are workers. A coordinator answers no echo request. */
  public void setWorkers(List<WorkerInfo> members) {
    workers = members.stream().map(Peer::of).collect(Collectors.toSet());
  }

  public void runLinkTest(LinkTest test, Consumer<LinkTestResult> onResult) {
    rateMeter.startTest(test, onResult);
  }

  /** Returns the waits since the previous call, including those that have not ended. */
  public WaitReport takeReport() {
    long nowNanos = loop.nanoTime();
    samplesByEchoId.values().forEach(this::recordWait);
    if (nowNanos - lastReportNanos > MAX_REPORT_INTERVAL_NANOS) {
      waits.clear();
    }
    lastReportNanos = nowNanos;
    WaitReport.Builder report =
        WaitReport.newBuilder()
            .setSentBytes(network.getSentByteCount())
            .setReceivedBytes(network.getReceivedByteCount());
    loopLoad.addTotals(report);
    for (Wait wait : waits) {
      report.addWaits(
          PeerWait.newBuilder()
              .setIncarnation(wait.peer().incarnation())
              .setStartAgeMillis(TimeUnit.NANOSECONDS.toMillis(nowNanos - wait.startNanos()))
              .setEndAgeMillis(TimeUnit.NANOSECONDS.toMillis(nowNanos - wait.endNanos())));
    }
    waits.clear();
    return report.build();
  }

  private void recordSend(Peer target, Service service) {
    if (service == Service.STAGE || (service == Service.STORAGE && workers.contains(target))) {
      var link = new Link(target, service);
      if (lastSendNanosByLink.put(link, loop.nanoTime()) == null) {
        unsampledLinks.add(link);
        scheduleTick();
      }
    }
  }

  private void recordEchoReply(long echoId) {
    Sample sample = samplesByEchoId.remove(echoId);
    if (sample == null) {
      rateMeter.recordEchoReply(echoId);
    } else {
      recordWait(sample);
      if (isLate(sample)) {
        lateLink = sample.link;
        lastWaitNanos = loop.nanoTime();
      }
    }
  }

  private boolean isLate(Sample sample) {
    return loop.nanoTime() - sample.sendNanos >= MIN_WAIT_NANOS;
  }

  private void recordWait(Sample sample) {
    long nowNanos = loop.nanoTime();
    if (isLate(sample)) {
      waits.add(new Wait(sample.link.peer(), sample.unreportedStartNanos, nowNanos));
      sample.unreportedStartNanos = nowNanos;
    }
  }

  private void scheduleTick() {
    if (!isTickScheduled
        && !(unsampledLinks.isEmpty() && samplesByEchoId.isEmpty() && lateLink == null)) {
      isTickScheduled = true;
      loopLoad.scheduleTick(TICK_INTERVAL, this::onTick);
    }
  }

  private void onTick() {
    isTickScheduled = false;
    long nowNanos = loop.nanoTime();
    samplesByEchoId.values().removeIf(sample -> nowNanos - sample.sendNanos > EXPIRY_NANOS);
    samplesByEchoId.forEach((echoId, sample) -> {
      if (nowNanos - sample.sendNanos >= sample.retryAgeNanos) {
        sample.retryAgeNanos = 2 * (nowNanos - sample.sendNanos);
        network.requestEcho(sample.link.peer(), sample.link.service(), echoId, 0);
      }
    });
    if (nowNanos - lastWaitNanos > LATE_LINK_NANOS) {
      lateLink = null;
    }
    if (samplesByEchoId.size() < MAX_SAMPLE_COUNT) {
      if (lateLink != null) {
        tryStartSample(lateLink);
      }
      sampleRandomLink(nowNanos);
    }
    scheduleTick();
  }

  private void sampleRandomLink(long nowNanos) {
    while (!unsampledLinks.isEmpty()) {
      Collections.swap(
          unsampledLinks, random.nextInt(unsampledLinks.size()), unsampledLinks.size() - 1);
      Link link = unsampledLinks.removeLast();
      if (nowNanos - Objects.requireNonNull(lastSendNanosByLink.remove(link)) <= EXPIRY_NANOS
          && tryStartSample(link)) {
        return;
      }
    }
  }

  /** Returns false if {@code link} has an unanswered sample. */
  private boolean tryStartSample(Link link) {
    if (samplesByEchoId.values().stream().anyMatch(sample -> sample.link.equals(link))) {
      return false;
    }
    samplesByEchoId.put(++lastEchoId, new Sample(link, loop.nanoTime()));
    network.requestEcho(link.peer(), link.service(), lastEchoId, 0);
    return true;
  }
}
