package io.stagger.formats;

import io.stagger.api.StaggerException;
import io.stagger.formats.file.FileSplit;
import java.nio.LongBuffer;
import java.util.stream.LongStream;

/**
 * The unmatched quotes of consecutive lines of text. If one line leaves a quote open and a later
 * one closes it, they are one row, and must not be read as several.
 *
 * <p>{@link #append} is associative, so the result for a file does not depend on its splits, and no
 * reader needs the lines of another split.
 *
 * @param closingOffset the file position of the first line that closes a quote from before these
 *     lines, less the bytes that they skip before it; or {@link #NONE}
 * @param openPosition the file position of the row whose quote is open after these lines, {@link
 *     #NONE} or {@link #UNCHANGED}
 * @param skippedBytes the length of the bad rows since {@code openPosition}, or of all bad rows if
 *     it is {@link #UNCHANGED}
 * @param escapedFieldPosition the file position of the first valid row that starts a field of
 *     several lines if a backslash escapes a quote; or {@link #NONE}
 */
public record QuoteSummary(
    long closingOffset,
    long openPosition,
    long skippedBytes,
    long escapedFieldPosition,
    int flags) {
  public static final long NONE = -1;

  /** A quote is open after the lines exactly if it was open before them. */
  public static final long UNCHANGED = -2;

  /** The row at {@link #openPosition} is a bad row. */
  public static final int SKIPPED_OPENING = 1;

  /** A bad row closes a quote from before these lines. */
  public static final int SKIPPED_CLOSING = 2;

  /** A valid row or a comment closes a quote from before these lines. */
  public static final int VALID_CLOSING = 4;

  /** A valid row has a closing quote that nothing opens, which Spark does not write. */
  private static final int LITERAL_QUOTE = 8;

  public static final QuoteSummary EMPTY = new QuoteSummary(NONE, UNCHANGED, 0, NONE, 0);

  private static final String PROBLEM =
      "a quoted field spans lines, which is not supported; remove its line breaks, or write the file as Parquet";

  /** Creates the input error for the line at a file position. */
  @FunctionalInterface
  public interface ErrorFactory {
    StaggerException createError(long position, String problem);
  }

  /** Returns the summary of these lines and the {@code next}. Throws if a field spans both. */
  public QuoteSummary append(QuoteSummary next, ReadOptions options, ErrorFactory errors) {
    boolean endsField = openPosition >= 0 && next.closingOffset != NONE;
    // Only valid rows are evidence that two quotes are unrelated, so bad rows add no distance.
    boolean isWithinRowLimit =
        endsField && next.closingOffset - skippedBytes - openPosition <= FileSplit.MAX_ROW_BYTES;
    if (isWithinRowLimit && hasFlag(SKIPPED_OPENING)) {
      throw errors.createError(openPosition, PROBLEM);
    }
    if (endsField && next.hasFlag(SKIPPED_CLOSING) && options.quoting() != Quoting.DOUBLE) {
      throw errors.createError(openPosition, describeAmbiguity(options));
    }

    long mergedClosingOffset = closingOffset;
    int mergedFlags = flags | (next.flags & LITERAL_QUOTE);
    if (openPosition == UNCHANGED && next.closingOffset != NONE) {
      mergedClosingOffset =
          closingOffset == NONE ? next.closingOffset - skippedBytes : closingOffset;
      mergedFlags |= next.flags & (SKIPPED_CLOSING | VALID_CLOSING);
    } else if (openPosition == NONE && next.hasFlag(VALID_CLOSING)) {
      mergedFlags |= LITERAL_QUOTE;
    }
    long fieldPosition = escapedFieldPosition;
    if (fieldPosition == NONE) {
      fieldPosition = isWithinRowLimit ? openPosition : next.escapedFieldPosition;
    }
    return next.openPosition == UNCHANGED
        ? new QuoteSummary(
            mergedClosingOffset,
            openPosition,
            skippedBytes + next.skippedBytes,
            fieldPosition,
            mergedFlags)
        : new QuoteSummary(
            mergedClosingOffset,
            next.openPosition,
            next.skippedBytes,
            fieldPosition,
            (mergedFlags & ~SKIPPED_OPENING) | (next.flags & SKIPPED_OPENING));
  }

  /** Throws if the lines, which are all lines of a file, have a field of Spark that spans lines. */
  public void checkFile(ReadOptions options, ErrorFactory errors) {
    if (escapedFieldPosition != NONE && !hasFlag(LITERAL_QUOTE) && !hasFlag(VALID_CLOSING)) {
      throw errors.createError(escapedFieldPosition, describeAmbiguity(options));
    }
  }

  LongStream encode() {
    return LongStream.of(closingOffset, openPosition, skippedBytes, escapedFieldPosition, flags);
  }

  static QuoteSummary decode(LongBuffer values) {
    return new QuoteSummary(
        values.get(), values.get(), values.get(), values.get(), (int) values.get());
  }

  private boolean hasFlag(int flag) {
    return (flags & flag) != 0;
  }

  private static String describeAmbiguity(ReadOptions options) {
    return "%s; pass %s if its lines are separate rows"
        .formatted(PROBLEM, options.formatOption("quotes", "double"));
  }
}
