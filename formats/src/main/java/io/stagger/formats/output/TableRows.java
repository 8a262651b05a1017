package io.stagger.formats.output;

import io.stagger.api.graph.VertexIds;
import io.stagger.api.result.ElementType;
import io.stagger.api.result.ResultPart;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Rows of a table as export writes them.
 *
 * @param values the integers, or the bits of the scaled float64 values
 */
record TableRows(
    VertexIds ids, long[] values, boolean isFloat, ResultPart.@Nullable FloatColumn thirdColumn) {
  TableRows(VertexIds ids, long[] values, boolean isFloat) {
    this(ids, values, isFloat, null);
  }

  /** Copies the rows from index {@code from} inclusive to {@code to} exclusive. */
  static TableRows copyRange(ResultPart.Table table, int from, int to, double scale) {
    long[] values =
        table
            .values()
            .content()
            .asSlice((long) from * Long.BYTES, (long) (to - from) * Long.BYTES)
            .toArray(ValueLayout.JAVA_LONG_UNALIGNED);
    boolean isFloat = table.values().type() == ElementType.FLOAT64;
    for (int row = 0; isFloat && row < values.length; row++) {
      values[row] = Double.doubleToRawLongBits(Double.longBitsToDouble(values[row]) * scale);
    }
    ResultPart.FloatColumn column = table.thirdColumn();
    return new TableRows(
        table.ids().copyRange(from, to),
        values,
        isFloat,
        column == null
            ? null
            : new ResultPart.FloatColumn(
                column.name(), Arrays.copyOfRange(column.values(), from, to)));
  }
}
