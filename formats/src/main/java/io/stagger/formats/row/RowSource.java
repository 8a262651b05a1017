package io.stagger.formats.row;

import io.stagger.api.StaggerException;
import io.stagger.formats.BadRowException;
import io.stagger.formats.FileHead;
import io.stagger.formats.ReadOptions;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over the rows of a split.
 *
 * <p>A value is null, a {@code Boolean}, a {@code Long}, a {@code BigInteger}, a {@code Float}, a
 * {@code Double}, a string as {@code byte[]}, a {@code List} of such values, or {@link
 * #UNSUPPORTED_VALUE}. A list without nulls may be a {@code float[]}.
 */
public interface RowSource {
  Object UNSUPPORTED_VALUE = "of an unsupported type";

  /** Returns the description of the file, which is the same for all of its splits. */
  FileHead getHead();

  /**
   * Adds the columns that {@code options} need and the first rows omit, in a format that may omit a
   * null. Call it first.
   *
   * @param minCount the number of columns that a row needs
   */
  default void addOmittedColumns(ReadOptions options, int minCount) {}

  /** Returns the values of {@code column} in the first rows of the file. */
  List<@Nullable Object> sampleColumn(int column);

  /**
   * Maps the first values of {@code column} in the file that are not null. May read as many rows as
   * {@code maxCount} results need, and omits a null result. Call it before {@link #selectColumns}.
   */
  default <T> List<T> mapFirstValues(
      int column, int maxCount, Function<Object, @Nullable T> mapper) {
    return collectValues(sampleColumn(column).stream(), maxCount, mapper);
  }

  /** Implements {@link #mapFirstValues} for the lazy stream of a column's {@code values}. */
  static <T> List<T> collectValues(
      Stream<? extends @Nullable Object> values,
      int maxCount,
      Function<Object, @Nullable T> mapper) {
    return values
        .filter(Objects::nonNull)
        .map(mapper)
        .filter(Objects::nonNull)
        .limit(maxCount)
        .toList();
  }

  /** Returns whether a row with an empty list of targets makes its source a vertex. */
  default boolean declaresSources() {
    return false;
  }

  /** Returns whether the strings of {@code column} are declared as bytes, and not as text. */
  default boolean isBinary(int column) {
    return false;
  }

  /** Returns whether each {@code Float} of {@code column} is stored as a float16. */
  default boolean isFloat16(int column) {
    return false;
  }

  /** Returns whether a weight may be a string, as in a format without declared types. */
  default boolean mayQuoteNumbers() {
    return false;
  }

  /** Throws if the positions in {@code options} select other columns in some of the first rows. */
  default void checkPositions(ReadOptions options) {}

  /** States the columns that {@link #getValue} may be called for. Call it before the first row. */
  default void selectColumns(List<Integer> columns) {}

  /**
   * Returns false after the last row. Throws {@link BadRowException} after consuming a malformed
   * one.
   */
  boolean readRow();

  @Nullable Object getValue(int column);

  /** Returns an input error for the current row. */
  StaggerException createRowError(String problem);
}
