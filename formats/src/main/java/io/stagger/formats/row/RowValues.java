package io.stagger.formats.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.formats.BadRowException;
import io.stagger.formats.Column;
import io.stagger.formats.FileHead;
import io.stagger.formats.IdType;
import io.stagger.formats.StringIdRules;
import java.math.BigInteger;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Classifies and converts the values of a {@link RowSource}. */
public final class RowValues {
  private RowValues() {}

  /**
   * Describes a column of a format without declared types. Any string makes it a column of strings.
   */
  public static Column describeColumn(String name, List<@Nullable Object> sample) {
    return describeColumn(name, classifyValues(sample), Column.Role.DATA, sample);
  }

  public static Column describeColumn(
      String name, Column.Kind kind, Column.Role role, List<@Nullable Object> sample) {
    return kind.isNumeric()
        ? Column.of(
            name, kind, role, sample.stream().mapToDouble(RowValues::convertToDouble).toArray())
        : Column.of(name, kind, role);
  }

  private static Column.Kind classifyValues(List<? extends @Nullable Object> values) {
    Set<Column.Kind> kinds =
        values.stream().map(RowValues::classifyValue).collect(Collectors.toSet());
    return Stream.of(
            Column.Kind.TEXT_LIST,
            Column.Kind.VECTOR,
            Column.Kind.TEXT,
            Column.Kind.REAL,
            Column.Kind.DIGITS,
            Column.Kind.INTEGER,
            Column.Kind.OTHER)
        .filter(kinds::contains)
        .findFirst()
        .orElse(Column.Kind.EMPTY);
  }

  private static Column.Kind classifyValue(@Nullable Object value) {
    return switch (value) {
      case null -> Column.Kind.EMPTY;
      case Long _, Boolean _ -> Column.Kind.INTEGER;
      case BigInteger integer -> fitsIn64Bits(integer) ? Column.Kind.INTEGER : Column.Kind.DIGITS;
      case Number _ -> Column.Kind.REAL;
      case byte[] _ -> Column.Kind.TEXT;
      case List<?> list ->
          classifyValues(list).getIdType() == IdType.STRING
              ? Column.Kind.TEXT_LIST
              : Column.Kind.VECTOR;
      default -> Column.Kind.OTHER;
    };
  }

  static boolean fitsIn64Bits(BigInteger integer) {
    return integer.bitLength() <= (integer.signum() < 0 ? Long.SIZE - 1 : Long.SIZE);
  }

  /** Returns the value of the 64 {@code bits} of an integer. */
  public static Number convertInteger(long bits, boolean isUnsigned) {
    return isUnsigned && bits < 0
        ? new BigInteger(Long.toUnsignedString(bits))
        : Long.valueOf(bits);
  }

  /** Returns NaN unless {@code value} is a number or a boolean. */
  static double convertToDouble(@Nullable Object value) {
    if (value instanceof Boolean flag) {
      return flag ? 1 : 0;
    }
    return value instanceof Number number ? number.doubleValue() : Double.NaN;
  }

  /** Returns the elements of a list, or else {@code value} alone. */
  static List<? extends @Nullable Object> listElements(@Nullable Object value) {
    return switch (value) {
      case List<?> list -> list;
      case float[] floats ->
          IntStream.range(0, floats.length).mapToObj(index -> floats[index]).toList();
      case null, default -> Collections.singletonList(value);
    };
  }

  static int countElements(@Nullable Object value) {
    return value instanceof float[] floats ? floats.length : listElements(value).size();
  }

  /** Returns the exception for a {@code value} of {@code column} that is not {@code expected}. */
  static BadRowException createValueError(
      FileHead head, int column, @Nullable Object value, String expected) {
    String text =
        switch (value) {
          case null -> "missing or null";
          case byte[] bytes -> StringIdRules.quoteId(new String(bytes, UTF_8));
          case List<?> _, float[] _ -> "a list of %d elements".formatted(countElements(value));
          default -> "%.60s".formatted(value);
        };
    return new BadRowException(
        "column %s is %s, but must be %s".formatted(head.describeColumn(column), text, expected));
  }
}
