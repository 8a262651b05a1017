package io.stagger.worker.export;

import io.stagger.api.StaggerException;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.output.ExportOptions;
import io.stagger.formats.output.GenerationFile;
import io.stagger.formats.output.OutputGenerations;
import io.stagger.formats.output.ReplacementPolicy;
import io.stagger.formats.output.RetainedOutputs;
import io.stagger.transport.proto.PublicationAttempt;
import io.stagger.transport.proto.PublishedOutput;
import io.stagger.transport.proto.ReplacedGeneration;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes this machine's directories follow the catalog. It finishes or reverts the renames of an
 * export that has ended after its record, and deletes the generations that an export has replaced
 * on other machines. The leader repeats all records to a new process, and each is applied only
 * once, because a user may since have restored an older output. It keeps a directory that has
 * changed since that export, or has a file that its own export did not write. A deleted record
 * deletes no directory.
 */
public final class StaleOutputs {
  private static final Logger LOG = LoggerFactory.getLogger(StaleOutputs.class);

  /** Accepts any job's output, but no file that a user has added to it. */
  private static final ReplacementPolicy RESULT_ONLY_POLICY =
      new ReplacementPolicy(_ -> true, false);

  private final FileAccess files;
  private final @Nullable Path stateFile;

  /** The generation of the last applied record of each path, negated if that was deleted. */
  private final Map<Long, Long> generationsByPathHash = new LinkedHashMap<>();

  /** The last publication of each path, if it could not be applied. */
  private final Map<Long, PublishedOutput> failedByPathHash = new ConcurrentHashMap<>();

  private volatile Set<String> mountPoints = Set.of();
  private boolean isLoaded;

  /** {@code stateFile} stores the applied publications; null if the worker has no directory. */
  public StaleOutputs(FileAccess files, @Nullable Path stateFile) {
    this.files = files;
    this.stateFile = stateFile;
  }

  /** Sets the directories that no user can rename. Does not block. */
  public void setMountPoints(Set<String> paths) {
    mountPoints = Set.copyOf(paths);
  }

  /** Applies {@code outputs}, oldest first, and returns whether any was new. Blocks. */
  public synchronized boolean applyPublications(List<PublishedOutput> outputs) throws IOException {
    loadState();
    boolean hasChanged = false;
    for (PublishedOutput output : outputs) {
      try {
        hasChanged |= applyPublication(output);
        failedByPathHash.remove(output.getPathHash());
      } catch (IOException | UncheckedIOException | StaggerException e) {
        if (!output.equals(failedByPathHash.put(output.getPathHash(), output))) {
          LOG.warn("cannot publish or delete the output {}; retrying", findLocation(output), e);
        }
      }
    }
    if (hasChanged) {
      saveState();
    }
    return hasChanged;
  }

  /**
   * Returns the exports and deletions among {@code outputs} that are new to this worker. Blocks.
   */
  public synchronized List<PublishedOutput> selectUnapplied(List<PublishedOutput> outputs)
      throws IOException {
    loadState();
    return outputs.stream().filter(output -> !isApplied(output)).toList();
  }

  /** A reported generation may lack parts, so it replaces nothing. */
  private boolean isApplied(PublishedOutput output) {
    return generationsByPathHash.getOrDefault(output.getPathHash(), 0L)
            == getSignedGeneration(output)
        || (output.getIsReported() && !output.getIsDeleted());
  }

  private static long getSignedGeneration(PublishedOutput output) {
    return output.getIsDeleted() ? -output.getGeneration() : output.getGeneration();
  }

  /** Returns whether {@link #retryFailedPublications} has work. Does not block. */
  public boolean hasFailedPublications() {
    return !failedByPathHash.isEmpty();
  }

  /** Like {@link #applyPublications}, for those that have failed, as on a read-only disk. */
  public synchronized boolean retryFailedPublications() throws IOException {
    return applyPublications(
        failedByPathHash.values().stream()
            .sorted(Comparator.comparingLong(PublishedOutput::getVersion))
            .toList());
  }

  /**
   * Returns the generation of the last record that this worker has applied to {@code pathHash},
   * negated if that was deleted, or 0. Blocks.
   */
  public synchronized long getAppliedGeneration(long pathHash) throws IOException {
    loadState();
    return generationsByPathHash.getOrDefault(pathHash, 0L);
  }

  private static String findLocation(PublishedOutput output) {
    if (output.getGeneration() == 0) {
      return output.getAttempts(0).getLocation();
    }
    // A link in the location may have moved since the export.
    return findOwnRealPath(output)
        .orElse(output.getRealPath().isEmpty() ? output.getLocation() : output.getRealPath());
  }

  private static Optional<String> findOwnRealPath(PublishedOutput output) {
    return output.getRealPathsByHostMap().values().stream().findAny();
  }

