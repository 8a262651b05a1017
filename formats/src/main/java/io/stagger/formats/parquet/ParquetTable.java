package io.stagger.formats.parquet;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.formats.file.OpenSplit;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.hadoop.metadata.ColumnPath;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;

/** The row groups of a Parquet file that belong to a split. */
final class ParquetTable {
  private static final List<String> SPARK_VECTOR_FIELDS =
      List.of("type", "size", "indices", "values");
  private static final String SPARK_DENSE_TYPE = "1";

  private final OpenSplit split;
  private final ParquetFileReader file;
  private final MessageType schema;
  private final PandasIndex pandasIndex;
  private final List<BlockMetaData> groups = new ArrayList<>();

  /** The file's index of each unread element of {@link #groups}. */
  private final Queue<Integer> unreadGroupIndexes = new ArrayDeque<>();

  private List<ParquetColumn> columns = List.of();
  private long rowIndex = -1;
  private long remainingGroupRowCount;

  /** Reads the footer. Call this and every other method inside {@link #translateErrors}. */
  ParquetTable(OpenSplit split) {
    if (split.isCompressed()) {
      throw split.createError("a Parquet file must not be compressed as a whole");
    }
    this.split = split;

    ParquetReadOptions options =
        ParquetReadOptions.builder(new PlainParquetConfiguration())
            .withCodecFactory(new PageCodecs())
            .usePageChecksumVerification()
            .build();
    try {
      file = ParquetFileReader.open(new SplitInputFile(split), options);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    schema = file.getFileMetaData().getSchema();
    pandasIndex = PandasIndex.parse(file.getFileMetaData().getKeyValueMetaData());
    selectRowGroups();
  }

  /**
   * A group's position is that of its middle row, if all rows had the same size. The range filter
   * of parquet-java uses offsets and sizes that some writers state wrongly, so it can drop or
   * reorder groups.
   */
  private void selectRowGroups() {
    double rowBytes = (double) split.getStoredSize() / file.getRecordCount();
    long firstRow = 0;
    for (int index = 0; index < file.getRowGroups().size(); index++) {
      BlockMetaData group = file.getRowGroups().get(index);
      long middleRow = firstRow + group.getRowCount() / 2;
      long position = Math.min((long) (middleRow * rowBytes), split.getStoredSize() - 1);
      firstRow += group.getRowCount();
      if (position < split.getStart()) {
        rowIndex = firstRow - 1;
      } else if (position < split.getEnd() && group.getRowCount() > 0) {
        groups.add(group);
        unreadGroupIndexes.add(index);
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

  List<String> listColumnNames() {
    return schema.getFields().stream().map(Type::getName).toList();
  }

  /** Returns the columns that are read without {@code --columns}. */
  List<String> listDataColumnNames() {
    return pandasIndex.listDataColumnNames(listColumnNames());
  }

  /** Returns whether pandas stored the row labels of a data frame in the column {@code name}. */
  boolean isPandasIndex(String name) {
    return pandasIndex.columnNames().contains(name);
  }

  /** Returns the number of rows in the split. */
  long getRowCount() {
    return groups.stream().mapToLong(BlockMetaData::getRowCount).sum();
  }

  /** Returns the cursors of the columns at {@code indexes} of {@code names}. No other is read. */
  List<ParquetColumn> selectColumns(List<String> names, int[] indexes) {
    List<String> selectedNames = IntStream.of(indexes).mapToObj(names::get).toList();
    columns = selectedNames.stream().map(name -> new ParquetColumn(findLeaf(name))).toList();
    List<Type> fields =
        selectedNames.stream().distinct().map(name -> schema.getType(name)).toList();
    // Two cursors on one column would share its page reader, and each would skip the other's pages.
    if (fields.size() < indexes.length) {
      throw split.createError("--columns selects a column more than once");
    }
    file.setRequestedSchema(new MessageType(schema.getName(), fields));
    return columns;
  }

  private ColumnDescriptor findLeaf(String name) {
    List<ColumnDescriptor> leaves =
        schema.getColumns().stream().filter(leaf -> leaf.getPath()[0].equals(name)).toList();
    if (leaves.size() == 1 && leaves.getFirst().getMaxRepetitionLevel() <= 1) {
      return leaves.getFirst();
    }
    if (!leaves.stream().map(leaf -> leaf.getPath()[1]).toList().equals(SPARK_VECTOR_FIELDS)) {
      throw split.createError(
          "column '%s' is nested, but must be a primitive or a list of numbers".formatted(name));
    }
    for (BlockMetaData group : groups) {
      if (!SPARK_DENSE_TYPE.equals(
          findChunk(group, leaves.getFirst()).getStatistics().minAsString())) {
        throw split.createError(
            "column '%s' has sparse Spark vectors; convert it with vector_to_array"
                .formatted(name));
      }
    }
    return leaves.getLast();
  }

  private static ColumnChunkMetaData findChunk(BlockMetaData group, ColumnDescriptor leaf) {
    ColumnPath path = ColumnPath.get(leaf.getPath());
    return group.getColumns().stream()
        .filter(chunk -> chunk.getPath().equals(path))
        .findFirst()
        .orElseThrow();
  }

  /** Returns the rounded mean number of values that a row of the split has in {@code column}. */
  long getValuesPerRow(ParquetColumn column) {
    if (!column.isList()) {
      return 1;
    }
    long valueCount =
        groups.stream()
            .mapToLong(group -> findChunk(group, column.getDescriptor()).getValueCount())
            .sum();
    return Math.round((double) valueCount / Math.max(1, getRowCount()));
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
    if (unreadGroupIndexes.isEmpty()) {
      return false;
    }
    try {
      PageReadStore pages = file.readRowGroup(unreadGroupIndexes.remove());
      columns.forEach(column -> column.startRowGroup(pages));
      remainingGroupRowCount = pages.getRowCount();

      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns an input error for a value of the current row that is not {@code expected}. */
  StaggerException createValueError(ParquetColumn column, Object value, String expected) {
    return split.createError(
        "row index %d, column '%s' is %s, but must be %s"
            .formatted(rowIndex, column.getName(), value, expected));
  }

  /** Returns an input error for a column whose type is not {@code expected}. */
  StaggerException createTypeError(ParquetColumn column, String expected) {
    return split.createError(
        "column '%s' has type %s, but must hold %s; select columns of %s with --columns"
            .formatted(
                column.getName(),
                column.describeType(),
                expected,
                listColumnNames().stream().limit(20).toList()));
  }
}
