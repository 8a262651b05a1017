package io.stagger.formats.arrow;

import io.stagger.api.StaggerException;
import io.stagger.formats.Column;
import io.stagger.formats.FileHead;
import io.stagger.formats.arrow.ArrowBuffer.WindowSize;
import io.stagger.formats.file.OpenSplit;
import io.stagger.formats.parquet.PandasIndex;
import io.stagger.formats.row.RowSource;
import io.stagger.formats.row.RowValues;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.flatbuf.DictionaryBatch;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.KeyValue;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;
import org.jspecify.annotations.Nullable;

/** The rows of the record batches that start in a split. */
final class ArrowSource implements RowSource {
  private static final int SAMPLE_ROW_COUNT = 32;

  private static final int SAMPLE_WINDOW_BYTES = 4 << 10;

  /** The windows of the selected columns share this size, within the limits below. */
  private static final int TOTAL_WINDOW_BYTES = 16 << 20;

  /** A smaller window would multiply the requests to S3. */
  private static final int MIN_WINDOW_BYTES = 256 << 10;

  private static final int MAX_WINDOW_BYTES = 4 << 20;

  private final OpenSplit split;

  /** Stays before the first batch. */
  private final ArrowMessages messages;

  private final List<Field> fields;
  private final FileHead head;

  /** Row labels that only the metadata holds. They are the column after the fields. */
  private final PandasIndex.@Nullable Range rangeIndex;

  private final Map<Integer, List<@Nullable Object>> samples = new HashMap<>();
  private final Cursor rows;

  ArrowSource(OpenSplit split, Column.Role rangeIndexRole) {
    this.split = split;
    messages = new ArrowMessages(split);
    Schema schema = messages.getSchema();
    fields = IntStream.range(0, schema.fieldsLength()).mapToObj(schema::fields).toList();
    rows = new Cursor(split.getStart(), split.getEnd());
    // A split without a batch needs no sample, and reads as a file without rows. In a stream, the
    // search for its first batch costs more than a sample, so it waits until a row is read.
    boolean mayHaveRows = messages.isStream() || rows.hasNextBatch();
    PandasIndex pandasIndex =
        mayHaveRows
            ? parsePandasIndex(schema, messages.selectRange(0, Long.MAX_VALUE)::countRows)
            : new PandasIndex(List.of(), null);
    PandasIndex.Range labels = pandasIndex.range();
    rangeIndex =
        labels != null && fields.stream().noneMatch(field -> labels.name().equals(field.name()))
            ? labels
            : null;
    List<Column.Kind> kinds = fields.stream().map(ArrowColumn::classifyField).toList();
    boolean hasRows =
        mayHaveRows
            && readSamples(
                IntStream.range(0, fields.size())
                    .filter(column -> kinds.get(column).isNumeric())
                    .boxed()
                    .toList());
    List<Column> columns = new ArrayList<>();
    for (int column = 0; column < fields.size(); column++) {
      String name = Objects.requireNonNullElse(fields.get(column).name(), "");
      columns.add(
          RowValues.describeColumn(
              name,
              kinds.get(column),
              pandasIndex.getRole(name),
              samples.getOrDefault(column, List.of())));
    }
    if (rangeIndex != null) {
      columns.add(Column.of(rangeIndex.name(), Column.Kind.INTEGER, rangeIndexRole));
    }
    head =
        new FileHead(
            split.getName(),
            hasRows ? FileHead.Evidence.ROWS : FileHead.Evidence.NO_ROWS,
            FileHead.Header.DECLARED,
            columns);
  }

