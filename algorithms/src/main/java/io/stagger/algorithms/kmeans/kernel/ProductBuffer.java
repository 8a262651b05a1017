package io.stagger.algorithms.kmeans.kernel;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.IntBuffer;

/** Native memory for a panel and its products. The addresses are valid while this is reachable. */
final class ProductBuffer {
  /** The size of a row of words or of products. */
  static final long ROW_BYTES = (long) Panel.WIDTH * Integer.BYTES;

  final long panelAddress;
  final long productAddress;
  private final IntBuffer words;

  ProductBuffer(int wordCount) {
    MemorySegment memory =
        Arena.ofAuto().allocate((wordCount + Multiplier.MAX_ROW_COUNT) * ROW_BYTES, 64);
    words = memory.asByteBuffer().order(VectorShapes.ORDER).asIntBuffer();
    panelAddress = memory.address();
    productAddress = panelAddress + wordCount * ROW_BYTES;
  }

  void putWords(int[] source) {
    words.put(0, source);
  }
}