  /**
   * Returns the latest time at which a user may have renamed a directory above {@code output},
   * inside the allowed roots. A rename changes that directory and its parent, and nothing below.
   */
  private long readAncestorMoveMillis(Path output) throws IOException {
    long millis = 0;
    for (Path moved = output.getParent();
        moved != null && !mountPoints.contains(moved.toString());
        moved = moved.getParent()) {
      Path parent = moved.getParent();
      if (parent != null && files.isVisible(parent.toString())) {
        millis =
            Math.max(
                millis,
                Math.min(
                    OutputGenerations.readChangeMillis(moved),
                    OutputGenerations.readChangeMillis(parent)));
      }
    }
    return millis;
  }

  private boolean applyPublication(PublishedOutput output) throws IOException {
    // A deletion would race with the renames. The record comes again when that export ends.
    if (output.getAttemptsList().stream()
        .anyMatch(attempt -> attempt.getIsConfirmed() && !attempt.getHasEnded())) {
      return false;
    }
    long applied = getAppliedGeneration(output.getPathHash());
    if (isApplied(output)) {
      resolveAttempts(output);
      return false;
    }
    // Resolving an attempt sets the time as well, but is no restore by a user.
    long changeMillis = 0;
    if (output.getReplacedGenerationsCount() > 0) {
      Path directory = FileAccess.resolveRealPath(findLocation(output));
      changeMillis =
          Math.max(
              OutputGenerations.readLastChangeMillis(directory), readAncestorMoveMillis(directory));
    }
    resolveAttempts(output);
    for (ReplacedGeneration replaced : output.getReplacedGenerationsList()) {
      boolean isUnchanged =
          changeMillis <= replaced.getPublishMillis()
              || (replaced.getGeneration() != output.getGeneration()
                  && isUnfinished(output, replaced.getGeneration()));
      if (isUnchanged
          && isMissed(output, replaced, applied)
          && !OutputGenerations.hasEditedFile(FileAccess.resolveRealPath(findLocation(output)))) {
        deleteGeneration(output, replaced);
      }
    }
    generationsByPathHash.put(output.getPathHash(), getSignedGeneration(output));
    return true;
  }

  private static boolean isMissed(
      PublishedOutput output, ReplacedGeneration replaced, long applied) {
    boolean isDeletion = replaced.getReplacingGeneration() == replaced.getGeneration();
    // Without a record of its own, a worker knows only from the leader that its host missed one.
    return !isDeletion
        && (applied == 0
            ? output.getIsReceiverAbsent()
            : replaced.getReplacingGeneration() > Math.abs(applied));
  }

  /** A paused worker may rename such a generation after the next one is recorded. */
  private static boolean isUnfinished(PublishedOutput output, long generation) {
    return output.getAttemptsList().stream()
        .anyMatch(attempt -> attempt.getGeneration() == generation);
  }

  private void resolveAttempts(PublishedOutput output) throws IOException {
    var retained = new RetainedOutputs(files);
    List<RetainedOutputs.Attempt> attempts = new ArrayList<>();
    ReplacementPolicy policy = createPolicy(output);
    if (output.getIsReported()) {
      // One machine has renamed it, so a lost history has recorded it, and all had prepared it.
      retained
          .findPreparedAttempt(output.getLocation(), output.getGeneration())
          .ifPresent(attempts::add);
      policy = RESULT_ONLY_POLICY;
    }
    for (PublicationAttempt attempt : output.getAttemptsList().reversed()) {
      if (attempt.getHasEnded()) {
        attempts.add(
            new RetainedOutputs.Attempt(
                attempt.getJobId(),
                attempt.getLocation(),
                attempt.getGeneration(),
                attempt.getIsConfirmed(),
                attempt.getIsReverted()));
      }
    }
    retained.resolveAttempts(
        attempts, output.getGeneration(), output.getIsDeleted() ? null : policy);
  }

  static ReplacementPolicy createPolicy(PublishedOutput export) {
    return ExportOptions.parse(export.getOptionsMap()).createPolicy(export.getSourceJobId());
  }

  private void deleteGeneration(PublishedOutput output, ReplacedGeneration replaced)
      throws IOException {
    boolean isWithdrawn = output.getIsDeleted() || replaced.getIsDeleted();
    PublishedOutput export =
        !isWithdrawn
                && replaced.getReplacingGeneration() <= output.getLastOverwrite().getGeneration()
            ? output.getLastOverwrite()
            : output;
    String location = findLocation(output);
    long generation = replaced.getGeneration();
    var replacement =
        new OutputGenerations.Replacement(
            location,
            findOwnRealPath(output)
                .map(OutputGenerations::hashRealPath)
                .orElse(output.getPathHash()),
            generation,
            (isWithdrawn ? RESULT_ONLY_POLICY : createPolicy(export)).isReplaceableJob());
    if (OutputGenerations.deleteIfStale(files, replacement)) {
      LOG.info("deleted generation {} of {}, which is no longer current", generation, location);
    }
  }

  private void loadState() throws IOException {
    if (!isLoaded && stateFile != null) {
      generationsByPathHash.putAll(GenerationFile.readGenerations(stateFile));
    }
    isLoaded = true;
  }

  private void saveState() throws IOException {
    if (stateFile != null) {
      GenerationFile.writeGenerations(stateFile, generationsByPathHash);
    }
  }
}
