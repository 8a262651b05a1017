package io.stagger.storage.replication;

import io.stagger.storage.local.BlockFile;
import io.stagger.storage.local.LocalBlocks;
import io.stagger.transport.proto.BlockRef;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.Consumer;

/** Stores a downloaded block on the local disk. */
record FileSink(LocalBlocks blocks, BlockFile file) implements BlockSink<BlockRef> {
  FileSink(LocalBlocks blocks, BlockRef block) {
    this(blocks, blocks.createFile(block));
  }

  @Override
  public void writeChunks(long offset, List<MemorySegment> chunks) throws IOException {
    file.writeContent(offset, chunks);
  }

  @Override
  public void commitBlock(Consumer<BlockRef> onResult, Consumer<Throwable> onFailure) {
    blocks.commitFile(file, () -> onResult.accept(file.block()), onFailure);
  }

  @Override
  public void discardBlock() {
    blocks.discardFile(file);
  }
}
