package io.stagger.formats.text;

import io.stagger.formats.FileHead;
import io.stagger.formats.IdType;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.edge.EdgeFormat;
import io.stagger.formats.edge.EdgeReader;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.OpenSplit;
import io.stagger.formats.point.PointFormat;
import io.stagger.formats.point.RowDecoder;
import io.stagger.formats.row.RowEdgeReader;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Delimited text, the format of every file that has no other. */
public final class TextFormat implements EdgeFormat, PointFormat {
  @Override
  public boolean matchesFile(String fileName, ByteBuffer head) {
    return true;
  }

  @Override
  public FileHead readEdgeHead(OpenSplit file, RowShape shape, ReadOptions options) {
    if (hasAdjacencyLists(shape, options)) {
      return new AdjacencyListSource(file, options).getHead();
    }
    return isResultTable(shape, options)
        ? ResultTableReader.readHead(file, options)
        : readHead(new TextLayout(file, shape, options));
  }

  @Override
  public long[] measureColumns(OpenSplit file, @Nullable RowShape shape, ReadOptions options) {
    List<Fields> rows = new TextLayout(file, shape, options).listDataRows();
    long[] sizes = new long[rows.stream().mapToInt(Fields::getCount).max().orElse(0)];
    for (Fields row : rows) {
      for (int field = 0; field < row.getCount(); field++) {
        sizes[field] += row.getLength(field) + 1;
      }
    }
    return sizes;
  }

  private static boolean hasAdjacencyLists(RowShape shape, ReadOptions options) {
    return shape == RowShape.EDGE && options.hasAdjacencyLists();
  }

  private static boolean isResultTable(RowShape shape, ReadOptions options) {
    return shape == RowShape.VERTEX_VALUE && options.isResultTable();
  }

  @Override
  public FileHead readPointHead(OpenSplit file, ReadOptions options) {
    return readHead(new TextLayout(file, null, options));
  }

  /** Another file may show that a single line is a header. */
  private static FileHead readHead(TextLayout layout) {
    FileHead head = layout.createHead();
    if (head.evidence() == FileHead.Evidence.ROWS) {
      layout.checkFirstRows();
    }
    return head;
  }

  @Override
  public EdgeReader createEdgeReader(
      OpenSplit split, RowShape shape, IdType idType, ReadOptions options) {
    if (hasAdjacencyLists(shape, options)) {
      return new RowEdgeReader(
          split, new AdjacencyListSource(split, options), shape, idType, options);
    }
    return isResultTable(shape, options)
        ? ResultTableReader.openSplit(split, idType, options)
        : new TextEdgeReader(split, shape, idType, options);
  }

  @Override
  public RowDecoder createRowDecoder(OpenSplit split, IdType idType, ReadOptions options) {
    return new TextRowDecoder(split, idType, options);
  }
}
