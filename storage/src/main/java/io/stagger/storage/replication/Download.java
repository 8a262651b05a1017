package io.stagger.storage.replication;

import static io.stagger.storage.replication.TransferChannel.CHUNK_BYTES;

import io.stagger.storage.proto.StorageMessage;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.runtime.TaskPool;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.zip.CRC32C;

/**
 * Pulls one block into a sink and verifies it. It requests no chunk more than one window past what
 * the sink has written, so a slow disk slows the sender and memory stays bounded. At most {@code
 * inFlightChunks} of the window are in the network. The owner arranges for the first chunk to be
 * sent.
 */
final class Download<R> {
  static final int MAX_WINDOW_CHUNKS = 2;

  private final TaskPool ioPool;
  private final ChunkRequester requester;
  private final BlockRef block;
  private final BlockSink<R> sink;
  private final IntSupplier windowChunks;
  private final IntSupplier inFlightChunks;
  private final Consumer<R> onResult;
  private final Consumer<Throwable> onFailure;
  private final int chunkCount;
  private final CRC32C checksum = new CRC32C();
  private final Map<Long, MemorySegment> reorderedChunks = new HashMap<>();
  private List<MemorySegment> consecutiveChunks = new ArrayList<>();

  // Chunk counts: writtenCount <= receivedCount <= requestedCount <= chunkCount.
  private long writtenCount;
  private long receivedCount;
  private long requestedCount = 1;
  private boolean writing;
  private boolean closed;

  Download(
      TaskPool ioPool,
      ChunkRequester requester,
      BlockRef block,
      BlockSink<R> sink,
      IntSupplier windowChunks,
      IntSupplier inFlightChunks,
      Consumer<R> onResult,
      Consumer<Throwable> onFailure) {
    this.ioPool = ioPool;
    this.requester = requester;
    this.block = block;
    this.sink = sink;
    this.windowChunks = windowChunks;
    this.inFlightChunks = inFlightChunks;
    this.onResult = onResult;
    this.onFailure = onFailure;
    chunkCount = (int) Math.max(1, Math.ceilDiv(block.getLength(), CHUNK_BYTES));
  }

  boolean isWriting() {
    return writing;
  }

  long getReceivedBytes() {
    return Math.min(block.getLength(), receivedCount * CHUNK_BYTES);
  }

  /** Returns whether the chunk was new. A duplicate or an unrequested chunk is ignored. */
  boolean addChunk(long offset, ByteBuffer payload) {
    long index = offset / CHUNK_BYTES;
    if (closed
        || offset % CHUNK_BYTES != 0
        || index < receivedCount
        || index >= requestedCount
        || payload.remaining() != Math.min(CHUNK_BYTES, block.getLength() - offset)
        || reorderedChunks.putIfAbsent(index, MemorySegment.ofBuffer(payload)) != null) {
      return false;
    }
    while (reorderedChunks.containsKey(receivedCount)) {
      MemorySegment chunk = Objects.requireNonNull(reorderedChunks.remove(receivedCount++));
      // This takes microseconds while the chunk is still in the CPU cache.
      checksum.update(chunk.asByteBuffer());
      consecutiveChunks.add(chunk);
    }
    advanceWindow();
    return true;
  }

  void probeForLoss() {
    if (receivedCount < requestedCount) {
      requester.sendProbe();
    }
  }

  void handleProbeReply(StorageMessage reply) {
    if (requester.followsAllRequests(reply)) {
      repeatRequests();
    }
  }

  void repeatRequests() {
    for (long index = receivedCount; index < requestedCount; index++) {
      if (!reorderedChunks.containsKey(index)) {
        requester.requestChunk(block, index * CHUNK_BYTES);
      }
    }
  }

  /** Discards an incomplete block. A block whose commit has begun is still completed. */
  void abortDownload() {
    if (!closed && !writing) {
      sink.discardBlock();
    }
    closed = true;
  }

  private void advanceWindow() {
    int window = windowChunks.getAsInt();
    long requestLimit = Math.min(writtenCount + window, receivedCount + inFlightChunks.getAsInt());
    while (requestedCount < Math.min(chunkCount, requestLimit)) {
      requester.requestChunk(block, requestedCount++ * CHUNK_BYTES);
    }
    // The sink writes one half of the window while the other half arrives.
    boolean isBatchReady = consecutiveChunks.size() >= window / 2 || receivedCount == chunkCount;
    if (!writing && isBatchReady && !consecutiveChunks.isEmpty()) {
      writeBatch();
    }
  }

  private void writeBatch() {
    List<MemorySegment> batch = consecutiveChunks;
    consecutiveChunks = new ArrayList<>();
    long offset = writtenCount * CHUNK_BYTES;
    boolean isCorrupt =
        receivedCount == chunkCount && (int) checksum.getValue() != block.getCrc32C();
    writing = true;
    ioPool.submit(
        () -> {
          if (isCorrupt) {
            throw new IOException("The received content does not match the block's checksum");
          }
          sink.writeChunks(offset, batch);
          return batch.size();
        },
        this::handleBatchWritten,
        this::handleWriteFailure);
  }

  private void handleBatchWritten(int batchSize) {
    writing = false;
    writtenCount += batchSize;
    if (closed) {
      sink.discardBlock();
    } else if (writtenCount == chunkCount) {
      closed = true;
      sink.commitBlock(onResult, onFailure);
    } else {
      advanceWindow();
    }
  }

  private void handleWriteFailure(Throwable cause) {
    sink.discardBlock();
    if (!closed) {
      closed = true;
      onFailure.accept(cause);
    }
  }
}
