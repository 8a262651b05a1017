package io.stagger.api.result;

import io.stagger.api.graph.VertexIds;
import org.jspecify.annotations.Nullable;

/** A part of one named output of a job. Export combines all parts that have the same name. */
public sealed interface ResultPart {
  /** Returns the output's name, which becomes a file name: letters, digits, '_' and '-'. */
  String name();

  ResultValues values();

  /** A further column of a {@link Table}. {@code name} is its name in Parquet. */
  record FloatColumn(String name, float[] values) {
    public FloatColumn {
      checkName(name);
    }
  }

  /**
   * Rows of {@code id value}, exported to the directory {@code name}.
   *
   * @param thirdColumn must have one name in all parts of the table, or be null in all
   */
  record Table(String name, VertexIds ids, ResultValues values, @Nullable FloatColumn thirdColumn)
      implements ResultPart {
    public Table(String name, VertexIds ids, ResultValues values) {
      this(name, ids, values, null);
    }

    public Table {
      checkName(name);
      if (thirdColumn != null && thirdColumn.values().length != ids.getCount()) {
        throw new IllegalArgumentException(
            "column %s of table %s needs one value for each of %d ids, but has %d"
                .formatted(thirdColumn.name(), name, ids.getCount(), thirdColumn.values().length));
      }
      if (values.type().getByteSize() != Long.BYTES || ids.getCount() != values.getCount()) {
        throw new IllegalArgumentException(
            "table %s needs one INT64 or FLOAT64 value for each of %d ids, but has %d of type %s"
                .formatted(name, ids.getCount(), values.getCount(), values.type()));
      }
    }
  }

  /**
   * Consecutive rows of the array that is exported as {@code name.npy}. The slices of an array may
   * come in any order, and must cover each row exactly once.
   *
   * @param columnCount the length of a row, or 0 for a 1-D array
   * @param values in row-major order
   */
  record ArraySlice(String name, long firstRow, int columnCount, ResultValues values)
      implements ResultPart {
    public ArraySlice {
      checkName(name);
      if (firstRow < 0 || columnCount < 0 || values.getCount() % Math.max(1, columnCount) != 0) {
        throw new IllegalArgumentException(
            "invalid slice of array %s: firstRow %d, columnCount %d, %d values"
                .formatted(name, firstRow, columnCount, values.getCount()));
      }
    }

    public int getRowCount() {
      return values.getCount() / Math.max(1, columnCount);
    }
  }

  private static void checkName(String name) {
    if (!name.matches("[A-Za-z0-9][A-Za-z0-9_-]{0,63}")) {
      throw new IllegalArgumentException(
          "result name must be 1 to 64 letters, digits, '_' or '-', but is '%s'".formatted(name));
    }
  }
}
