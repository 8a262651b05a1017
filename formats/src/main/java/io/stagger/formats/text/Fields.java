package io.stagger.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import ch.randelshofer.fastdoubleparser.JavaDoubleParser;
import io.stagger.formats.Delimiter;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The fields of one line, as ranges of its bytes. Reusable.
 *
 * <p>Blanks around a field are dropped. A field may be in double quotes, inside which two quotes
 * stand for one. Quotes never span lines, because a split must be able to start at any line.
 */
final class Fields {
  private static final int MAX_QUOTED_LENGTH = 60;
  private static final Pattern FLOAT_ID =
      Pattern.compile("(?!\\d{1,3}\\.000$)\\d{1,16}(\\.\\d{1,20})?([eE]\\+?\\d{1,2})?");

  private final Delimiter delimiter;
  private final byte separator;
  private byte[] bytes = new byte[0];
  private int[] starts = new int[4];
  private int[] ends = new int[4];
  private int count;

  Fields(Delimiter delimiter) {
    this.delimiter = delimiter;
    separator = delimiter.getCharacter();
  }

  Delimiter getDelimiter() {
    return delimiter;
  }

  /**
   * Splits the terminated line at {@code position}, and removes escapes by overwriting it. A
   * comment, or a line whose fields are all empty, has no fields.
   *
   * @return the index after the terminator, or -1 if the quotes are malformed
   */
  int splitLine(byte[] line, int position) {
    bytes = line;
    count = 0;
    position = skipBlanks(position);
    if (line[position] == '#') {
      while (!LineBuffer.isTerminator(line[position])) {
        position++;
      }
      return position + 1;
    }
    boolean hasContent = false;
    while (true) {
      if (count == starts.length) {
        starts = Arrays.copyOf(starts, 2 * count);
        ends = Arrays.copyOf(ends, 2 * count);
      }
      position = line[position] == '"' ? readQuotedField(position + 1) : readPlainField(position);
      if (position < 0) {
        return -1;
      }
      hasContent |= ends[count] > starts[count];
      count++;
      int next = skipBlanks(position);
      if (LineBuffer.isTerminator(line[next])) {
        count = hasContent ? count : 0;
        return next + 1;
      }
      if (separator == ' ' ? next == position : line[next] != separator) {
        return -1;
      }
      position = separator == ' ' ? next : skipBlanks(next + 1);
    }
  }

  private int readPlainField(int start) {
    byte[] line = bytes;
    int alternative = separator == ' ' ? '\t' : separator;
    int position = start;
    for (int character = line[position];
        character != separator && character != alternative && !LineBuffer.isTerminator(character);
        character = line[position]) {
      position++;
    }
    int end = position;
    while (end > start && isBlank(line[end - 1])) {
      end--;
    }
    starts[count] = start;
    ends[count] = end;
    return position;
  }

  private int readQuotedField(int start) {
    int end = start;
    for (int position = start; !LineBuffer.isTerminator(bytes[position]); position++) {
      if (bytes[position] == '"' && bytes[++position] != '"') {
        starts[count] = start;
        ends[count] = end;
        return position;
      }
      bytes[end++] = bytes[position];
    }
    return -1;
  }

  private int skipBlanks(int position) {
    while (isBlank(bytes[position])) {
      position++;
    }
    return position;
  }

  private boolean isBlank(int character) {
    return character == ' ' || (character == '\t' && separator != '\t');
  }

  int getCount() {
    return count;
  }

  /** Returns the number of fields without the empty ones that trailing delimiters produce. */
  int getTrimmedCount() {
    int trimmedCount = count;
    while (trimmedCount > 0 && getLength(trimmedCount - 1) == 0) {
      trimmedCount--;
    }
    return trimmedCount;
  }

  byte[] getBytes() {
    return bytes;
  }

  int getStart(int field) {
    return starts[field];
  }

  int getLength(int field) {
    return ends[field] - starts[field];
  }

  String getText(int field) {
    return new String(bytes, starts[field], getLength(field), UTF_8);
  }

  /** Returns the first {@link #getTrimmedCount} fields. */
  List<String> listTexts() {
    return IntStream.range(0, getTrimmedCount()).mapToObj(this::getText).toList();
  }

  boolean hasContent(int field, byte[] expected) {
    return getLength(field) == expected.length
        && Arrays.equals(bytes, starts[field], ends[field], expected, 0, expected.length);
  }

  /** Returns the field for an error message: in quotes, short, and free of control characters. */
  String quoteField(int field) {
    String text = getText(field).replaceAll("\\p{Cc}", "?");
    return text.length() > MAX_QUOTED_LENGTH
        ? "'" + text.substring(0, MAX_QUOTED_LENGTH) + "...'"
        : "'" + text + "'";
  }

  /** Returns the value of a field of decimal digits, or -1 if it is no non-negative long. */
  long parseId(int field) {
    long value = getLength(field) == 0 ? -1 : 0;
    for (int index = starts[field]; index < ends[field] && value >= 0; index++) {
      int digit = bytes[index] - '0';
      value = digit < 0 || digit > 9 || value > Long.MAX_VALUE / 10 ? -1 : value * 10 + digit;
    }
    return Math.max(-1, value);
  }

  /**
   * Returns an id that was written as a float64, as {@code numpy.savetxt} does; or -1 if digits may
   * be lost, as in {@code 1.23457E+11}, or if the point may separate thousands, as in {@code
   * 45.000}.
   */
  long parseFloatId(int field) {
    String text = getText(field);
    if (!FLOAT_ID.matcher(text).matches()) {
      return -1;
    }
    var value = new BigDecimal(text);
    boolean isExact =
        value.scale() >= 0
            && value.doubleValue() < 0x1p53
            && value.compareTo(BigDecimal.valueOf(value.longValue())) == 0;
    return isExact ? value.longValue() : -1;
  }

  /** Returns the field's value, or NaN if it is no decimal number. */
  double parseDouble(int field) {
    int last = getLength(field) == 0 ? 0 : bytes[ends[field] - 1];
    // Java's syntax also allows a suffix, which would make a number of the id "12f".
    if ((last < '0' || last > '9') && last != '.') {
      return switch (getText(field).toLowerCase(Locale.ROOT)) {
        case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
        case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
        default -> Double.NaN;
      };
    }
    try {
      return JavaDoubleParser.parseDouble(bytes, starts[field], getLength(field));
    } catch (NumberFormatException e) {
      return Double.NaN;
    }
  }

  /** Returns whether the field is meant as a number, even one that a reader rejects. */
  boolean isNumeric(int field) {
    return parseId(field) >= 0
        || !Double.isNaN(parseDouble(field))
        || getText(field).equalsIgnoreCase("nan");
  }
}
