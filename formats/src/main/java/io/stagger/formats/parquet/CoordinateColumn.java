package io.stagger.formats.parquet;

import io.stagger.api.points.PointDataset;
import io.stagger.formats.BadRowException;
import io.stagger.formats.Column;
import io.stagger.formats.point.RoundingCheck;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the coordinates in one field: a number, a list of numbers, or a dense or sparse Spark ML
 * vector.
 */
final class CoordinateColumn {
  private static final int SAMPLE_ROW_COUNT = 32;
  private static final int SPARK_TYPE = 0;
  private static final int SPARK_SIZE = 1;
  private static final int SPARK_INDICES = 2;

  private final List<ParquetColumn> leaves;
  private final ParquetColumn values;

  CoordinateColumn(List<ParquetColumn> leaves) {
    this.leaves = leaves;
    values = leaves.getLast();
  }

  ParquetColumn getValues() {
    return values;
  }

  private boolean isSparseRow() {
    return leaves.size() > 1 && leaves.get(SPARK_TYPE).getDouble() == 0;
  }

  /** Consumes a row of any length. A null is NaN, and so is a list that is null or empty. */
  double[] readDoubles() {
    if (isSparseRow()) {
      return readSparseRow();
    }
    DoubleStream.Builder row = DoubleStream.builder();
    do {
      row.add(values.getDouble());
    } while (values.consumeValue());
    consumeLeaves(leaves.size() - 1);
    return row.build().toArray();
  }

  private double[] readSparseRow() {
    double[] row =
        new double
            [Math.clamp(
                (long) leaves.get(SPARK_SIZE).getDouble(),
                0,
                PointDataset.MAX_DIMENSION_COUNT + 1)];
    ParquetColumn indices = leaves.get(SPARK_INDICES);
    do {
      if (!indices.isNull() && row.length <= PointDataset.MAX_DIMENSION_COUNT) {
        row[(int) indices.getDouble()] = values.getDouble();
      }
      values.consumeValue();
    } while (indices.consumeValue());
    consumeLeaves(SPARK_INDICES);
    return row;
  }

  private void consumeLeaves(int leafCount) {
    for (int index = 0; index < leafCount; index++) {
      leaves.get(index).consumeValue();
    }
  }

  /** Consumes a row. Returns its defect, unless it has {@code length} finite values. */
  @Nullable BadRowException readRow(
      float[] target, int offset, int length, RoundingCheck rounding) {
    int count;
    if (isSparseRow()) {
      double[] row = readSparseRow();
      count = row.length;
      for (int index = 0; index < Math.min(count, length); index++) {
        target[offset + index] = (float) row[index];
      }
    } else {
      count = values.readFloats(target, offset, length, rounding);
      consumeLeaves(leaves.size() - 1);
    }
    for (int index = offset, end = offset + Math.min(count, length); index < end; index++) {
      if (!Float.isFinite(target[index])) {
        return values.createValueError(
            Float.isNaN(target[index]) ? "null, empty or NaN" : target[index],
            "a finite float32 number");
      }
    }
    return count == length
        ? null
        : values.createValueError(
            "a list of length " + count, "of length %d, like the first rows".formatted(length));
  }

  /**
   * Reads {@code field} in the first rows of the split of {@code table}, which keeps its position.
   */
  static List<double[]> sampleRows(ParquetTable table, int field) {
    ParquetTable copy = table.copyTable();
    CoordinateColumn column = new CoordinateColumn(copy.openLeaves(field));
    List<double[]> rows = new ArrayList<>();
    while (rows.size() < SAMPLE_ROW_COUNT && copy.startRow()) {
      rows.add(column.readDoubles());
    }
    return rows;
  }

  /**
   * Describes a list as its most distorted element if float32 distorts one, and otherwise as exact,
   * with its narrowest spread.
   */
  static Column describeSample(ParquetField field, List<double[]> rows) {
    List<Column> elements = new ArrayList<>();
    double[] sample = new double[rows.size()];
    for (int index = 0, length = findUsualLength(rows); index < length; index++) {
      for (int row = 0; row < sample.length; row++) {
        sample[row] = index < rows.get(row).length ? rows.get(row)[index] : Double.NaN;
      }
      elements.add(Column.of(field.name(), field.kind(), field.role(), sample));
    }
    if (elements.size() == 1) {
      return field.role() == Column.Role.DATA && Column.countsRows(sample)
          ? Column.of(field.name(), field.kind(), Column.Role.KEY, sample)
          : elements.getFirst();
    }
    int distorted = Column.findDistortedColumn(elements);
    double error = distorted < 0 ? 0 : elements.get(distorted).roundingError();
    double spread = distorted < 0 ? Column.findMinSpread(elements) : error;
    return new Column(
        field.name(),
        field.kind(),
        field.role(),
        Double.isFinite(spread) ? spread : 0,
        error,
        0,
        false);
  }

  /** Returns the median length, which a few bad rows do not change. */
  static int findUsualLength(List<double[]> rows) {
    return rows.stream()
        .mapToInt(row -> row.length)
        .sorted()
        .skip(rows.size() / 2)
        .findFirst()
        .orElse(0);
  }
}
