package io.stagger.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.api.StaggerException;
import io.stagger.formats.BadRowException;
import io.stagger.formats.Column;
import io.stagger.formats.Delimiter;
import io.stagger.formats.FileHead;
import io.stagger.formats.IdType;
import io.stagger.formats.QuoteSummary;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.OpenSplit;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Iterates over the rows of a split of delimited text, and checks their column count. */
final class RowCursor {
  static final Pattern SPREADSHEET_ERROR = Pattern.compile("#N/A|#[A-Z]+(/0)?[!?]");
  private static final Pattern LOCALIZED_ERROR =
      Pattern.compile("#{3,}|#[¡¿]?\\p{Lu}[\\p{Lu}/0]+[!?]?");
  private static final Pattern HASHTAG = Pattern.compile("#+[^\\s#=*-].*");

  private final LineBuffer lines;
  private final Fields fields;
  private final Dialect dialect;
  private final UnclosedQuote unclosedQuote;
  private final int columnCount;
  private final int maxFieldCount;
  private final List<String> names;

  /** The names that decide the order of the columns: {@link #names}, or else the schema's. */
  private final List<String> orderingNames;

  private final @Nullable RowShape shape;
  private final List<String> leadingComments;
  private final LglSections lglSections;
  private final int[] numericColumns;
  private final boolean hasTextColumn;
  private final boolean isOneColumnCsv;
  private final ReadOptions options;
  private final TextLayout layout;
  private long rowPosition;
  private @Nullable String ambiguity;

  /** The current line if it is a comment. */
  private @Nullable String currentComment;

  RowCursor(
      OpenSplit split,
      TextLayout layout,
      Dialect dialect,
      FileHead head,
      IdType idType,
      ReadOptions options) {
    this.dialect = dialect;
    this.layout = layout;
    columnCount = head.isEmpty() ? 0 : head.columns().size();
    maxFieldCount = head.hasNames() ? columnCount : layout.findMaxFieldCount();
    names = head.listNames();
    orderingNames =
        names.isEmpty() && options.schema() != null ? options.schema().head().listNames() : names;
    shape = layout.getShape();
    leadingComments = layout.listLeadingComments();
    boolean holdsEdges = shape != null && shape.getIdCount() == 2;
    lglSections = new LglSections(holdsEdges ? leadingComments : List.of(), layout.listDataRows());
    numericColumns =
        IntStream.range(0, columnCount)
            .filter(index -> head.columns().get(index).kind().isNumeric())
            .toArray();
    hasTextColumn =
        idType == IdType.STRING
            || (columnCount > 0
                && EnumSet.of(Column.Kind.TEXT, Column.Kind.EMPTY)
                    .contains(head.columns().getFirst().kind()));
    isOneColumnCsv = columnCount == 1 && split.getContentName().endsWith(".csv");
    this.options = options;
    lines = new LineBuffer(split, layout.getDataStart(), split.getStart(), split.getEnd());
    lines.declareSequentialRange();
    fields = new Fields(dialect);
    unclosedQuote = new UnclosedQuote(split, lines, dialect, options);
  }

  /** Only the name of such a file shows that its delimiter is a comma. */
  boolean isOneColumnCsv() {
    return isOneColumnCsv;
  }

  /** Returns whether the split has a further line. */
  boolean hasLine() {
    if (lines.hasLine()) {
      return true;
    }
    unclosedQuote.finishSplit();
    return false;
  }

  /** Returns the underlying lines, which a specialized parser may consume between rows. */
  LineBuffer getLines() {
    return lines;
  }

  QuoteSummary getQuoteSummary() {
    return unclosedQuote.getSummary();
  }

  boolean hasColumnNames() {
    return !names.isEmpty();
  }

  /** Returns the fields of the current row. */
  Fields getFields() {
    return fields;
  }

