package io.stagger.algorithms.kmeans.kernel;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.IntBuffer;

/** Aligned native memory for a panel. The address is valid while this is reachable. */
final class PanelBuffer {
  final long address;
  private final IntBuffer words;

  /** Holds {@code wordCount} words for each column, and the padding of any multiplier. */
  PanelBuffer(int wordCount) {
    MemorySegment memory =
        Arena.ofAuto().allocate((wordCount + OneDnn.TILE_WORD_COUNT) * Panel.ROW_BYTES, 64);
    words = memory.asByteBuffer().order(VectorShapes.ORDER).asIntBuffer();
    address = memory.address();
  }

  void putWords(int[] source) {
    words.put(0, source);
  }
}
