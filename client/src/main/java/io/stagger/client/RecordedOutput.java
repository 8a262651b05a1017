package io.stagger.client;

import io.stagger.api.StaggerException;
import io.stagger.client.model.JobStatus;
import io.stagger.client.model.Json;
import io.stagger.client.model.OutputRecord;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.output.OutputGenerations;
import io.stagger.formats.output.OutputGenerations.Generation;
import io.stagger.formats.output.StagedOutput;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the record of an output on the workers with this machine's directory at its path. The
 * record decides what the path holds. The directory is a copy of it, stale, or in conflict with it.
 *
 * @param relativeName the path of the requested location in the output; empty for the output itself
 * @param ownGeneration that of this machine's directory, if it has one
 */
public record RecordedOutput(
    OutputRecord record, String relativeName, @Nullable Generation ownGeneration) {

  /**
   * Finds the output that is or contains {@code location}. A deleted one is found only while this
   * machine has a stale directory of it.
   *
   * @param affectsResult see {@link OutputCatalog#findEnclosingRecord}. A user's own files on this
   *     machine are never refused for that reason.
   */
  public static Optional<RecordedOutput> findOutput(
      OutputCatalog catalog, String location, boolean affectsResult) {
    return catalog
        .findEnclosingRecord(location, affectsResult && !isPlainInput(location))
        .map(record -> {
          if (affectsResult) {
            checkLinkTarget(catalog, record);
          }
          return compareDirectory(record, location);
        })
        .filter(output -> !output.isDeleted() || output.hasDeletedDirectory());
  }

  /**
   * Throws if a link in the path of {@code record} leads this machine to another recorded output,
   * which {@code record} has not replaced. The link has changed, or differs between the machines.
   */
  static void checkLinkTarget(OutputCatalog catalog, OutputRecord record) {
    String realPath = CatalogClient.resolveRealPath(record.path());
    if (realPath.equals(record.path()) || compareDirectory(record, realPath).hasCurrentCopy()) {
      return;
    }
    if (catalog
        .findEnclosingRecord(realPath, false)
        .filter(
            other -> other.path().equals(realPath) && !record.hasHadGeneration(other.generation()))
        .isPresent()) {
      throw StaggerException.invalidInput(
          "%s leads to the output %s on this machine, but its last export has written another output on the workers; name one by its real path"
              .formatted(record.path(), realPath));
    }
  }

  /** Throws unless each output that the local {@code location} reaches is a current copy. */
  public static void checkCurrentCopies(OutputCatalog catalog, String location) {
    Set<String> locations = new LinkedHashSet<>(List.of(location));
    try {
      for (InputFile file : FileAccess.createUnrestricted().listFiles(location)) {
        OutputGenerations.findEnclosingOutput(file.name())
            .map(Path::toString)
            .ifPresent(locations::add);
      }
    } catch (IOException e) {
      throw InputFile.createReadError(location, e);
    }
    locations.forEach(
        path -> findOutput(catalog, path, true).ifPresent(RecordedOutput::checkCurrentCopy));
  }

  /** Returns whether this machine has the output of a job at or above the local {@code path}. */
  public static boolean isInOwnOutput(String path) {
    return Stream.iterate(
            Path.of(CatalogClient.resolveRealPath(path)), Objects::nonNull, Path::getParent)
        .limit(OutputGenerations.PART_DEPTH + 1)
        .anyMatch(directory -> Files.exists(directory.resolve(StagedOutput.JOB_FILE)));
  }

  private static boolean isPlainInput(String location) {
    return JobSubmitter.hasLocalCopy(location)
        && !Arrays.equals(new File(location).list(), new String[0])
        && !isInOwnOutput(location);
  }

  private static RecordedOutput compareDirectory(OutputRecord record, String location) {
    Path directory = Path.of(record.path());
    Path path = Path.of(location).toAbsolutePath().normalize();
    Path realDirectory = Path.of(CatalogClient.resolveRealPath(record.path()));
    Path realPath = Path.of(CatalogClient.resolveRealPath(location));
    Path relativeName =
        path.startsWith(directory)
            ? directory.relativize(path)
            : realDirectory.relativize(realPath);
    try {
      return new RecordedOutput(
          record,
          relativeName.toString(),
          OutputGenerations.findGeneration(directory).orElse(null));
    } catch (IOException e) {
      throw InputFile.createReadError(record.path(), e);
    }
  }

  public boolean isDeleted() {
    return record.state() == OutputRecord.State.DELETED;
  }

  /**
   * Returns whether an earlier release has exported it and no machine has it: a user of that
   * release withdrew an output by removing its directories. Only true needs every machine.
   */
  public boolean isRemoved(OutputCatalog catalog) {
    return record.precedesCatalog()
        && !hasCurrentCopy()
        && !catalog.hasFiles(Path.of(record.path(), StagedOutput.JOB_FILE).toString());
  }

  private boolean hasDeletedDirectory() {
    return ownGeneration != null
        && !ownGeneration.isCopy()
        && record.hasHadGeneration(ownGeneration.number());
  }

  /** Returns whether this machine's directory has the record's generation, or else its job. */
  public boolean hasCurrentCopy() {
    JobStatus job = record.job();
    return (ownGeneration != null && ownGeneration.number() == record.generation())
        || (job != null
            && findOwnJob()
                .filter(own ->
                    job.id().equals(own.id()) && Objects.equals(job.submitTime(), own.submitTime()))
                .isPresent());
  }

  /** Throws unless the record names a result, and this machine's directory names no other. */
  public void checkUnambiguous() {
    if (isDeleted()) {
      throw StaggerException.invalidInput(
          "the output %s on the workers was deleted, and this machine's directory is stale; move it to another path to read it, or start this machine's workers to remove it"
              .formatted(record.path()));
    }
    if (record.state() == OutputRecord.State.REPLACED) {
      throw StaggerException.invalidInput(
          "a download or a metadata restore has left another result in the output %s on the workers; export a result there again, or run 'stagger output delete' on it"
              .formatted(record.path()));
    }
    String[] names = new File(record.path()).list();
    boolean isOlder = ownGeneration != null && ownGeneration.number() < record.generation();
    if (names != null && names.length > 0 && !isOlder && !hasCurrentCopy()) {
      throw StaggerException.invalidInput(
          "%s is the output of %s on the workers, but this machine's directory has %s; move that directory, or run 'stagger output delete' on the path"
              .formatted(
                  record.path(),
                  describeRecord(),
                  findOwnJob().map(job -> "job " + job.id()).orElse("other files")));
    }
  }

  /** Throws unless this machine's files may be read in place of the recorded output. */
  public void checkCurrentCopy() {
    checkUnambiguous();
    if (!hasCurrentCopy()) {
      throw StaggerException.invalidInput(
          "%s is the output of %s on the workers, and this machine has no current copy of it; use a machine whose directory has that _GENERATION, or export the result again"
              .formatted(record.path(), describeRecord()));
    }
  }

  private String describeRecord() {
    return "%s with _GENERATION %d"
        .formatted(record.jobId() == null ? "a job" : "job " + record.jobId(), record.generation());
  }

  private Optional<JobStatus> findOwnJob() {
    if (!Files.isRegularFile(Path.of(record.path(), StagedOutput.JOB_FILE))) {
      return Optional.empty();
    }
    try {
      byte[] json = StagedOutput.readJobFile(FileAccess.createUnrestricted(), record.path());
      return Optional.ofNullable(Json.parse(json, JobStatus.class)).filter(job -> job.id() != null);
    } catch (IOException e) {
      // A directory without a readable job counts as other files, so it is never read by mistake.
      return Optional.empty();
    }
  }
}
