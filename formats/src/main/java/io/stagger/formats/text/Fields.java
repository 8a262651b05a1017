package io.stagger.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.formats.Delimiter;
import io.stagger.formats.Quoting;
import io.stagger.formats.RowText;
import io.stagger.formats.StringIdRules;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * The fields of one line, as ranges of its bytes. Reusable.
 *
 * <p>Blanks around a field are dropped. A field may be in quotes. Quotes never span lines, because
 * a split must be able to start at any line.
 */
final class Fields implements RowText {
  /** The reason for which {@link #splitLine} rejects a line. */
  enum Defect {
    UNCLOSED_QUOTE,
    TEXT_AFTER_QUOTE,
    MISSING_BRACKET
  }

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long ONES = 0x0101010101010101L;

  private final Delimiter delimiter;
  private final byte separator;
  private final Quoting quoting;
  private final boolean hasBrackets;
  private byte[] bytes = new byte[0];
  private int[] starts = new int[4];
  private int[] ends = new int[4];
  private boolean[] quotedFlags = new boolean[4];
  private int count;
  private int emptyCount;
  private int emptyLineLength;
  private long parsedInteger;
  private long byteUnion;
  private boolean hasQuotedBackslashes;
  private boolean hasDroppedBlanks;
  private boolean hasSeenBackslash;
  private boolean isOpenWithBackslashQuoting;
  private Defect defect = Defect.UNCLOSED_QUOTE;

  Fields(Dialect dialect) {
    delimiter = dialect.delimiter();
    separator = delimiter.getCharacter();
    quoting = dialect.quoting();
    hasBrackets = dialect.hasBrackets();
  }

  /** Returns the fields of {@code line}, which has no terminator. */
  static Fields splitText(Dialect dialect, String line) {
    Fields fields = new Fields(dialect);
    fields.splitLine((line + "\n".repeat(1 + Long.BYTES)).getBytes(UTF_8), 0);
    return fields;
  }

  boolean startsWithHash(byte[] line, int position) {
    bytes = line;
    return line[findContent(position)] == '#';
  }

  Delimiter getDelimiter() {
    return delimiter;
  }

  /**
   * Splits the terminated line at {@code position}, and removes escapes by overwriting it. Eight
   * readable bytes must follow it. A malformed line, or one whose fields are all empty, has no
   * fields.
   *
   * @return the index after the terminator, or -1 if the line has a {@link #getDefect}
   */
  int splitLine(byte[] line, int position) {
    bytes = line;
    count = 0;
    emptyCount = 0;
    emptyLineLength = 0;
    byteUnion = 0;
    hasQuotedBackslashes = false;
    hasDroppedBlanks = false;
    hasSeenBackslash = false;
    isOpenWithBackslashQuoting = false;
    int lineStart = position;
    position = findContent(position);
    boolean isEnclosed = hasBrackets && !LineBuffer.isTerminator(line[position]);
    if (isEnclosed) {
      position = removeBrackets(position);
      if (position < 0) {
        defect = Defect.MISSING_BRACKET;
        return -1;
      }
    }
    boolean hasContent = false;
    while (true) {
      if (count == starts.length) {
        starts = Arrays.copyOf(starts, 2 * count);
        ends = Arrays.copyOf(ends, 2 * count);
        quotedFlags = Arrays.copyOf(quotedFlags, 2 * count);
      }
      quotedFlags[count] =
          (line[position] == '"' || (hasBrackets && line[position] == '\''))
              && quoting != Quoting.NONE;
      position = quotedFlags[count] ? readQuotedField(position + 1) : readPlainField(position);
      if (position < 0) {
        break;
      }
      hasContent |= ends[count] > starts[count];
      count++;
      int next = skipBlanks(position);
      if (LineBuffer.isTerminator(line[next])) {
        if (!hasContent) {
          // Only a line of blanks needs a row's number of fields to differ from a blank line.
          boolean isBlankLine = !isEnclosed && !quotedFlags[0] && (count == 1 || separator == '\t');
          int delimitedCount = count > 1 ? count : 0;
          emptyCount = isBlankLine ? delimitedCount : Integer.MAX_VALUE;
          emptyLineLength = next - lineStart;
          count = 0;
        }
        return next + 1;
      }
      if (separator == ' ' ? next == position : line[next] != separator) {
        break;
      }
      position = separator == ' ' ? next : skipBlanks(next + 1);
    }
    defect = position < 0 ? Defect.UNCLOSED_QUOTE : Defect.TEXT_AFTER_QUOTE;
    count = 0;
    return -1;
  }

