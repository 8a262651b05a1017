package io.stagger.storage.replication;

import io.stagger.storage.BlockClient;
import io.stagger.storage.local.LocalBlocks;
import io.stagger.storage.proto.StorageMessage;
import io.stagger.storage.proto.StorageMessage.Kind;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.runtime.EventLoop;
import io.stagger.transport.runtime.TaskPool;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Stores the blocks that peers offer, and acknowledges each one once it is synced. */
final class ReplicaReceiver {
  static final String CONFLICT_REASON = "The worker holds other content under the same block id";

  /** All transfers share 16 MiB of chunks, but each gets at least one. */
  private static final int SHARED_WINDOW_CHUNKS = 16;

  /**
   * Likewise for the chunks in the network. More would only queue there, ahead of the messages of
   * iteration; see journal/block-writes.md.
   */
  private static final int SHARED_IN_FLIGHT_CHUNKS = 12;

  private static final int MAX_TRANSFER_COUNT = 256;
  private static final int IDLE_TIMEOUT_TICKS = 30 * Ticker.TICKS_PER_SECOND;

  private final TaskPool ioPool;
  private final LocalBlocks blocks;
  private final BackgroundTransfers background;
  private final Ticker ticker;
  private final Map<TransferChannel, IncomingBlock> transfers = new LinkedHashMap<>();

  ReplicaReceiver(
      EventLoop eventLoop, TaskPool ioPool, LocalBlocks blocks, BackgroundTransfers background) {
    this.background = background;
    this.ioPool = ioPool;
    this.blocks = blocks;
    ticker = new Ticker(eventLoop, this::checkTransfers);
  }

  void handleOffer(TransferChannel channel, StorageMessage offer, ByteBuffer firstChunk) {
    IncomingBlock running = transfers.get(channel);
    if (running != null) {
      if (running.isBackground) {
        running.idleTicks = 0;
        running.download.probeForLoss();
      }
      return;
    }
    BlockRef block = offer.getBlock();
    BlockRef storedBlock = blocks.findBlock(block.getId());
    if (storedBlock != null && storedBlock.equals(block)) {
      channel.sendSignal(Kind.STORED);
    } else if (storedBlock != null) {
      channel.sendAbort(CONFLICT_REASON);
    } else if (block.getLength() < 0 || block.getLength() > BlockClient.MAX_BLOCK_BYTES) {
      channel.sendAbort("Invalid block length " + block.getLength());
    } else if (transfers.size() >= MAX_TRANSFER_COUNT) {
      channel.sendAbort("The worker is already receiving " + transfers.size() + " blocks");
    } else {
      var transfer = new IncomingBlock(channel, block, offer.getIsBackground());
      if (transfer.isBackground) {
        background.addIncoming(channel);
      }
      transfers.put(channel, transfer);
      ticker.ensureRunning();
      if (!transfer.download.addChunk(0, firstChunk)) {
        transfer.download.repeatRequests();
      }
    }
  }

  void handleChunk(TransferChannel channel, long offset, ByteBuffer chunk) {
    IncomingBlock transfer = transfers.get(channel);
    if (transfer != null && transfer.download.addChunk(offset, chunk)) {
      transfer.idleTicks = 0;
    }
  }

  void handleProbeReply(TransferChannel channel, StorageMessage reply) {
    IncomingBlock transfer = transfers.get(channel);
    if (transfer != null) {
      transfer.download.handleProbeReply(reply);
    }
  }

  void abortTransfer(TransferChannel channel) {
    IncomingBlock transfer = transfers.get(channel);
    if (transfer != null) {
      removeTransfer(transfer);
      transfer.download.abortDownload();
    }
  }

  private void removeTransfer(IncomingBlock transfer) {
    if (transfers.remove(transfer.channel, transfer)) {
      background.removeIncoming(transfer.channel);
    }
  }

  /** Most background transfers are paused, and hold no chunk. */
  private int countActiveTransfers() {
    int count = 0;
    for (IncomingBlock transfer : transfers.values()) {
      count += !transfer.isBackground || transfer.download.isWriting() ? 1 : 0;
    }
    return count;
  }

  private int getInFlightChunks() {
    return Math.max(1, SHARED_IN_FLIGHT_CHUNKS / Math.max(1, countActiveTransfers()));
  }

  private int getWindowChunks() {
    return Math.clamp(
        SHARED_WINDOW_CHUNKS / Math.max(1, countActiveTransfers()), 1, Download.MAX_WINDOW_CHUNKS);
  }

  private boolean checkTransfers() {
    for (IncomingBlock transfer : List.copyOf(transfers.values())) {
      if (++transfer.idleTicks > IDLE_TIMEOUT_TICKS) {
        abortTransfer(transfer.channel);
        transfer.channel.sendAbort("The transfer timed out on the receiving worker");
      } else if (!transfer.isBackground && Ticker.isRetransmissionDue(transfer.idleTicks)) {
        transfer.download.probeForLoss();
      }
    }
    return !transfers.isEmpty();
  }

  private final class IncomingBlock {
    final TransferChannel channel;
    final Download<BlockRef> download;
    final boolean isBackground;
    int idleTicks;

    IncomingBlock(TransferChannel channel, BlockRef block, boolean isBackground) {
      this.channel = channel;
      this.isBackground = isBackground;
      download =
          new Download<>(
              ioPool,
              new ChunkRequester(channel),
              block,
              new FileSink(blocks, block),
              ReplicaReceiver.this::getWindowChunks,
              isBackground ? () -> 1 : ReplicaReceiver.this::getInFlightChunks,
              _ -> {
                removeTransfer(this);
                channel.sendSignal(Kind.STORED);
              },
              cause -> {
                removeTransfer(this);
                channel.sendAbort(cause.toString());
              });
    }
  }
}
