package io.stagger.worker.export;

import io.stagger.api.StaggerException;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.output.ExportOptions;
import io.stagger.formats.output.GenerationFile;
import io.stagger.formats.output.OutputGenerations;
import io.stagger.formats.output.RetainedOutputs;
import io.stagger.transport.proto.PublicationAttempt;
import io.stagger.transport.proto.PublishedOutput;
import io.stagger.transport.proto.ReplacedGeneration;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reverts unconfirmed publications, and deletes the generations that exports have replaced without
 * this machine. The leader repeats all publications to a new process, and each is applied only
 * once, because a user may since have restored an older output.
 */
public final class StaleOutputs {
  private static final Logger LOG = LoggerFactory.getLogger(StaleOutputs.class);

  /** The leader keeps the last publication of each of 1,000 paths. */
  private static final int MAX_PATH_COUNT = 2_000;

  private final FileAccess files;
  private final @Nullable Path stateFile;

  /** The generation of the last applied publication of each path, oldest first. */
  private final SequencedMap<Long, Long> generationsByPathHash = new LinkedHashMap<>();

  /** The last publication of each path, if it could not be applied. */
  private final Map<Long, PublishedOutput> failedByPathHash = new ConcurrentHashMap<>();

  private boolean isLoaded;

  /** {@code stateFile} stores the applied publications; null if the worker has no directory. */
  public StaleOutputs(FileAccess files, @Nullable Path stateFile) {
    this.files = files;
    this.stateFile = stateFile;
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
          LOG.warn(
              "cannot revert or delete the stale output {}; retrying", findLocation(output), e);
        }
      }
    }
    if (hasChanged) {
      saveState();
    }
    return hasChanged;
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

  private static String findLocation(PublishedOutput output) {
    return output.getGeneration() > 0 ? output.getLocation() : output.getAttempts(0).getLocation();
  }

  private boolean applyPublication(PublishedOutput output) throws IOException {
    // Reverting an attempt sets the time as well, but is no restore by a user.
    long changeMillis = OutputGenerations.readChangeMillis(Path.of(findLocation(output)));
    new RetainedOutputs(files).resolveAttempts(listEndedAttempts(output), output.getGeneration());
    long applied = generationsByPathHash.getOrDefault(output.getPathHash(), 0L);
    if (applied == output.getGeneration()) {
      return false;
    }
    // Without a record of its own, a worker knows only from the leader that its host missed one.
    if (applied > 0 || output.getIsReceiverAbsent()) {
      for (ReplacedGeneration replaced : output.getReplacedGenerationsList()) {
        if (replaced.getReplacingGeneration() > applied
            && changeMillis <= replaced.getPublishMillis()) {
          deleteIfStale(output, replaced);
        }
      }
    }
    generationsByPathHash.putLast(output.getPathHash(), output.getGeneration());
    if (generationsByPathHash.size() > MAX_PATH_COUNT) {
      generationsByPathHash.pollFirstEntry();
    }
    return true;
  }

  private static List<RetainedOutputs.Attempt> listEndedAttempts(PublishedOutput output) {
    return output.getAttemptsList().reversed().stream()
        .filter(PublicationAttempt::getHasEnded)
        .map(attempt ->
            new RetainedOutputs.Attempt(
                attempt.getJobId(),
                attempt.getLocation(),
                attempt.getGeneration(),
                attempt.getIsConfirmed()))
        .toList();
  }

  private void deleteIfStale(PublishedOutput output, ReplacedGeneration replaced)
      throws IOException {
    PublishedOutput export =
        replaced.getReplacingGeneration() <= output.getLastOverwrite().getGeneration()
            ? output.getLastOverwrite()
            : output;
    var replacement =
        new OutputGenerations.Replacement(
            export.getLocation(),
            export.getPathHash(),
            replaced.getGeneration(),
            ExportOptions.parse(export.getOptionsMap()).createPolicy(export.getSourceJobId()),
            Set.copyOf(export.getResultNamesList()));
    if (OutputGenerations.deleteIfStale(files, replacement)) {
      LOG.info(
          "deleted the output {}, which generation {} has replaced",
          export.getLocation(),
          replaced.getReplacingGeneration());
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
