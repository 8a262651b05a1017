package io.stagger.formats.text;

import io.stagger.api.StaggerException;
import io.stagger.formats.Delimiter;
import io.stagger.formats.file.OpenSplit;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Iterates over the rows of a split of delimited text, and checks their column count. */
final class RowCursor {
  private static final Pattern SPREADSHEET_ERROR = Pattern.compile("\\s*(#N/A|#[A-Z]+(/0)?[!?])");
  private static final Pattern HASHTAG = Pattern.compile("\\s*(#[^\\s#=,;-]{1,60})");

  private final LineBuffer lines;

  /** The start of a line that may be a row, although it has the syntax of a comment. */
  private final Pattern ambiguousComment;

  private final Delimiter delimiter;
  private final Fields fields;
  private final int columnCount;
  private final String extraColumnAdvice;
  private long rowPosition;

  /** {@code extraColumnAdvice} ends the message for a row with too many columns. */
  RowCursor(
      OpenSplit split,
      long dataStart,
      Delimiter delimiter,
      int columnCount,
      boolean hasStringIds,
      String extraColumnAdvice) {
    ambiguousComment = hasStringIds ? HASHTAG : SPREADSHEET_ERROR;
    this.delimiter = delimiter;
    this.columnCount = columnCount;
    this.extraColumnAdvice = extraColumnAdvice;
    lines = new LineBuffer(split, dataStart, split.getStart(), split.getEnd());
    fields = new Fields(delimiter);
  }

  /** Returns the underlying lines, which a specialized parser may consume between rows. */
  LineBuffer getLines() {
    return lines;
  }

  /** Returns the fields of the current row. */
  Fields getFields() {
    return fields;
  }

  /** Consumes the next line, which must exist. Returns false if it is blank or a comment. */
  boolean readLine() {
    rowPosition = lines.getFilePosition();
    int start = lines.getPosition();
    int next = fields.splitLine(lines.getBytes(), start);
    if (next < 0) {
      throw createError("a quoted field must end with '\"' before a delimiter or the line's end");
    }
    lines.setPosition(next);
    if (fields.getCount() == 0) {
      if (next - start > 2) {
        checkComment(new String(lines.getBytes(), start, next - start, StandardCharsets.UTF_8));
      }
      return false;
    }
    if (fields.getCount() < columnCount || fields.getTrimmedCount() > columnCount) {
      throw createError(
          "expected %d %s-separated columns, but found %d in the row that starts with %s%s"
              .formatted(
                  columnCount,
                  delimiter.name().toLowerCase(Locale.ROOT),
                  fields.getTrimmedCount(),
                  fields.quoteField(0),
                  fields.getCount() > columnCount ? extraColumnAdvice : ""));
    }
    return true;
  }

  private void checkComment(String line) {
    Matcher matcher = ambiguousComment.matcher(line);
    if (matcher.lookingAt()) {
      throw createError(
          "'%s' may start a comment or a row; add a space after '#', or put the id in quotes"
              .formatted(matcher.group(1)));
    }
  }

  /** Returns an input error for a value of the current row that is not {@code expected}. */
  StaggerException createFieldError(int column, String expected) {
    return createError(
        "column %d is %s, but must be %s"
            .formatted(column + 1, fields.quoteField(column), expected));
  }

  /** Returns an input error for the current row. */
  StaggerException createError(String problem) {
    return lines.createError(rowPosition, problem);
  }
}
