package io.stagger.storage.replication;

import io.stagger.storage.local.BlockFile;
import io.stagger.storage.local.LocalBlocks;
import io.stagger.transport.proto.BlockRef;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.Consumer;

/** Stores a downloaded block on the local disk, and runs {@code onReadable} before syncing it. */
record PageCacheSink(LocalBlocks blocks, BlockFile file, Runnable onReadable)
    implements BlockSink<BlockRef> {
  @Override
  public void writeChunks(long offset, List<MemorySegment> chunks) throws IOException {
    file.writeContentBuffered(offset, chunks);
  }

  @Override
  public void commitBlock(Consumer<BlockRef> onResult, Consumer<Throwable> onFailure) {
    blocks.commitBufferedFile(file, () -> onResult.accept(file.block()), onFailure);
    onReadable.run();
  }

  @Override
  public void discardBlock() {
    blocks.discardFile(file);
  }
}
