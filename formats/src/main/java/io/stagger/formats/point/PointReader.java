package io.stagger.formats.point;

import io.stagger.api.StaggerException;
import io.stagger.api.graph.VertexIds;
import io.stagger.api.points.ExponentRange;
import io.stagger.formats.FileHead;
import io.stagger.formats.IdSigns;
import io.stagger.formats.IdType;
import io.stagger.formats.InputSchema;
import io.stagger.formats.QuoteSummary;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.edge.DeclaredRowCounts.FileRows;
import io.stagger.formats.file.FileSplit;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.file.OpenSplit;
import java.util.List;

/**
 * Reads the points of one split. Calls may come from different threads, one at a time. Bad input
 * throws a {@link StaggerException} that names the file and the row.
 */
public final class PointReader implements AutoCloseable {
  private final OpenSplit split;
  private final RowDecoder decoder;
  private final PointSchema schema;
  private ExponentRange exponentRange = ExponentRange.EMPTY;

  private long readRowCount;
  private final IdType idType;
  private final boolean rejectsZeroVectors;
  private final PointIds ids = new PointIds();

  private PointReader(OpenSplit split, IdType idType, ReadOptions options) {
    this.split = split;
    this.idType = idType;
    rejectsZeroVectors = options.rejectsZeroVectors();
    decoder = detectFormat(split).createRowDecoder(split, idType, options);
    schema = new PointSchema(decoder.getDimensionCount(), decoder.listColumnLengths());
  }

  /** Opens {@code split} with the schema in {@code options}, or else with that of its own file. */
  public static PointReader open(FileSplit split, ReadOptions options) {
    InputSchema schema =
        options.schema() != null ? options.schema() : resolveSchema(List.of(split.file()), options);
    return OpenSplit.openReader(
        split, content -> new PointReader(content, schema.idType(), options.withSchema(schema)));
  }

  public static FileHead readHead(InputFile file, ReadOptions options) {
    try (OpenSplit content = OpenSplit.openReader(FileSplit.of(file), split -> split)) {
      return detectFormat(content).readPointHead(content, options);
    }
  }

  /** Returns the schema of an input that one process reads. */
  public static InputSchema resolveSchema(List<InputFile> files, ReadOptions options) {
    return PointColumns.resolveSchema(
        FileHead.selectFirst(files, file -> readHead(file, options)), options);
  }

  private static PointFormat detectFormat(OpenSplit content) {
    if (content.detectFormat() instanceof PointFormat format) {
      return format;
    }
    throw content.createError("the file's format cannot hold points");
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
    ids.clear();
    int rowCount = decoder.decodeRows(target, maxRowCount, ids);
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
    if (rejectsZeroVectors && decoder.getNextRowIndex() >= 0) {
      checkNoZeroVector(target, rowCount);
    }
    exponentRange = exponentRange.union(range);
    readRowCount += rowCount;
    return rowCount;
  }

  private void checkNoZeroVector(float[] rows, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      if (ZeroVectors.isZeroVector(rows, row * getDimensionCount(), getDimensionCount())) {
        throw split.createError(
            "row index %d, %s"
                .formatted(
                    decoder.getNextRowIndex() - rowCount + row, ZeroVectors.describeProblem(null)));
      }
    }
  }

  /** Returns the rows read or skipped so far, and the number that the whole file declares. */
  public FileRows getFileRows() {
    return new FileRows(decoder.getDeclaredRowCount(), readRowCount + getBadRowCount());
  }

  /** Returns the quotes that other splits may match. Call it after the last row. */
  public QuoteSummary getQuoteSummary() {
    return decoder.getQuoteSummary();
  }

  long getEmptyRowPosition() {
    return decoder.getEmptyRowPosition();
  }

  boolean hasReadRows() {
    return readRowCount > 0;
  }

  /** Returns a copy of the {@link ReadOptions#idColumn} of the rows of the last read. */
  public VertexIds getIds() {
    return ids.copyIds(idType);
  }

  /** Returns the signs of the integer ids read so far. */
  public IdSigns getIdSigns() {
    return ids.getSigns();
  }

  /** Returns the number of rows that {@code --max-bad-rows} has skipped so far. */
  public long getBadRowCount() {
    return decoder.getBadRowCount();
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
