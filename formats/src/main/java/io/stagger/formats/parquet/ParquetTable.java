package io.stagger.formats.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.formats.BadRowException;
import io.stagger.formats.Column;
import io.stagger.formats.FileHead;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.OpenSplit;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Supplier;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;

/** The row groups of a Parquet file that belong to a split. */
final class ParquetTable {
  /** The budget of all open columns. With one table on each core, it is a quarter of the heap. */
  private static final long MAX_RETAINED_BYTES =
      Math.max(
          16 << 20,
          Runtime.getRuntime().maxMemory() / 4 / Runtime.getRuntime().availableProcessors());

  /** The names of the root and the columns in the table of a job's output. */
  private static final List<String> RESULT_SCHEMA_NAMES = List.of("result", "id", "value");

  private final OpenSplit split;

  private record Footer(
      List<RowGroup> groups,
      long rowCount,
      PandasIndex pandasIndex,
      List<ParquetField> fields,
      boolean isResultTable) {}

  private final Footer footer;
  private final Queue<RowGroup> unreadGroups = new ArrayDeque<>();
  private final List<ParquetColumn> columns = new ArrayList<>();
  private long rowCount;
  private long rowIndex = -1;
  private long remainingGroupRowCount;

  /** Reads the footer. Call this and every other method inside {@link #translateErrors}. */
  ParquetTable(OpenSplit split) {
    this(split, readFooter(split), split.getStart(), split.getEnd());
  }

  private ParquetTable(OpenSplit split, Footer footer, long start, long end) {
    this.split = split;
    this.footer = footer;
    selectRowGroups(start, end);
  }

  /** Returns a table that is before the split's first row, and has no open column. */
  ParquetTable copyTable() {
    return new ParquetTable(split, footer, split.getStart(), split.getEnd());
  }

  /** Returns a table that is before the file's first row, and has no open column. */
  ParquetTable copyWholeTable() {
    return new ParquetTable(split, footer, 0, Long.MAX_VALUE);
  }

