package io.stagger.formats.location;

import io.stagger.formats.file.ByteSource;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.parquet.ParquetFooter;
import io.stagger.formats.parquet.ParquetFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;

/** Recognizes a table's data file by its Parquet footer, wherever the table's log is. */
final class TableFooter {

  /** The partition, the task and the UUID of the write. */
  private static final Pattern ICEBERG_FILE_NAME =
      Pattern.compile(".*/\\d{5,}-\\d+-\\p{XDigit}{8}-[\\p{XDigit}-]{27}[^/]*");

  /** The file group, the write token and the commit time. */
  private static final Pattern HUDI_FILE_NAME =
      Pattern.compile(".*_\\d+-\\d+-\\d+_\\d{14,17}\\.parquet");

  private TableFooter() {}

  /** Returns the name of the table format that {@code file} was written for. */
  static Optional<String> findTableFormat(InputFile file) throws IOException {
    List<SchemaElement> schema = readSchema(file);
    if (schema.size() < 2) {
      return Optional.empty();
    }
    // Iceberg requires field ids, but other writers set them too.
    if (schema.get(1).isSetField_id()
        && (schema.getFirst().getName().equals("table")
            || ICEBERG_FILE_NAME.matcher(file.name()).matches())) {
      return Optional.of("Iceberg");
    }
    // A plain copy of a Hudi table keeps its columns, but not its file names.
    return schema.get(1).getName().equals("_hoodie_commit_time")
            && HUDI_FILE_NAME.matcher(file.name()).matches()
        ? Optional.of("Hudi")
        : Optional.empty();
  }

  static boolean startsLikeParquet(InputFile file) throws IOException {
    ByteBuffer head = ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    try (ByteSource source = file.opener().open()) {
      source.read(0, head);
    }
    return head.getInt(0) == ParquetFormat.MAGIC;
  }

  /** Returns the root and then the fields; nothing if the file does not end like Parquet. */
  private static List<SchemaElement> readSchema(InputFile file) throws IOException {
    try (ByteSource source = file.opener().open()) {
      return ParquetFooter.readMetadata(source, file.size(), /* skipsRowGroups= */ true)
          .map(FileMetaData::getSchema)
          .orElse(List.of());
    }
  }
}
