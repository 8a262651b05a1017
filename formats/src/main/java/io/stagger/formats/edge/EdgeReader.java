package io.stagger.formats.edge;

import io.stagger.formats.IdType;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.FileSplit;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.file.OpenSplit;
import java.util.List;
import java.util.Optional;

/**
 * Reads the rows of one split of a graph input. Calls may come from different threads, one at a
 * time. Bad input throws a {@code StaggerException} that names the file and the row.
 */
public interface EdgeReader extends AutoCloseable {
  static EdgeReader open(FileSplit split, RowShape shape, IdType idType, ReadOptions options) {
    return OpenSplit.openReader(
        split,
        content -> {
          if (content.detectFormat() instanceof EdgeFormat format) {
            return format.createEdgeReader(content, shape, idType, options);
          }
          throw content.createError(
              "the file's format holds only points; write a graph input as delimited text or Parquet");
        });
  }

  /** Returns the id type in {@code options}, or else that of the first file that has rows. */
  static Optional<IdType> detectIdType(List<InputFile> files, RowShape shape, ReadOptions options) {
    Optional<IdType> idType = Optional.ofNullable(options.idType());
    for (int index = 0; idType.isEmpty() && index < files.size(); index++) {
      FileSplit head = new FileSplit(files.get(index), 0, 0);
      try (EdgeReader reader = open(head, shape, IdType.STRING, options)) {
        idType = reader.inferIdType();
      }
    }
    return idType;
  }

  /** Replaces the rows of {@code batch}. Returns false, with an empty batch, after the last row. */
  boolean read(EdgeBatch batch);

  /** Returns the type that the file's schema or first rows suggest; empty if it has no rows. */
  Optional<IdType> inferIdType();

  @Override
  void close();
}
