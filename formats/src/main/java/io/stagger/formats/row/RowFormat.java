package io.stagger.formats.row;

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
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A format whose edges and points come from a {@link RowSource}. */
public abstract class RowFormat implements EdgeFormat, PointFormat {
  protected abstract RowSource openRows(OpenSplit split);

  /** Like {@link #openRows}, for a format whose default columns differ for points. */
  protected RowSource openPointRows(OpenSplit split) {
    return openRows(split);
  }

  @Override
  public FileHead readEdgeHead(OpenSplit file, RowShape shape, ReadOptions options) {
    RowSource source = openEdgeSource(file, shape, options);
    return TargetList.resolveTargetKind(
        source.getHead(), shape, options, column -> RowIdColumn.readSample(source, column));
  }

  @Override
  public FileHead readPointHead(OpenSplit file, ReadOptions options) {
    return openPointSource(file, options).getHead();
  }

  @Override
  public long[] measureColumns(OpenSplit file, @Nullable RowShape shape, ReadOptions options) {
    RowSource source = openRows(file);
    source.addOmittedColumns(options, shape == null ? 1 : shape.getIdCount());
    return IntStream.range(0, source.getHead().columns().size())
        .mapToLong(column ->
            source.sampleColumn(column).stream()
                .flatMap(value -> RowValues.listElements(value).stream())
                .mapToLong(value -> value instanceof byte[] text ? text.length : Long.BYTES)
                .sum())
        .toArray();
  }

  @Override
  public EdgeReader createEdgeReader(
      OpenSplit split, RowShape shape, IdType idType, ReadOptions options) {
    return new RowEdgeReader(split, openEdgeSource(split, shape, options), shape, idType, options);
  }

  @Override
  public RowDecoder createRowDecoder(OpenSplit split, IdType idType, ReadOptions options) {
    return new RowPointDecoder(split, openPointSource(split, options), idType, options);
  }

  private RowSource openEdgeSource(OpenSplit split, RowShape shape, ReadOptions options) {
    RowSource source = openRows(split);
    source.addOmittedColumns(options, shape.getIdCount());
    return source;
  }

  private RowSource openPointSource(OpenSplit split, ReadOptions options) {
    RowSource source = openPointRows(split);
    source.addOmittedColumns(options, 1);
    return source;
  }
}
