package io.stagger.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import io.stagger.api.StaggerException;
import io.stagger.formats.BadRowException;
import io.stagger.formats.ColumnSelection;
import io.stagger.formats.FileHead;
import io.stagger.formats.InputSchema;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.OpenSplit;
import io.stagger.formats.row.RowSource;
import io.stagger.formats.row.RowValues;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of JSON Lines. The columns are the keys of the file's first rows. */
final class JsonLinesSource implements RowSource {
  private static final int MAX_SAMPLE_ROW_COUNT = 1024;
  private static final int MAX_SAMPLE_BYTES = 128 * 1024;

  /** Every split of an uploaded file can read its first block, which is larger than this. */
  private static final int MAX_SEARCH_BYTES = 4 << 20;

  /** Python writes {@code NaN}, which is harmless in a column that is not selected. */
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
          .build();

  private final List<Map<String, @Nullable Object>> sampleRows = new ArrayList<>();
  private final OpenSplit split;
  private List<String> names;
  private FileHead head;
  private LineBuffer lines;
  private @Nullable Set<String> selectedNames;

  /** The names that only the schema has supplied. */
  private List<String> omittedNames = List.of();

  private Map<String, @Nullable Object> row = Map.of();
  private long rowPosition;

  JsonLinesSource(OpenSplit split) {
    this.split = split;
    lines = new LineBuffer(split, 0, 0, MAX_SAMPLE_BYTES);
    StaggerException firstError = null;
    while (sampleRows.size() < MAX_SAMPLE_ROW_COUNT && lines.hasLine()) {
      try {
        if (readRow()) {
          sampleRows.add(row);
        }
      } catch (BadRowException e) {
        firstError =
            firstError == null ? createRowError(String.valueOf(e.getMessage())) : firstError;
      }
    }
    names = mergeKeys(sampleRows);
    if (names.isEmpty()) {
      throw firstError == null
          ? split.createError("the first JSON objects have no keys")
          : firstError;
    }
    head = createHead(FileHead.Evidence.ROWS);
    lines = new LineBuffer(split, 0, split.getStart(), split.getEnd());
  }

  private FileHead createHead(FileHead.Evidence evidence) {
    return new FileHead(
        split.getName(),
        evidence,
        FileHead.Header.DECLARED,
        IntStream.range(0, names.size())
            .mapToObj(column -> RowValues.describeColumn(names.get(column), sampleColumn(column)))
            .toList());
  }

  /**
   * A file that lacks a needed key defines the schema only if no other does. It takes that key from
   * the schema, unless it has an unknown one, which may be another name for it.
   */
  @Override
  public void addOmittedColumns(ReadOptions options, int minCount) {
    if (hasNeededKeys(options, minCount)) {
      return;
    }
    sampleRowsWithOtherKeys();
    names = mergeKeys(sampleRows);
    InputSchema schema = options.schema();
    if (schema != null && schema.head().listNames().containsAll(names)) {
      omittedNames =
          schema.head().listNames().stream().filter(name -> !names.contains(name)).toList();
      names = schema.head().listNames();
    }
    head =
        createHead(
            hasNeededKeys(options, minCount) ? FileHead.Evidence.ROWS : FileHead.Evidence.ONE_LINE);
  }

  private boolean hasNeededKeys(ReadOptions options, int minCount) {
    return names.size() >= Math.max(minCount, options.columns().size())
        && Stream.concat(options.columns().stream(), Stream.ofNullable(options.idColumn()))
            .filter(column -> !ColumnSelection.isIndexRange(column))
            .allMatch(column -> names.stream().anyMatch(column::equalsIgnoreCase));
  }

  private void sampleRowsWithOtherKeys() {
    Set<String> knownKeys = Set.copyOf(names);
    sampleRows.addAll(
        searchRows(rows ->
            rows.filter(values -> !knownKeys.containsAll(values.keySet()))
                .limit(MAX_SAMPLE_ROW_COUNT)
                .toList()));
  }

  /** Passes the lazy stream of the file's first well-formed rows to {@code search}. */
  private <T> T searchRows(Function<Stream<Map<String, @Nullable Object>>, T> search) {
    LineBuffer splitLines = lines;
    lines = new LineBuffer(split, 0, 0, MAX_SEARCH_BYTES);
    try {
      return search.apply(
          Stream.generate(this::readWellFormedRow).takeWhile(hasRow -> hasRow).map(_ -> row));
    } finally {
      lines = splitLines;
    }
  }

  /**
   * Returns all keys of {@code rows}, starting with those of the first row. A writer may omit a
   * null, so a longer row replaces that one if it has all its keys in the same order.
   */
  private static List<String> mergeKeys(List<Map<String, @Nullable Object>> rows) {
    Set<String> firstKeys = Set.of();
    for (Map<String, @Nullable Object> values : rows) {
      Set<String> keys = values.keySet();
      if (keys.size() > firstKeys.size()
          && keys.stream().filter(firstKeys::contains).toList().equals(List.copyOf(firstKeys))) {
        firstKeys = keys;
      }
    }
    return Stream.concat(
            firstKeys.stream(), rows.stream().flatMap(values -> values.keySet().stream()))
        .distinct()
        .toList();
  }

  @Override
  public FileHead getHead() {
    return head;
  }

  @Override
  public List<@Nullable Object> sampleColumn(int column) {
    return sampleRows.stream().map(values -> values.get(names.get(column))).toList();
  }

