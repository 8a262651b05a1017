package io.stagger.formats.text;

import io.stagger.api.StaggerException;
import io.stagger.formats.Delimiter;
import io.stagger.formats.file.OpenSplit;
import java.util.Locale;

/** Iterates over the rows of a split of delimited text, and checks their column count. */
public final class RowCursor {
  private final LineBuffer lines;
  private final Delimiter delimiter;
  private final Fields fields;
  private final int columnCount;
  private final String extraColumnAdvice;
  private long rowPosition;

  /** {@code extraColumnAdvice} ends the message for a row with too many columns. */
  public RowCursor(
      OpenSplit split,
      long dataStart,
      Delimiter delimiter,
      int columnCount,
      String extraColumnAdvice) {
    this.delimiter = delimiter;
    this.columnCount = columnCount;
    this.extraColumnAdvice = extraColumnAdvice;
    lines = new LineBuffer(split, dataStart, split.getStart(), split.getEnd());
    fields = new Fields(delimiter);
  }

  /** Returns the underlying lines, which a specialized parser may consume between rows. */
  public LineBuffer getLines() {
    return lines;
  }

  /** Returns the fields of the current row. */
  public Fields getFields() {
    return fields;
  }

  /** Consumes the next line, which must exist. Returns false if it is blank or a comment. */
  public boolean readLine() {
    rowPosition = lines.getFilePosition();
    int next = fields.splitLine(lines.getBytes(), lines.getPosition());
    if (next < 0) {
      throw createError("a quoted field must end with '\"' before a delimiter or the line's end");
    }
    lines.setPosition(next);
    if (fields.getCount() == 0) {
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

  /** Returns an input error for a value of the current row that is not {@code expected}. */
  public StaggerException createFieldError(int column, String expected) {
    return createError(
        "column %d is %s, but must be %s"
            .formatted(column + 1, fields.quoteField(column), expected));
  }

  private StaggerException createError(String problem) {
    return lines.createError(rowPosition, problem);
  }
}
