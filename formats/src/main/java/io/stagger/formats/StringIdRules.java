package io.stagger.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetDecoder;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The rules for each decoded string id of one column, in every format. They reject the text that a
 * conversion leaves in place of an id. A reader applies them if {@link ReadOptions#checksTextIds}.
 */
public final class StringIdRules {
  public static final Pattern SCIENTIFIC_NOTATION =
      Pattern.compile("-?\\d(\\.\\d+[eE]\\+?|[eE]\\+)\\d+");

  /** An integer, which may have become a float. */
  public static final Pattern INTEGER = Pattern.compile("-?\\d+(\\.0)?");

  /** What databases, R, pandas and spreadsheets write for a missing value. */
  private static final Pattern NULL_MARKER =
      Pattern.compile(
          "\\\\{1,2}N|NA|N/A|<NA>|NULL|null|[<(\\[](NULL|null)[>)\\]]|NaN|nan|NaT|None|#N/A|#[A-Z]+(/0)?[!?]");

  private static final int MAX_MARKER_LENGTH = "#VALUE!".length();
  private static final Pattern DIGITS = Pattern.compile("\\d+");
  private static final Pattern BINARY_CHARACTER = Pattern.compile("[\\p{Cc}\\uFFFD]");
  private static final int MAX_QUOTED_LENGTH = 60;

  private final ReadOptions options;
  private final int paddedLength;
  private final boolean hasIntegers;
  private final CharsetDecoder decoder = UTF_8.newDecoder();

  /** {@code sampleIds} are those of the column in the first rows of the file. */
  public StringIdRules(List<String> sampleIds, ReadOptions options) {
    this.options = options;
    paddedLength = options.getPaddedIdLength();
    hasIntegers =
        2 * sampleIds.stream().filter(INTEGER.asMatchPredicate()).count() > sampleIds.size();
  }

  /** Returns whether a sample of a column of bytes is no text, so that no rule applies to it. */
  public static boolean containsBinaryId(List<String> sampleIds) {
    return sampleIds.stream().anyMatch(BINARY_CHARACTER.asPredicate());
  }

  /** Returns {@code id} for an error message: in quotes, short, and free of control characters. */
  public static String quoteId(String id) {
    String text = id.replaceAll("\\p{Cc}", "?");
    return text.length() > MAX_QUOTED_LENGTH
        ? "'" + text.substring(0, MAX_QUOTED_LENGTH) + "...'"
        : "'" + text + "'";
  }

  /**
   * Returns what a non-empty id must be, if it makes its row a bad row.
   *
   * @param isQuoted whether quotes state that the text is not a missing value
   * @param isAscii false if it is unknown
   */
  public @Nullable String findDefect(
      byte[] bytes, int start, int length, boolean isQuoted, boolean isAscii) {
    if (length <= MAX_MARKER_LENGTH
        && "\\Nn<([#".indexOf(bytes[start]) >= 0
        && !isQuoted
        && matchesId(NULL_MARKER, bytes, start, length)) {
      return "present (pass --ids string if that is an id)";
    }
    return isAscii || isUtf8(bytes, start, length)
        ? null
        : "UTF-8 (convert the file, or pass --ids string to keep its bytes)";
  }

  /** Returns an error message if a non-empty id may be another spelling of a different id. */
  public @Nullable String findAmbiguity(byte[] bytes, int start, int length) {
    int end = start + length;
    if (length < paddedLength && matchesId(DIGITS, bytes, start, length)) {
      return "the id %s may have lost its leading zeros, since the first ids of the graph have %d digits; restore them, or pass --ids integer to ignore leading zeros, or --ids string if they distinguish ids"
          .formatted(quoteId(bytes, start, length), paddedLength);
    }
    if (length > 4
        && bytes[end - 3] == '+'
        && matchesId(SCIENTIFIC_NOTATION, bytes, start, length)) {
      return "the id %s looks like a number that a spreadsheet has rounded; export the ids as text, or pass --ids string if it is an id"
          .formatted(quoteId(bytes, start, length));
    }
    if (hasIntegers
        && options.idColumn() == null
        && length > 2
        && bytes[end - 2] == '.'
        && matchesId(INTEGER, bytes, start, length)) {
      return "the id %s looks like an integer that became a float; pass --ids integer to read it as that integer, or --ids string to keep ids as given"
          .formatted(quoteId(bytes, start, length));
    }
    return null;
  }

  private boolean isUtf8(byte[] bytes, int start, int length) {
    int union = 0;
    for (int index = start; index < start + length; index++) {
      union |= bytes[index];
    }
    try {
      if (union < 0) {
        decoder.decode(ByteBuffer.wrap(bytes, start, length));
      }
      return true;
    } catch (CharacterCodingException _) {
      return false;
    }
  }

  private static boolean matchesId(Pattern pattern, byte[] bytes, int start, int length) {
    return pattern.matcher(new String(bytes, start, length, UTF_8)).matches();
  }

  private static String quoteId(byte[] bytes, int start, int length) {
    return quoteId(new String(bytes, start, length, UTF_8));
  }
}
