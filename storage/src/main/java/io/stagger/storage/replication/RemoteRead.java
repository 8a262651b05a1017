package io.stagger.storage.replication;

import io.stagger.storage.BlockClient;
import io.stagger.storage.local.BlockFormat;
import io.stagger.storage.proto.StorageMessage;
import io.stagger.storage.proto.StorageMessage.Kind;
import io.stagger.transport.Service;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.transport.runtime.TaskPool;
import java.nio.ByteBuffer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Downloads a block from one holder. The holder refuses if its copy differs from {@code expected}.
 * The first chunk gives the length and the checksum.
 */
final class RemoteRead<R> extends RemoteTransfer<R> {
  /** More than the pings and probes of one timeout. */
  private static final int MIN_PROGRESS_BYTES = 4 << 10;

  private final TaskPool ioPool;
  private final BlockRef expected;
  private final Function<BlockRef, BlockSink<R>> sinkFactory;
  private final ChunkRequester requester;
  private @Nullable Download<R> download;
  private long connectionByteCount;

  /** Whether the latest message is a probe reply that has overtaken the requested chunks. */
  private boolean isOvertaken;

  RemoteRead(
      ClientEndpoint endpoint,
      TaskPool ioPool,
      WorkerInfo holder,
      BlockRef expected,
      Function<BlockRef, BlockSink<R>> sinkFactory,
      Listener<R> listener) {
    super(endpoint, holder, UNKNOWN_LENGTH, listener);
    this.ioPool = ioPool;
    this.expected = expected.toBuilder().clearHolders().build();
    this.sinkFactory = sinkFactory;
    requester = new ChunkRequester(channel);
  }

  @Override
  void sendFirstMessage() {
    requester.requestChunk(expected, 0);
  }

  @Override
  void retransmit() {
    if (download == null) {
      requester.sendProbe();
    } else {
      download.probeForLoss();
    }
  }

  /**
   * A chunk on a slow link takes longer than any timeout, and a repetition would queue behind it.
   */
  @Override
  boolean pollQueueProgress() {
    long byteCount = channel.network().getReceivedByteCount(channel.peer(), Service.STORAGE);
    if (isOvertaken || Math.abs(byteCount - connectionByteCount) < MIN_PROGRESS_BYTES) {
      return false;
    }
    connectionByteCount = byteCount;
    return true;
  }

  @Override
  void handleMessage(StorageMessage message, ByteBuffer payload) {
    isOvertaken = message.getKind() == Kind.PROBE_REPLY && requester.followsAllRequests(message);
    if (message.getKind() == Kind.CHUNK) {
      handleChunk(message, payload);
    } else if (message.getKind() == Kind.PROBE_REPLY) {
      if (download != null) {
        download.handleProbeReply(message);
      } else if (requester.followsAllRequests(message)) {
        sendFirstMessage();
      }
    }
  }

  private void handleChunk(StorageMessage message, ByteBuffer payload) {
    BlockRef block = message.getBlock();
    if (!BlockFormat.satisfiesReference(block, expected)
        || block.getLength() > BlockClient.MAX_BLOCK_BYTES) {
      return;
    }
    if (download == null) {
      length = block.getLength();
      download =
          new Download<>(
              ioPool,
              requester,
              block,
              sinkFactory.apply(block),
              () -> Download.MAX_WINDOW_CHUNKS,
              () -> Download.MAX_WINDOW_CHUNKS,
              result -> listener.handleSuccess(this, result),
              cause -> listener.handleException(this, cause));
    }
    if (download.addChunk(message.getOffset(), payload)) {
      recordProgress(download.getReceivedBytes());
    }
  }

  @Override
  void close() {
    super.close();
    if (download != null) {
      download.abortDownload();
    }
  }
}
