package io.stagger.formats.text;

import io.stagger.formats.Column;
import io.stagger.formats.Delimiter;
import io.stagger.formats.IdType;
import io.stagger.formats.InputSchema;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.OpenSplit;
import io.stagger.formats.text.HeaderDetector.Verdict;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Rejects a file whose first rows can be read in more than one way. */
record LayoutChecks(
    TextLayout layout,
    OpenSplit file,
    @Nullable RowShape shape,
    ReadOptions options,
    List<Fields> rows,
    Verdict verdict) {
  /** The names of column types in SQL, ClickHouse, pandas, Arrow and R. */
  private static final Pattern TYPE_NAME =
      Pattern.compile(
          "(?i)<(chr|int|dbl|fct)>|(nullable|lowcardinality|(fixed|large_)?string|str|utf8|text|object"
              + "|n?(var)?char2?|character( varying)?|category|uuid|bool(ean)?|date(time)?\\d*|timestamp"
              + "|u?(big|small|tiny)?int(eger)?\\d*|long|float\\d*|double|real|number|numeric|decimal)"
              + "([(\\[].*[)\\]])?");

  void checkAll() {
    checkPreamble();
    checkNoTitle();
    checkStatedHeader();
    checkStatedHeaderIsNoComment();
    checkDelimiter();
    checkNoSecondHeader();
    checkNotAmbiguous();
  }

  /** {@link RowCursor} checks the other comments, but starts after those with a percent sign. */
  private void checkPreamble() {
    if (options.hasComments() != null || rows.isEmpty()) {
      return;
    }
    for (String comment : layout.listLeadingComments()) {
      Fields fields = Fields.splitText(layout.getDialect(), comment);
      // Blanks split any prose, so there only a whole row of numbers, as the data has, is evidence.
      boolean isSpaceDelimited = fields.getDelimiter() == Delimiter.SPACE;
      int minNumberCount = isSpaceDelimited ? Math.max(1, fields.getCount() - 1) : 1;
      if (comment.startsWith("%")
          && fields.getCount() == rows.getFirst().getCount()
          && Numbers.classifyColumn(layout.listDataRows(), 0) == Column.Kind.TEXT
          && FirstRowEvidence.parseNumbers(fields).length >= minNumberCount
          && (!isSpaceDelimited || hasNumbersAfterFirstColumn(fields.getCount()))) {
        throw file.createError(RowCursor.describeAmbiguousComment(fields, options));
      }
    }
  }

  /** Returns whether some data row has a number in each of its columns but the first. */
  private boolean hasNumbersAfterFirstColumn(int columnCount) {
    return layout.listDataRows().stream()
        .anyMatch(row ->
            IntStream.range(1, columnCount)
                .allMatch(column -> Numbers.classifyField(row, column).isNumeric()));
  }

  private void checkNoTitle() {
    if (options.maxBadRowCount() == 0
        && rows.size() > 2
        && rows.getFirst().getTrimmedCount() == 1
        && Numbers.classifyField(rows.getFirst(), 0) == Column.Kind.TEXT
        && layout.findUsualColumnCount(rows) > 1
        && (verdict != Verdict.HEADER || layout.createHead().columns().size() == 1)) {
      throw file.createError(
          "the first line, %s, has 1 column, unlike the rows below; remove it, or put '# ' before it"
              .formatted(rows.getFirst().quoteField(0)));
    }
  }

  private void checkNotAmbiguous() {
    if (verdict == Verdict.AMBIGUOUS) {
      Fields first = rows.getFirst();
      boolean isNumbered = first.listTexts().contains("0");
      boolean needsStringIds =
          shape != null
              && options.sideInput() == null
              && options.idType() == null
              && !first.parseInteger(0)
              && Numbers.classifyColumn(rows, 0).isNumeric();
      throw file.createError(
          ("the first row, which starts with %s, may be %s or data; pass %s if every file has a header, %s%s if none has,"
                  + " or %s with the header's names if only some have")
              .formatted(
                  first.quoteField(0),
                  isNumbered ? "the numbered header of pandas" : "a header",
                  options.formatOption("header", "true"),
                  options.formatOption("header", "false"),
                  needsStringIds ? " --ids string" : "",
                  options.formatOption("column-names", "NAMES")));
    }
  }

  private void checkStatedHeader() {
    boolean hasHeader = verdict == Verdict.HEADER;
    if (Boolean.valueOf(hasHeader).equals(options.hasHeader())
        && layout.mayHaveHeader()
        && layout
            .createDetector()
            .contradictsOption(
                hasHeader, layout.listCommentNames(rows.getFirst().getTrimmedCount()))) {
      throw file.createError(
          "the first row, which starts with %s, looks like %s, despite %s; pass %s instead, so that only a row with those names is a header"
              .formatted(
                  rows.getFirst().quoteField(0),
                  hasHeader ? "data" : "a header",
                  options.formatOption("header", Boolean.toString(hasHeader)),
                  options.formatOption("column-names", "NAMES")));
    }
  }

  /** Throws if {@code --header true} would remove a row with numbers, but may mean a comment. */
  private void checkStatedHeaderIsNoComment() {
    if (!Boolean.TRUE.equals(options.hasHeader()) || verdict != Verdict.HEADER) {
      return;
    }
    Fields first = rows.getFirst();
    // The option is the documented way to skip the numbered header of pandas.
    if (HeaderDetector.countsFromZero(FirstRowEvidence.parseNumbers(first))
        || layout.createDetector().hasKnownNames()) {
      return;
    }
    for (String comment : layout.listLeadingComments()) {
      List<String> names =
          CommentHeader.splitComment(layout.getDialect(), comment, first.getTrimmedCount());
      if (names.stream().anyMatch(name -> name.chars().anyMatch(Character::isLetter))) {
        throw file.createError(
            "%s may mean the comment %s or the first row, which starts with %s; pass %s if that row is data, or %s with its fields if it is the header"
                .formatted(
                    options.formatOption("header", "true"),
                    names.stream().limit(20).toList(),
                    first.quoteField(0),
                    options.formatOption("header", "false"),
                    options.formatOption("column-names", "NAMES")));
      }
    }
  }

  /** Any text has the form of string ids, including a list of checksums beside the parts. */
  private void checkDelimiter() {
    InputSchema schema = options.schema();
    if (schema != null
        && schema.idType() == IdType.STRING
        && shape == RowShape.EDGE
        && options.checksTextIds()
        && verdict == Verdict.DATA
        && !rows.isEmpty()
        && rows.getFirst().getTrimmedCount() > 1
        && schema.head().delimiter() != null
        && schema.head().delimiter() != layout.getDialect().delimiter()) {
      throw file.createError(
          "the file has no header, and another delimiter than %s; exclude it with a glob, or pass --ids string if it holds edges"
              .formatted(schema.head().fileName()));
    }
  }

  /** Throws if the second row has the types of the columns, or a second level of their names. */
  private void checkNoSecondHeader() {
    if (verdict == Verdict.HEADER
        && rows.size() > 1
        && options.schema() != null
        && (hasTypeNames(rows.get(1), options.schema())
            || (options.schema().head().fileName().equals(file.getName()) && hasSecondNames()))) {
      throw file.createError(
          "the second row, which starts with %s, looks like a header too; remove it, or %s if it is data"
              .formatted(
                  rows.get(1).quoteField(0),
                  shape == null || options.idType() != null
                      ? "put '# ' before the header"
                      : "pass --ids string"));
    }
  }

  /**
   * Among numbers, such a row is a bad row that may be skipped. A type name is an id if it recurs
   * below and the row is no self-loop, or with {@code --ids string}.
   */
  private boolean hasTypeNames(Fields row, InputSchema schema) {
    boolean mayBeValid = schema.idType() == IdType.STRING && shape != null && !shape.hasValue();
    List<String> types = row.listTexts().stream().filter(TYPE_NAME.asMatchPredicate()).toList();
    return (mayBeValid || options.maxBadRowCount() == 0)
        && (shape == null || options.idType() != IdType.STRING)
        && 2 * types.size() > row.getTrimmedCount()
        && (Set.copyOf(row.listTexts()).size() == 1
            || rows.stream()
                .skip(2)
                .map(Fields::listTexts)
                // A concatenated file repeats the whole row.
                .filter(texts -> !texts.equals(row.listTexts()))
                .flatMap(List::stream)
                .noneMatch(types::contains));
  }

  private boolean hasSecondNames() {
    Fields second = rows.get(1);
    if (rows.size() < 3 || second.getTrimmedCount() < 2) {
      return false;
    }
    long distinctCount = second.listTexts().stream().distinct().count();
    return shape == null
        ? distinctCount == second.getTrimmedCount() && layout.createEvidence(1).hasOnlyIntegers()
        : distinctCount == 1
            && Numbers.classifyField(second, 0) == Column.Kind.TEXT
            && options.checksTextIds()
            && layout.createEvidence(1).isIsolated();
  }
}
