package io.stagger.formats.output;

import io.stagger.api.StaggerException;
import io.stagger.formats.store.StagingArea;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.stream.Collectors;

/** The files that the export of an output on the workers has written, by its list of parts. */
final class ExportedFiles {
  private static final String CENTROIDS = "centroids";

  /** Those of the built-in algorithms in the release whose outputs have no list of parts. */
  private static final Set<String> UNLISTED_TABLE_NAMES =
      Set.of("ranks", CENTROIDS, "initial-centroids", "cluster-sizes", "assignments");

  private final Optional<Set<String>> partNames;
  private final Set<String> tableNames;

  /** An export writes {@code job.json} last, so a newer {@code top.tsv} is from a user. */
  private final boolean hasTopFile;

  /** Reads the list of parts in {@code output}. */
  ExportedFiles(Path output) throws IOException {
    partNames =
        OutputGenerations.readIfPresent(output.resolve(OutputParts.FILE_NAME))
            .map(text -> extractFirstFields(text.lines().toList(), "\t"));
    tableNames =
        partNames
            .map(names -> extractFirstFields(List.copyOf(names), "/"))
            .orElse(UNLISTED_TABLE_NAMES);
    Path topFile = output.resolve(TopRows.FILE_NAME);
    Path jobFile = output.resolve(StagedOutput.JOB_FILE);
    hasTopFile =
        Files.exists(topFile)
            && Files.exists(jobFile)
            && Files.getLastModifiedTime(topFile).compareTo(Files.getLastModifiedTime(jobFile))
                <= 0;
  }

  private static Set<String> extractFirstFields(List<String> lines, String separator) {
    return lines.stream().map(line -> line.split(separator, 2)[0]).collect(Collectors.toSet());
  }

  /** Throws if {@code files}, which are relative to {@code location}, has any other file. */
  void checkNoAddedFiles(String location, List<String> files) {
    for (String file : files) {
      if (!containsFile(file)) {
        throw StaggerException.invalidInput(
            "the output %s has the file %s, which its export did not write"
                .formatted(location, file));
      }
    }
  }

  private boolean containsFile(String file) {
    Matcher part = StagingArea.PART_NAME.matcher(file);
    if (part.matches()) {
      return partNames
          .map(names -> names.contains(file))
          .orElse(tableNames.contains(part.group(1)));
    }
    return file.equals(StagedOutput.JOB_FILE)
        || OutputGenerations.FILE_NAMES.contains(file)
        || (file.equals(TopRows.FILE_NAME) && hasTopFile)
        || (file.equals(CENTROIDS + ".npy") && tableNames.contains(CENTROIDS));
  }
}
