package io.stagger.formats.edge;

import io.stagger.formats.FileHead;
import io.stagger.formats.IdType;
import io.stagger.formats.InputSchema;
import io.stagger.formats.QuoteSummary;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.FileSplit;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.file.OpenSplit;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of one split of a graph input. Calls may come from different threads, one at a
 * time. Bad input throws a {@code StaggerException} that names the file and the row.
 */
public interface EdgeReader extends AutoCloseable {
  static EdgeReader open(FileSplit split, RowShape shape, IdType idType, ReadOptions options) {
    return OpenSplit.openReader(
        split, content -> detectFormat(content).createEdgeReader(content, shape, idType, options));
  }

  static FileHead readHead(InputFile file, RowShape shape, ReadOptions options) {
    try (OpenSplit content = OpenSplit.openReader(FileSplit.of(file), split -> split)) {
      return detectFormat(content).readEdgeHead(content, shape, options);
    }
  }

  /** Returns the schema of an input that one process reads. A null {@code idType} is detected. */
  static InputSchema resolveSchema(
      List<InputFile> files, RowShape shape, @Nullable IdType idType, ReadOptions options) {
    return EdgeColumns.resolveSchema(
        FileHead.selectFirst(files, file -> readHead(file, shape, options)),
        shape,
        idType,
        options);
  }

  /**
   * Estimates the fraction of {@code file} that the columns at {@code selection} occupy, or returns
   * 0 if it is unknown. {@code shape} is null for points.
   */
  static double estimateSelectedFraction(
      InputFile file, @Nullable RowShape shape, List<Integer> selection, ReadOptions options) {
    try (OpenSplit content = OpenSplit.openReader(FileSplit.of(file), split -> split)) {
      long[] sizes = detectFormat(content).measureColumns(content, shape, options);
      long selectedBytes =
          IntStream.range(0, sizes.length)
              .filter(selection::contains)
              .mapToLong(index -> sizes[index])
              .sum();
      return Math.clamp((double) selectedBytes / Math.max(1, LongStream.of(sizes).sum()), 0.0, 1.0);
    }
  }

  private static EdgeFormat detectFormat(OpenSplit content) {
    if (content.detectFormat() instanceof EdgeFormat format) {
      return format;
    }
    throw content.createError(
        "the file's format holds only points; write a graph input as delimited text or Parquet");
  }

  /** Replaces the rows of {@code batch}. Returns false, with an empty batch, after the last row. */
  boolean read(EdgeBatch batch);

  /** Returns the quotes that other splits may match. Call it after the last row. */
  default QuoteSummary getQuoteSummary() {
    return QuoteSummary.EMPTY;
  }

  /** Returns the largest integer id that the header of the file allows. */
  default long getDeclaredMaxId() {
    return Long.MAX_VALUE;
  }

  /** Returns the number of rows that the whole file declares, or 0. */
  default long getDeclaredRowCount() {
    return 0;
  }

  @Override
  void close();
}
