package io.stagger.formats.text;

import io.stagger.formats.Column;
import io.stagger.formats.Delimiter;
import io.stagger.formats.IdSigns;
import io.stagger.formats.IdSink;
import io.stagger.formats.IdType;
import io.stagger.formats.Quoting;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.StringIdRules;
import io.stagger.formats.UnmatchedIdException;
import io.stagger.formats.edge.IdSample;
import io.stagger.formats.edge.TargetList;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the ids of one column. Unless an option allows it, they must keep the spelling of the
 * file's first rows, so that two spellings, such as {@code 7} and {@code 007}, never become one id.
 */
final class TextIdColumn {
  private static final Pattern INTEGER_LIST = Pattern.compile("\\d+([,;| \\x02]+\\d+)+[,;|]?");

  private final RowCursor rows;
  private final Fields fields;
  private final int column;
  private final IdType idType;
  private final ReadOptions options;
  private final boolean acceptsIntegers;
  private final boolean acceptsFloats;

  /**
   * Whether quotes may be part of an id. RFC 4180 defines them for CSV, but nothing does for TSV.
   */
  private final boolean checksQuotes;

  /**
   * Whether the file may be a copy of a job's table, but inherits other quotes than a job writes.
   */
  private final boolean checksResultQuotes;

  private final boolean quotesAllIds;
  private final boolean isTarget;
  private final boolean isList;
  private final @Nullable StringIdRules rules;
  private final IdPadding padding;
  private final boolean expectsBlanks;

  TextIdColumn(
      RowCursor rows, int column, List<Fields> sampleRows, IdType idType, ReadOptions options) {
    this(rows, column, /* isTarget= */ false, sampleRows, idType, options);
  }

  TextIdColumn(
      RowCursor rows,
      int column,
      boolean isTarget,
      List<Fields> sampleRows,
      IdType idType,
      ReadOptions options) {
    this.isTarget = isTarget;
    isList = isTarget && options.targetSeparator() != null;
    this.rows = rows;
    this.column = column;
    this.idType = idType;
    this.options = options;
    fields = rows.getFields();
    long floatCount =
        sampleRows.stream()
            .filter(row -> Numbers.classifyField(row, column) == Column.Kind.REAL)
            .count();
    boolean hasFloats = 2 * floatCount > sampleRows.size();
    acceptsIntegers = !hasFloats || options.idType() != null;
    acceptsFloats = hasFloats || options.idType() != null;
    checksQuotes =
        options.quoting() == null
            && (fields.getDelimiter() == Delimiter.TAB || fields.getDelimiter() == Delimiter.SPACE);
    checksResultQuotes =
        options.sideInput() != null
            && options.sideInput().inheritsQuotes()
            && (options.quoting() == Quoting.NONE || options.quoting() == Quoting.BACKSLASH)
            && fields.getDelimiter() == Delimiter.TAB
            && column == 0
            && !rows.hasColumnNames();
    quotesAllIds = sampleRows.stream().allMatch(TextIdColumn::quotesAllText);
    padding = idType == IdType.STRING ? IdPadding.detect(sampleRows, column) : IdPadding.NONE;
    expectsBlanks = padding.leadingCount() + padding.trailingCount() > 0;
    if (idType == IdType.STRING && options.checksTextIds()) {
      List<String> ids = listIds(sampleRows, column);
      rules = new StringIdRules(isTarget ? IdSample.splitTargets(ids, options) : ids, options);
    } else {
      rules = null;
    }
  }

  /** Returns the fields of {@code column} in those of {@code rows} that have it. */
  static List<String> listIds(List<Fields> rows, int column) {
    return rows.stream()
        .filter(row -> row.getCount() > column)
        .map(row -> row.getText(column))
        .toList();
  }

  private static boolean quotesAllText(Fields row) {
    return IntStream.range(0, row.getCount()).anyMatch(row::isQuoted)
        && IntStream.range(0, row.getCount())
            .allMatch(field ->
                row.isQuoted(field) || Numbers.classifyField(row, field) != Column.Kind.TEXT);
  }

  boolean acceptsIntegers() {
    return acceptsIntegers;
  }

  /** Passes the id of the current row to {@code sink}. */
  void readId(int idIndex, IdSink sink) {
    if (idType == IdType.STRING) {
      checkTextId();
      appendTextId(sink);
    } else if (acceptsIntegers && fields.parseInteger(column)) {
      long id = fields.getParsedInteger();
      sink.setId(idIndex, id, IdSigns.of(id, fields.getBytes()[fields.getStart(column)] != '-'));
    } else {
      BigInteger id = parseOtherSpelling();
      sink.setId(idIndex, id.longValue(), IdSigns.of(id.longValue(), id.signum() > 0));
    }
  }

