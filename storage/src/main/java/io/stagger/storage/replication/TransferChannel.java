package io.stagger.storage.replication;

import io.stagger.storage.proto.StorageMessage;
import io.stagger.storage.proto.StorageMessage.Kind;
import io.stagger.transport.Network;
import io.stagger.transport.Peer;
import io.stagger.transport.Service;
import io.stagger.transport.proto.BlockRef;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;

/** Sends the messages of one side of one transfer. */
record TransferChannel(Network network, Peer peer, long transferId, boolean isClient) {
  static final int CHUNK_BYTES = 1 << 20;

  /** A packed chunk occupies heap until it is sent, which a view of its block does not. */
  private static final long MAX_PACKING_QUEUE_BYTES = Runtime.getRuntime().maxMemory() / 8;

  void sendSignal(Kind kind) {
    sendMessage(createMessage(kind), ByteBuffer.allocate(0));
  }

  void sendAbort(String reason) {
    sendMessage(createMessage(Kind.ABORT).setReason(reason), ByteBuffer.allocate(0));
  }

  /** Offers {@code block} without its first chunk. */
  void sendOffer(BlockRef block, boolean isBackground) {
    sendMessage(
        createMessage(Kind.OFFER).setBlock(block).setIsBackground(isBackground),
        ByteBuffer.allocate(0));
  }

  void sendBacklog(int writeCount, boolean isBusy) {
    sendMessage(
        createMessage(Kind.BACKLOG).setBacklog(writeCount).setIsBusy(isBusy),
        ByteBuffer.allocate(0));
  }

  void sendFetch(BlockRef block, long offset) {
    sendMessage(
        createMessage(Kind.FETCH).setBlock(block).setOffset(offset), ByteBuffer.allocate(0));
  }

  void sendProbe(Kind kind, long requestCount) {
    sendMessage(createMessage(kind).setRequestCount(requestCount), ByteBuffer.allocate(0));
  }

  /** Sends a CHUNK or OFFER with the chunk of {@code content} at {@code offset}, if any. */
  void sendContent(Kind kind, BlockRef block, MemorySegment content, long offset) {
    if (offset < 0 || offset > content.byteSize()) {
      return;
    }
    MemorySegment chunk =
        content.asSlice(offset, Math.min(CHUNK_BYTES, content.byteSize() - offset));
    boolean hasBufferView = chunk.isNative() || chunk.heapBase().orElse(null) instanceof byte[];
    ByteBuffer payload =
        hasBufferView
            ? chunk.asByteBuffer()
            : ByteBuffer.wrap(chunk.toArray(ValueLayout.JAVA_BYTE));
    StorageMessage.Builder message = createMessage(kind).setBlock(block).setOffset(offset);
    // Within a host, sending a byte costs less than packing it.
    boolean packs =
        !peer.host().equals(network.getLocalPeer().host())
            && network.getQueuedBytes() < MAX_PACKING_QUEUE_BYTES;
    ByteBuffer integers = packs ? IntegerPacker.packBytes(payload) : null;
    ByteBuffer packed = packs && integers == null ? FloatPacker.packBytes(payload) : integers;
    if (packed == null) {
      sendMessage(message, payload);
    } else {
      message.setUnpackedLength(payload.remaining()).setHasPackedIntegers(integers != null);
      sendMessage(message, packed);
    }
  }

  /**
   * Returns the chunk that {@link #sendContent} has sent as {@code message} and {@code payload}.
   */
  static ByteBuffer unpackPayload(StorageMessage message, ByteBuffer payload) {
    int length = message.getUnpackedLength();
    if (length == 0) {
      return payload;
    }
    return message.getHasPackedIntegers()
        ? IntegerPacker.unpackBytes(payload, length)
        : FloatPacker.unpackBytes(payload, length);
  }

  private StorageMessage.Builder createMessage(Kind kind) {
    return StorageMessage.newBuilder()
        .setKind(kind)
        .setFromClient(isClient)
        .setTransferId(transferId);
  }

  private void sendMessage(StorageMessage.Builder message, ByteBuffer payload) {
    network.send(peer, Service.STORAGE, message.build().toByteArray(), payload);
  }
}
