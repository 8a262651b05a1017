package io.stagger.formats.text;

import io.stagger.formats.Column;
import io.stagger.formats.FileHead;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.edge.TargetList;
import io.stagger.formats.file.OpenSplit;
import io.stagger.formats.text.HeaderDetector.Verdict;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The structure of a delimited file. Every split derives the same one from the file's first lines.
 */
final class TextLayout {
  /** Resolves an ambiguous first row in one file, where {@code --header} applies to all. */
  private static final String NO_HEADER_COMMENT = "# no header";

  private static final int SAMPLE_LINE_COUNT = 32;
  private static final int MIN_INTEGER_COLUMN_ROW_COUNT = 4;

  private final OpenSplit file;
  private final @Nullable RowShape shape;
  private final ReadOptions options;
  private final TextSample sample;
  private final Dialect dialect;
  private final List<Fields> rows;
  private final Verdict verdict;
  private final List<Fields> dataRows;

  /** Detects each setting that is null in {@code options}. {@code shape} is null for points. */
  TextLayout(OpenSplit file, @Nullable RowShape shape, ReadOptions options) {
    this.file = file;
    this.shape = shape;
    this.options = options;
    sample = new TextSample(file, options, SAMPLE_LINE_COUNT);
    sample.checkBanner(shape != null && shape.getIdCount() == 2);
    if (options.schema() == null) {
      sample.checkFormatIsSupported(shape == null);
    }
    dialect = sample.detectDialect(shape == null ? 2 : shape.getColumnCount());
    rows = sample.splitRows(dialect);
    verdict = classifyFirstRow();
    dataRows = options.maxBadRowCount() == 0 ? omitHeader(rows) : sampleCompleteRows();
  }

  boolean mayHaveHeader() {
    return !rows.isEmpty()
        && rows.getFirst().getCount() > 0
        && !sample.listLeadingComments().contains(NO_HEADER_COMMENT);
  }

  HeaderDetector createDetector() {
    return new HeaderDetector(
        file.getName(),
        rows.getFirst(),
        rows.subList(1, rows.size()),
        createEvidence(0),
        shape,
        options);
  }

  FirstRowEvidence createEvidence(int rowIndex) {
    return new FirstRowEvidence(
        rows.get(rowIndex),
        rows.subList(rowIndex + 1, rows.size()),
        () ->
            new TextSample(file, options, Integer.MAX_VALUE)
                .splitRows(dialect).stream().skip(rowIndex + 1L).toList());
  }

  private Verdict classifyFirstRow() {
    if (!mayHaveHeader()) {
      return Verdict.DATA;
    }
    if (options.hasHeader() != null || dialect.hasBrackets()) {
      return Boolean.TRUE.equals(options.hasHeader()) && !followsCommentHeader(rows.getFirst())
          ? Verdict.HEADER
          : Verdict.DATA;
    }
    if (shape == null && rows.size() > 2 && startsWithCounts(findUsualColumnCount(rows))) {
      return Verdict.AMBIGUOUS;
    }
    Verdict detected =
        sample.isFirstLineUnderlined()
            ? Verdict.HEADER
            : createDetector().classifyRow(!sample.listLeadingComments().isEmpty());
    if (detected == Verdict.AMBIGUOUS && hasSiblingWithoutHeader()) {
      return Verdict.DATA;
    }
    return detected == Verdict.HEADER || options.columnNames().isEmpty() ? detected : Verdict.DATA;
  }

  private boolean hasSiblingWithoutHeader() {
    return options.schema() != null
        && SparkCsvParts.disprovesHeader(
            options.schema().head(), file.getName(), rows.getFirst().computeHash());
  }

  /**
   * Returns whether another part of the same write may show that the first row is data. Only {@code
   * 0,1,...} qualifies: an ambiguous row of words gets weaker checks outside the schema's file.
   */
  private boolean needsSibling() {
    return verdict == Verdict.AMBIGUOUS
        && SparkCsvParts.isPart(file.getName())
        && rows.getFirst().listTexts().equals(listNumberedNames(rows.getFirst().getCount()));
  }

  private static List<String> listNumberedNames(int columnCount) {
    return IntStream.range(0, columnCount).mapToObj(Integer::toString).toList();
  }

  /** A stated header is the comment above {@code row} if that row has a number. */
  private boolean followsCommentHeader(Fields row) {
    return !listCommentNames(row.getTrimmedCount()).isEmpty()
        && IntStream.range(0, row.getCount())
            .anyMatch(field -> Numbers.classifyField(row, field).isNumeric());
  }

  /** Throws if the first rows can be read in more than one way. */
  void checkFirstRows() {
    new LayoutChecks(this, file, shape, options, rows, verdict).checkAll();
  }

