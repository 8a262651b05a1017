package io.stagger.generator.points;

import io.stagger.api.StaggerException;
import io.stagger.api.points.PointDataset;
import io.stagger.formats.npy.NpyHeader;
import io.stagger.generator.PartFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;

/** Writes points as {@code .npy} files. Row i depends only on the shape and the seed. */
public final class PointGenerator {
  private static final int CHUNK_VALUE_COUNT = 1 << 18;

  private final PointSampler sampler;
  private final boolean isFloat16;
  private final long rowCount;
  private final int dimensionCount;

  public PointGenerator(PointShape shape, long rowCount, int dimensionCount, long seed) {
    if (rowCount < 1) {
      throw StaggerException.invalidInput("the point count must be positive, but is " + rowCount);
    }
    if (dimensionCount < 1 || dimensionCount > PointDataset.MAX_DIMENSION_COUNT) {
      throw StaggerException.invalidInput(
          "the dimension count must be from 1 to %d, but is %d"
              .formatted(PointDataset.MAX_DIMENSION_COUNT, dimensionCount));
    }
    this.sampler = new PointSampler(shape, dimensionCount, seed);
    this.isFloat16 = shape == PointShape.EMBEDDINGS;
    this.rowCount = rowCount;
    this.dimensionCount = dimensionCount;
  }

  /** Writes the files of shard {@code shardIndex}: a contiguous range of the part files. */
  public void writeShard(Path directory, int partCount, int shardIndex, int shardCount)
      throws IOException {
    createPartFiles().writeShard(directory, partCount, shardIndex, shardCount);
  }

  public PartFiles createPartFiles() {
    return new PartFiles(
        "npy",
        rowCount,
        CHUNK_VALUE_COUNT / dimensionCount,
        partRowCount -> NpyHeader.encode(isFloat16 ? "f2" : "f4", partRowCount, dimensionCount),
        this::encodeRows);
  }

  private byte[] encodeRows(long firstRow, long endRow) {
    float[] values = sampler.sampleRows(firstRow, (int) (endRow - firstRow));
    ByteBuffer bytes =
        ByteBuffer.allocate(values.length * (isFloat16 ? Short.BYTES : Float.BYTES))
            .order(ByteOrder.LITTLE_ENDIAN);
    if (isFloat16) {
      for (float value : values) {
        bytes.putShort(Float.floatToFloat16(value));
      }
    } else {
      bytes.asFloatBuffer().put(values);
    }
    return bytes.array();
  }
}
