package io.stagger.formats;

import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * What a file's metadata and first rows show of one column.
 *
 * @param name empty if the file has no names
 * @param spread the difference between the largest and the smallest sampled number
 * @param roundingError the largest change of a sampled number by rounding it to float32
 * @param paddedLength the length to which zeros pad all sampled numbers, as in ZIP codes; or else 0
 * @param isUnique whether a sample of significant size has integers, none of which repeats
 */
public record Column(
    String name,
    Kind kind,
    Role role,
    double spread,
    double roundingError,
    int paddedLength,
    boolean isUnique) {
  private static final int MIN_UNIQUE_ROW_COUNT = 16;

  /** The type of the values. */
  public enum Kind {
    INTEGER,
    /** Integers that 64 bits cannot return as given, such as {@code 007}. */
    DIGITS,
    REAL,
    /** Too few integers in text to rule out fractions in later rows. */
    NUMBER,
    TEXT,
    /** A list of numbers. */
    VECTOR,
    /** Only missing values. */
    EMPTY,
    OTHER,
    /** A list of strings. */
    TEXT_LIST;

    public boolean isNumeric() {
      return isInteger() || this == REAL || this == NUMBER;
    }

    public boolean isList() {
      return this == VECTOR || this == TEXT_LIST;
    }

    public boolean isInteger() {
      return this == INTEGER || this == DIGITS;
    }

    public IdType getIdType() {
      return this == TEXT || this == DIGITS || this == TEXT_LIST ? IdType.STRING : IdType.INTEGER;
    }
  }

  /** The purpose of a column, as far as the file declares it. */
  public enum Role {
    /** The named index of a data frame. It precedes the other columns, wherever it is stored. */
    KEY,
    DATA,
    /** The unnamed index of a data frame. */
    ROW_INDEX,
    /**
     * Read only if an option selects it: a field of a struct, or a column without a name and
     * values.
     */
    OPTIONAL
  }

  /** Describes a column from {@code sample}, in which only finite values count. */
  public static Column of(String name, Kind kind, Role role, double... sample) {
    double min = Double.POSITIVE_INFINITY;
    double max = Double.NEGATIVE_INFINITY;
    double roundingError = 0;
    for (double value : sample) {
      if (Float.isFinite((float) value)) {
        min = Math.min(min, value);
        max = Math.max(max, value);
        roundingError = Math.max(roundingError, Math.abs(value - (float) value));
      }
    }
    boolean isUnique =
        sample.length >= MIN_UNIQUE_ROW_COUNT
            && DoubleStream.of(sample).allMatch(value -> value == Math.rint(value))
            && DoubleStream.of(sample).distinct().count() == sample.length;
    return new Column(name, kind, role, Math.max(0, max - min), roundingError, 0, isUnique);
  }

  /** Describes a column without a sample of numbers. */
  public static Column ofPaddedIds(String name, Kind kind, Role role, int paddedLength) {
    return new Column(name, kind, role, 0, 0, paddedLength, false);
  }

  /** Returns this column with the sample of {@code other}, the same column in another file. */
  public Column addSample(Column other) {
    return new Column(
        name,
        kind == Kind.NUMBER ? other.kind : kind,
        role,
        Math.max(spread, other.spread),
        Math.max(roundingError, other.spread > 0 ? other.roundingError : 0),
        paddedLength,
        isUnique);
  }

  /**
   * Returns whether {@code sample} is a run of consecutive integers that is too long for chance.
   */
  public static boolean countsRows(double[] sample) {
    return sample.length >= 8
        && IntStream.range(0, sample.length)
            .allMatch(row -> sample[row] == Math.rint(sample[0]) + row);
  }

  /**
   * Returns the index of a coordinate that float32 distorts, or -1. Its rounding error exceeds 1%
   * of the widest spread, as for timestamps, or both 1 and another coordinate's spread, as for
   * hashes.
   */
  public static int findDistortedColumn(List<Column> coordinates) {
    double maxSpread = coordinates.stream().mapToDouble(Column::spread).max().orElse(0);
    double maxError = Math.min(maxSpread / 100, Math.max(1, findMinSpread(coordinates)));
    for (int index = 0; index < coordinates.size(); index++) {
      if (coordinates.get(index).spread > 0 && coordinates.get(index).roundingError > maxError) {
        return index;
      }
    }
    return -1;
  }

  /** Returns the smallest positive spread, or infinity. */
  public static double findMinSpread(List<Column> columns) {
    return columns.stream()
        .mapToDouble(Column::spread)
        .filter(spread -> spread > 0)
        .min()
        .orElse(Double.POSITIVE_INFINITY);
  }
}