  /** Returns the defect of the last line that {@link #splitLine} rejected. */
  Defect getDefect() {
    return defect;
  }

  /**
   * Overwrites the closing bracket with a blank, and returns the start of the first field, or -1 if
   * the line is not in brackets.
   */
  private int removeBrackets(int start) {
    int last = start;
    for (int index = start; !LineBuffer.isTerminator(bytes[index]); index++) {
      last = isBlank(bytes[index]) ? last : index;
    }
    if (!(bytes[start] == '(' && bytes[last] == ')')
        && !(bytes[start] == '[' && bytes[last] == ']')) {
      return -1;
    }
    bytes[last] = ' ';
    return skipBlanks(start + 1);
  }

  private int readPlainField(int start) {
    byte[] line = bytes;
    int alternative = separator == ' ' ? '\t' : separator;
    int position = start;
    long union = 0;
    // Eight bytes at a time, to the first separator or control character, as tabs and terminators
    // are.
    for (long separators = separator * ONES; ; position++) {
      long word = (long) WORDS.get(line, position);
      union |= word;
      long matches =
          (((word ^ separators) - ONES) | (word - ('\r' + 1) * ONES)) & ~word & (ONES << 7);
      if (matches == 0) {
        position += Long.BYTES - 1;
        continue;
      }
      position += Long.numberOfTrailingZeros(matches) >>> 3;
      int character = line[position];
      if (character == separator
          || character == alternative
          || LineBuffer.isTerminator(character)) {
        break;
      }
    }
    byteUnion |= union;
    int end = position;
    while (end > start && isBlank(line[end - 1])) {
      end--;
      hasDroppedBlanks = true;
    }
    starts[count] = start;
    ends[count] = end;
    return position;
  }

  private int readQuotedField(int start) {
    byte quote = bytes[start - 1];
    int end = start;
    for (int position = start; !LineBuffer.isTerminator(bytes[position]); position++) {
      if (quoting == Quoting.BACKSLASH
          && bytes[position] == '\\'
          && (bytes[position + 1] == quote || bytes[position + 1] == '\\')) {
        hasQuotedBackslashes |= !hasBrackets && bytes[position + 1] == '\\';
        position++;
      } else if (bytes[position] == quote
          && (bytes[++position] != quote || quoting == Quoting.BACKSLASH)) {
        starts[count] = start;
        ends[count] = end;
        return position;
      } else if (hasBrackets && quoting == Quoting.BACKSLASH && bytes[position] == '\\') {
        StringEscape escape = StringEscape.parseEscape(bytes, position);
        if (escape != null) {
          end = escape.writeUtf8(bytes, end);
          position = escape.end() - 1;
          continue;
        }
      }
      byteUnion |= bytes[position];
      if (bytes[position] == '\\' && quoting != Quoting.BACKSLASH) {
        hasQuotedBackslashes |= bytes[position + 1] == '\\';
        // The two quotings agree up to the first backslash, and later bytes are not yet
        // overwritten.
        isOpenWithBackslashQuoting |= !hasSeenBackslash && endsInsideBackslashQuotes(position);
        hasSeenBackslash = true;
      }
      bytes[end++] = bytes[position];
    }
    return -1;
  }

  /** Scans the line from {@code position}, which is inside quotes, with backslashes as escapes. */
  private boolean endsInsideBackslashQuotes(int position) {
    boolean isInside = true;
    for (; !LineBuffer.isTerminator(bytes[position]); position++) {
      if (isInside && bytes[position] == '\\' && !LineBuffer.isTerminator(bytes[position + 1])) {
        position++;
      } else if (bytes[position] == '"') {
        byte previous = bytes[position - 1];
        isInside = !isInside && (previous == separator || previous == '"' || isBlank(previous));
      }
    }
    return isInside;
  }

  /** Returns whether the line would end inside a field if a backslash escaped a quote. */
  boolean isOpenWithBackslashQuoting() {
    return isOpenWithBackslashQuoting;
  }

  /** Returns whether the line has a quote that a writer of CSV would have enclosed in quotes. */
  boolean hasQuoteInUnquotedField() {
    return IntStream.range(0, count)
        .anyMatch(field -> !quotedFlags[field] && getText(field).contains("\""));
  }

