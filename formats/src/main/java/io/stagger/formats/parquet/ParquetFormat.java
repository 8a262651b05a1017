package io.stagger.formats.parquet;

import io.stagger.formats.FileHead;
import io.stagger.formats.IdType;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.edge.EdgeFormat;
import io.stagger.formats.edge.EdgeReader;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.edge.TargetList;
import io.stagger.formats.file.OpenSplit;
import io.stagger.formats.point.PointFormat;
import io.stagger.formats.point.RowDecoder;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Apache Parquet. */
public final class ParquetFormat implements EdgeFormat, PointFormat {
  /** The first and the last four bytes of a file, as a little-endian int. */
  public static final int MAGIC = 0x31524150;

  private static final List<String> SUFFIXES =
      List.of(".parquet", ".parquet.snappy", ".parq", ".pq");

  @Override
  public boolean matchesFile(String fileName, ByteBuffer head) {
    // An id may start with the magic number too, but a page or a footer starts with byte 0x15.
    int next = Byte.toUnsignedInt(head.get(Integer.BYTES));
    boolean continuesAsText = next >= ' ' || "\t\n\r\1".indexOf(next) >= 0;
    return head.getInt(0) == MAGIC && (!continuesAsText || predictsMagic(fileName));
  }

  @Override
  public boolean predictsMagic(String fileName) {
    return SUFFIXES.stream().anyMatch(fileName::endsWith);
  }

  @Override
  public boolean predictsCompressedRows(String fileName) {
    return fileName.endsWith(".parquet");
  }

  @Override
  public boolean readsOutsideSplit(ByteBuffer head) {
    return true;
  }

  @Override
  public FileHead readEdgeHead(OpenSplit file, RowShape shape, ReadOptions options) {
    return ParquetTable.translateErrors(
        file,
        () -> {
          var table = new ParquetTable(file);
          return TargetList.resolveTargetKind(
              table.createHead(options),
              shape,
              options,
              field -> ParquetIdColumn.readSample(table, field));
        });
  }

  @Override
  public long[] measureColumns(OpenSplit file, @Nullable RowShape shape, ReadOptions options) {
    return ParquetTable.translateErrors(file, () -> new ParquetTable(file).measureFields());
  }

  @Override
  public FileHead readPointHead(OpenSplit file, ReadOptions options) {
    return ParquetTable.translateErrors(
        file, () -> ParquetRowDecoder.readHead(new ParquetTable(file), _ -> true, options));
  }

  @Override
  public EdgeReader createEdgeReader(
      OpenSplit split, RowShape shape, IdType idType, ReadOptions options) {
    return ParquetTable.translateErrors(
        split, () -> new ParquetEdgeReader(split, shape, idType, options));
  }

  @Override
  public RowDecoder createRowDecoder(OpenSplit split, IdType idType, ReadOptions options) {
    return ParquetTable.translateErrors(split, () -> new ParquetRowDecoder(split, idType, options));
  }
}
