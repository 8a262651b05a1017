package io.stagger.formats.location;

import io.stagger.api.StaggerException;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.output.TopRows;
import io.stagger.formats.store.StagingArea;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;

/**
 * Local directories whose files an {@link InputVersion} identifies by a checksum of all bytes
 * instead of their modification times, so that writing the same bytes again is no change.
 */
public final class ChecksumDirectories {
  private static final String OPTION = "checksum-directories";
  private static final String SEPARATOR = "\0";

  private final List<Path> realPaths;

  /** Resolves the links in {@code directories} on this machine. They need not exist. */
  public ChecksumDirectories(List<String> directories) {
    realPaths = directories.stream().map(ChecksumDirectories::resolveRealPath).toList();
  }

  /** Returns the input options in which a listing job stores {@code directories}. */
  public static Map<String, String> formatOptions(List<String> directories) {
    if (!directories.stream()
        .allMatch(directory -> directory.startsWith("/") && !directory.contains(SEPARATOR))) {
      throw StaggerException.invalidInput("checksumDirectories must be absolute paths");
    }
    return directories.isEmpty() ? Map.of() : Map.of(OPTION, String.join(SEPARATOR, directories));
  }

  public static ChecksumDirectories parseOptions(Map<String, String> options) {
    String text = options.get(OPTION);
    return new ChecksumDirectories(text == null ? List.of() : List.of(text.split(SEPARATOR, -1)));
  }

  /** Reads all of {@code file} if it is in one of the directories. */
  public OptionalInt findChecksum(InputFile file) {
    return !realPaths.isEmpty()
            && !FileAccess.isS3Location(file.name())
            && realPaths.stream().anyMatch(resolveRealPath(file.name())::startsWith)
        ? OptionalInt.of(file.computeChecksum())
        : OptionalInt.empty();
  }

  /**
   * Removes the {@code job.json} and {@code top.tsv} of the directories from the {@code files} of
   * {@code location}, unless that names the file itself. Each export writes another time into the
   * first, and no job reads them beside the data.
   */
  public void removeJobFiles(String location, List<InputFile> files) {
    if (!realPaths.isEmpty()) {
      files.removeIf(file ->
          (file.name().endsWith("/" + StagingArea.MARKER_NAME)
                  || file.name().endsWith("/" + TopRows.FILE_NAME))
              && !file.name().equals(location)
              && !FileAccess.isS3Location(file.name())
              && realPaths.contains(resolveRealPath(file.name()).getParent()));
    }
  }

  private static Path resolveRealPath(String location) {
    try {
      return FileAccess.resolveRealPath(location);
    } catch (IOException e) {
      throw InputFile.createReadError(location, e);
    }
  }
}
