package io.stagger.formats.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.files.FileOperations;
import io.stagger.formats.store.StagingArea;
import io.stagger.formats.store.TargetState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The marker file of a staging directory that is complete, durable and checked. Any worker of its
 * machine can publish that directory once the cluster has recorded {@code generation}.
 *
 * @param pathHash see {@link OutputGenerations#computePathHash}
 * @param earlierGeneration that of the target at the check, or 0
 */
public record PreparedOutput(String jobId, long pathHash, long generation, long earlierGeneration) {
  private static final String FILE_NAME = "prepared";
  private static final int LINE_COUNT = 4;

  /** Syncs the directories of {@code stagingDirectory}, and then adds the marker file. */
  public void writeMarker(Path stagingDirectory) throws IOException {
    try (Stream<Path> entries = Files.walk(stagingDirectory)) {
      for (Path directory : entries.filter(Files::isDirectory).toList()) {
        FileOperations.syncPath(directory);
      }
    }
    String content = jobId + "\n" + pathHash + "\n" + generation + "\n" + earlierGeneration + "\n";
    FileOperations.writeAtomically(stagingDirectory.resolve(FILE_NAME), content.getBytes(UTF_8));
    FileOperations.syncPath(stagingDirectory.resolveSibling(""));
  }

  /** Returns nothing for a directory of an earlier release, or one that is not prepared. */
  static Optional<PreparedOutput> readMarker(Path stagingDirectory) throws IOException {
    return OutputGenerations.readIfPresent(stagingDirectory.resolve(FILE_NAME))
        .map(content -> content.lines().toList())
        .filter(lines ->
            lines.size() == LINE_COUNT
                && lines.stream().skip(1).allMatch(line -> line.matches("-?\\d{1,19}")))
        .map(lines ->
            new PreparedOutput(
                lines.get(0),
                Long.parseLong(lines.get(1)),
                Long.parseLong(lines.get(2)),
                Long.parseLong(lines.get(3))));
  }

  /** The generation that was there at the check may be higher if another cluster wrote it. */
  public boolean isSupersededBy(TargetState target) throws IOException {
    long targetGeneration = OutputGenerations.readGeneration(target);
    return targetGeneration > generation && targetGeneration != earlierGeneration;
  }

  /** Does nothing if the content is published already, or a later export has the target. */
  void publishContent(StagingArea staging, String location, ReplacementPolicy policy)
      throws IOException {
    Path content = Path.of(staging.getLocation(), StagingArea.CONTENT_DIRECTORY);
    // After an interrupted exchange, the content is the earlier output.
    if (OutputGenerations.findGeneration(content)
            .filter(found -> found.number() == generation)
            .isEmpty()
        || isSupersededBy(staging.observeTarget())) {
      return;
    }
    String jobJson = Files.readString(content.resolve(StagedOutput.JOB_FILE));
    // An earlier attempt of the same export has the same job.json.
    var extendedPolicy =
        new ReplacementPolicy(
            policy.isReplaceableJob().or(jobJson::equals), policy.deletesAddedFiles());
    Set<String> resultNames = listEntryNames(content);
    staging.replaceTarget(target -> {
      if (isSupersededBy(target)) {
        throw new IOException("another export has replaced generation " + generation);
      }
      List<String> earlierFiles = extendedPolicy.checkTarget(location, target);
      ReplacementPolicy.checkNoAddedFiles(location, earlierFiles, resultNames);
    });
  }

  private static Set<String> listEntryNames(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.map(entry -> String.valueOf(entry.getFileName())).collect(Collectors.toSet());
    }
  }
}