  private static Footer readFooter(OpenSplit split) {
    if (split.isCompressed()) {
      throw split.createError("a Parquet file must not be compressed as a whole");
    }
    try {
      FileMetaData metadata =
          ParquetFooter.readMetadata(split, split.getStoredSize(), /* skipsRowGroups= */ false)
              .orElseThrow(() -> new IOException("it has no footer"));
      long rowCount = metadata.getRow_groups().stream().mapToLong(RowGroup::getNum_rows).sum();
      if (rowCount < metadata.getNum_rows()) {
        throw new IOException(
            "its row groups have %d of its %d rows".formatted(rowCount, metadata.getNum_rows()));
      }
      if (metadata.getRow_groups().stream().anyMatch(ParquetTable::hasValuesWithoutRows)) {
        throw new IOException("a row group has values, but its row count is not positive");
      }
      PandasIndex index = PandasIndex.parse(metadata, rowCount);
      return new Footer(
          metadata.getRow_groups(),
          rowCount,
          index,
          ParquetField.listFields(metadata.getSchema(), index),
          metadata.getSchema().stream()
              .map(SchemaElement::getName)
              .toList()
              .equals(RESULT_SCHEMA_NAMES));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean hasValuesWithoutRows(RowGroup group) {
    return group.getNum_rows() <= 0
        && group.getColumns().stream()
            .anyMatch(chunk -> chunk.isSetMeta_data() && chunk.getMeta_data().getNum_values() > 0);
  }

  /**
   * A group's position is that of its middle row, if all rows had the same size. The range filter
   * of parquet-java uses offsets and sizes that some writers state wrongly, so it can drop or
   * reorder groups.
   */
  private void selectRowGroups(long start, long end) {
    double rowBytes = (double) split.getStoredSize() / footer.rowCount;
    long firstRow = 0;
    for (RowGroup group : footer.groups) {
      long middleRow = firstRow + group.getNum_rows() / 2;
      long position = Math.min((long) (middleRow * rowBytes), split.getStoredSize() - 1);
      firstRow += group.getNum_rows();
      if (position < start) {
        rowIndex = firstRow - 1;
      } else if (position < end && group.getNum_rows() > 0) {
        unreadGroups.add(group);
        rowCount += group.getNum_rows();
      }
    }
  }

  /**
   * Reports the many exception types that a corrupt file causes in parquet-java as input errors.
   */
  static <T> T translateErrors(OpenSplit split, Supplier<T> action) {
    try {
      return action.get();
    } catch (StaggerException e) {
      throw e;
    } catch (RuntimeException e) {
      Throwable cause = e;
      while (cause.getCause() != null) {
        cause = cause.getCause();
      }
      throw new StaggerException(
          ErrorCode.INVALID_INPUT,
          "%s: the Parquet file is truncated, corrupt or unsupported: %s"
              .formatted(split.getName(), cause.getMessage()),
          e);
    }
  }

  /** Returns whether a job has written the file, so that its ids are exactly those of a graph. */
  boolean isResultTable() {
    return footer.isResultTable;
  }

  List<ParquetField> listFields() {
    return footer.fields;
  }

  /**
   * With bad rows allowed, a column that has the type of nulls lets another file define the schema.
   */
  FileHead createHead(ReadOptions options) {
    FileHead.Evidence evidence =
        options.maxBadRowCount() > 0
                && footer.fields.stream().anyMatch(field -> field.kind() == Column.Kind.EMPTY)
            ? FileHead.Evidence.ONE_LINE
            : FileHead.Evidence.ROWS;
    return new FileHead(
        split.getName(),
        footer.rowCount == 0 ? FileHead.Evidence.NO_ROWS : evidence,
        FileHead.Header.DECLARED,
        footer.fields.stream()
            .map(field ->
                Column.ofPaddedIds(
                    field.name(), field.kind(), field.role(), findPaddedLength(field)))
            .toList());
  }

  /** Returns {@link Column#paddedLength}, from the extreme strings of the first row group. */
  private int findPaddedLength(ParquetField field) {
    if (field.kind() != Column.Kind.TEXT || footer.groups.isEmpty()) {
      return 0;
    }
    ColumnMetaData chunk =
        footer
            .groups
            .getFirst()
            .getColumns()
            .get(field.leaves().getFirst().chunkIndex())
            .getMeta_data();
    Statistics statistics = chunk == null ? null : chunk.getStatistics();
    if (statistics == null || !statistics.isSetMin_value() || !statistics.isSetMax_value()) {
      return 0;
    }
    String min = new String(statistics.getMin_value(), UTF_8);
    String max = new String(statistics.getMax_value(), UTF_8);
    return min.length() == max.length() && min.matches("0\\d+") && max.matches("\\d+")
        ? min.length()
        : 0;
  }

  /** Returns the stored bytes of each field. Those of a struct count only for its own fields. */
  long[] measureFields() {
    return footer.fields.stream()
        .mapToLong(field ->
            field.structFields().isEmpty()
                ? field.leaves().stream().mapToLong(this::measureLeaf).sum()
                : 0)
        .toArray();
  }

  private long measureLeaf(ParquetLeaf leaf) {
    return leaf.chunkIndex() < 0
        ? 0
        : footer.groups.stream()
            .map(group -> group.getColumns().get(leaf.chunkIndex()).getMeta_data())
            .filter(Objects::nonNull)
            .mapToLong(ColumnMetaData::getTotal_compressed_size)
            .sum();
  }

  /** Returns the number of rows in the split. */
  long getRowCount() {
    return rowCount;
  }

  /** Returns a cursor for each primitive column of a field. Call it before the first row. */
  List<ParquetColumn> openLeaves(int fieldIndex) {
    ParquetField field = footer.fields.get(fieldIndex);
    List<ParquetColumn> leaves =
        field.leaves().stream().map(leaf -> new ParquetColumn(field.name(), leaf)).toList();
    columns.addAll(leaves);
    return leaves;
  }

  /** Opens a column of numbers, or of the type that holds only nulls. */
  List<ParquetColumn> openNumbers(int fieldIndex, boolean allowsLists) {
    Column.Kind kind = footer.fields.get(fieldIndex).kind();
    if (!kind.isNumeric()
        && kind != Column.Kind.EMPTY
        && !(allowsLists && kind == Column.Kind.VECTOR)) {
      throw createTypeError(fieldIndex, "numbers");
    }
    return openLeaves(fieldIndex);
  }

  ParquetColumn openIdColumn(int fieldIndex, boolean allowsText, boolean allowsLists) {
    ParquetField field = footer.fields.get(fieldIndex);
    Column.Kind kind =
        allowsLists && field.kind().isList() && field.leaves().size() == 1
            ? field.leaves().getFirst().getKind()
            : field.kind();
    if (kind == Column.Kind.TEXT ? !allowsText : !kind.isNumeric() && kind != Column.Kind.EMPTY) {
      throw createTypeError(
          fieldIndex,
          kind == Column.Kind.TEXT
              ? "integers like the first file, unless --ids is given"
              : "integers or strings");
    }
    return openLeaves(fieldIndex).getFirst();
  }

  /** Starts the next row, once all values of the previous one have been consumed. */
  boolean startRow() {
    if (remainingGroupRowCount == 0 && !startRowGroup()) {
      return false;
    }
    remainingGroupRowCount--;
    rowIndex++;
    return true;
  }

  private boolean startRowGroup() {
    if (columns.stream().anyMatch(ParquetColumn::hasUnreadValues)) {
      throw new IllegalStateException("a row group has more values than its row count states");
    }
    RowGroup group = unreadGroups.poll();
    if (group == null) {
      return false;
    }
    for (ParquetColumn column : columns) {
      ParquetLeaf leaf = column.getLeaf();
      column.startRowGroup(
          leaf.chunkIndex() < 0
              ? Objects.requireNonNull(footer.pandasIndex.range()).createReader(rowIndex + 1)
              : new BoundedChunkReader(
                      split,
                      leaf,
                      group.getColumns().get(leaf.chunkIndex()).getMeta_data(),
                      MAX_RETAINED_BYTES / columns.size())
                  ::readBatch);
    }
    remainingGroupRowCount = group.getNum_rows();
    return true;
  }

  /**
   * Makes up to {@code maxCount} rows of the row group current, including the current one. Returns
   * their number.
   */
  int extendRow(int maxCount) {
    int furtherCount = (int) Math.min(maxCount - 1, remainingGroupRowCount);
    remainingGroupRowCount -= furtherCount;
    rowIndex += furtherCount;
    return furtherCount + 1;
  }

  /**
   * Throws an input error for the current row if {@code badRowCount}, which includes it, exceeds
   * the limit.
   */
  void checkBadRowCount(long badRowCount, BadRowException cause, ReadOptions options) {
    if (badRowCount > options.maxBadRowCount()) {
      throw createRowError(cause.describeProblem(options));
    }
  }

  /** Returns an input error for the current row. */
  StaggerException createRowError(String problem) {
    return split.createError("row index %d, %s".formatted(rowIndex, problem));
  }

  /** Returns an input error for a field whose type is not {@code expected}. */
  private StaggerException createTypeError(int fieldIndex, String expected) {
    ParquetField field = footer.fields.get(fieldIndex);
    return split.createError(
        "column '%s' has type %s, but must hold %s; select columns of %s with --columns"
            .formatted(
                field.name(),
                field.describeType(),
                expected,
                footer.fields.stream().limit(20).map(ParquetField::name).toList()));
  }
}
