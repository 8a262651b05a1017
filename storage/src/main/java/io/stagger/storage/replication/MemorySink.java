package io.stagger.storage.replication;

import io.stagger.transport.proto.BlockRef;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.Consumer;

/** Collects a downloaded block in native memory, which readers treat like a local mapping. */
final class MemorySink implements BlockSink<MemorySegment> {
  private static final int CACHE_LINE_BYTES = 64;

  private final long length;
  private MemorySegment content = MemorySegment.NULL;

  MemorySink(BlockRef block) {
    length = block.getLength();
  }

  @Override
  public void writeChunks(long offset, List<MemorySegment> chunks) {
    if (offset == 0) {
      content = Arena.ofAuto().allocate(length, CACHE_LINE_BYTES);
    }
    long position = offset;
    for (MemorySegment chunk : chunks) {
      content.asSlice(position).copyFrom(chunk);
      position += chunk.byteSize();
    }
  }

  @Override
  public void commitBlock(Consumer<MemorySegment> onResult, Consumer<Throwable> onFailure) {
    onResult.accept(content.asReadOnly());
  }

  @Override
  public void discardBlock() {
    content = MemorySegment.NULL;
  }
}
