package io.stagger.formats.text;

import io.stagger.formats.Column;
import io.stagger.formats.Delimiter;
import io.stagger.formats.FileHead;
import io.stagger.formats.IdType;
import io.stagger.formats.InputSchema;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.edge.RowShape;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.DoublePredicate;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the first row of a file holds column names, by comparing it with the rows below.
 * journal/input-schema.md has the reasons.
 *
 * @param shape null for points
 * @param largeSample more rows below {@code first}, which are read on demand
 */
record HeaderDetector(
    Fields first,
    List<Fields> others,
    Supplier<List<Fields>> largeSample,
    @Nullable RowShape shape,
    ReadOptions options) {
  enum Verdict {
    DATA,
    /** Data, unless another file of the input starts with the same {@code 0 1}. */
    NUMBERED_DATA,
    HEADER,
    AMBIGUOUS
  }

  private static final Pattern ID_COLUMN_NAME =
      Pattern.compile(
          "(?i)(?=.)(source|src|from|target|dst|dest|destination|to)?[ _.-]?"
              + "(node|vertex|page|url|host|domain|user)?[ _.-]?(id|name)?");
  private static final Pattern NUMBER = Pattern.compile("\\d+");
  private static final Pattern TWO_DIGITS = Pattern.compile("\\d\\D*\\d");
  private static final Pattern ADDRESS = Pattern.compile("^/|://|\\w@\\w");

  Verdict classifyRow(boolean followsComment) {
    List<String> texts = first.listTexts();
    int[] numberColumns = listColumns(column -> Numbers.classifyField(first, column).isNumeric());
    if (namesSchemaColumns(texts)
        || IntStream.range(0, texts.size()).anyMatch(this::isNamedByOption)) {
      return Verdict.HEADER;
    }
    if (numberColumns.length > 0) {
      return classifyNumbers(numberColumns, followsComment);
    }
    if (texts.stream().limit(2).allMatch(ID_COLUMN_NAME.asMatchPredicate())) {
      return listOtherTexts(others).containsAll(texts) ? Verdict.AMBIGUOUS : Verdict.HEADER;
    }
    if (shape != null && (hasFormOfIds() || recursIn(others))) {
      return Verdict.DATA;
    }
    int[] namedNumbers = listColumns(column -> isName(column) && holdsNumbers(column));
    if (shape == null || shape.hasValue()) {
      Verdict withoutNumbers =
          others.isEmpty() && texts.getLast().matches("[\\p{L}_].*")
              ? Verdict.AMBIGUOUS
              : Verdict.DATA;
      return namedNumbers.length > 0 ? Verdict.HEADER : withoutNumbers;
    }
    if (namedNumbers.length > 0 && texts.get(namedNumbers[0]).isEmpty()) {
      return Verdict.HEADER;
    }
    boolean namesIntegerIds =
        namedNumbers.length >= shape.getIdCount()
            && options.idType() != IdType.STRING
            && IntStream.of(namedNumbers)
                .noneMatch(column -> TWO_DIGITS.matcher(texts.get(column)).find());
    if (recursIn(largeSample.get())) {
      return Verdict.DATA;
    }
    return namesIntegerIds ? Verdict.HEADER : Verdict.AMBIGUOUS;
  }

  /** Also true for malformed numbers, so that the error is about them and not about their name. */
  private boolean holdsNumbers(int column) {
    Column.Kind kind = Numbers.classifyColumn(others, column);
    return kind.isNumeric() || kind == Column.Kind.OTHER;
  }

  private boolean namesSchemaColumns(List<String> texts) {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    names.addAll(texts);
    if (!options.columnNames().isEmpty() && names.containsAll(options.columnNames())) {
      return true;
    }
    InputSchema schema = options.schema();
    if (schema == null || schema.head().header() != FileHead.Header.DECLARED) {
      return false;
    }
    return schema.selection().stream()
        .allMatch(index -> names.contains(schema.head().columns().get(index).name()));
  }

  private boolean isNamedByOption(int column) {
    String text = first.getText(column);
    return (options.columns().contains(text) || text.equals(options.idColumn()))
        && !text.matches("[\\d-]*");
  }

  /** Only the first column, the index of a data frame, may have an empty name. */
  private boolean isName(int column) {
    return Numbers.classifyField(first, column) == Column.Kind.TEXT
        || (column == 0 && first.getLength(0) == 0);
  }

  /** pandas names columns 0, 1, 2 and so on, which is also a common first row. */
  private Verdict classifyNumbers(int[] columns, boolean followsComment) {
    double[] numbers = IntStream.of(columns).mapToDouble(first::parseDouble).toArray();
    for (int index = 0; index < columns.length; index++) {
      if (!first.parseInteger(columns[index])
          || (index > 0 && numbers[index] <= numbers[index - 1])) {
        return Verdict.DATA;
      }
    }
    long realColumnCount =
        IntStream.of(columns).filter(column -> isColumnOf(Column.Kind.REAL, column)).count();
    if (numbers[0] != 0 || numbers[numbers.length - 1] != numbers.length - 1) {
      // Increasing integers above floating-point columns may be names, such as years.
      return shape == null
              && columns.length > 2
              && others.size() > 2
              && realColumnCount == columns.length
          ? Verdict.AMBIGUOUS
          : Verdict.DATA;
    }
    int idCount = shape == null ? 0 : shape.getIdCount();
    if (columns.length < first.getTrimmedCount()) {
      // With two ids, ",0" may be an edge that lacks its source.
      if (columns.length >= idCount
          && listColumns(column ->
                  isName(column)
                      && (first.getLength(column) == 0
                          || Numbers.classifyColumn(others, column).isNumeric()))
                  .length
              > 0) {
        return Verdict.HEADER;
      }
      boolean isFirstId = columns.length == 1 && columns[0] == 0;
      return realColumnCount == 0
              && (isFirstId || others.isEmpty() || hasFormOfIds() || recursIn(largeSample.get()))
          ? Verdict.DATA
          : Verdict.AMBIGUOUS;
    }
    if (others.isEmpty()) {
      return Verdict.NUMBERED_DATA;
    }
    boolean hasSpaces = first.getDelimiter() == Delimiter.SPACE && columns.length > 1;
    if (idCount > 0
        && IntStream.range(0, idCount).anyMatch(column -> isColumnOf(Column.Kind.TEXT, column))) {
      return others.size() > 1 && !followsComment && !hasSpaces
          ? Verdict.HEADER
          : Verdict.AMBIGUOUS;
    }
    if (realColumnCount > 0 || columns.length > RowShape.WEIGHTED_EDGE.getColumnCount()) {
      return Verdict.AMBIGUOUS;
    }
    // pandas writes no comment. The default format has no header, and its ids continue from 0 and
    // 1.
    boolean hasDefaultShape = idCount > 0 && columns.length <= 2;
    if (followsComment) {
      return Verdict.DATA;
    }
    if (hasDefaultShape
        && (hasSpaces || first.getDelimiter() == Delimiter.TAB)
        && (continuesNumbering(others) || continuesNumbering(largeSample.get()))) {
      return hasSpaces ? Verdict.DATA : Verdict.NUMBERED_DATA;
    }
    return Verdict.AMBIGUOUS;
  }

  /** Returns whether {@code rows} repeat 0 or 1, or start with a row that has 2. */
  private boolean continuesNumbering(List<Fields> rows) {
    return hasNumber(rows.getFirst(), id -> id == 2)
        || rows.stream().anyMatch(row -> hasNumber(row, id -> id == 0 || id == 1));
  }

  private static boolean hasNumber(Fields row, DoublePredicate predicate) {
    return IntStream.range(0, row.getCount()).mapToDouble(row::parseDouble).anyMatch(predicate);
  }

  private boolean isColumnOf(Column.Kind kind, int column) {
    return !others.isEmpty()
        && others.stream().allMatch(row -> Numbers.classifyField(row, column) == kind);
  }

  /** A text that another row repeats is an id, unless it is a usual column name. */
  private boolean recursIn(List<Fields> rows) {
    return IntStream.of(listTextColumns())
        .mapToObj(first::getText)
        .filter(ID_COLUMN_NAME.asMatchPredicate().negate())
        .anyMatch(listOtherTexts(rows)::contains);
  }

  /**
   * Returns the fields of {@code rows}, without a copy of the first row, which concatenated files
   * have.
   */
  private Set<String> listOtherTexts(List<Fields> rows) {
    List<String> texts = first.listTexts();
    return rows.stream()
        .map(Fields::listTexts)
        .filter(row -> !row.equals(texts))
        .flatMap(List::stream)
        .collect(Collectors.toSet());
  }

  private boolean hasFormOfIds() {
    int[] columns = listTextColumns();
    return IntStream.of(columns).anyMatch(column -> ADDRESS.matcher(first.getText(column)).find())
        || IntStream.of(columns)
            .allMatch(column ->
                others.stream()
                    .flatMap(row -> row.listTexts().stream())
                    .anyMatch(text -> hasSameForm(first.getText(column), text)));
  }

  /**
   * Returns whether two texts are hosts of one top-level domain, or codes such as {@code Q42} and
   * hashes.
   */
  private static boolean hasSameForm(String text, String other) {
    int dot = text.lastIndexOf('.');
    if (text.equals(other) || NUMBER.matcher(other).matches()) {
      return false;
    }
    return (dot > 0 && other.endsWith(text.substring(dot)))
        || (text.contains("/") && other.contains("/"))
        || (TWO_DIGITS.matcher(text).find()
            && NUMBER.matcher(other).find()
            && (text.length() == other.length()
                || NUMBER
                    .matcher(text)
                    .replaceAll("0")
                    .equals(NUMBER.matcher(other).replaceAll("0"))));
  }

  private int[] listTextColumns() {
    return listColumns(column -> Numbers.classifyField(first, column) == Column.Kind.TEXT);
  }

  private int[] listColumns(IntPredicate predicate) {
    return IntStream.range(0, first.getTrimmedCount()).filter(predicate).toArray();
  }
}
