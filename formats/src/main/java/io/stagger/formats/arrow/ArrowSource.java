package io.stagger.formats.arrow;

import io.stagger.api.StaggerException;
import io.stagger.formats.Column;
import io.stagger.formats.FileHead;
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
import java.util.Set;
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

  private final OpenSplit split;
  private final List<Field> fields;
  private final FileHead head;
  private final Map<Integer, List<@Nullable Object>> samples = new HashMap<>();
  private Cursor rows;

  ArrowSource(OpenSplit split) {
    this.split = split;
    Schema schema = new ArrowMessages(split).getSchema();
    fields = IntStream.range(0, schema.fieldsLength()).mapToObj(schema::fields).toList();
    PandasIndex pandasIndex = parsePandasIndex(schema);
    List<Column.Kind> kinds = fields.stream().map(ArrowColumn::classifyField).toList();
    boolean hasRows =
        readSamples(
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
    head =
        new FileHead(
            split.getName(),
            hasRows ? FileHead.Evidence.ROWS : FileHead.Evidence.NO_ROWS,
            FileHead.Header.DECLARED,
            columns);
    rows = new Cursor(List.of(), split.getStart(), split.getEnd());
  }

  private static PandasIndex parsePandasIndex(Schema schema) {
    try {
      return PandasIndex.parse(
          IntStream.range(0, schema.customMetadataLength())
              .mapToObj(schema::customMetadata)
              .filter(entry -> "pandas".equals(entry.key()))
              .map(KeyValue::value)
              .findFirst()
              .orElse("{}"),
          0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns whether the file has rows. */
  private boolean readSamples(List<Integer> columns) {
    var cursor = new Cursor(columns, 0, Long.MAX_VALUE);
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
    rows =
        ArrowMessages.translateErrors(
            split, () -> new Cursor(columns, split.getStart(), split.getEnd()));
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
        "row index %d, %s".formatted(rows.batchStartRow + rows.rowInBatch, problem));
  }

  /** Decodes the selected columns of the batches that start in a byte range. */
  private final class Cursor {
    private final ArrowMessages messages = new ArrowMessages(split);
    private final List<Integer> selection;
    private final long start;
    private final long end;
    private final ArrowColumn[] columns = new ArrowColumn[fields.size()];
    private final Map<Long, List<@Nullable Object>> dictionaries = new HashMap<>();
    private long batchStartRow;
    private int batchRowCount;
    private int rowInBatch;
    private boolean isExhausted;

    Cursor(List<Integer> selection, long start, long end) {
      this.selection = selection;
      this.start = start;
      this.end = end;
    }

    boolean readRow() {
      rowInBatch++;
      while (!isExhausted && rowInBatch >= batchRowCount) {
        readMessage();
      }
      return !isExhausted;
    }

    @Nullable Object getValue(int column) {
      return columns[column].getValue(rowInBatch);
    }

    private void readMessage() {
      batchStartRow += batchRowCount;
      batchRowCount = 0;
      rowInBatch = 0;
      ArrowMessages.Entry entry = messages.readNext();
      if (entry == null) {
        isExhausted = true;
      } else if (entry.message().headerType() == MessageHeader.DictionaryBatch) {
        var dictionary = (DictionaryBatch) entry.message().header(new DictionaryBatch());
        selection.stream()
            .map(fields::get)
            .flatMap(field ->
                field.childrenLength() == 0
                    ? Stream.of(field)
                    : Stream.of(field, field.children(0)))
            .filter(
                field -> field.dictionary() != null && field.dictionary().id() == dictionary.id())
            .findFirst()
            .ifPresent(field -> readDictionary(field, entry, dictionary));
      } else {
        ArrowMessages.checkState(
            entry.message().headerType() == MessageHeader.RecordBatch,
            "a message is not a record batch");
        var batch = (RecordBatch) entry.message().header(new RecordBatch());
        isExhausted = entry.start() >= end;
        if (entry.start() < start) {
          batchStartRow += batch.length();
        } else if (!isExhausted) {
          readColumns(new ArrowBatch(split, entry, batch), Math.toIntExact(batch.length()));
        }
      }
    }

    private void readDictionary(
        Field field, ArrowMessages.Entry entry, DictionaryBatch dictionary) {
      ArrowColumn column =
          ArrowColumn.readColumn(
              field,
              new ArrowBatch(split, entry, dictionary.data()),
              dictionaries,
              /* isDictionary= */ true);
      if (!dictionary.isDelta()) {
        dictionaries.remove(dictionary.id());
      }
      List<@Nullable Object> values =
          dictionaries.computeIfAbsent(dictionary.id(), _ -> new ArrayList<>());
      IntStream.range(0, column.length()).forEach(index -> values.add(column.getValue(index)));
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
