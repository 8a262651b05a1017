package io.stagger.worker.pointimport;

import io.stagger.api.graph.ColumnReader;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/** The block of a partition: a version, padded to a cache line, and row-major float32 values. */
public final class PointBlock {
  private static final int VERSION = 1;
  private static final int HEADER_BYTES = 64;
  private static final ValueLayout.OfFloat FLOAT32 =
      ValueLayout.JAVA_FLOAT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private PointBlock() {}

  /** Returns a block in native memory, which the garbage collector frees but never copies. */
  public static MemorySegment allocateBlock(long valueCount) {
    MemorySegment block =
        Arena.ofAuto().allocate(HEADER_BYTES + valueCount * Float.BYTES, HEADER_BYTES);
    block.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN).putInt(VERSION);
    return block;
  }

  /** Copies the first {@code count} of {@code values} to the block's values from {@code index}. */
  public static void putValues(MemorySegment block, long index, float[] values, int count) {
    MemorySegment.copy(values, 0, block, FLOAT32, HEADER_BYTES + index * Float.BYTES, count);
  }

  static MemorySegment getValues(MemorySegment block) {
    new ColumnReader(block.asSlice(0, HEADER_BYTES).asByteBuffer())
        .checkVersion("point block", VERSION);
    return block.asSlice(HEADER_BYTES);
  }
}
