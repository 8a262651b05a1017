package io.stagger.worker.runtime;

import io.stagger.api.graph.VertexIds;
import io.stagger.api.points.PointPartition;
import io.stagger.api.result.ElementType;
import io.stagger.api.result.ResultPart;
import io.stagger.api.result.ResultValues;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * A result part that a worker keeps until the attempt ends.
 *
 * @param byteCount the {@link #estimateBytes} of the part
 */
public record RetainedPart(long byteCount, Supplier<ResultPart> supplier) {
  /**
   * Retains a part of the result of {@code points}. Admission counts no memory for ids, so a table
   * of labels may take no more than their array: the ids of {@code points} stay in its block until
   * the part is encoded.
   */
  public static RetainedPart of(ResultPart part, PointPartition points) {
    if (part
            instanceof ResultPart.Table(String name, VertexIds ids, ResultValues values, var column)
        && points.findIds().filter(stored -> areEqual(ids, stored)).isPresent()) {
      Supplier<ResultValues> compactValues = compactValues(values);
      return new RetainedPart(
          estimateBytes(part),
          () ->
              new ResultPart.Table(
                  name, points.findIds().orElseThrow(), compactValues.get(), column));
    }
    return new RetainedPart(estimateBytes(part), () -> part);
  }

  private static boolean areEqual(VertexIds ids, VertexIds stored) {
    return switch (ids) {
      case VertexIds.Numeric(long[] values, boolean isUnsigned) ->
          stored instanceof VertexIds.Numeric numeric
              && isUnsigned == numeric.isUnsigned()
              && Arrays.equals(values, numeric.values());
      case VertexIds.Text(byte[] utf8, int[] offsets) ->
          stored instanceof VertexIds.Text text
              && Arrays.equals(offsets, text.offsets())
              && Arrays.equals(utf8, text.utf8());
    };
  }

  /** Stores {@code values} in 32 bits each, if they are integers that fit. */
  private static Supplier<ResultValues> compactValues(ResultValues values) {
    if (values.type() == ElementType.INT64) {
      long[] longs = values.toLongArray();
      if (Arrays.stream(longs).allMatch(value -> value == (int) value)) {
        int[] ints = Arrays.stream(longs).mapToInt(Math::toIntExact).toArray();
        return () -> ResultValues.of(Arrays.stream(ints).asLongStream().toArray());
      }
    }
    return () -> values;
  }

  /** Estimates the size of {@code part} in a block, with its ids. */
  public static long estimateBytes(ResultPart part) {
    long valueBytes = part.values().content().byteSize();
    if (part instanceof ResultPart.Table table) {
      long columnBytes = table.thirdColumn() == null ? 0 : valueBytes / 2;
      return 2 * valueBytes
          + columnBytes
          + (table.ids() instanceof VertexIds.Text text ? text.utf8().length : 0);
    }
    return valueBytes;
  }
}
