package io.stagger.formats.point;

import io.stagger.api.StaggerException;
import io.stagger.api.graph.VertexIds;
import io.stagger.api.points.ExponentRange;
import io.stagger.formats.IdSigns;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.FileSplit;
import io.stagger.formats.file.OpenSplit;

/**
 * Reads the points of one split. Calls may come from different threads, one at a time. Bad input
 * throws a {@link StaggerException} that names the file and the row.
 */
public final class PointReader implements AutoCloseable {
  private final OpenSplit split;
  private final RowDecoder decoder;
  private final PointSchema schema;
  private ExponentRange exponentRange = ExponentRange.EMPTY;

  private PointReader(OpenSplit split, ReadOptions options) {
    this.split = split;
    if (!(split.detectFormat() instanceof PointFormat format)) {
      throw split.createError("the file's format cannot hold points");
    }
    decoder = format.createRowDecoder(split, options);
    schema = PointSchema.of(decoder.getDimensionCount(), decoder.listColumnNames());
  }

  public static PointReader open(FileSplit split, ReadOptions options) {
    if (options.weighted()) {
      throw StaggerException.invalidInput("--weighted applies to edges; points have no weights");
    }
    return OpenSplit.openReader(split, content -> new PointReader(content, options));
  }

  public PointSchema getSchema() {
    return schema;
  }

  /** Returns the length of a row. It may be 0 if the split has no rows. */
  public int getDimensionCount() {
    return decoder.getDimensionCount();
  }

  /** Returns the split's number of rows, or -1 if only reading them tells. */
  public long getRowCount() {
    return decoder.getRowCount();
  }

  /** Fills {@code target} with up to {@code maxRowCount} rows. Returns 0 after the last row. */
  public int readRows(float[] target, int maxRowCount) {
    int rowCount = decoder.decodeRows(target, maxRowCount);
    int dimensionCount = getDimensionCount();
    ExponentRange range = ExponentRange.of(target, 0, rowCount * dimensionCount);
    if (range.maxExponent() > ExponentRange.FLOAT32.maxExponent()) {
      int index = 0;
      while (Float.isFinite(target[index])) {
        index++;
      }
      long row = decoder.getNextRowIndex() - rowCount + index / dimensionCount;
      throw split.createError(
          "row index %d, column index %d is %s as a float32, but must be finite"
              .formatted(row, index % dimensionCount, target[index]));
    }
    exponentRange = exponentRange.union(range);
    return rowCount;
  }

  /** Returns a copy of the {@link ReadOptions#idColumn} of the rows of the last read. */
  @SuppressWarnings("DoNotCallSuggester")
  public VertexIds getIds() {
    throw split.createError("the file's format has no id column");
  }

  /** Returns the signs of the integer ids read so far. */
  public IdSigns getIdSigns() {
    return IdSigns.NONE;
  }

  /** Returns the range of the values read so far. */
  public ExponentRange getExponentRange() {
    return exponentRange;
  }

  @Override
  public void close() {
    split.close();
  }
}