  /** Consumes the next line, which must exist. Returns false if it is blank or a comment. */
  boolean readLine() {
    unclosedQuote.prepareLine();
    ambiguity = null;
    currentComment = null;
    rowPosition = lines.getFilePosition();
    int start = lines.getPosition();
    boolean isComment = isComment(fields, lines, options);
    int next = fields.splitLine(lines.getBytes(), start);
    lines.setPosition(next < 0 ? lines.findNextLine(start) : next);
    unclosedQuote.observeLine(rowPosition, fields, next < 0, isComment);
    if (isComment) {
      String comment = getLineText();
      checkCommentKeepsOrder(comment);
      checkComment(comment);
      currentComment = comment;
      return false;
    }
    if (next < 0 && fields.getDefect() == Fields.Defect.MISSING_BRACKET) {
      throw new BadRowException("the row is not enclosed in brackets, unlike the first rows");
    }
    if (next < 0) {
      throw new BadRowException(
          "a quoted field must end with '\"' before a delimiter or the line's end; pass %s if \\\" escapes a quote, as in Spark, or %s if quotes are ordinary characters"
              .formatted(
                  options.formatOption("quotes", "backslash"),
                  options.formatOption("quotes", "none")));
    }
    if (fields.getCount() > 0 && columnCount == 0) {
      throw createError("the rows above are malformed, so the columns are unknown");
    }
    if (fields.getCount() > 0 && !hasColumnCount()) {
      throw new BadRowException(
          "expected %d %s-separated columns, but found %d in the row that starts with %s%s"
              .formatted(
                  columnCount,
                  fields.getDelimiter().name().toLowerCase(Locale.ROOT),
                  fields.getTrimmedCount(),
                  fields.quoteField(0),
                  layout.formatAdjacencyAdvice()));
    }
    return fields.getCount() > 0;
  }

  /** Returns the position of the current line if it may be a row without values, or else -1. */
  long getEmptyRowPosition() {
    boolean isEmpty = currentComment == null ? isEmptyRow() : mayBeIdWithoutValues(currentComment);
    return isEmpty ? rowPosition : -1;
  }

  private boolean isEmptyRow() {
    // A file without rows has neither columns nor a delimiter of its own.
    FileHead schemaHead =
        columnCount == 0 && options.schema() != null ? options.schema().head() : null;
    int expectedCount = schemaHead == null ? columnCount : schemaHead.columns().size();
    Delimiter delimiter = schemaHead == null ? dialect.delimiter() : schemaHead.delimiter();
    return fields.isEmptyRow(expectedCount, delimiter == Delimiter.SPACE)
        || (expectedCount == 1 && lines.isLineOfFile(rowPosition));
  }

  /** A spreadsheet pads a comment to a row's columns, as in {@code # of links,,}. */
  private boolean mayBeIdWithoutValues(String comment) {
    return options.hasComments() == null
        && hasTextColumn
        && columnCount > 1
        && fields.getTrimmedCount() == 1
        && hasColumnCount()
        && !leadingComments.contains(comment);
  }

  /** Returns whether the next line of {@code lines} is a comment. */
  static boolean isComment(Fields fields, LineBuffer lines, ReadOptions options) {
    return fields.startsWithHash(lines.getBytes(), lines.getPosition())
        && !Boolean.FALSE.equals(options.hasComments());
  }

  private boolean hasColumnCount() {
    return fields.getCount() >= columnCount
        && (fields.getTrimmedCount() <= columnCount || fields.getCount() <= maxFieldCount);
  }

  private String getLineText() {
    int length = (int) (lines.getFilePosition() - rowPosition);
    return new String(lines.getBytes(), lines.getPosition() - length, length, UTF_8).strip();
  }

  /** Rejects the header of a concatenated file whose columns have another order. */
  private void checkCommentKeepsOrder(String comment) {
    List<String> words = CommentHeader.splitComment(dialect, comment, columnCount);
    boolean isLeading = leadingComments.contains(comment);
    boolean mayBeNote = CommentHeader.startsWithUnknownLabel(comment);
    boolean isStatedNote = Boolean.FALSE.equals(options.hasHeader()) && isLeading && mayBeNote;
    if ((!names.isEmpty() && words.containsAll(names) && !words.equals(names) && !isStatedNote)
        || (!isLeading && !mayBeNote && contradictsRoles(words))) {
      throw createOrderError("comment", words);
    }
  }

