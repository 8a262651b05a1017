package io.stagger.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.api.StaggerException;
import io.stagger.formats.ColumnNames;
import io.stagger.formats.Delimiter;
import io.stagger.formats.FileHead;
import io.stagger.formats.IdType;
import io.stagger.formats.InputSchema;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.OpenSplit;
import io.stagger.formats.row.RowSource;
import io.stagger.formats.row.RowValues;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lines of a source and any number of targets, as rows of an id and a list. */
final class AdjacencyListSource implements RowSource {
  private static final int SAMPLE_LINE_COUNT = 1024;
  private static final byte CTRL_Z = 0x1A;
  private static final Pattern DELIMITER = Pattern.compile("[,;| \\t\\x01]");

  private final ReadOptions options;
  private final List<@Nullable Object> sampleSources;
  private final List<@Nullable Object> sampleTargets;
  private final LglSections lglSections;
  private final FileHead head;
  private final LineBuffer lines;
  private final Fields fields;
  private final List<Delimiter> preferredDelimiters;
  private long rowPosition;

  AdjacencyListSource(OpenSplit split, ReadOptions options) {
    this.options = options;
    var sample = new TextSample(split, options, SAMPLE_LINE_COUNT);
    sample.checkFormatIsSupported(/* holdsPoints= */ false);
    Dialect dialect = selectDialect(split, sample, options);
    List<Fields> firstRows = sample.splitRows(dialect);
    boolean hasHeader = Boolean.TRUE.equals(options.hasHeader()) && !firstRows.isEmpty();
    List<Fields> rows =
        firstRows.stream().skip(hasHeader ? 1 : 0).filter(row -> row.getCount() > 0).toList();
    boolean hasTargets = hasTargets(rows);
    if (hasTargets) {
      checkSchemaDelimiter(split, dialect);
    }
    checkFirstRows(split, rows);
    lglSections = new LglSections(sample.listLeadingComments(), rows);
    sampleSources = rows.stream().<@Nullable Object>map(row -> convertId(row, 0)).toList();
    sampleTargets = rows.stream().<@Nullable Object>map(AdjacencyListSource::listTargets).toList();
    head =
        new FileHead(
            split.getName(),
            rows.isEmpty()
                ? FileHead.Evidence.NO_ROWS
                : hasTargets ? FileHead.Evidence.ROWS : FileHead.Evidence.ONE_LINE,
            FileHead.Header.DECLARED,
            List.of(
                RowValues.describeColumn("source", sampleSources),
                RowValues.describeColumn("target", sampleTargets)),
            hasTargets ? dialect.delimiter() : null,
            List.of(),
            List.of());
    lines =
        new LineBuffer(
            split,
            hasHeader ? sample.getFirstLineEnd() : sample.getTextStart(),
            split.getStart(),
            split.getEnd());
    fields = new Fields(dialect);
    preferredDelimiters = listPreferredDelimiters(dialect.delimiter());
  }

  /** A line without targets may have any delimiter in its id, so it must not outvote the others. */
  private static Dialect selectDialect(OpenSplit split, TextSample sample, ReadOptions options) {
    Dialect detected = sample.detectDialect(2);
    if (options.delimiter() != null
        || sample.splitRows(detected).stream()
            .allMatch(
                row -> IntStream.range(0, row.getTrimmedCount()).allMatch(row::parseInteger))) {
      return detected;
    }
    return listPreferredDelimiters(detected.delimiter()).stream()
        .map(delimiter -> new Dialect(delimiter, detected.quoting(), false))
        .filter(dialect -> mayDelimitRows(split, dialect.delimiter(), sample.splitRows(dialect)))
        .findFirst()
        .orElse(detected);
  }

  private static List<Delimiter> listPreferredDelimiters(Delimiter detected) {
    return Stream.of(Delimiter.values()).takeWhile(delimiter -> delimiter != detected).toList();
  }