  @Override
  public <T> List<T> mapFirstValues(
      int column, int maxCount, Function<Object, @Nullable T> mapper) {
    List<T> sampled = RowSource.super.mapFirstValues(column, maxCount, mapper);
    if (sampled.size() == maxCount || head.columns().get(column).kind().isNumeric()) {
      return sampled;
    }
    return searchRows(rows ->
        RowSource.collectValues(
            rows.map(values -> values.get(names.get(column))), maxCount, mapper));
  }

  private boolean readWellFormedRow() {
    while (true) {
      try {
        return readRow();
      } catch (BadRowException _) {
        // The split of the row counts it.
      }
    }
  }

  @Override
  public boolean mayQuoteNumbers() {
    return true;
  }

  /** A first row with enough keys for the positions is as valid a reference as a longer row. */
  @Override
  public void checkPositions(ReadOptions options) {
    InputSchema schema = options.schema();
    if (schema != null && !schema.head().fileName().equals(head.fileName())) {
      return;
    }
    checkPositions("columns", "LIST", options.columns(), options);
    checkPositions("id-column", "NAME", Stream.ofNullable(options.idColumn()).toList(), options);
  }

  private void checkPositions(
      String optionName, String placeholder, List<String> selection, ReadOptions options) {
    List<String> firstKeys = List.copyOf(sampleRows.getFirst().keySet());
    List<String> positions = selection.stream().filter(ColumnSelection::isIndexRange).toList();
    List<Integer> indexes = ColumnSelection.resolveIndexes("--" + optionName, positions, head);
    if (indexes.stream().allMatch(index -> index < firstKeys.size())) {
      List<String> selected = indexes.stream().map(names::get).toList();
      List<String> selectedInFirstRow = indexes.stream().map(firstKeys::get).toList();
      if (!selected.equals(selectedInFirstRow)) {
        throw head.createError(
            "the positions %s select %s in the first row, but %s in a longer one; pass %s with the names of the keys"
                .formatted(
                    String.join(",", positions),
                    selectedInFirstRow.stream().limit(20).toList(),
                    selected.stream().limit(20).toList(),
                    options.formatOption(optionName, placeholder)));
      }
    }
  }

  @Override
  public void selectColumns(List<Integer> columns) {
    selectedNames = columns.stream().map(names::get).collect(Collectors.toSet());
    omittedNames = omittedNames.stream().filter(selectedNames::contains).toList();
    lines.declareSequentialRange();
  }

  @Override
  public boolean readRow() {
    while (lines.hasLine()) {
      rowPosition = lines.getFilePosition();
      int start = lines.getPosition();
      lines.setPosition(lines.findNextLine(start));
      try (JsonParser parser =
          FACTORY.createParser(lines.getBytes(), start, lines.getPosition() - start)) {
        if (parser.nextToken() != null) {
          row = readObject(parser);
          return true;
        }
      } catch (IOException e) {
        String problem =
            "the line is not one JSON object: %.120s"
                .formatted(
                    (e instanceof JsonProcessingException error
                            ? error.getOriginalMessage()
                            : e.toString())
                        .replaceAll(" \\(start marker.*|\\p{Cc}", ""));
        if (lines.isAfterUnterminatedLine()) {
          throw createRowError(
              problem + "; the file may be truncated, since this line has no line break");
        }
        throw new BadRowException(problem);
      }
    }
    return false;
  }

  private Map<String, @Nullable Object> readObject(JsonParser parser) throws IOException {
    if (!parser.isExpectedStartObjectToken()) {
      throw new JsonParseException(parser, "write one object a line, without an enclosing array");
    }
    Map<String, @Nullable Object> values = new LinkedHashMap<>();
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      parser.nextToken();
      if (selectedNames == null) {
        values.put(name, readValue(parser));
        continue;
      }
      String columnName = omittedNames.isEmpty() ? name : resolveKey(name, values.keySet());
      if (selectedNames.contains(columnName)) {
        values.put(columnName, readValue(parser));
      } else {
        parser.skipChildren();
      }
    }
    if (parser.nextToken() != null) {
      throw new JsonParseException(parser, "a further value follows it");
    }
    return values;
  }

  /** Skipping an unknown {@code key} could drop the values of an omitted column. */
  private String resolveKey(String key, Set<String> earlierNames) {
    List<String> matches =
        names.contains(key)
            ? List.of(key)
            : omittedNames.stream().filter(key::equalsIgnoreCase).toList();
    if (matches.size() != 1 || earlierNames.contains(matches.getFirst())) {
      throw createRowError(
          "the key '%.120s' may be another name for %s, which the file's first rows omit; use the same keys in all files"
              .formatted(key, omittedNames));
    }
    return matches.getFirst();
  }

  private static @Nullable Object readValue(JsonParser parser) throws IOException {
    return switch (parser.currentToken()) {
      case VALUE_NULL -> null;
      case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
      case VALUE_NUMBER_INT ->
          parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER
              ? parser.getBigIntegerValue()
              : Long.valueOf(parser.getLongValue());
      case VALUE_NUMBER_FLOAT -> parser.getDoubleValue();
      case VALUE_STRING -> encodeText(parser.getText());
      case START_ARRAY -> {
        List<@Nullable Object> elements = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          elements.add(readValue(parser));
        }
        yield elements;
      }
      default -> {
        parser.skipChildren();
        yield UNSUPPORTED_VALUE;
      }
    };
  }

  /** Encoding replaces an unpaired surrogate with '?', which could merge two ids. */
  private static Object encodeText(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return new String(bytes, UTF_8).equals(text) ? bytes : UNSUPPORTED_VALUE;
  }

  @Override
  public @Nullable Object getValue(int column) {
    return row.get(names.get(column));
  }

  @Override
  public StaggerException createRowError(String problem) {
    return lines.createError(rowPosition, problem);
  }
}
