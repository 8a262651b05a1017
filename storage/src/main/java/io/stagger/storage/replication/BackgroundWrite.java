package io.stagger.storage.replication;

import io.stagger.storage.proto.StorageMessage;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.WorkerInfo;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * A remote write that holds back the requested chunks while {@link BackgroundTransfers} says so.
 */
final class BackgroundWrite extends RemoteWrite {
  private static final int MIN_STALL_TICKS = 3;
  private static final Duration MAX_BLOCKED_TIME = Duration.ofMillis(400);

  private final ClientEndpoint endpoint;
  private final BackgroundTransfers scheduler;
  private final Set<Long> requestedOffsets = new LinkedHashSet<>();
  private Duration blockedTime = Duration.ZERO;

  BackgroundWrite(
      ClientEndpoint endpoint,
      BackgroundTransfers scheduler,
      WorkerInfo worker,
      BlockRef block,
      MemorySegment content,
      Listener<BlockRef> listener) {
    super(endpoint, worker, block, content, listener);
    this.endpoint = endpoint;
    this.scheduler = scheduler;
  }

  @Override
  void sendFirstMessage() {
    retransmit();
    scheduler.addOutgoing(this);
  }

  /** The receiver cannot tell a pause from a loss, so it probes only on an offer. */
  @Override
  void retransmit() {
    channel.sendOffer(block, /* isBackground= */ true);
  }

  @Override
  void handleMessage(StorageMessage message, ByteBuffer payload) {
    if (message.getKind() == StorageMessage.Kind.BACKLOG) {
      scheduler.recordBacklog(this, message.getBacklog(), message.getIsBusy());
    } else {
      super.handleMessage(message, payload);
    }
  }

  @Override
  void serveChunk(long offset) {
    if (isPaused()) {
      requestedOffsets.add(offset);
    } else {
      super.serveChunk(offset);
    }
  }

  @Override
  boolean isBlocked() {
    return blockedTime.compareTo(MAX_BLOCKED_TIME) >= 0 && 2 * progressBytes < length;
  }

  void recordBlockedTime(Duration duration) {
    blockedTime = blockedTime.plus(duration);
  }

  boolean isStalled() {
    return idleTicks >= MIN_STALL_TICKS;
  }

  @Override
  void handlePauseChange() {
    endpoint.setWatched(channel.peer(), !isPaused());
    if (!isPaused()) {
      requestedOffsets.forEach(super::serveChunk);
      requestedOffsets.clear();
    }
  }

  @Override
  void close() {
    if (isPaused()) {
      endpoint.setWatched(channel.peer(), true);
    }
    super.close();
    scheduler.removeOutgoing(this);
  }
}
