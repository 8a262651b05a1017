package io.stagger.formats.output;

import io.stagger.api.StaggerException;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.store.StagingArea;
import io.stagger.formats.store.TargetState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the staging directories that the ended attempts of exports have left on this machine. It
 * publishes the {@link PreparedOutput} of the recorded generation, and deletes the others. It
 * reverts an attempt whose record is withdrawn, and an unconfirmed one of an earlier release, which
 * renamed before the record.
 *
 * <p>Every worker of the machine may do so, at once or after a crash. Each first renames the
 * staging directory, which fences the publisher and all earlier callers, and then continues from
 * the state that it finds.
 */
public final class RetainedOutputs {
  private static final String TAKEOVER_SUFFIX = "-takeover";

  /** Accepts any job's output, but no file that a user has added to it. */
  private static final ReplacementPolicy REVERT_POLICY = new ReplacementPolicy(_ -> true, false);

  /**
   * An ended attempt of the export {@code jobId}.
   *
   * @param isConfirmed whether the cluster has recorded {@code generation}, so that it stays
   * @param isReverted whether the cluster has withdrawn that record
   */
  public record Attempt(
      String jobId, String location, long generation, boolean isConfirmed, boolean isReverted) {}

  /** Changes a staging directory that this worker has taken over. Returns whether it is done. */
  private interface Resolution {
    boolean resolveDirectory(StagingArea staging) throws IOException;
  }

  private final FileAccess files;

  public RetainedOutputs(FileAccess files) {
    this.files = files;
  }

  /**
   * Returns the token that names the staging directory of an attempt. Unlike {@code generation},
   * {@code attemptId} never recurs after a metadata restore.
   */
  public static String formatToken(String jobId, long generation, long attemptId) {
    return formatToken(jobId, generation) + (attemptId == generation ? "" : "-" + attemptId);
  }

  static String formatToken(String jobId, long generation) {
    return jobId + "-" + generation;
  }

  /** Returns the attempt that has prepared {@code generation} of {@code location} here, if any. */
  public Optional<Attempt> findPreparedAttempt(String location, long generation)
      throws IOException {
    long pathHash = OutputGenerations.computePathHash(location);
    for (Path directory : listStagingDirectories(location, "", ".*")) {
      Optional<PreparedOutput> prepared =
          PreparedOutput.readMarker(directory)
              .filter(marker -> marker.generation() == generation && marker.pathHash() == pathHash);
      if (prepared.isPresent()) {
        return Optional.of(new Attempt(prepared.get().jobId(), location, generation, true, false));
      }
    }
    return Optional.empty();
  }

  /**
   * Resolves {@code attempts}, which are those of one path, newest first. A revert stops below a
   * generation above {@code confirmedGeneration}, which may itself be reverted later.
   *
   * @param policy what {@code confirmedGeneration} may replace; null if it must not be published
   */
  public void resolveAttempts(
      List<Attempt> attempts, long confirmedGeneration, @Nullable ReplacementPolicy policy)
      throws IOException {
    for (Attempt attempt : attempts) {
      preventExpiry(attempt);
    }
    for (Attempt attempt : attempts) {
      Optional<Path> directory = findStagingDirectory(attempt);
      if (directory.isPresent()
          && !takeOverDirectory(
              attempt,
              directory.get(),
              staging -> tryResolve(attempt, staging, confirmedGeneration, policy))) {
        return;
      }
    }
  }

  /**
   * Publishes what the running {@code attempt} has prepared here, if anything, and keeps the
   * replaced output in its staging directory. Returns false if another worker has taken over.
   */
  public boolean tryPublishPrepared(Attempt attempt, ReplacementPolicy policy) throws IOException {
    Optional<Path> directory = findStagingDirectory(attempt);
    return directory.isEmpty()
        || takeOverDirectory(
            attempt,
            directory.get(),
            staging -> {
              Path ownDirectory = Path.of(staging.getLocation());
              Optional<PreparedOutput> prepared = PreparedOutput.readMarker(ownDirectory);
              if (prepared.isPresent()) {
                prepared.get().publishContent(staging, attempt.location(), policy);
              }
              return Files.exists(ownDirectory);
            });
  }

  /** {@link StagingArea#create} deletes the siblings that have been idle for hours. */
  private void preventExpiry(Attempt attempt) throws IOException {
    Optional<Path> directory = findStagingDirectory(attempt);
    try {
      if (directory.isPresent()) {
        Files.setLastModifiedTime(directory.get(), FileTime.from(Instant.now()));
      }
    } catch (NoSuchFileException ignored) {
      // Another worker has taken it over.
    }
  }