  /** Returns the advice for edges whose first rows differ in length, or else an empty string. */
  String formatAdjacencyAdvice() {
    return shape == RowShape.EDGE
            && options.columns().isEmpty()
            && dataRows.stream().map(Fields::getTrimmedCount).distinct().count() > 1
        ? "; pass --adjacency-list if each line is a source and its targets"
        : "";
  }

  /** Returns null for points. */
  @Nullable RowShape getShape() {
    return shape;
  }

  Dialect getDialect() {
    return dialect;
  }

  List<String> listLeadingComments() {
    return sample.listLeadingComments();
  }

  /** Returns the file position after the byte order mark and the header. */
  long getDataStart() {
    return verdict == Verdict.HEADER ? sample.getFirstLineEnd() : sample.getTextStart();
  }

  /** Returns the first well-formed rows after the header. */
  List<Fields> listDataRows() {
    return dataRows;
  }

  private List<Fields> omitHeader(List<Fields> lines) {
    return lines.stream()
        .skip(verdict == Verdict.HEADER ? 1 : 0)
        .filter(row -> row.getCount() > 0)
        .toList();
  }

  /**
   * Returns the first rows that have the usual columns of a large sample, so that rows which {@code
   * --max-bad-rows} skips decide neither the number of columns nor their types.
   */
  private List<Fields> sampleCompleteRows() {
    List<Fields> candidates =
        omitHeader(new TextSample(file, options, Integer.MAX_VALUE).splitRows(dialect));
    if (candidates.isEmpty()) {
      return candidates;
    }
    int columnCount = findUsualColumnCount(candidates);
    List<Fields> usualRows =
        candidates.stream().filter(row -> row.getTrimmedCount() == columnCount).toList();
    List<Fields> completeRows =
        usualRows.stream()
            .filter(row ->
                IntStream.range(0, columnCount)
                    .noneMatch(field -> Numbers.classifyField(row, field) == Column.Kind.EMPTY))
            .limit(SAMPLE_LINE_COUNT)
            .toList();
    return Stream.of(completeRows, usualRows, candidates)
        .filter(
            list -> 2 * list.size() >= Math.min(SAMPLE_LINE_COUNT, Math.max(1, usualRows.size())))
        .findFirst()
        .orElseThrow()
        .stream()
        .limit(SAMPLE_LINE_COUNT)
        .toList();
  }

  /**
   * Returns the usual number of fields, including empty ones at the end, which later rows may fill
   * if {@code --columns} selects others. Returns 0 without that option.
   */
  int findMaxFieldCount() {
    return options.columns().isEmpty() || dataRows.isEmpty()
        ? 0
        : dataRows.stream().mapToInt(Fields::getCount).sorted().toArray()[dataRows.size() / 2];
  }

  FileHead createHead() {
    int columnCount = dataRows.isEmpty() ? 0 : findUsualColumnCount(dataRows);
    boolean hasStatedNames = !options.columnNames().isEmpty();
    CommentHeader commentHeader = createCommentHeader(columnCount);
    List<String> commentNames = commentHeader.listNames();
    List<String> defaultNames =
        commentNames.containsAll(options.columnNames()) ? commentNames : options.columnNames();
    boolean hasHeaderNames = verdict == Verdict.HEADER && !startsWithCounts(columnCount);
    if (hasHeaderNames) {
      new CommentHeader(sample.listCommentsAroundFirstLine(), dialect, columnCount, options)
          .checkHeaderHidesNoOrder(file, shape, rows.getFirst().listTexts());
    } else {
      commentHeader.checkOrderIsCertain(file, shape);
    }
    List<String> names = hasHeaderNames ? listHeaderNames(dataRows, columnCount) : defaultNames;
    List<Column> columns = new ArrayList<>();
    for (int index = 0; index < (names.isEmpty() ? columnCount : names.size()); index++) {
      columns.add(describeColumn(dataRows, index, names));
    }
    FileHead.Header commentKind =
        commentHeader.hasUnknownLabel() ? FileHead.Header.NOTE : FileHead.Header.COMMENT;
    FileHead.Header header = names.isEmpty() ? FileHead.Header.NONE : commentKind;
    FileHead.Evidence evidence =
        rows.size() == 1 || needsSibling() ? FileHead.Evidence.ONE_LINE : FileHead.Evidence.ROWS;
    return new FileHead(
        file.getName(),
        dataRows.isEmpty() ? FileHead.Evidence.NO_ROWS : evidence,
        hasHeaderNames || hasStatedNames ? FileHead.Header.DECLARED : header,
        columns,
        dialect.delimiter(),
        rows.stream().limit(2).map(Fields::computeHash).toList(),
        sample.listDeclaredSize());
  }

  /** Returns the number of edges or points that the file declares, or 0. */
  long findDeclaredRowCount() {
    if (shape != null) {
      return shape.getIdCount() == 2 ? sample.findDeclaredEdgeCount() : 0;
    }
    int columnCount = dataRows.isEmpty() ? 0 : findUsualColumnCount(dataRows);
    return verdict == Verdict.HEADER
            && startsWithCounts(columnCount)
            && rows.getFirst().parseDouble(1) == columnCount - 1
        ? (long) rows.getFirst().parseDouble(0)
        : 0;
  }

