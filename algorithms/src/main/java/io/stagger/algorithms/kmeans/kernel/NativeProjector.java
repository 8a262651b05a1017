package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.Panel.ROW_BYTES;
import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;
import static java.lang.foreign.ValueLayout.JAVA_FLOAT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Is {@link VectorProjection#projectColumns} in oneDNN, at twice the speed. Thread-safe. */
final class NativeProjector {
  /** Keeps the rows of the matrix in different sets of the L1 cache. */
  private static final int PADDING_COUNT = 16;

  private static final Map<Shape, Long> KERNELS_BY_SHAPE = new ConcurrentHashMap<>();

  private final Shape shape;
  private final MemorySegment matrix;
  private final long kernel;

  private record Shape(int rowCount, int dimensionCount) {}

  NativeProjector(float[] rowMajorMatrix, int dimensionCount) {
    shape = new Shape(rowMajorMatrix.length / dimensionCount, dimensionCount);
    long rowStride = (long) dimensionCount + PADDING_COUNT;
    matrix = Arena.ofAuto().allocate(shape.rowCount * rowStride * Float.BYTES, 64);
    for (int row = 0; row < shape.rowCount; row++) {
      MemorySegment.copy(
          rowMajorMatrix,
          row * dimensionCount,
          matrix,
          JAVA_FLOAT,
          row * rowStride * Float.BYTES,
          dimensionCount);
    }
    kernel =
        KERNELS_BY_SHAPE.computeIfAbsent(
            shape, _ -> OneDnn.createFloatKernel(shape.rowCount, rowStride, dimensionCount));
  }

  /** Returns the working memory of one thread. */
  MemorySegment allocateBuffer() {
    return Arena.ofAuto().allocate((shape.dimensionCount + shape.rowCount) * ROW_BYTES, 64);
  }

  void projectColumns(float[] source, float[] target, MemorySegment buffer) {
    long targetOffset = shape.dimensionCount * ROW_BYTES;
    MemorySegment.copy(source, 0, buffer, JAVA_FLOAT, 0, shape.dimensionCount * WIDTH);
    try {
      OneDnn.executeKernel(
          kernel, matrix.address(), buffer.address(), buffer.address() + targetOffset, 0);
    } finally {
      Reference.reachabilityFence(matrix);
    }
    MemorySegment.copy(buffer, JAVA_FLOAT, targetOffset, target, 0, shape.rowCount * WIDTH);
  }
}
