package io.stagger.formats.output;

import io.stagger.api.StaggerException;
import io.stagger.formats.store.StagingArea;
import io.stagger.formats.store.TargetState;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Which earlier output an export may replace.
 *
 * @param isReplaceableJob accepts the {@code job.json} of an output that may be replaced
 * @param deletesAddedFiles whether that output may have files that are not part of the result
 */
public record ReplacementPolicy(Predicate<String> isReplaceableJob, boolean deletesAddedFiles) {
  private static final Pattern RESULT_FILE_NAME =
      Pattern.compile("[^/]+\\.npy|" + Pattern.quote(TopRows.FILE_NAME));

  /** Replaces any job's output if {@code overwrite} is true, and otherwise none. */
  public static ReplacementPolicy of(boolean overwrite) {
    return new ReplacementPolicy(_ -> overwrite, overwrite);
  }

  /** Returns whether the job {@code jobId} wrote {@code jobJson}. */
  public static boolean hasJobId(String jobJson, String jobId) {
    return Pattern.compile("\"id\"\\s*:\\s*\"" + Pattern.quote(jobId) + '"')
        .matcher(jobJson)
        .find();
  }

  /**
   * Throws unless {@code target} may be replaced. Returns one file of each table and array that the
   * new result must also have, for {@link #checkNoAddedFiles}.
   */
  List<String> checkTarget(String location, TargetState target) throws IOException {
    if (target.isEmpty()) {
      return List.of();
    }
    Optional<String> jobJson = target.readFile(StagedOutput.JOB_FILE);
    boolean isWrittenByJob =
        jobJson.isPresent()
            ? jobJson.get().contains('"' + StagedOutput.JOB_FILE_FIELD + '"')
            : (target.hasUnfinishedPublication()
                && target.listFiles().stream().allMatch(file -> findResultName(file).isPresent()));
    if (!isWrittenByJob) {
      throw StaggerException.invalidInput(
          ("the output %s already exists and is not empty; it has no %s of a Stagger job,"
                  + " so --overwrite does not delete it")
              .formatted(location, StagedOutput.JOB_FILE));
    }
    if (jobJson.isPresent() && !isReplaceableJob.test(jobJson.get())) {
      throw StaggerException.invalidInput(
          "the output %s already exists; pass --overwrite to replace it".formatted(location));
    }
    if (deletesAddedFiles) {
      return List.of();
    }
    Map<String, String> filesByResultName = new TreeMap<>();
    for (String file : target.listFiles()) {
      if (!file.equals(StagedOutput.JOB_FILE) && !OutputGenerations.FILE_NAMES.contains(file)) {
        filesByResultName.putIfAbsent(
            findResultName(file).orElseThrow(() -> createAddedFileError(location, file)), file);
      }
    }
    return List.copyOf(filesByResultName.values());
  }

  /**
   * Throws if one of {@code earlierFiles} is not in {@code resultNames}, which are the new result's
   * directories of parts and its array files. Two exports can divide a table into different parts.
   */
  public static void checkNoAddedFiles(
      String location, Collection<String> earlierFiles, Set<String> resultNames) {
    for (String file : earlierFiles) {
      // In Parquet, an integer array also has a directory of parts.
      if (findResultName(file)
          .filter(name -> resultNames.contains(name) || resultNames.contains(name + ".npy"))
          .isEmpty()) {
        throw createAddedFileError(location, file);
      }
    }
  }

  /** Returns the directory of a part or the file name of an array or of the top rows. */
  static Optional<String> findResultName(String file) {
    Matcher part = StagingArea.PART_NAME.matcher(file);
    return part.matches()
        ? Optional.of(part.group(1))
        : Optional.of(file).filter(RESULT_FILE_NAME.asMatchPredicate());
  }

  private static StaggerException createAddedFileError(String location, String file) {
    return StaggerException.invalidInput(
        "the output %s has the file %s, which is not part of the result; move it, or pass --overwrite"
            .formatted(location, file));
  }
}