  /** The header of a concatenated file, or one below a title, is a bad row. */
  private void checkBadRowKeepsOrder() {
    List<String> words = CommentHeader.splitComment(dialect, getLineText(), columnCount);
    if (StatedOrder.isPermutation(words, orderingNames) || contradictsRoles(words)) {
      throw createOrderError("row", words);
    }
  }

  private boolean contradictsRoles(List<String> words) {
    return StatedOrder.contradictsRoles(words, orderingNames, shape, options);
  }

  private StaggerException createOrderError(String lineKind, List<String> words) {
    return createError(
        "the %s changes the order of the columns to %s; remove a title above it, or move it and the rows below it to another file"
            .formatted(lineKind, words.stream().limit(20).toList()));
  }

  /** Rejects a comment that also has the form of a row. */
  private void checkComment(String comment) {
    if (options.hasComments() != null || fields.getCount() == 0) {
      return;
    }
    Optional<String> problem = lglSections.describeSection(comment, lines, options);
    if (problem.isPresent()) {
      throw createError(problem.get());
    }
    String first = fields.getText(0);
    boolean mayBeId =
        HASHTAG.matcher(first).matches()
            || (first.equals("#")
                && fields.getTrimmedCount() > 1
                && (fields.getDelimiter() != Delimiter.SPACE || endsInNumbers()))
            || hasValuesOfRow(comment);
    if (SPREADSHEET_ERROR.matcher(first).lookingAt()
        || (LOCALIZED_ERROR.matcher(first).matches() && hasValuesOfRow(comment))
        || (hasTextColumn && mayBeId && hasColumnCount())) {
      throw createError(describeAmbiguousComment(fields, options));
    }
  }

  static String describeAmbiguousComment(Fields fields, ReadOptions options) {
    return "%s may start a comment or a row; %s"
        .formatted(
            fields.quoteField(0),
            options.formatChoice("comments", "true", "it is a comment", "false"));
  }

  /** Without a number, only its position tells a row from prose or a commented header. */
  private boolean hasValuesOfRow(String comment) {
    if (columnCount < 2 || !hasColumnCount()) {
      return false;
    }
    if (fields.getDelimiter() == Delimiter.SPACE) {
      return endsInNumbers();
    }
    return Arrays.stream(numericColumns)
            .anyMatch(column -> Numbers.classifyField(fields, column).isNumeric())
        || (fields.getTrimmedCount() > 1
            && !leadingComments.contains(comment)
            && (names.isEmpty()
                || !CommentHeader.splitComment(dialect, comment, names.size()).equals(names)));
  }

  private boolean endsInNumbers() {
    return FirstRowEvidence.parseNumbers(fields).length == fields.getTrimmedCount() - 1;
  }

  /** Returns the exception for a value of the current row that is not {@code expected}. */
  BadRowException createFieldError(int column, String expected) {
    return new BadRowException(
        "column %d is %s, but must be %s%s"
            .formatted(
                column + 1,
                fields.quoteField(column),
                expected,
                fields.getText(column).matches("-?[\\d.]+,[\\d.,]+")
                    ? "; a number may have no decimal comma or thousands separator"
                    : ""));
  }

  /**
   * Throws an input error for the current row if {@code badRowCount}, which includes it, exceeds
   * the limit, or if the row may be the end of a truncated file.
   */
  void checkBadRowCount(long badRowCount, BadRowException cause) {
    if (lines.isAfterUnterminatedLine() && fields.getTrimmedCount() < columnCount) {
      throw createError(
          cause.getMessage() + "; the file may be truncated, since this line has no line break");
    }
    if (badRowCount > options.maxBadRowCount()) {
      throw createError(cause.describeProblem(options));
    }
    checkBadRowKeepsOrder();
    unclosedQuote.checkSkippedRow();
  }

  /** Records a {@code problem} of a value of the current row that is harmless if it is skipped. */
  void deferError(String problem) {
    ambiguity = ambiguity == null ? problem : ambiguity;
  }

  /** Throws the first error of {@link #deferError}, once the current row is known to be kept. */
  void checkNotAmbiguous() {
    if (ambiguity != null) {
      throw createError(ambiguity);
    }
  }

  /** Returns an input error for the current row. */
  StaggerException createError(String problem) {
    return lines.createError(rowPosition, problem);
  }
}