  /** Returns false if a later attempt is undecided. */
  private static boolean tryResolve(
      Attempt attempt,
      StagingArea staging,
      long confirmedGeneration,
      @Nullable ReplacementPolicy policy)
      throws IOException {
    long generation = OutputGenerations.readGeneration(staging.observeTarget());
    Optional<PreparedOutput> prepared = PreparedOutput.readMarker(Path.of(staging.getLocation()));
    if ((prepared.isPresent() ? attempt.isReverted() : !attempt.isConfirmed())
        && (generation == attempt.generation()
            || (staging.observeTarget().isEmpty()
                && hasEarlierOutput(attempt, staging, prepared.isPresent())))) {
      restoreTarget(attempt, staging);
    } else if (prepared.isPresent()) {
      if (policy != null && attempt.generation() == confirmedGeneration) {
        prepared.get().publishContent(staging, attempt.location(), policy);
      }
    } else if (!attempt.isConfirmed()
        && generation > Math.max(attempt.generation(), confirmedGeneration)) {
      return false;
    }
    staging.delete();
    return true;
  }

  /** Unless {@code isPrepared}, content without a generation may be the attempt's own. */
  private static boolean hasEarlierOutput(Attempt attempt, StagingArea staging, boolean isPrepared)
      throws IOException {
    TargetState retained = staging.observeRetained();
    long generation = OutputGenerations.readGeneration(retained);
    return !retained.isEmpty()
        && generation != attempt.generation()
        && (isPrepared || generation > 0);
  }

  /** Returns false if another worker has taken over, or {@code resolution} is not done. */
  private boolean takeOverDirectory(Attempt attempt, Path directory, Resolution resolution)
      throws IOException {
    StagingArea staging = getStagingArea(attempt, "-" + UUID.randomUUID() + TAKEOVER_SUFFIX);
    Path ownDirectory = Path.of(staging.getLocation());
    try {
      Files.move(directory, ownDirectory, StandardCopyOption.ATOMIC_MOVE);
      revokeClaims(attempt);
      return resolution.resolveDirectory(staging);
    } catch (IOException | UncheckedIOException | StaggerException e) {
      if (Files.notExists(ownDirectory)) {
        return false;
      }
      throw e;
    }
  }

  /** Creating a staging area undoes the unfinished renames of its siblings. */
  private void revokeClaims(Attempt attempt) throws IOException {
    StagingArea sibling = files.getStagingArea(attempt.location(), UUID.randomUUID().toString());
    try {
      sibling.create();
    } finally {
      sibling.delete();
    }
  }

  private static void restoreTarget(Attempt attempt, StagingArea staging) throws IOException {
    StagingArea.TargetCheck check = target -> checkRevertible(attempt, target);
    // After an interrupted exchange or restore, the content is the earlier output.
    if (Files.exists(Path.of(staging.getLocation(), StagingArea.CONTENT_DIRECTORY))) {
      staging.replaceTarget(check);
    } else {
      staging.restoreTarget(check);
    }
  }

  private static void checkRevertible(Attempt attempt, TargetState target) throws IOException {
    if (!target.isEmpty() && OutputGenerations.readGeneration(target) != attempt.generation()) {
      throw new IOException("another export has replaced generation " + attempt.generation());
    }
    REVERT_POLICY.checkTarget(attempt.location(), target);
  }

  private Optional<Path> findStagingDirectory(Attempt attempt) throws IOException {
    String token = formatToken(attempt.jobId(), attempt.generation());
    String suffixPattern = "(-\\d+|-.*" + TAKEOVER_SUFFIX + ")?";
    return listStagingDirectories(attempt.location(), token, suffixPattern).stream().findAny();
  }

  private List<Path> listStagingDirectories(String location, String token, String suffixPattern)
      throws IOException {
    Path prefix = Path.of(files.getStagingArea(location, token).getLocation());
    Pattern pathPattern = Pattern.compile(Pattern.quote(prefix.toString()) + suffixPattern);
    try (Stream<Path> siblings = Files.list(prefix.resolveSibling(""))) {
      return siblings.filter(sibling -> pathPattern.matcher(sibling.toString()).matches()).toList();
    } catch (NoSuchFileException e) {
      return List.of();
    }
  }

  private StagingArea getStagingArea(Attempt attempt, String tokenSuffix) throws IOException {
    return files.getStagingArea(
        attempt.location(), formatToken(attempt.jobId(), attempt.generation()) + tokenSuffix);
  }
}