  /** Skips blanks, and the byte order mark that starts each of several concatenated files. */
  private int findContent(int lineStart) {
    boolean hasMark = ((long) WORDS.get(bytes, lineStart) & 0xFFFFFF) == 0xBFBBEF;
    return skipBlanks(hasMark ? lineStart + 3 : lineStart);
  }

  private int skipBlanks(int position) {
    while (isBlank(bytes[position])) {
      position++;
      hasDroppedBlanks = true;
    }
    return position;
  }

  private boolean isBlank(int character) {
    return character == ' ' || (character == '\t' && separator != '\t');
  }

  /** Returns whether the line is a row of {@code columnCount} missing values, or an empty list. */
  boolean isEmptyRow(int columnCount, boolean isSpaceDelimited) {
    return emptyCount >= Math.max(1, columnCount)
        || (isSpaceDelimited && columnCount > 1 && emptyLineLength == columnCount - 1);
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

  @Override
  public byte[] getBytes() {
    return bytes;
  }

  @Override
  public int getStart(int field) {
    return starts[field];
  }

  @Override
  public int getLength(int field) {
    return ends[field] - starts[field];
  }

  /** Reduces {@code field} to one element of the list that it holds. */
  void selectElement(int field, int start, int length) {
    starts[field] = start;
    ends[field] = start + length;
  }

  boolean isQuoted(int field) {
    return quotedFlags[field];
  }

  String getText(int field) {
    return new String(bytes, starts[field], getLength(field), UTF_8);
  }

  /** Returns the first {@link #getTrimmedCount} fields. */
  List<String> listTexts() {
    String[] texts = new String[getTrimmedCount()];
    Arrays.setAll(texts, this::getText);
    return List.of(texts);
  }

  /** Returns true only if the line has only ASCII characters. The next line can make it false. */
  boolean isAscii() {
    return (byteUnion & (ONES << 7)) == 0;
  }

  /** Returns whether a quoted field has two backslashes in a row, which Spark writes for one. */
  boolean hasQuotedBackslashes() {
    return hasQuotedBackslashes;
  }

  boolean hasDroppedBlanks() {
    return hasDroppedBlanks;
  }

  long computeHash() {
    CRC32C checksum = new CRC32C();
    checksum.update(String.join("\n", listTexts()).getBytes(UTF_8));
    return checksum.getValue();
  }

  /** Returns the number of blanks that were dropped before an unquoted field. */
  int countLeadingBlanks(int field) {
    int start = starts[field];
    while (start > 0 && isBlank(bytes[start - 1])) {
      start--;
    }
    return starts[field] - start;
  }

  /** Returns the number of blanks that were dropped after an unquoted field. */
  int countTrailingBlanks(int field) {
    return skipBlanks(ends[field]) - ends[field];
  }

  /** Returns whether blanks beside the field may belong to it, and not to the syntax. */
  boolean mayOwnBlanks(int field) {
    return separator != ' ' && !hasBrackets && !quotedFlags[field];
  }

  /** Returns the field for an error message: in quotes, short, and free of control characters. */
  String quoteField(int field) {
    return StringIdRules.quoteId(getText(field));
  }

  /**
   * Returns whether the field is a signed or unsigned 64-bit integer in its shortest spelling. If
   * so, {@link #getParsedInteger} has its bits.
   */
  boolean parseInteger(int field) {
    int end = ends[field];
    boolean isNegative = bytes[starts[field]] == '-';
    int start = starts[field] + (isNegative ? 1 : 0);
    if (start >= end || (bytes[start] == '0' && getLength(field) > 1)) {
      return false;
    }
    long value = 0;
    for (int index = start; index < end; index++) {
      int digit = bytes[index] - '0';
      if (digit < 0
          || digit > 9
          || (index - start >= 19
              && Long.compareUnsigned(value, Long.divideUnsigned(-1L - digit, 10)) > 0)) {
        return false;
      }
      value = value * 10 + digit;
    }
    parsedInteger = isNegative ? -value : value;
    return !isNegative || parsedInteger < 0;
  }

  long getParsedInteger() {
    return parsedInteger;
  }

  /** Returns whether a field that is a number has only digits after its first character. */
  boolean hasOnlyDigits(int field) {
    int index = starts[field] + 1;
    while (index < ends[field] && bytes[index] >= '0' && bytes[index] <= '9') {
      index++;
    }
    return index == ends[field] && bytes[starts[field]] != '.';
  }

  /** Returns the field's value, or NaN if it is no decimal number. */
  double parseDouble(int field) {
    return Numbers.parseDouble(bytes, starts[field], getLength(field));
  }
}
