package io.stagger.coordinator.core.cuts;

import io.stagger.coordinator.core.membership.WorkerSessions;
import io.stagger.coordinator.core.term.Term;
import io.stagger.transport.Peer;
import io.stagger.transport.Service;
import io.stagger.transport.proto.LeaderMessage;
import io.stagger.transport.proto.LinkProbe;
import io.stagger.transport.proto.LinkProbeResult;
import io.stagger.transport.proto.RelayedMessage;
import io.stagger.transport.proto.WorkerInfo;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/**
 * Has workers open new connections to each other. The target's kernel accepts one however busy its
 * process is, and no queued data delays it, so a failure indicates a cut and not load.
 */
final class LinkProber {
  /** A result about a worker that is late by this much shows only a fault of that worker. */
  static final Duration MAX_SILENCE = Duration.ofMillis(1500);

  /** Exceeds {@link #MAX_SILENCE}, so that a target that has just exited is late by the end. */
  private static final long MIN_BATCH_NANOS = Duration.ofSeconds(2).toNanos();

  /** Exceeds the timeouts of a connection and of its unacknowledged data together. */
  private static final long MAX_BATCH_NANOS = Duration.ofSeconds(8).toNanos();

  /** Exceeds a jumbo frame. */
  private static final int DELIVERY_BYTES = 16 << 10;

  private record Batch(
      long startNanos,
      Map<Long, Link> pendingLinks,
      Map<Link, Boolean> results,
      Consumer<Batch> onEnd) {}

  private final Term term;
  private final WorkerSessions sessions;
  private final List<Batch> batches = new ArrayList<>();
  private long requestCount;

  LinkProber(Term term, WorkerSessions sessions) {
    this.term = term;
    this.sessions = sessions;
  }

  /** {@code onResults} gets whether each link has connected, except for those without evidence. */
  void probeLinks(Collection<Link> links, Consumer<Map<Link, Boolean>> onResults) {
    startBatch(
        links,
        (link, requestId) ->
            term.sendMessage(Peer.of(link.source()), createProbe(requestId, link.target())),
        batch -> onResults.accept(batch.results()));
  }

  /**
   * Tests links that accept connections. The source relays a probe with a large payload to the
   * target, which it always does directly, so a missing result is a failure.
   */
  void probeDelivery(Collection<Link> links, Consumer<Map<Link, Boolean>> onResults) {
    startBatch(
        links,
        (link, requestId) ->
            term.getNetwork()
                .send(
                    Peer.of(link.source()),
                    Service.RELAY,
                    RelayedMessage.newBuilder()
                        .setSource(term.getNetwork().getLocalPeer().toWorkerInfo())
                        .setTarget(link.target())
                        .setService(Service.CONTROL.name())
                        .setHeader(createProbe(requestId, link.source()).build().toByteString())
                        .build()
                        .toByteArray(),
                    ByteBuffer.allocate(DELIVERY_BYTES)),
        batch -> {
          batch.pendingLinks().values().forEach(link -> batch.results().put(link, false));
          onResults.accept(batch.results());
        });
  }

  private static LeaderMessage.Builder createProbe(long requestId, WorkerInfo target) {
    return LeaderMessage.newBuilder()
        .setLinkProbe(LinkProbe.newBuilder().setRequestId(requestId).setTarget(target));
  }

  private void startBatch(
      Collection<Link> links, ObjLongConsumer<Link> sendProbe, Consumer<Batch> onEnd) {
    Map<Long, Link> pendingLinks = new LinkedHashMap<>();
    for (Link link : new LinkedHashSet<>(links)) {
      long requestId = term.getFirstScope() + requestCount++;
      pendingLinks.put(requestId, link);
      sendProbe.accept(link, requestId);
    }
    batches.add(new Batch(term.getLoop().nanoTime(), pendingLinks, new LinkedHashMap<>(), onEnd));
  }

  void recordResult(LinkProbeResult result) {
    for (Batch batch : batches) {
      Link link = batch.pendingLinks().remove(result.getRequestId());
      if (link != null) {
        batch.results().put(link, result.getIsConnected());
      }
    }
  }

  void onTick() {
    List<Batch> finished = new ArrayList<>();
    batches.removeIf(batch -> {
      batch.pendingLinks().values().removeIf(link -> !isOnTime(link));
      batch
          .results()
          .entrySet()
          .removeIf(result -> !result.getValue() && !isOnTime(result.getKey()));
      long ageNanos = term.getLoop().nanoTime() - batch.startNanos();
      return ageNanos >= (batch.pendingLinks().isEmpty() ? MIN_BATCH_NANOS : MAX_BATCH_NANOS)
          && finished.add(batch);
    });
    finished.forEach(batch -> batch.onEnd().accept(batch));
  }

  boolean isOnTime(Link link) {
    return isOnTime(link.source()) && isOnTime(link.target());
  }

  boolean isOnTime(WorkerInfo worker) {
    return term.getState().getWorkers().isUp(worker.getIncarnation())
        && !sessions.isLate(worker, MAX_SILENCE);
  }
}
