package io.stagger.storage.replication;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.Consumer;

/** The destination of a {@link Download}. Its calls never overlap. */
interface BlockSink<R> {
  /** Stores the next consecutive chunks, on an I/O thread. */
  void writeChunks(long offset, List<MemorySegment> chunks) throws IOException;

  /** Completes the block after its last chunk, on the event loop. */
  void commitBlock(Consumer<R> onResult, Consumer<Throwable> onFailure);

  /** Releases an incomplete block, on the event loop. */
  void discardBlock();
}
