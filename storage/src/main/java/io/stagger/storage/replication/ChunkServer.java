package io.stagger.storage.replication;

import io.stagger.storage.BlockContent;
import io.stagger.storage.local.LocalBlocks;
import io.stagger.storage.proto.StorageMessage.Kind;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.runtime.EventLoop;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Answers the chunk requests of remote readers. All readers of a block share one verified mapping,
 * so queued chunks occupy no heap. Each reader verifies what it receives. A mapping may be damaged
 * later, so a new download replaces one that is no longer recently verified.
 */
final class ChunkServer {
  private static final Duration MAPPING_IDLE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration VERIFICATION_MAX_AGE = Duration.ofSeconds(2);

  private record Request(TransferChannel channel, long offset) {}

  private final EventLoop eventLoop;
  private final LocalBlocks blocks;
  private final Map<BlockRef, OpenBlock> openBlocks = new HashMap<>();

  ChunkServer(EventLoop eventLoop, LocalBlocks blocks) {
    this.eventLoop = eventLoop;
    this.blocks = blocks;
  }

  void handleFetch(TransferChannel channel, BlockRef expected, long offset) {
    BlockRef block = blocks.findMatchingBlock(expected);
    if (block == null) {
      channel.sendAbort("The worker does not hold the block with this length and checksum");
      return;
    }
    OpenBlock openBlock = openBlocks.get(block);
    if (openBlock == null || (offset == 0 && openBlock.needsVerification())) {
      openBlock = new OpenBlock(block);
      openBlocks.put(block, openBlock);
      blocks.mapBlock(block, () -> {}, openBlock::handleContent, openBlock::handleReadFailure);
    }
    openBlock.serveRequest(new Request(channel, offset));
  }

  private final class OpenBlock {
    private final BlockRef block;
    private final Set<Request> pendingRequests = new LinkedHashSet<>();
    private @Nullable MemorySegment content;
    private long verificationNanos;
    private boolean recentlyUsed;

    OpenBlock(BlockRef block) {
      this.block = block;
    }

    boolean needsVerification() {
      return content != null
          && eventLoop.nanoTime() - verificationNanos >= VERIFICATION_MAX_AGE.toNanos();
    }

    void serveRequest(Request request) {
      recentlyUsed = true;
      if (content == null) {
        pendingRequests.add(request);
      } else {
        request.channel().sendContent(Kind.CHUNK, block, content, request.offset());
      }
    }

    void handleContent(BlockContent mapping) {
      content = mapping.getSegment();
      verificationNanos = eventLoop.nanoTime();
      pendingRequests.forEach(this::serveRequest);
      pendingRequests.clear();
      closeIfIdle();
    }

    void handleReadFailure(Throwable cause) {
      openBlocks.remove(block);
      pendingRequests.forEach(request -> request.channel().sendAbort(cause.toString()));
    }

    private void closeIfIdle() {
      if (recentlyUsed) {
        recentlyUsed = false;
        eventLoop.schedule(MAPPING_IDLE_TIMEOUT, this::closeIfIdle);
      } else {
        openBlocks.remove(block, this);
      }
    }
  }
}
