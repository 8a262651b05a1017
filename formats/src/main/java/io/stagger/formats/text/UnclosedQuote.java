package io.stagger.formats.text;

import static io.stagger.formats.QuoteSummary.NONE;
import static io.stagger.formats.QuoteSummary.UNCHANGED;

import io.stagger.formats.QuoteSummary;
import io.stagger.formats.Quoting;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.OpenSplit;

/** Finds the lines of a split that leave a quote open or close one, for a {@link QuoteSummary}. */
final class UnclosedQuote {
  private final LineBuffer lines;
  private final ReadOptions options;
  private final byte separator;
  private final boolean isWholeFile;
  private QuoteSummary summary = QuoteSummary.EMPTY;

  /** The file position of the next quote, or of the last byte of a window without one. */
  private long quotePosition;

  /** Whether the line of that quote would end an open field. */
  private boolean hasClosingQuote;

  /** Whether that line has a quote that cannot be inside a quoted field. */
  private boolean hasUnescapedQuote;

  /** Whether the last line closes a quote, until that line is in {@link #summary}. */
  private boolean isClosingLine;

  /** The {@link QuoteSummary#openPosition} of that line alone. */
  private long openPosition = UNCHANGED;

  UnclosedQuote(OpenSplit split, LineBuffer lines, Dialect dialect, ReadOptions options) {
    this.lines = lines;
    this.options = options;
    separator = dialect.delimiter().getCharacter();
    isWholeFile = split.getStart() == 0 && split.getEnd() >= split.getStoredSize();
    quotePosition =
        dialect.quoting() == Quoting.NONE || dialect.hasBrackets() ? Long.MAX_VALUE : NONE;
  }

  /** Call it before {@link Fields#splitLine}, which overwrites the next line's quotes. */
  void prepareLine() {
    appendLine(/* isSkipped= */ false);
    if (quotePosition < lines.getFilePosition()) {
      scanNextQuotes();
    }
  }

  /**
   * Records the line at the file position {@code position}, which has just been consumed.
   *
   * @param isMalformed whether {@link Fields#splitLine} rejected the line
   */
  void observeLine(long position, Fields fields, boolean isMalformed, boolean isComment) {
    if (quotePosition >= lines.getFilePosition()) {
      return;
    }
    boolean isOpen =
        (isMalformed && fields.getDefect() == Fields.Defect.UNCLOSED_QUOTE)
            || fields.isOpenWithBackslashQuoting();
    isClosingLine = hasClosingQuote && (isMalformed || fields.hasQuoteInUnquotedField());
    // A well-formed field such as ",x" would close a field and open the next.
    boolean reopensField = hasClosingQuote && !isClosingLine;
    if (isOpen && !isComment) {
      openPosition = position;
    } else if (hasUnescapedQuote && !reopensField && summary.openPosition() != NONE) {
      openPosition = NONE;
    }
  }

  /** Records that the last line is a bad row. Throws if it ends a field. */
  void checkSkippedRow() {
    appendLine(/* isSkipped= */ true);
  }

  /** Call it after the last line. A whole file leaves nothing to compare with other splits. */
  void finishSplit() {
    appendLine(/* isSkipped= */ false);
    if (isWholeFile) {
      summary.checkFile(options, lines::createError);
      summary = QuoteSummary.EMPTY;
    }
  }

  QuoteSummary getSummary() {
    return summary;
  }

  private void appendLine(boolean isSkipped) {
    if (isClosingLine || openPosition != UNCHANGED) {
      summary = summary.append(summarizeLine(isSkipped), options, lines::createError);
      isClosingLine = false;
      openPosition = UNCHANGED;
    }
  }

  private QuoteSummary summarizeLine(boolean isSkipped) {
    int flags = isSkipped && openPosition >= 0 ? QuoteSummary.SKIPPED_OPENING : 0;
    if (isClosingLine) {
      flags |= isSkipped ? QuoteSummary.SKIPPED_CLOSING : QuoteSummary.VALID_CLOSING;
    }
    // A valid row is open only if a backslash escapes a quote, which this option rules out.
    boolean isClosed = openPosition >= 0 && !isSkipped && options.quoting() == Quoting.DOUBLE;
    return new QuoteSummary(isClosed ? NONE : openPosition, NONE, flags);
  }

  /** Classifies the window's next line with a quote, as if it started inside a quoted field. */
  private void scanNextQuotes() {
    byte[] bytes = lines.getBytes();
    int index = lines.findByte((byte) '"', lines.getPosition(), lines.getLimit() - 1);
    quotePosition = lines.getFilePosition() + index - lines.getPosition();
    hasClosingQuote = false;
    hasUnescapedQuote = false;
    while (bytes[index] == '"') {
      int start = index;
      while (bytes[index] == '"') {
        index++;
      }
      boolean isOdd = (index - start) % 2 == 1;
      boolean mayBeEscaped = start > 0 && bytes[start - 1] == '\\';
      hasClosingQuote |= (isOdd || mayBeEscaped) && endsField(bytes, index);
      if (isOdd && !mayBeEscaped) {
        hasUnescapedQuote = true;
        return;
      }
      index = findQuote(bytes, index);
    }
  }

  /** Returns the index of the first quote or line terminator at or after {@code index}. */
  private static int findQuote(byte[] bytes, int index) {
    while (bytes[index] != '"' && !LineBuffer.isTerminator(bytes[index])) {
      index++;
    }
    return index;
  }

  private boolean endsField(byte[] bytes, int index) {
    while (bytes[index] != separator && (bytes[index] == ' ' || bytes[index] == '\t')) {
      if (separator == ' ') {
        return true;
      }
      index++;
    }
    return bytes[index] == separator || LineBuffer.isTerminator(bytes[index]);
  }
}
