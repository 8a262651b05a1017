package io.stagger.worker.graphimport;

import io.stagger.formats.edge.EdgeBatch;
import io.stagger.worker.graphimport.reading.SplitReader;
import io.stagger.worker.pipeline.Piece;
import io.stagger.worker.pipeline.TaskContext;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Adds a split or a source block to the runtime's {@code context}. */
record SourceContext(
    TaskContext context, @Nullable SplitReader reader, @Nullable MemorySegment block)
    implements TaskContext {
  @Override
  public boolean readRows(EdgeBatch batch) {
    context.checkCancelled();
    return Objects.requireNonNull(reader).readRows(batch);
  }

  @Override
  public MemorySegment getSourceBlock() {
    return Objects.requireNonNull(block);
  }

  @Override
  public void checkCancelled() {
    context.checkCancelled();
  }

  @Override
  public void reserveMemory(long byteCount) {
    context.reserveMemory(byteCount);
  }

  @Override
  public List<Piece> getPieces(int inputIndex) {
    return context.getPieces(inputIndex);
  }

  @Override
  public void writePiece(int output, int partition, byte[] bytes, int offset, int length) {
    context.writePiece(output, partition, bytes, offset, length);
  }

  @Override
  public void storeBlock(String role, int partition, MemorySegment content) {
    context.storeBlock(role, partition, content);
  }
}