  /**
   * An id may have punctuation, so that must split most lines, unless the file's name states it.
   */
  private static boolean mayDelimitRows(OpenSplit split, Delimiter delimiter, List<Fields> rows) {
    if (delimiter == Delimiter.TAB) {
      return hasTargets(rows);
    }
    long splitCount =
        rows.stream()
            .filter(row -> row.getTrimmedCount() > 1 && !TextSample.hasUrlAndSpace(row))
            .count();
    boolean isStated = delimiter == Delimiter.COMMA && split.getContentName().endsWith(".csv");
    return splitCount > (isStated ? 0 : rows.size() / 2);
  }

  private static boolean hasTargets(List<Fields> rows) {
    return rows.stream().anyMatch(row -> row.getTrimmedCount() > 1);
  }

  /** A file of only such lines would become edges between the words of each id. */
  private void checkSchemaDelimiter(OpenSplit split, Dialect dialect) {
    InputSchema schema = options.schema();
    if (schema != null
        && schema.idType() == IdType.STRING
        && schema.head().delimiter() != null
        && schema.head().delimiter() != dialect.delimiter()) {
      throw split.createError(
          "the file has another delimiter than %s; use one delimiter, and pass %s if an id contains another"
              .formatted(schema.head().fileName(), options.formatOption("delimiter", "NAME")));
    }
  }

  /** Rejects the rows that would become string ids of their own. */
  private void checkFirstRows(OpenSplit split, List<Fields> rows) {
    if (rows.isEmpty() || !options.checksTextIds()) {
      return;
    }
    Fields first = rows.getFirst();
    if (rows.stream().allMatch(row -> row.getText(0).endsWith(":"))) {
      throw split.createError(
          "the sources end in ':', as in %s; remove it, or pass --ids string if it is part of the id"
              .formatted(first.quoteField(0)));
    }
    boolean precedesIntegers =
        rows.size() > 1
            && !first.parseInteger(0)
            && rows.stream().skip(1).allMatch(row -> row.parseInteger(0));
    if (options.hasHeader() == null
        && (precedesIntegers
            || ColumnNames.SOURCE.matchesName(first.getText(0))
            || ColumnNames.KEY.matchesName(first.getText(0)))) {
      throw split.createError(
          "the first row, which starts with %s, may be a header or data; %s"
              .formatted(
                  first.quoteField(0),
                  options.formatChoice("header", "true", "it is a header", "false")));
    }
  }

  private static Object convertId(Fields row, int field) {
    return row.parseInteger(field)
        ? RowValues.convertInteger(
            row.getParsedInteger(), row.getBytes()[row.getStart(field)] != '-')
        : Arrays.copyOfRange(
            row.getBytes(), row.getStart(field), row.getStart(field) + row.getLength(field));
  }

  private static List<Object> listTargets(Fields row) {
    return IntStream.range(1, row.getCount())
        .filter(field -> row.getLength(field) > 0)
        .mapToObj(field -> convertId(row, field))
        .toList();
  }

  @Override
  public FileHead getHead() {
    return head;
  }

  @Override
  public List<@Nullable Object> sampleColumn(int column) {
    return column == 0 ? sampleSources : sampleTargets;
  }

  @Override
  public boolean declaresSources() {
    return true;
  }

  @Override
  public void selectColumns(List<Integer> columns) {
    lines.declareSequentialRange();
  }

