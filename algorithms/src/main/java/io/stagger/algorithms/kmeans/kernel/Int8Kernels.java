package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.Multiplier.MAX_ROW_COUNT;

import java.lang.foreign.MemorySegment;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** oneDNN's kernels for rows of one length. Thread-safe. */
final class Int8Kernels {
  /** Row counts are rounded up to a multiple of this. */
  private static final int ROW_STEP = OneDnn.USES_TILES ? 16 : 4;

  /** AMX kernels of fewer rows would need another configuration of the tiles. */
  private static final int MIN_ROW_COUNT = OneDnn.USES_TILES ? 32 : ROW_STEP;

  private static final Map<Shape, Int8Kernels> KERNELS_BY_SHAPE = new ConcurrentHashMap<>();

  /** Kernel i multiplies at least {@code (i + 1) * ROW_STEP} rows. */
  private final long[] kernels = new long[MAX_ROW_COUNT / ROW_STEP];

  private final MemorySegment tileConfiguration;

  private record Shape(int wordCount, int rowLength) {}

  /** Returns the kernels for the first {@code wordCount} words of rows of {@code rowLength}. */
  static Int8Kernels getKernels(int wordCount, int rowLength) {
    return KERNELS_BY_SHAPE.computeIfAbsent(
        new Shape(wordCount, rowLength), _ -> new Int8Kernels(wordCount, rowLength));
  }

  private Int8Kernels(int wordCount, int rowLength) {
    long rowStride = (long) rowLength * Integer.BYTES;
    MemorySegment configuration = MemorySegment.NULL;
    for (int index = 0; index < kernels.length; index++) {
      int rowCount = Math.max(MIN_ROW_COUNT, (index + 1) * ROW_STEP);
      OneDnn.Kernel kernel =
          OneDnn.createKernel(rowCount, rowStride, (long) wordCount * Integer.BYTES);
      if (index > 0 && configuration.mismatch(kernel.tileConfiguration()) >= 0) {
        throw new IllegalStateException(
            "oneDNN's kernel for %d rows of %d words needs its own tile configuration"
                .formatted(rowCount, wordCount));
      }
      configuration = kernel.tileConfiguration();
      kernels[index] = kernel.address();
    }
    tileConfiguration = configuration;
  }

  /** An AMX kernel takes a part of one tile, or whole tiles. */
  static int padWordCount(int wordCount) {
    return OneDnn.USES_TILES && wordCount > OneDnn.TILE_WORD_COUNT
        ? Math.ceilDiv(wordCount, OneDnn.TILE_WORD_COUNT) * OneDnn.TILE_WORD_COUNT
        : wordCount;
  }

  void prepareThread() {
    if (OneDnn.USES_TILES) {
      OneDnn.configureTiles(tileConfiguration.address());
    }
  }

  void multiplyRows(
      int rowCount, RowBatch rows, long rowAddress, long panelAddress, long productAddress) {
    OneDnn.executeKernel(
        kernels[(rowCount - 1) / ROW_STEP],
        rowAddress,
        panelAddress,
        productAddress,
        rows.workspaceAddress);
  }
}
