package io.stagger.worker.node;

import io.stagger.transport.proto.BlockRef;
import io.stagger.worker.stage.StageBlocks;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** Reads the consecutive blocks of one attachment into one buffer, a few at a time. */
final class AttachmentReader {
  private static final int MAX_CONCURRENT_READ_COUNT = 4;

  private record Range(BlockRef block, int offset) {}

  private final StageBlocks store;
  private final List<Range> unreadRanges = new ArrayList<>();
  private final ByteBuffer content;
  private final Consumer<ByteBuffer> onContent;
  private int missingCount;

  private AttachmentReader(
      StageBlocks store, List<BlockRef> blocks, Consumer<ByteBuffer> onContent) {
    this.store = store;
    this.onContent = onContent;
    int offset = 0;
    for (BlockRef block : blocks) {
      unreadRanges.add(new Range(block, offset));
      offset = Math.toIntExact(offset + block.getLength());
    }
    content = ByteBuffer.allocate(offset);
    missingCount = blocks.size();
  }

  /** Each {@code worker} starts at another block, so that they do not all load one holder. */
  static void readAttachment(
      StageBlocks store, List<BlockRef> blocks, int worker, Consumer<ByteBuffer> onContent) {
    if (blocks.size() == 1) {
      store.read(blocks.getFirst(), block -> onContent.accept(block.asByteBuffer()));
      return;
    }
    AttachmentReader reader = new AttachmentReader(store, blocks, onContent);
    Collections.rotate(reader.unreadRanges, worker);
    for (int index = 0; index < MAX_CONCURRENT_READ_COUNT; index++) {
      reader.readNextBlock();
    }
  }

  private void readNextBlock() {
    if (unreadRanges.isEmpty()) {
      return;
    }
    Range range = unreadRanges.removeLast();
    store.read(
        range.block(),
        block -> {
          content.put(range.offset(), block.asByteBuffer(), 0, (int) block.byteSize());
          if (--missingCount == 0) {
            onContent.accept(content);
          }
          readNextBlock();
        });
  }
}
