package io.stagger.storage.replication;

import io.stagger.storage.proto.StorageMessage;
import io.stagger.storage.proto.StorageMessage.Kind;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.WorkerInfo;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** Offers a block to a worker and serves the chunks that it requests. */
sealed class RemoteWrite extends RemoteTransfer<BlockRef> permits BackgroundWrite {

  final BlockRef block;
  private final MemorySegment content;
  private boolean hasServedChunk;
  private boolean isAcknowledged;

  RemoteWrite(
      ClientEndpoint endpoint,
      WorkerInfo worker,
      BlockRef block,
      MemorySegment content,
      Listener<BlockRef> listener) {
    super(endpoint, worker, block.getLength(), listener);

    this.block = block;
    this.content = content;
  }

  @Override
  void sendFirstMessage() {
    channel.sendContent(Kind.OFFER, block, content, 0);
  }

  @Override
  void retransmit() {
    channel.sendOffer(block, /* isBackground= */ false);
  }

  @Override
  void handleMessage(StorageMessage message, ByteBuffer payload) {
    switch (message.getKind()) {
      case FETCH -> serveChunk(message.getOffset());
      case PROBE -> channel.sendProbe(Kind.PROBE_REPLY, message.getRequestCount());
      case STORED -> {
        isAcknowledged = true;
        listener.handleSuccess(this, block);
      }
      default -> {}
    }
  }

  void serveChunk(long offset) {
    hasServedChunk = true;
    channel.sendContent(Kind.CHUNK, block, content, offset);
    // Requests run up to one window ahead of the chunks that the worker has written.
    long windowBytes = (long) Download.MAX_WINDOW_CHUNKS * TransferChannel.CHUNK_BYTES;
    recordProgress(offset + TransferChannel.CHUNK_BYTES - windowBytes);
  }

  @Override
  boolean hasCrossedNetwork() {
    return hasServedChunk || length <= TransferChannel.CHUNK_BYTES;
  }

  @Override
  void close() {
    super.close();
    if (!isAcknowledged) {
      channel.sendSignal(Kind.ABORT);
    }
  }
}
