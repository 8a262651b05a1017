package io.stagger.formats;

import io.stagger.api.StaggerException;
import java.nio.LongBuffer;
import java.util.stream.LongStream;

/**
 * The unmatched quotes of consecutive lines of text. If one line leaves a quote open and a later
 * one closes it, they are one row, and must not be read as several.
 *
 * <p>{@link #append} is associative, so the result for a file does not depend on its splits, and no
 * reader needs the lines of another split.
 *
 * @param openPosition the file position of the row whose quote is open after these lines, {@link
 *     #NONE} or {@link #UNCHANGED}
 * @param escapedFieldPosition the file position of the first valid row that starts a field of
 *     several lines if a backslash escapes a quote; or {@link #NONE}
 */
public record QuoteSummary(long openPosition, long escapedFieldPosition, int flags) {
  public static final long NONE = -1;

  /** A quote is open after the lines exactly if it was open before them. */
  public static final long UNCHANGED = -2;

  /** The row at {@link #openPosition} is a bad row. */
  public static final int SKIPPED_OPENING = 1;

  /** A bad row closes a quote from before these lines. */
  public static final int SKIPPED_CLOSING = 2;

  /** A valid row or a comment closes a quote from before these lines. */
  public static final int VALID_CLOSING = 4;

  private static final int ANY_CLOSING = SKIPPED_CLOSING | VALID_CLOSING;

  /** A valid row has a closing quote that nothing opens, which Spark does not write. */
  private static final int LITERAL_QUOTE = 8;

  public static final QuoteSummary EMPTY = new QuoteSummary(UNCHANGED, NONE, 0);

  private static final String PROBLEM =
      "a quoted field spans lines, which is not supported; remove its line breaks, or write the file as Parquet";

  /** Creates the input error for the line at a file position. */
  @FunctionalInterface
  public interface ErrorFactory {
    StaggerException createError(long position, String problem);
  }

  /** Returns the summary of these lines and the {@code next}. Throws if a field spans both. */
  public QuoteSummary append(QuoteSummary next, ReadOptions options, ErrorFactory errors) {
    boolean endsField = openPosition >= 0 && next.hasFlag(ANY_CLOSING);
    if (endsField && hasFlag(SKIPPED_OPENING)) {
      throw errors.createError(
          openPosition, PROBLEM + "; if the line's quote is unmatched, remove it");
    }
    if (endsField && next.hasFlag(SKIPPED_CLOSING) && options.quoting() != Quoting.DOUBLE) {
      throw errors.createError(openPosition, describeAmbiguity(options));
    }

    int mergedFlags = flags | (next.flags & LITERAL_QUOTE);
    if (openPosition == UNCHANGED) {
      mergedFlags |= next.flags & ANY_CLOSING;
    } else if (openPosition == NONE && next.hasFlag(VALID_CLOSING)) {
      mergedFlags |= LITERAL_QUOTE;
    }
    long fieldPosition = escapedFieldPosition;
    if (fieldPosition == NONE) {
      fieldPosition = endsField ? openPosition : next.escapedFieldPosition;
    }
    return next.openPosition == UNCHANGED
        ? new QuoteSummary(openPosition, fieldPosition, mergedFlags)
        : new QuoteSummary(
            next.openPosition,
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
    return LongStream.of(openPosition, escapedFieldPosition, flags);
  }

  static QuoteSummary decode(LongBuffer values) {
    return new QuoteSummary(values.get(), values.get(), (int) values.get());
  }

  private boolean hasFlag(int flag) {
    return (flags & flag) != 0;
  }

  private static String describeAmbiguity(ReadOptions options) {
    return "%s; pass %s if its lines are separate rows"
        .formatted(PROBLEM, options.formatOption("quotes", "double"));
  }
}