  private static PandasIndex parsePandasIndex(Schema schema, LongSupplier rowCount) {
    try {
      return PandasIndex.parse(
          IntStream.range(0, schema.customMetadataLength())
              .mapToObj(schema::customMetadata)
              .filter(entry -> "pandas".equals(entry.key()))
              .map(KeyValue::value)
              .findFirst()
              .orElse("{}"),
          rowCount);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Cursor openSample(List<Integer> columns) {
    var cursor = new Cursor(0, Long.MAX_VALUE);
    cursor.selectColumns(columns, new WindowSize(SAMPLE_WINDOW_BYTES, MAX_WINDOW_BYTES));
    return cursor;
  }

  /** Returns whether the file has rows. */
  private boolean readSamples(List<Integer> columns) {
    Cursor cursor = openSample(columns);
    columns.forEach(column -> samples.put(column, new ArrayList<>()));
    int rowCount = 0;
    for (; rowCount < SAMPLE_ROW_COUNT && cursor.readRow(); rowCount++) {
      columns.forEach(
          column -> Objects.requireNonNull(samples.get(column)).add(cursor.getValue(column)));
    }
    return rowCount > 0;
  }

  @Override
  public FileHead getHead() {
    return head;
  }

  @Override
  public List<@Nullable Object> sampleColumn(int column) {
    if (head.columns().get(column).kind() != Column.Kind.OTHER && !samples.containsKey(column)) {
      ArrowMessages.translateErrors(split, () -> readSamples(List.of(column)));
    }
    return samples.getOrDefault(column, List.of(UNSUPPORTED_VALUE));
  }

  @Override
  public <T> List<T> mapFirstValues(
      int column, int maxCount, Function<Object, @Nullable T> mapper) {
    // Numbers have a sample already, and need no further one, since each is a single value.
    Column.Kind kind = head.columns().get(column).kind();
    if (kind == Column.Kind.OTHER
        || (kind.isNumeric() && sampleColumn(column).stream().anyMatch(Objects::nonNull))) {
      return RowSource.super.mapFirstValues(column, maxCount, mapper);
    }
    Cursor cursor = openSample(List.of(column));
    return ArrowMessages.translateErrors(
        split,
        () ->
            RowSource.collectValues(
                Stream.generate(cursor::readRow)
                    .takeWhile(hasRow -> hasRow)
                    .map(_ -> cursor.getValue(column)),
                maxCount,
                mapper));
  }

  @Override
  public void selectColumns(List<Integer> columns) {
    for (int column : columns) {
      if (head.columns().get(column).kind() == Column.Kind.OTHER) {
        throw split.createError(
            "column %s has the type %s, but must hold integers, floats, strings or lists of them; select columns of %s with --columns"
                .formatted(
                    head.describeColumn(column),
                    ArrowMessages.translateErrors(
                        split, () -> Type.name(fields.get(column).typeType())),
                    head.listNames().stream().limit(20).toList()));
      }
    }
    int windowBytes =
        Math.clamp(
            TOTAL_WINDOW_BYTES / Math.max(1, columns.size()), MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    rows.selectColumns(columns, new WindowSize(windowBytes, windowBytes));
  }

  @Override
  public boolean isBinary(int column) {
    return column < fields.size()
        && ArrowMessages.translateErrors(split, () -> ArrowColumn.isBinary(fields.get(column)));
  }

  @Override
  public boolean isFloat16(int column) {
    return column < fields.size()
        && ArrowMessages.translateErrors(split, () -> ArrowColumn.isFloat16(fields.get(column)));
  }

  @Override
  public boolean readRow() {
    try {
      return rows.readRow();
    } catch (RuntimeException e) {
      throw ArrowMessages.translateError(split, e);
    }
  }

  @Override
  public @Nullable Object getValue(int column) {
    try {
      return rows.getValue(column);
    } catch (RuntimeException e) {
      throw ArrowMessages.translateError(split, e);
    }
  }

  @Override
  public StaggerException createRowError(String problem) {
    return split.createError(
        "row index %d, %s"
            .formatted(ArrowMessages.translateErrors(split, rows::findRowIndex), problem));
  }

  /** Decodes the selected columns of the batches that start in a byte range. */
  private final class Cursor {
    private final ArrowMessages range;
    private final ArrowColumn[] columns = new ArrowColumn[fields.size()];
    private final Map<Long, ArrowDictionary> dictionaries = new HashMap<>();
    private final List<ArrowMessages.Entry> unreadDictionaries = new ArrayList<>();
    private List<Integer> selection = List.of();
    private WindowSize windowSize = WindowSize.WHOLE;
    private ArrowMessages.@Nullable Entry nextBatch;
    private @Nullable ArrowBatch currentBatch;
    private long batchStart;

    /** The number of rows before the current batch, or -1 until it is needed. */
    private long earlierRowCount = -1;

    private int batchRowCount;
    private int rowInBatch;
    private boolean isExhausted;

    Cursor(long start, long end) {
      range = messages.selectRange(start, end);
    }

    void selectColumns(List<Integer> selectedColumns, WindowSize size) {
      selection = selectedColumns.stream().filter(column -> column < fields.size()).toList();
      windowSize = size;
    }

    /** Reads only the headers of the messages up to the next record batch. */
    boolean hasNextBatch() {
      while (nextBatch == null && !isExhausted) {
        ArrowMessages.Entry entry = range.readNext();
        if (entry == null) {
          isExhausted = true;
        } else if (entry.message().headerType() == MessageHeader.DictionaryBatch) {
          unreadDictionaries.add(entry);
        } else {
          ArrowMessages.checkState(
              entry.message().headerType() == MessageHeader.RecordBatch,
              "a message is not a record batch");
          nextBatch = entry;
        }
      }
      return nextBatch != null;
    }

    boolean readRow() {
      rowInBatch++;
      while (rowInBatch >= batchRowCount) {
        if (currentBatch != null) {
          currentBatch.verifyBuffers();
        }
        if (!hasNextBatch()) {
          return false;
        }
        startBatch(Objects.requireNonNull(nextBatch));
      }
      return true;
    }

    @Nullable Object getValue(int column) {
      return column == columns.length && rangeIndex != null
          ? Long.valueOf(rangeIndex.start() + findRowIndex() * rangeIndex.step())
          : columns[column].getValue(rowInBatch);
    }

    long findRowIndex() {
      if (earlierRowCount < 0) {
        earlierRowCount = messages.selectRange(0, batchStart).countRows();
      }
      return earlierRowCount + rowInBatch;
    }

    private void startBatch(ArrowMessages.Entry entry) {
      unreadDictionaries.forEach(this::readDictionary);
      unreadDictionaries.clear();
      var header = (RecordBatch) entry.message().header(new RecordBatch());
      nextBatch = null;
      batchStart = entry.start();
      earlierRowCount += earlierRowCount < 0 ? 0 : batchRowCount;
      rowInBatch = 0;
      currentBatch = new ArrowBatch(split, entry, header, windowSize);
      readColumns(currentBatch, Math.toIntExact(header.length()));
    }

    private void readDictionary(ArrowMessages.Entry entry) {
      var header = (DictionaryBatch) entry.message().header(new DictionaryBatch());
      Optional<Field> user =
          selection.stream()
              .map(fields::get)
              .flatMap(field -> Stream.of(field, ArrowColumn.getElementField(field)))
              .filter(field -> field.dictionary() != null && field.dictionary().id() == header.id())
              .findFirst();
      if (user.isEmpty()) {
        return;
      }
      var batch = new ArrowBatch(split, entry, header.data(), WindowSize.WHOLE);
      ArrowColumn values =
          ArrowColumn.readColumn(user.get(), batch, dictionaries, /* isDictionary= */ true);
      if (!header.isDelta()) {
        dictionaries.remove(header.id());
      }
      dictionaries.computeIfAbsent(header.id(), _ -> new ArrowDictionary()).appendValues(values);
    }

    private void readColumns(ArrowBatch batch, int rowCount) {
      Set<Integer> selected = Set.copyOf(selection);
      for (int column = 0; column < columns.length; column++) {
        if (selected.contains(column)) {
          columns[column] =
              ArrowColumn.readColumn(
                  fields.get(column), batch, dictionaries, /* isDictionary= */ false);
          ArrowMessages.checkState(
              columns[column].length() == rowCount,
              "a column does not have the length of its record batch");
        } else {
          batch.skipField(fields.get(column));
        }
      }
      batch.checkConsumed();
      batchRowCount = rowCount;
    }
  }
}
