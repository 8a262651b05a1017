package io.stagger.formats.location;

import io.stagger.api.StaggerException;
import io.stagger.formats.file.Compression;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.store.FileStore;
import io.stagger.formats.store.NameFilter;
import io.stagger.formats.store.StoreRequest;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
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
  private static final Pattern NAME_WITH_UUID =
      Pattern.compile(".*\\p{XDigit}{8}-\\p{XDigit}{4}[^/]*");

  /** All but the last suffix of a name, and the digits of that, which may be a part's number. */
  private static final Pattern STEM_AND_DIGITS = Pattern.compile("^.*/[^/.]*$|^.*\\.|\\d");

  /** A name that states another format needs no request. */
  private static final Pattern OTHER_FORMAT_NAME =
      Pattern.compile(".*\\.(csv|tsv|txt|jsonl?|ndjson|npy)");

  /** Hadoop's writers add it to a plain directory, and Delta Lake does not. */
  private static final String SUCCESS_NAME = "_SUCCESS";

  private static final Pattern PARTITIONS_AND_FILE_NAME =
      Pattern.compile("(/[^/=]*=[^/]*)*/[^/]*$");

  private static final Pattern PARTITION_DIRECTORY = Pattern.compile("=[^/]*$");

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
   * @return a directory that may be such a table, since the store denies access to its log
   */
  static Optional<String> checkFiles(FileStore store, String location, List<InputFile> files)
      throws IOException {
    Set<String> parquetNames = findParquetNames(files);
    Set<String> sampledDirectories = new HashSet<>();
    Set<String> ancestors = new LinkedHashSet<>();
    Set<String> probableRoots = new HashSet<>();
    List<InputFile> samples = new ArrayList<>();
    for (InputFile file : files) {
      if ((parquetNames.contains(file.name()) || NAME_WITH_UUID.matcher(file.name()).matches())
          && sampledDirectories.add(removePartitions(file.name()))) {
        List<String> directories = store.listAncestors(file.name());
        ancestors.addAll(directories);
        directories.stream()
            .dropWhile(PARTITION_DIRECTORY.asPredicate())
            .findFirst()
            .ifPresent(probableRoots::add);
        samples.add(file);
      }
    }
    Set<String> deniedDirectories = ConcurrentHashMap.newKeySet();
    String listedPrefix = location.replaceFirst("/*$", "/");
    StoreRequest.sendConcurrently(
        List.copyOf(ancestors),
        directory -> {
          // The listing of a whole directory has already refused any log below it.
          if (!(directory + "/").startsWith(listedPrefix)
              && !checkLogs(store, directory, probableRoots.contains(directory))) {
            deniedDirectories.add(directory);
          }
          checkIcebergMetadata(store, directory);
        });
    StoreRequest.sendConcurrently(samples, TransactionLogs::checkFooter);
    return deniedDirectories.isEmpty()
        ? Optional.empty()
        : findPossibleTable(store, parquetNames, deniedDirectories);
  }

  /** Parquet may have any suffix or none, so the first file with each in a directory is read. */
  private static Set<String> findParquetNames(List<InputFile> files) throws IOException {
    Set<String> names = new ConcurrentSkipListSet<>();
    Map<List<String>, InputFile> samplesByDirectoryAndSuffix = new HashMap<>();
    for (InputFile file : files) {
      if (file.name().endsWith(".parquet")) {
        names.add(file.name());
      } else if (file.size() > 0
          && !OTHER_FORMAT_NAME.matcher(Compression.removeSuffix(file.name())).matches()) {
        String suffix = STEM_AND_DIGITS.matcher(file.name()).replaceAll("");
        samplesByDirectoryAndSuffix.putIfAbsent(
            List.of(removePartitions(file.name()), suffix), file);
      }
    }
    StoreRequest.sendConcurrently(
        List.copyOf(samplesByDirectoryAndSuffix.values()),
        file -> {
          if (TableFooter.startsLikeParquet(file)) {
            names.add(file.name());
          }
        });
    return names;
  }

  /** Returns the nearest directory of {@code fileName} that is no partition. */
  private static String removePartitions(String fileName) {
    return PARTITIONS_AND_FILE_NAME.matcher(fileName).replaceFirst("");
  }

  /** With random prefixes, Delta Lake's files lie one level below the log, in no partition. */
  private static Optional<String> findPossibleTable(
      FileStore store, Set<String> parquetNames, Set<String> deniedDirectories) throws IOException {
    List<String> directories =
        parquetNames.stream().map(TransactionLogs::removePartitions).distinct().toList();
    for (String directory : directories) {
      String parent = directory.replaceFirst("/[^/]*$", "");
      if (deniedDirectories.contains(parent) && !store.isVisible(directory + "/" + SUCCESS_NAME)) {
        return Optional.of(parent);
      }
    }
    return Optional.empty();
  }

  static StaggerException createHiddenLogError(String table) {
    return StaggerException.invalidInput(
        ("listing the logs of %1$s was denied, and the input's Parquet files have no %2$s beside them, so they may"
                + " belong to a table and hold deleted or uncommitted rows; allow listing %1$s/, or add %2$s or a %3$s"
                + " or pass --%4$s if they are plain Parquet")
            .formatted(table, SUCCESS_NAME, InputManifest.FILE_NAME, FileCount.OPTION));
  }

  private static void checkFooter(InputFile file) throws IOException {
    Optional<String> format = TableFooter.findTableFormat(file);
    if (format.isPresent()) {
      throw createError("%s wrote %s".formatted(format.get(), file.name()));
    }
  }

  /**
   * Returns false if the store denies access to a log. A bucket policy often denies listing above a
   * table, so a denial is an error only at its root.
   */
  private static boolean checkLogs(FileStore store, String directory, boolean isProbableRoot)
      throws IOException {
    boolean isAllowed = true;
    for (String name : LOG_NAMES) {
      String log = directory + "/" + name;
      try {
        if (store.hasDirectory(log)) {
          throw createError(log);
        }
      } catch (AccessDeniedException e) {
        if (isProbableRoot) {
          throw StaggerException.invalidInput(
              ("listing %s was denied, so the input may belong to a table whose files hold deleted or uncommitted rows;"
                      + " allow listing %s/ and all prefixes below it, or copy plain files to a prefix without '='")
                  .formatted(log, directory));
        }
        isAllowed = false;
      }
    }
    return isAllowed;
  }

  private static void checkIcebergMetadata(FileStore store, String directory) throws IOException {
    // The bucket s3://data is no subdirectory of a table.
    String metadata = directory.replaceFirst("(?<!/)/data$", "/metadata");
    try {
      if (!metadata.equals(directory)
          && store.hasDirectory(metadata)
          && store.isVisible(metadata)
          && !store.listFiles(metadata, ICEBERG_METADATA).isEmpty()) {
        throw createError(metadata);
      }
    } catch (AccessDeniedException ignored) {
      // The footer identifies Iceberg's files too.
    }
  }

  private static StaggerException createError(String evidence) {
    return StaggerException.invalidInput(
        ("the input belongs to a table with a transaction log (%s), so its files may hold deleted or"
                + " uncommitted rows; write the table as plain Parquet")
            .formatted(evidence));
  }
}
