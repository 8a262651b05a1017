package io.stagger.storage.replication;

import io.stagger.storage.proto.StorageMessage;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.WorkerInfo;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * A remote write that holds back the requested chunks while {@link BackgroundTransfers} says so.
 */
final class BackgroundWrite extends RemoteWrite {
  private static final int MIN_STALL_TICKS = 3;

  private final ClientEndpoint endpoint;
  private final BackgroundTransfers scheduler;
  private final Set<Long> requestedOffsets = new LinkedHashSet<>();
  private boolean isPaused;
  private long pauseStartNanos;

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

  /** The receiver cannot tell a pause from a loss, so it repeats its requests only on an offer. */
  @Override
  void retransmit() {
    channel.sendOffer(block, /* isBackground= */ true);
  }

  @Override
  void handleMessage(StorageMessage message, ByteBuffer payload) {
    switch (message.getKind()) {
      case BUSY -> scheduler.setReceiverBusy(this, true);
      case IDLE -> scheduler.setReceiverBusy(this, false);
      default -> super.handleMessage(message, payload);
    }
  }

  @Override
  void serveChunk(long offset) {
    if (isPaused) {
      requestedOffsets.add(offset);
    } else {
      super.serveChunk(offset);
    }
  }

  @Override
  boolean isPaused() {
    return isPaused;
  }

  boolean isStalled() {
    return idleTicks >= MIN_STALL_TICKS;
  }

  void setPaused(boolean pauses) {
    if (pauses == isPaused) {
      return;
    }
    isPaused = pauses;
    endpoint.setWatched(channel.peer(), !pauses);
    if (pauses) {
      pauseStartNanos = scheduler.nanoTime();
    } else {
      pausedNanos += scheduler.nanoTime() - pauseStartNanos;
      requestedOffsets.forEach(super::serveChunk);
      requestedOffsets.clear();
    }
  }

  @Override
  void close() {
    requestedOffsets.clear();
    setPaused(false);
    super.close();
    scheduler.removeOutgoing(this);
  }
}
