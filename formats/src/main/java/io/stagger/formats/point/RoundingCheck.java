package io.stagger.formats.point;

import io.stagger.formats.Column;
import io.stagger.formats.InputSchema;
import io.stagger.formats.ReadOptions;
import java.math.BigDecimal;

/**
 * Finds coordinates that float32 distorts in any row, where the schema sees only the first rows.
 */
public final class RoundingCheck {
  private final double maxUncheckedValue;
  private final double maxError;

  public RoundingCheck(ReadOptions options) {
    InputSchema schema = options.schema();
    maxUncheckedValue = options.rejectsRounding() ? 0x1p24 : Double.POSITIVE_INFINITY;
    maxError =
        schema == null
            ? Double.POSITIVE_INFINITY
            : Math.max(
                1,
                Column.findMinSpread(
                    options.listCoordinates(schema.selection()).stream()
                        .map(schema.head().columns()::get)
                        .toList()));
  }

  /** Returns false if {@link #isDistorted} is false for {@code value} of any type. */
  public boolean mayBeDistorted(double value) {
    return Math.abs(value) > maxUncheckedValue
        && (float) value != value
        && Float.isFinite((float) value);
  }

  /**
   * Returns whether float32 changes an integer, or another value by more than a coordinate's
   * spread.
   */
  public boolean isDistorted(double value, boolean isInteger) {
    return mayBeDistorted(value) && (isInteger || Math.abs(value - (float) value) > maxError);
  }

  /** From 2^53, every float64 is an integer, so none counts as one. */
  public boolean isDistortedFloat64(double value) {
    return mayBeDistorted(value)
        && isDistorted(value, Math.abs(value) < 0x1p53 && value == Math.rint(value));
  }

  /** Returns the error message for a value in {@code column} that becomes {@code rounded}. */
  public static String describeDistortion(String column, float rounded) {
    return "column %s has a value that float32 rounds to %s; omit the column, subtract an offset from it, or pass --allow-rounding"
        .formatted(column, new BigDecimal(rounded).toPlainString());
  }
}