  /** Returns whether the first row has counts in place of names, as in a word2vec file. */
  private boolean startsWithCounts(int columnCount) {
    Fields first = rows.getFirst();
    return columnCount > 2
        && first.getTrimmedCount() == 2
        && IntStream.range(0, 2)
            .allMatch(field ->
                !first.isQuoted(field)
                    && first.parseInteger(field)
                    && first.getParsedInteger() > 1);
  }

  /**
   * Returns the median, so that a bad first row is reported as such. A tie goes to the first row.
   */
  int findUsualColumnCount(List<Fields> dataRows) {
    int[] counts = dataRows.stream().mapToInt(Fields::getTrimmedCount).sorted().toArray();
    int preferredCount =
        shape == null ? dataRows.getFirst().getTrimmedCount() : shape.getColumnCount();
    return Math.clamp(preferredCount, counts[(counts.length - 1) / 2], counts[counts.length / 2]);
  }

  /** R's write.table has no header field for its row names, which are quoted or count the rows. */
  private List<String> listHeaderNames(List<Fields> dataRows, int columnCount) {
    List<String> names = new ArrayList<>(rows.getFirst().listTexts());
    if (columnCount == names.size() + 1
        && IntStream.range(0, dataRows.size())
            .allMatch(row ->
                dataRows.get(row).isQuoted(0)
                    || dataRows.get(row).parseDouble(0)
                        == row + Math.min(1, dataRows.getFirst().parseDouble(0)))) {
      names.addFirst("");
    }
    return names;
  }

  /** Returns the names of a commented header, or an empty list. */
  List<String> listCommentNames(int columnCount) {
    return createCommentHeader(columnCount).listNames();
  }

  private CommentHeader createCommentHeader(int columnCount) {
    List<String> comments = sample.listLeadingComments();
    boolean hasNoHeader =
        comments.contains(NO_HEADER_COMMENT) || Boolean.FALSE.equals(options.hasHeader());
    return new CommentHeader(hasNoHeader ? List.of() : comments, dialect, columnCount, options);
  }

  private Column describeColumn(List<Fields> dataRows, int index, List<String> names) {
    String name = names.isEmpty() ? "" : names.get(index);
    // The names of all columns decide later which one has the targets.
    Column.Kind kind =
        shape != null && TargetList.of(shape, options) != null
            ? TargetList.classifyTargets(TextIdColumn.listIds(dataRows, index), options)
            : Numbers.classifyColumn(dataRows, index);
    boolean isRowIndex =
        names.size() > 1 && ((index == 0 && name.isEmpty()) || name.startsWith("Unnamed: 0"));
    Column.Role role = isRowIndex ? Column.Role.ROW_INDEX : Column.Role.DATA;
    if (shape == null && !kind.isNumeric() && VectorField.findLength(dataRows, index) > 0) {
      return Column.of(name, Column.Kind.VECTOR, role);
    }
    if (shape != null && kind == Column.Kind.DIGITS) {
      return Column.ofPaddedIds(name, kind, role, Numbers.findPaddedLength(dataRows, index));
    }
    if (!kind.isNumeric()
        || (shape != null && dataRows.getFirst().getCount() <= shape.getColumnCount())) {
      boolean isSpacer = kind == Column.Kind.EMPTY && name.isEmpty() && !names.isEmpty();
      return Column.of(name, kind, isSpacer ? Column.Role.OPTIONAL : role);
    }
    double[] values = new double[dataRows.size()];
    Arrays.setAll(
        values,
        row ->
            index < dataRows.get(row).getCount()
                ? dataRows.get(row).parseDouble(index)
                : Double.NaN);
    boolean mayCountRows =
        dataRows.getFirst().getCount() > 2 && (index == 0 || (shape == null && !names.isEmpty()));
    if (mayCountRows && !isRowIndex && Column.countsRows(values)) {
      role = Column.Role.KEY;
    }
    if (shape != null) {
      return Column.of(name, kind, role);
    }
    // NumPy's savetxt writes a column of ids or labels in the notation of the coordinates.
    if (verdict != Verdict.HEADER
        && values.length >= SAMPLE_LINE_COUNT / 2
        && Arrays.stream(values).allMatch(value -> value == Math.rint(value))
        && Arrays.stream(values).distinct().count() > 1) {
      kind = Column.Kind.INTEGER;
    }
    boolean isUncertain =
        kind == Column.Kind.INTEGER && values.length < MIN_INTEGER_COLUMN_ROW_COUNT;
    return Column.of(name, isUncertain ? Column.Kind.NUMBER : kind, role, values);
  }
}
