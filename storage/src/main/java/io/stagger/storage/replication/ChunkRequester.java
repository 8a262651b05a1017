package io.stagger.storage.replication;

import io.stagger.storage.proto.StorageMessage;
import io.stagger.storage.proto.StorageMessage.Kind;
import io.stagger.transport.proto.BlockRef;

/**
 * Requests the chunks of one transfer, and distinguishes a lost chunk from a queued one. A timeout
 * cannot, at an unknown link rate. The reply to a probe shares the queue of the chunks, so a chunk
 * that it overtakes is lost.
 */
final class ChunkRequester {
  private final TransferChannel channel;
  private long requestCount;

  ChunkRequester(TransferChannel channel) {
    this.channel = channel;
  }

  void requestChunk(BlockRef block, long offset) {
    requestCount++;
    channel.sendFetch(block, offset);
  }

  void sendProbe() {
    channel.sendProbe(Kind.PROBE, requestCount);
  }

  /** Returns whether the peer has sent {@code reply} after it handled every request so far. */
  boolean followsAllRequests(StorageMessage reply) {
    return reply.getRequestCount() == requestCount;
  }
}
