package io.stagger.formats.point;

import io.stagger.api.StaggerException;
import io.stagger.api.points.PointDataset;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.edge.DeclaredRowCounts;
import io.stagger.formats.file.FileSplit;
import io.stagger.formats.file.InputFile;
import java.util.Arrays;
import java.util.List;

/** All points of an input that fits in one row-major array, such as initial centroids. */
public record PointMatrix(int rowCount, int dimensionCount, float[] values) {
  private static final int MAX_VALUE_COUNT = Integer.MAX_VALUE - 8;

  /** Concatenates the rows of {@code files}. Both counts are 0 if there are none. */
  public static PointMatrix read(List<InputFile> files, ReadOptions statedOptions) {
    ReadOptions options = statedOptions.withSchema(PointReader.resolveSchema(files, statedOptions));
    float[] batch = new float[4 * PointDataset.MAX_DIMENSION_COUNT];
    float[] values = new float[0];
    int valueCount = 0;
    PointSchema schema = PointSchema.EMPTY;
    String previousName = "";
    DeclaredRowCounts rowCounts = new DeclaredRowCounts();
    for (InputFile file : FileOrder.sortFiles(files, options)) {
      try (PointReader reader = PointReader.open(FileSplit.of(file), options)) {
        int rowLength = reader.getDimensionCount();
        long expectedCount = valueCount + reader.getRowCount() * rowLength;
        int rowCount;
        while ((rowCount = reader.readRows(batch, batch.length / Math.max(1, rowLength))) > 0) {
          reader.getSchema().checkCompatible(file.name(), schema, previousName);
          if (reader.getSchema().isMoreSpecificThan(schema)) {
            schema = reader.getSchema();
            previousName = file.name();
          }
          int length = rowCount * rowLength;
          values = reserveValues(values, Math.max(expectedCount, (long) valueCount + length), file);
          System.arraycopy(batch, 0, values, valueCount, length);
          valueCount += length;
        }
        rowCounts.addRows(file.name(), reader.getFileRows());
      }
    }
    rowCounts.checkComplete();
    return new PointMatrix(
        valueCount / Math.max(1, schema.dimensionCount()),
        schema.dimensionCount(),
        valueCount == values.length ? values : Arrays.copyOf(values, valueCount));
  }

  private static float[] reserveValues(float[] values, long valueCount, InputFile file) {
    if (valueCount > MAX_VALUE_COUNT) {
      throw StaggerException.invalidInput(
          "%s: the input exceeds the %d values that one process can load"
              .formatted(file.name(), MAX_VALUE_COUNT));
    }
    return valueCount <= values.length
        ? values
        : Arrays.copyOf(values, Math.clamp(2L * values.length, (int) valueCount, MAX_VALUE_COUNT));
  }
}