  private void appendTextId(IdSink sink) {
    int start = fields.getStart(column);
    int end = start + fields.getLength(column);
    if ((expectsBlanks || fields.hasDroppedBlanks()) && !isList && fields.mayOwnBlanks(column)) {
      if (Boolean.FALSE.equals(options.trimsIds())) {
        start -= fields.countLeadingBlanks(column);
        end += fields.countTrailingBlanks(column);
      } else if (options.trimsIds() == null && !padding.matchesField(fields, column)) {
        rows.deferError(
            "the blanks around the id %s differ from those around other ids; %s"
                .formatted(
                    fields.quoteField(column),
                    options.formatChoice("trim", "false", "blanks are part of an id", "true")));
      }
    }
    sink.appendTextId(fields.getBytes(), start, end - start);
  }

  private BigInteger parseOtherSpelling() {
    Optional<BigInteger> parsed = Numbers.parseDecimalId(fields.getText(column));
    boolean hasOtherSpelling =
        fields.hasOnlyDigits(column) ? options.idType() == null : !acceptsFloats;
    if (options.isWarmStart()
        && fields.getLength(column) > 0
        && (parsed.isEmpty() || (hasOtherSpelling && !fields.parseInteger(column)))) {
      throw new UnmatchedIdException();
    }
    BigInteger id =
        parsed.orElseThrow(
            () -> rows.createFieldError(column, describeValidInteger(fields.getText(column))));
    if (hasOtherSpelling) {
      rows.deferError(
          "column %d is %s, unlike the spelling of the first ids; pass --ids string to keep ids as given, or --ids integer to read it as %s"
              .formatted(column + 1, fields.quoteField(column), id));
    }
    return id;
  }

  private String describeValidInteger(String text) {
    if (StringIdRules.SCIENTIFIC_NOTATION.matcher(text).matches()) {
      return "an integer with all its digits (scientific notation drops some; export the ids as text)";
    }
    if (INTEGER_LIST.matcher(text).matches()) {
      return "one integer (%s, or pass --ids string if the whole field is one id)"
          .formatted(
              isTarget
                  ? "pass %s if it is a list of targets".formatted(TargetList.formatOption(text))
                  : "write one in each field");
    }
    return "an integer of 64 bits (pass --ids string for other ids)";
  }

  private void checkTextId() {
    int length = fields.getLength(column);
    boolean isQuoted = fields.isQuoted(column);
    if (length == 0) {
      throw rows.createFieldError(column, "a non-empty id");
    }
    if (rules != null) {
      byte[] bytes = fields.getBytes();
      int start = fields.getStart(column);
      String expected =
          rules.findDefect(bytes, start, length, isQuoted && !isList, fields.isAscii());
      if (expected != null) {
        throw rows.createFieldError(column, expected);
      }
      String ambiguity = rules.findAmbiguity(bytes, start, length);
      if (ambiguity != null) {
        rows.deferError(ambiguity);
      }
    }
    if (isQuoted
        && fields.hasQuotedBackslashes()
        && options.quoting() == null
        && fields.getText(column).contains("\\\\")) {
      rows.deferError(
          "the id %s has two backslashes; %s"
              .formatted(
                  fields.quoteField(column),
                  options.formatChoice(
                      "quotes", "backslash", "they stand for one, as in Spark", "double")));
    }
    if (checksResultQuotes
        && hasOtherIdInResultTable()
        && fields.getCount() == 2
        && Numbers.classifyField(fields, 1).isNumeric()) {
      rows.deferError(
          "the id %s is quoted as in the output of a job; %s"
              .formatted(
                  fields.quoteField(column),
                  options.formatChoice(
                      "quotes", "double", "a job wrote it", isQuoted ? "backslash" : "none")));
    }
    if (checksQuotes
        && isQuoted != quotesAllIds
        && (isQuoted
            ? !needsQuotes(fields.getText(column))
            : Numbers.classifyField(fields, column) == Column.Kind.TEXT)) {
      rows.deferError(
          "the id %s is %s, unlike other ids; %s"
              .formatted(
                  fields.quoteField(column),
                  isQuoted ? "in quotes" : "not in quotes",
                  options.formatChoice("quotes", "none", "quotes are part of an id", "double")));
    }
  }

  /** Returns whether a job writes the current field for another id than the one that was read. */
  private boolean hasOtherIdInResultTable() {
    if (fields.isQuoted(column)) {
      return fields.hasQuotedBackslashes()
          && !fields.getText(column).contains("\"")
          && needsQuotes(fields.getText(column));
    }
    if (fields.getLength(column) < 3 || fields.getBytes()[fields.getStart(column)] != '"') {
      return false;
    }
    String text = fields.getText(column);
    String content = text.substring(1, text.length() - 1);
    return text.endsWith("\"")
        && !content.replace("\"\"", "").contains("\"")
        && needsQuotes(content);
  }

  /** Returns whether a writer that quotes only where necessary would quote {@code id}. */
  private boolean needsQuotes(String id) {
    return id.contains("\"")
        || id.contains("\t")
        || id.indexOf(fields.getDelimiter().getCharacter()) >= 0
        || (id.contains(",") && rows.isOneColumnCsv())
        || id.startsWith("#")
        || !id.strip().equals(id);
  }
}
