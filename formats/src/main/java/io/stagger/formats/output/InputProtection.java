package io.stagger.formats.output;

import io.stagger.api.StaggerException;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.store.StagingArea;
import java.io.File;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.List;
import java.util.Optional;

/** Finds the input files that replacing an output would delete. */
public final class InputProtection {
  private InputProtection() {}

  /**
   * Throws if a file of {@code input} lies in {@code output}. An input other than the main one may
   * be that output or one of its tables, as in a warm start.
   */
  public static void checkInputSurvives(String input, boolean isMainInput, String output) {
    checkInputSurvives(FileAccess.createUnrestricted(), input, isMainInput, output);
  }

  /** Checks only the input files that {@code files} may list. */
  public static void checkInputSurvives(
      FileAccess files, String input, boolean isMainInput, String output) {
    Optional<String> file;
    try {
      file = findInputInOutput(files, input, output, !isMainInput);
    } catch (IOException e) {
      throw InputFile.createReadError(input, e);
    }
    if (file.isPresent()) {
      throw StaggerException.invalidInput(
          "--output %s contains %s %s, which replacing the output would delete"
              .formatted(output, isMainInput ? "--input" : "the input file", file.get()));
    }
  }

  static Optional<String> findInputInOutput(
      FileAccess files, String input, String output, boolean mayBeEarlierResult)
      throws IOException {
    if (!mayBeEarlierResult && FileAccess.containsLocation(output, input)) {
      return Optional.of(input);
    }
    // A glob, a directory above the output or a symbolic link reaches only what is there now.
    for (InputFile file : listFilesIfOutputExists(files, input, output)) {
      if (FileAccess.containsLocation(output, file.name())
          && !(mayBeEarlierResult && isResultFile(output, file.name()))) {
        return Optional.of(file.name());
      }
    }
    return Optional.empty();
  }

  private static List<InputFile> listFilesIfOutputExists(
      FileAccess files, String input, String output) {
    try {
      // S3 has no links, so a listing finds only the keys that start like the input.
      String literalPrefix = input.split("[*?\\[{]", 2)[0];
      boolean mayOverlap =
          FileAccess.isS3Location(input)
              ? (output.startsWith(literalPrefix) || literalPrefix.startsWith(output))
              : !FileAccess.isS3Location(output);
      return mayOverlap && files.isVisible(output) ? files.listFiles(input) : List.of();
    } catch (StaggerException e) {
      if (FileAccess.isS3Location(input)
          && InputFile.isReadError(e)
          && !(e.getCause() instanceof AccessDeniedException)) {
        throw e;
      }
      // Only other machines see the input, or the job fails with this error before it has a result.
      return List.of();
    }
  }

  private static boolean isResultFile(String output, String file) throws IOException {
    String name =
        StagedOutput.removeStagingPath(
                resolveRealLocation(file).substring(resolveRealLocation(output).length()))
            .replaceFirst("^/", "");
    return name.equals(StagedOutput.JOB_FILE)
        || name.equals(TopRows.FILE_NAME)
        || StagingArea.PART_NAME.matcher(name).matches();
  }

  private static String resolveRealLocation(String location) throws IOException {
    return FileAccess.isS3Location(location)
        ? location.replaceFirst("/+$", "")
        : new File(location).getCanonicalPath();
  }
}
