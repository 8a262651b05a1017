package io.stagger.worker.pipeline;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The bytes of one call of {@link TaskContext#writePiece} by {@code task}. Other tasks may share
 * {@code bytes}, so it must not be modified.
 */
public record Piece(int task, int partition, byte[] bytes, int offset, int length) {
  /** Returns a little-endian view whose position is 0. */
  public ByteBuffer toBuffer() {
    return ByteBuffer.wrap(bytes, offset, length).slice().order(ByteOrder.LITTLE_ENDIAN);
  }
}
