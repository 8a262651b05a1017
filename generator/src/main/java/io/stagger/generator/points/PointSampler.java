package io.stagger.generator.points;

import java.util.function.LongFunction;

/**
 * Computes any row of a dataset from the seed and the row index alone, so threads and machines can
 * generate disjoint ranges. The values equal those in {@link PointGenerator}'s files. Thread-safe.
 */
public final class PointSampler {
  private final LongFunction<float[]> rowSampler;
  private final int dimensionCount;

  public PointSampler(PointShape shape, int dimensionCount, long seed) {
    this.rowSampler =
        shape == PointShape.EMBEDDINGS
            ? new EmbeddingSampler(dimensionCount, seed)::sampleRow
            : new TopicSampler(shape, dimensionCount, seed)::sampleRow;
    this.dimensionCount = dimensionCount;
  }

  public float[] sampleRow(long row) {
    return rowSampler.apply(row);
  }

  /** Returns {@code rowCount} rows from {@code firstRow} on, in row-major order. */
  public float[] sampleRows(long firstRow, int rowCount) {
    float[] values = new float[Math.multiplyExact(rowCount, dimensionCount)];
    for (int row = 0; row < rowCount; row++) {
      System.arraycopy(sampleRow(firstRow + row), 0, values, row * dimensionCount, dimensionCount);
    }
    return values;
  }
}
