package io.stagger.formats.text;

import io.stagger.formats.Column;
import io.stagger.formats.ColumnNames;
import io.stagger.formats.Delimiter;
import io.stagger.formats.FileHead;
import io.stagger.formats.IdType;
import io.stagger.formats.InputSchema;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.edge.RowShape;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the first row of a file holds column names. journal/first-row-evidence.md has the
 * reasons.
 *
 * @param shape null for points
 */
record HeaderDetector(
    String fileName,
    Fields first,
    List<Fields> others,
    FirstRowEvidence evidence,
    @Nullable RowShape shape,
    ReadOptions options) {
  enum Verdict {
    DATA,
    HEADER,
    AMBIGUOUS
  }

  private static final Pattern ADDRESS = Pattern.compile("^/|://|\\w@\\w");

  Verdict classifyRow(boolean followsComment) {
    if (hasKnownNames()) {
      return Verdict.HEADER;
    }
    double[] numbers = FirstRowEvidence.parseNumbers(first);
    if (isSchemaFile() && shape != null && shape.getIdCount() == 2 && evidence.hasGraphSize()) {
      return Verdict.AMBIGUOUS;
    }
    if (hasAddress() || Arrays.stream(numbers).distinct().count() < numbers.length) {
      return Verdict.DATA;
    }
    boolean followsUnnamedIndex = shape == null && first.getLength(0) == 0;
    // A data frame keeps its numbers as names if its columns are reordered, as in 0,1,10,11,2.
    if (followsUnnamedIndex || (shape == null && numbers.length > 3)) {
      Arrays.sort(numbers);
    }
    boolean hasOnlyIntegers = listColumns(first::parseInteger).length == numbers.length;
    boolean isNumbering = hasOnlyIntegers && countsFromZero(numbers);
    if (!isNumbering) {
      return !followsComment && ((followsUnnamedIndex && hasOnlyIntegers) || mayHaveLabels())
          ? Verdict.AMBIGUOUS
          : Verdict.DATA;
    }
    Verdict verdict = numbers.length == 0 ? classifyWords() : classifyNumbering(followsComment);
    return verdict == Verdict.DATA && !followsComment && repeatsSchemaRow()
        ? Verdict.AMBIGUOUS
        : verdict;
  }

  /** Returns whether {@code numbers} are 0, 1, 2 and so on, or empty. */
  static boolean countsFromZero(double[] numbers) {
    return IntStream.range(0, numbers.length).allMatch(index -> numbers[index] == index);
  }

  /**
   * Returns whether the row contradicts {@code --header}. The user may have stated that option for
   * the schema's file, without knowing that another file differs, or for a header that is a
   * comment.
   */
  boolean contradictsOption(boolean hasHeader, List<String> commentNames) {
    boolean hasData = hasAddress() || FirstRowEvidence.parseNumbers(first).length > 0;
    if (hasHeader && !commentNames.isEmpty() && areUsualNames(commentNames)) {
      return !hasUsualNames() && classifyRow(/* followsComment= */ true) != Verdict.HEADER;
    }
    if (hasHeader) {
      return isLaterFile()
          && !hasKnownNames()
          && !evidence.hasYears()
          && (hasData || evidence.hasFormOfIds() || evidence.hasRecurringWords());
    }
    if (hasData || shape == null) {
      return false;
    }
    if (!options.columnNames().isEmpty()) {
      return hasKnownNames();
    }
    return hasUsualNames()
        ? !evidence.hasRecurringWords()
        : isLaterFile() && !evidence.hasFormOfIds() && evidence.isIsolated();
  }

  private Verdict classifyWords() {
    if (hasUsualNames()) {
      return holdsNumbers(0) || !evidence.hasOnlyRecurringWords()
          ? Verdict.HEADER
          : Verdict.AMBIGUOUS;
    }
    int[] namedNumbers = listColumns(column -> isName(column) && holdsNumbers(column));
    if (shape != null && evidence.hasFormOfIds()) {
      return isSchemaFile() && evidence.isIsolated() ? Verdict.AMBIGUOUS : Verdict.DATA;
    }
    // The schema's file has shown how the input was written, so less evidence suffices.
    if (shape != null && isLaterFile() && evidence.hasRecurringField()) {
      return Verdict.DATA;
    }
    if (shape != null && evidence.hasRecurringWords()) {
      return evidence.hasRarestIds() ? Verdict.AMBIGUOUS : Verdict.DATA;
    }
    if (shape == null || shape.hasValue()) {
      Verdict withoutNumbers =
          others.isEmpty() && first.listTexts().getLast().matches("[\\p{L}_].*")
              ? Verdict.AMBIGUOUS
              : Verdict.DATA;
      return namedNumbers.length > 0 ? Verdict.HEADER : withoutNumbers;
    }
    if (namedNumbers.length > 0 && first.getLength(namedNumbers[0]) == 0) {
      return Verdict.HEADER;
    }
    boolean namesIntegerIds =
        namedNumbers.length >= shape.getIdCount()
            && options.idType() != IdType.STRING
            && IntStream.of(namedNumbers)
                .mapToObj(first::getText)
                .noneMatch(FirstRowEvidence::isCode);
    return namesIntegerIds ? Verdict.HEADER : Verdict.AMBIGUOUS;
  }

  /**
   * Returns whether a row with numbers stands out from the others. Only the schema's file is
   * tested, since some first row among hundreds of files stands out by chance.
   */
  private boolean mayHaveLabels() {
    boolean holdsEdges = shape != null && shape.getIdCount() == 2;
    if (!isSchemaFile()) {
      return holdsEdges && repeatsSchemaRow() && !evidence.recursInNextRows();
    }
    return evidence.hasYears()
        || (shape == null && evidence.hasLabelsOfCoordinates())
        || (holdsEdges && (hasUsualNames() || hasNumberAboveWords() || evidence.hasLabelsOfIds()));
  }

  private boolean hasNumberAboveWords() {
    return IntStream.range(0, Math.min(2, first.getCount()))
            .anyMatch(column -> first.parseInteger(column) && isColumnOf(Column.Kind.TEXT, column))
        && !evidence.recursInNextRows();
  }

  /** pandas names columns 0, 1, 2 and so on, which is also a common first row. */
  private Verdict classifyNumbering(boolean followsComment) {
    int[] columns = listColumns(first::parseInteger);
    boolean namesReals =
        IntStream.of(columns).anyMatch(column -> isColumnOf(Column.Kind.REAL, column));
    int idCount = shape == null ? 0 : shape.getIdCount();
    if (columns.length < first.getTrimmedCount()) {
      IntPredicate namesIndex =
          column -> isName(column) && (first.getLength(column) == 0 || holdsNumbers(column));
      // With two ids, ",0" may be an edge that lacks its source.
      if (columns.length >= idCount && listColumns(namesIndex).length > 0) {
        return Verdict.HEADER;
      }
      boolean isFirstId = columns.length == 1 && columns[0] == 0 && !hasNumberAboveWords();
      return !namesReals
              && (isFirstId
                  || others.isEmpty()
                  || evidence.hasFormOfIds()
                  || evidence.hasRecurringWords())
          ? Verdict.DATA
          : Verdict.AMBIGUOUS;
    }
    if (others.isEmpty()) {
      return Verdict.DATA;
    }
    boolean hasSpaces = first.getDelimiter() == Delimiter.SPACE && columns.length > 1;
    if (IntStream.range(0, idCount).anyMatch(column -> isColumnOf(Column.Kind.TEXT, column))) {
      return others.size() > 1 && !followsComment && !hasSpaces
          ? Verdict.HEADER
          : Verdict.AMBIGUOUS;
    }
    if (namesReals || columns.length > RowShape.WEIGHTED_EDGE.getColumnCount()) {
      return Verdict.AMBIGUOUS;
    }
    // pandas writes no comment, and the default format has no header.
    boolean hasDefaultFormat =
        idCount > 0 && columns.length <= 2 && (hasSpaces || first.getDelimiter() == Delimiter.TAB);
    boolean isContinued =
        shape == RowShape.VERTEX_VALUE
            ? others.getFirst().getCount() > 0 && others.getFirst().getText(0).matches("[12]")
            : evidence.continuesNumbering();
    return followsComment || (hasDefaultFormat && isContinued) ? Verdict.DATA : Verdict.AMBIGUOUS;
  }

  private boolean isSchemaFile() {
    return options.schema() != null && options.schema().head().fileName().equals(fileName);
  }

  private boolean isLaterFile() {
    return options.schema() != null && !isSchemaFile();
  }

  /** Files with the same first row and different second rows probably share a header. */
  private boolean repeatsSchemaRow() {
    if (options.schema() == null || isSchemaFile()) {
      return false;
    }
    List<Long> hashes = options.schema().head().rowHashes();
    return hashes.size() == 2
        && hashes.getFirst() == first.computeHash()
        && (others.isEmpty() || hashes.getLast() != others.getFirst().computeHash());
  }

  /** Returns whether the row has names from an option or from the schema. */
  boolean hasKnownNames() {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    names.addAll(first.listTexts());
    InputSchema schema = options.schema();
    return first.listTexts().stream().anyMatch(text -> isNamedByOption(text, options))
        || (!options.columnNames().isEmpty() && names.containsAll(options.columnNames()))
        || (schema != null
            && schema.head().hasNames()
            && !(isSchemaFile() && schema.head().header() != FileHead.Header.DECLARED)
            && schema.selection().stream()
                .allMatch(index -> names.contains(schema.head().columns().get(index).name())));
  }

  static boolean isNamedByOption(String text, ReadOptions options) {
    return (options.columns().contains(text) || text.equals(options.idColumn()))
        && !text.matches("[\\d-]*");
  }

  private boolean hasUsualNames() {
    return areUsualNames(first.listTexts());
  }

  private static boolean areUsualNames(List<String> names) {
    return names.stream().limit(2).allMatch(ColumnNames.USUAL::matchesName);
  }

  private boolean hasAddress() {
    return first.listTexts().stream().anyMatch(ADDRESS.asPredicate());
  }

  /** Also true for malformed numbers, so that the error is about them and not about their name. */
  private boolean holdsNumbers(int column) {
    Column.Kind kind = Numbers.classifyColumn(others, column);
    return kind.isNumeric() || kind == Column.Kind.OTHER;
  }

  /** Only the first column, the index of a data frame, may have an empty name. */
  private boolean isName(int column) {
    return Numbers.classifyField(first, column) == Column.Kind.TEXT
        || (column == 0 && first.getLength(0) == 0);
  }

  private boolean isColumnOf(Column.Kind kind, int column) {
    return !others.isEmpty()
        && others.stream().allMatch(row -> Numbers.classifyField(row, column) == kind);
  }

  private int[] listColumns(IntPredicate predicate) {
    return IntStream.range(0, first.getTrimmedCount()).filter(predicate).toArray();
  }
}
