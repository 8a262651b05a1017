package io.stagger.worker.pipeline;

import io.stagger.formats.edge.EdgeBatch;
import java.lang.foreign.MemorySegment;
import java.util.List;

/**
 * The inputs and outputs of one run of a task, for the thread that runs it. Every method throws
 * {@link java.util.concurrent.CancellationException} once the run is no longer needed.
 */
public interface TaskContext {
  /** For a long computation that calls no other method. */
  default void checkCancelled() {}

  /**
   * Announces that the task is about to use {@code byteCount} of heap. If that is too much to share
   * the worker, it waits for the other tasks, and then runs alone.
   */
  default void reserveMemory(long byteCount) {}

  /**
   * Fills {@code batch} with the next rows of the split whose index is that of the task, and
   * returns false after the last. Only for a pipeline's first phase.
   */
  boolean readRows(EdgeBatch batch);

  /**
   * Returns the pieces of the range at {@code inputIndex} of {@link Phase#listInputs}, ordered by
   * task, then by partition, then as they were written.
   */
  List<Piece> getPieces(int inputIndex);

  /**
   * Copies a piece to {@code partition} of {@code output}, both of which are any non-negative
   * numbers, in any order. A task's output may exceed memory.
   */
  void writePiece(int output, int partition, byte[] bytes, int offset, int length);

  /**
   * Returns the block of {@link #storeBlock} that an earlier stage stored for this task's index.
   */
  MemorySegment getSourceBlock();

  /**
   * Stores {@code content} durably as the block with {@code role} of {@code partition}. Only for a
   * pipeline's last phase. The caller must not modify it afterward.
   */
  void storeBlock(String role, int partition, MemorySegment content);
}