  @Override
  public boolean readRow() {
    while (lines.hasLine()) {
      rowPosition = lines.getFilePosition();
      int start = lines.getPosition();
      boolean isComment = RowCursor.isComment(fields, lines, options);
      String comment =
          isComment
              ? new String(lines.getBytes(), start, lines.findNextLine(start) - start, UTF_8)
              : "";
      int next = fields.splitLine(lines.getBytes(), start);
      lines.setPosition(next < 0 ? lines.findNextLine(start) : next);
      if (isComment) {
        checkComment(comment.strip());
      } else if (next < 0 || (options.quoting() == null && fields.hasQuotedBackslashes())) {
        // The field may span lines, so this is no bad row that could be skipped.
        throw createRowError(
            "a quoted field must end with '\"' before a delimiter or the line's end, and needs an option if it has escapes; pass %s, %s or %s"
                .formatted(
                    options.formatOption("quotes", "double"),
                    options.formatOption("quotes", "backslash"),
                    options.formatOption("quotes", "none")));
      } else if (fields.getCount() > 0) {
        if (head.isEmpty()) {
          throw createRowError("the rows above are malformed, so the delimiter is unknown");
        }
        checkLoneSource();
        checkNoPreferredDelimiter();
        return true;
      }
    }
    return false;
  }

  /** A line with another delimiter would pass as one id without targets. */
  private void checkLoneSource() {
    if (fields.getLength(0) == 1 && fields.getBytes()[fields.getStart(0)] == CTRL_Z) {
      throw createRowError("the line is Ctrl-Z, with which DOS ends a file; remove it");
    }
    if (fields.getTrimmedCount() == 1
        && !fields.isQuoted(0)
        && options.delimiter() == null
        && DELIMITER.matcher(fields.getText(0)).find()) {
      throw createRowError(
          "the line %s may have another delimiter than the first lines; use one delimiter, and pass %s if an id contains another"
              .formatted(fields.quoteField(0), options.formatOption("delimiter", "NAME")));
    }
  }

  /**
   * Lines without targets may have decided the delimiter, and then the real one is in an id. A row
   * of only URLs is no such line.
   */
  private void checkNoPreferredDelimiter() {
    InputSchema schema = options.schema();
    if (options.delimiter() != null || schema == null || schema.idType() != IdType.STRING) {
      return;
    }
    for (int field = 0; field < fields.getCount(); field++) {
      Delimiter preferred = fields.isQuoted(field) ? null : findPreferredDelimiter(field);
      if (preferred == null) {
        continue;
      }
      if (fields.listTexts().stream().allMatch(id -> id.isEmpty() || id.contains("://"))) {
        return;
      }
      throw createRowError(
          "the id %s has another delimiter, with which the lines without it are single ids; pass %s if it is the file's delimiter, or else %s"
              .formatted(
                  fields.quoteField(field),
                  formatDelimiterOption(preferred),
                  formatDelimiterOption(fields.getDelimiter())));
    }
  }

  /** Returns a delimiter in {@code field} that detection prefers to the file's, if there is one. */
  private @Nullable Delimiter findPreferredDelimiter(int field) {
    byte[] bytes = fields.getBytes();
    int end = fields.getStart(field) + fields.getLength(field);
    for (Delimiter delimiter : preferredDelimiters) {
      for (int index = fields.getStart(field); index < end; index++) {
        if (bytes[index] == delimiter.getCharacter()) {
          return delimiter;
        }
      }
    }
    return null;
  }

  private String formatDelimiterOption(Delimiter delimiter) {
    return options.formatOption(
        "delimiter", delimiter.name().toLowerCase(Locale.ROOT).replace('_', '-'));
  }

  private void checkComment(String comment) {
    Optional<String> problem = lglSections.describeSection(comment, lines, options);
    if (problem.isPresent()) {
      throw createRowError(problem.get());
    }
    InputSchema schema = options.schema();
    boolean hasStringIds = schema != null && schema.idType() == IdType.STRING;
    if (options.hasComments() == null
        && fields.getCount() > 0
        && (RowCursor.SPREADSHEET_ERROR.matcher(fields.getText(0)).lookingAt()
            || (hasStringIds && fields.getText(0).matches("#+[^\\s#].*")))) {
      throw createRowError(RowCursor.describeAmbiguousComment(fields, options));
    }
  }

  @Override
  public Object getValue(int column) {
    return column == 0 ? convertId(fields, 0) : listTargets(fields);
  }

  @Override
  public StaggerException createRowError(String problem) {
    return lines.createError(rowPosition, problem);
  }
}
