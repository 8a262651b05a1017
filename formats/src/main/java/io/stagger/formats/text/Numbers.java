package io.stagger.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import ch.randelshofer.fastdoubleparser.JavaDoubleParser;
import io.stagger.formats.Column;
import io.stagger.formats.Delimiter;
import io.stagger.formats.Quoting;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Classifies the text of a field. */
public final class Numbers {
  private static final Set<String> MISSING_VALUES =
      Set.of("", "{}", "\\n", "\\\\n", "na", "n/a", "<na>", "nan", "none", "null");
  private static final Pattern DECIMAL_ID =
      Pattern.compile("[+-]?(?!\\d{1,3}\\.000$)\\d{1,40}(\\.\\d{1,20})?([eE]\\+?\\d{1,2})?");

  /**
   * Such as the {@code 2,3} of an adjacency list, {@code (7} or {@code 1,5}, which make no column
   * text.
   */
  private static final Pattern PUNCTUATED_NUMBERS =
      Pattern.compile("(?=[^\\d]*\\d)[\\d.-]*+(:|[\\h',;()\\[\\]{}][\\d\\h',;()\\[\\]{}.-]*)");

  private Numbers() {}

  static Column.Kind classifyField(Fields row, int field) {
    if (field >= row.getCount()) {
      return Column.Kind.EMPTY;
    }
    if (row.parseInteger(field)) {
      return Column.Kind.INTEGER;
    }
    if (!Double.isNaN(row.parseDouble(field))) {
      return row.hasOnlyDigits(field) ? Column.Kind.DIGITS : Column.Kind.REAL;
    }
    if (PUNCTUATED_NUMBERS.matcher(row.getText(field)).matches()) {
      return Column.Kind.OTHER;
    }
    return row.getLength(field) <= 4
            && MISSING_VALUES.contains(row.getText(field).toLowerCase(Locale.ROOT))
        ? Column.Kind.EMPTY
        : Column.Kind.TEXT;
  }

  /**
   * A majority decides, so that one malformed number is an error and does not make the column text.
   */
  static Column.Kind classifyColumn(List<Fields> rows, int field) {
    Set<Column.Kind> kinds = EnumSet.noneOf(Column.Kind.class);
    int textMargin = 0;
    for (Fields row : rows) {
      Column.Kind kind = classifyField(row, field);
      kinds.add(kind);
      textMargin += (kind == Column.Kind.TEXT ? 1 : 0) - (kind.isNumeric() ? 1 : 0);
    }
    for (Column.Kind kind :
        List.of(Column.Kind.REAL, Column.Kind.DIGITS, Column.Kind.INTEGER, Column.Kind.OTHER)) {
      if (textMargin <= 0 && kinds.contains(kind)) {
        return kind;
      }
    }
    return textMargin > 0 ? Column.Kind.TEXT : Column.Kind.EMPTY;
  }

  /** Like {@link #classifyColumn}, for the decoded fields of one column. */
  public static Column.Kind classifyTexts(List<String> texts) {
    var dialect = new Dialect(Delimiter.TAB, Quoting.NONE, false);
    return classifyColumn(texts.stream().map(text -> Fields.splitText(dialect, text)).toList(), 0);
  }

  /** Returns the length of a column of digits if all rows have it and one starts with 0; else 0. */
  static int findPaddedLength(List<Fields> rows, int field) {
    List<String> texts =
        rows.stream()
            .filter(row -> classifyField(row, field).isInteger())
            .map(row -> row.getText(field))
            .toList();
    boolean isPadded =
        texts.stream().mapToInt(String::length).distinct().count() == 1
            && texts.stream().anyMatch(text -> text.startsWith("0"));
    return isPadded ? texts.getFirst().length() : 0;
  }

  /**
   * Returns a 64-bit integer in any notation, such as {@code 007}, the {@code 7.0} of pandas or the
   * {@code 1e+05} of R. Empty if digits may be lost, as in {@code 1.23457E+11}, or if the point may
   * separate thousands, as in {@code 45.000}.
   */
  public static Optional<BigInteger> parseDecimalId(String text) {
    Matcher matcher = DECIMAL_ID.matcher(text);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    var value = new BigDecimal(text);
    BigInteger id = value.toBigInteger();
    boolean isInRange =
        (matcher.group(1) != null || matcher.group(2) != null)
            ? id.abs().bitLength() <= Double.PRECISION
            : id.bitLength() <= (id.signum() < 0 ? Long.SIZE - 1 : Long.SIZE);
    return Optional.of(id)
        .filter(_ ->
            isInRange
                && (value.scale() >= 0 || text.matches("\\d(\\.\\d)?e\\+0\\d"))
                && value.compareTo(new BigDecimal(id)) == 0);
  }

  /** Returns the value of a decimal number, or NaN for other text. */
  public static double parseDouble(byte[] bytes, int start, int length) {
    int last = length == 0 ? 0 : bytes[start + length - 1];
    // Java's syntax also allows a suffix, which would make a number of the id "12f".
    if ((last < '0' || last > '9') && last != '.') {
      return switch (new String(bytes, start, length, UTF_8).toLowerCase(Locale.ROOT)) {
        case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
        case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
        default -> Double.NaN;
      };
    }
    try {
      return JavaDoubleParser.parseDouble(bytes, start, length);
    } catch (NumberFormatException e) {
      return Double.NaN;
    }
  }
}
