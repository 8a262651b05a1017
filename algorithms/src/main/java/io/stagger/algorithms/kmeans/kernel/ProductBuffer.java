package io.stagger.algorithms.kmeans.kernel;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.IntBuffer;

/** Native memory for a panel and its products. The addresses are valid while this is reachable. */
final class ProductBuffer {
  final long panelAddress;
  final long productAddress;
  private final IntBuffer words;

  ProductBuffer(int wordCount) {
    long rowBytes = (long) Panel.WIDTH * Integer.BYTES;
    MemorySegment memory =
        Arena.ofAuto().allocate((wordCount + Multiplier.MAX_ROW_COUNT) * rowBytes, 64);
    words = memory.asByteBuffer().order(VectorShapes.ORDER).asIntBuffer();
    panelAddress = memory.address();
    productAddress = panelAddress + wordCount * rowBytes;
  }

  void loadPanel(Panel panel) {
    words.put(0, panel.words);
  }
}
