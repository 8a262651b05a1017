package io.stagger.formats.location;

import io.stagger.api.StaggerException;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.store.FileStore;
import io.stagger.formats.store.NameFilter;
import io.stagger.formats.store.StoreRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Refuses the files of a table whose log, and not its directory, says which files are current. The
 * others hold deleted, superseded or uncommitted rows.
 */
final class TransactionLogs {
  /** The log directories of Delta Lake, Hudi and Spark Structured Streaming. */
  private static final List<String> LOG_NAMES = List.of("_delta_log", ".hoodie", "_spark_metadata");

  private static final NameFilter ICEBERG_METADATA =
      new NameFilter("*.metadata.json{,.gz}", _ -> {});

  /** Spark Structured Streaming also writes text, with a UUID in each name. */
  private static final Pattern DATA_FILE_NAME =
      Pattern.compile(".*(\\.parquet|/part-\\d+-\\p{XDigit}{8}-[^/]*)");

  private static final Pattern PARTITIONS_AND_FILE_NAME =
      Pattern.compile("(/[^/=]*=[^/]*)*/[^/]*$");

  private interface Check {
    void run() throws IOException;
  }

  private TransactionLogs() {}

  /** Throws if the last name of {@code path} is that of a log directory. */
  static void checkNotLog(Path path) {
    if (LOG_NAMES.stream().anyMatch(path::endsWith)) {
      throw createError(path.toString());
    }
  }

  /**
   * Throws if {@code files} belong to a table, as when the input is one partition. It examines the
   * first file of each directory, where all partitions of a directory count as one.
   *
   * @param location the path or glob whose listing gave {@code files}
   */
  static void checkFiles(FileStore store, String location, List<InputFile> files)
      throws IOException {
    Set<String> sampledDirectories = new HashSet<>();
    Set<String> checkedAncestors = new HashSet<>();
    List<Check> checks = new ArrayList<>();
    for (InputFile file : files) {
      if (DATA_FILE_NAME.matcher(file.name()).matches()
          && sampledDirectories.add(
              PARTITIONS_AND_FILE_NAME.matcher(file.name()).replaceFirst(""))) {
        for (String directory : store.listAncestors(file.name())) {
          if (checkedAncestors.add(directory)) {
            // The listing of a whole directory has already refused any log below it.
            if (!directory.startsWith(location)) {
              checks.add(() -> checkLogs(store, directory));
            }
            checks.add(() -> checkIcebergMetadata(store, directory));
          }
        }
        checks.add(() -> checkFooter(file));
      }
    }
    StoreRequest.sendConcurrently(checks, Check::run);
  }

  private static void checkFooter(InputFile file) throws IOException {
    Optional<String> format = TableFooter.findTableFormat(file);
    if (format.isPresent()) {
      throw createError("%s wrote %s".formatted(format.get(), file.name()));
    }
  }

  private static void checkLogs(FileStore store, String directory) throws IOException {
    for (String name : LOG_NAMES) {
      if (store.hasDirectory(directory + "/" + name)) {
        throw createError(directory + "/" + name);
      }
    }
  }

  private static void checkIcebergMetadata(FileStore store, String directory) throws IOException {
    if (directory.endsWith("/data")) {
      String metadata = directory.replaceFirst("data$", "metadata");
      if (store.hasDirectory(metadata)
          && store.isVisible(metadata)
          && !store.listFiles(metadata, ICEBERG_METADATA).isEmpty()) {
        throw createError(metadata);
      }
    }
  }

  private static StaggerException createError(String evidence) {
    return StaggerException.invalidInput(
        ("the input belongs to a table with a transaction log (%s), so its files may hold deleted or"
                + " uncommitted rows; write the table as plain Parquet")
            .formatted(evidence));
  }
}
