package io.stagger.cli.job;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.OutputCatalog;
import io.stagger.client.RecordedOutput;
import io.stagger.client.model.OutputRecord;
import io.stagger.formats.file.ByteSource;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.output.StagedOutput;
import io.stagger.formats.point.PointMatrix;
import io.stagger.formats.store.NameFilter;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.stream.Stream;

/** Finds the files that the value of {@code --init} names. */
final class CentroidFiles {
  private static final String CENTROIDS = "centroids";

  /** The arrays that the catalog keeps with the record of a k-means output. */
  private static final List<String> RECORDED_ARRAYS = List.of(CENTROIDS, "initial-centroids");

  static final String DOWNLOAD_SUFFIX = " (from the cluster).npy";

  /** The centroids of one generation, and the files that they were read from. */
  record Centroids(List<InputFile> files, PointMatrix matrix) {}

  private CentroidFiles() {}

  /**
   * Returns what no export may delete if k-means starts from {@code files}, which were listed at
   * {@code location}. For the centroids of an output that is its {@code job.json}, which permits
   * replacing that output, but no directory above it.
   */
  static Optional<String> findInitSource(
      String location, List<InputFile> files, OutputCatalog catalog) {
    String name = files.getFirst().name();
    if (name.endsWith(DOWNLOAD_SUFFIX)) {
      return catalog
          .findEnclosingRecord(name.substring(0, name.length() - DOWNLOAD_SUFFIX.length()), false)
          .map(record -> JobFile.resolveName(record.path(), StagedOutput.JOB_FILE));
    }
    Matcher array = InitialCentroids.OUTPUT_ARRAY.matcher(name);
    return Optional.of(
        array.matches() && JobFile.findJob(array.group(1)).isPresent()
            ? JobFile.resolveName(array.group(1), StagedOutput.JOB_FILE)
            : location);
  }

  /**
   * Passes the files at {@code location} to {@code reader}, for an output on the workers those of
   * its current generation. Starts again if that fails, and an export may have replaced them
   * meanwhile.
   */
  static <T> T readCurrentFiles(
      String location, OutputCatalog catalog, Function<List<InputFile>, T> reader) {
    long previousGeneration = 0;
    while (true) {
      try {
        return reader.apply(selectFiles(location, catalog));
      } catch (StaggerException e) {
        if (e.getCode() != ErrorCode.INVALID_INPUT) {
          throw e;
        }
        long generation =
            catalog.findEnclosingRecord(location, false).map(OutputRecord::generation).orElse(0L);
        if (generation == previousGeneration) {
          throw e;
        }
        previousGeneration = generation;
      }
    }
  }

  private static List<InputFile> selectFiles(String location, OutputCatalog catalog) {
    StagedOutput.restoreLocalOutput(location);
    if (FileAccess.isS3Location(location)) {
      return listFiles(location);
    }
    return findRecordedFiles(location, catalog)
        .orElseGet(() ->
            // A glob, a parent directory or a directory of links may reach the files of any output.
            listFiles(location).stream()
                .flatMap(file ->
                    (RecordedOutput.isInOwnOutput(file.name())
                            ? findRecordedFiles(file.name(), catalog).orElse(List.of(file))
                            : List.of(file))
                        .stream())
                .toList());
  }

  /** Lists a file, a glob, a directory, or the centroids of an output, as this machine sees it. */
  static List<InputFile> listFiles(String initLocation) {
    FileAccess files = FileAccess.createUnrestricted();
    String location = StagedOutput.recoverOutput(files, initLocation);
    if (JobFile.findJob(location).isEmpty()) {
      return files.listCompleteInput(location);
    }
    String centroids = StagedOutput.resolveCentroids(files, location);
    List<InputFile> found = files.isVisible(centroids) ? files.listFiles(centroids) : List.of();
    if (found.isEmpty()) {
      throw StaggerException.invalidInput(
          "the output %s has no readable centroids on this machine; use a machine that has them, or export its result again"
              .formatted(location));
    }
    return found;
  }

  private static Optional<List<InputFile>> findRecordedFiles(
      String location, OutputCatalog catalog) {
    while (true) {
      Optional<RecordedOutput> recorded = Optional.empty();
      try {
        recorded = RecordedOutput.findOutput(catalog, location, true);
        return recorded.map(output -> listRecordedFiles(location, output, catalog));
      } catch (IllegalArgumentException e) {
        // The location ends in an invalid glob.
        throw InputFile.createReadError(location, e);
      } catch (StaggerException e) {
        // An export or a deletion has followed the lookup, so the next one finds another record.
        if (e.getCode() != ErrorCode.CONFLICT || recorded.isEmpty()) {
          throw e;
        }
      }
    }
  }

  private static List<InputFile> listRecordedFiles(
      String location, RecordedOutput output, OutputCatalog catalog) {
    output.checkUnambiguous();
    if (output.isRemoved(catalog)) {
      throw StaggerException.invalidInput(
          "no machine has the output %s of an earlier release; export its result again, or withdraw its record with 'stagger output delete'"
              .formatted(output.record().path()));
    }
    Optional<String> arrayName = findArrayName(output.relativeName());
    if (arrayName.isEmpty() || !output.record().hasCentroids()) {
      output.checkCurrentCopy();
      return listFiles(location);
    }
    // A current copy is readable even while the holders of the pinned block are down.
    File ownArray = new File(output.record().path(), arrayName.get() + ".npy");
    if (output.hasCurrentCopy() && ownArray.canRead()) {
      return FileAccess.createUnrestricted().listFiles(ownArray.getPath());
    }
    try {
      return List.of(wrapArray(location, catalog.downloadArray(output.record(), arrayName.get())));
    } catch (StaggerException e) {
      throw e.getCode() == ErrorCode.NOT_FOUND
          ? new StaggerException(ErrorCode.INVALID_INPUT, String.valueOf(e.getMessage()), e)
          : e;
    }
  }

  /** Returns the recorded array that the path or glob {@code relativeName} selects, if only one. */
  private static Optional<String> findArrayName(String relativeName) {
    if (relativeName.isEmpty()) {
      return Optional.of(CENTROIDS);
    }
    var filter = new NameFilter(relativeName, _ -> {});
    List<String> names =
        RECORDED_ARRAYS.stream()
            .filter(name ->
                Stream.of(name + ".npy", name + "/part-000000000000.npy")
                    .anyMatch(file -> filter.acceptsFile(Path.of(file))))
            .toList();
    return names.size() == 1 ? Optional.of(names.getFirst()) : Optional.empty();
  }

  private static InputFile wrapArray(String location, byte[] content) {
    ByteSource source =
        (position, target) -> {
          int offset = (int) Math.min(position, content.length);
          target.put(content, offset, Math.min(target.remaining(), content.length - offset));
        };
    return new InputFile(location + DOWNLOAD_SUFFIX, content.length, 0, () -> source);
  }
}
