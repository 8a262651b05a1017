package io.stagger.cli.job;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.OutputCatalog;
import io.stagger.client.RecordedOutput;
import io.stagger.client.model.JobState;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.location.ListingRoles;
import io.stagger.formats.output.StagedOutput;
import io.stagger.formats.store.TargetState;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Replaces {@link #PREVIOUS_DATE} in {@code template} by the latest earlier date that has a result.
 * The catalog decides a path that it has a record of, and this machine's view any other.
 *
 * @param affectsResult whether a date that may have a result fails the search if it is unreadable,
 *     instead of being skipped
 */
record NightSearch(
    FileAccess files, OutputCatalog catalog, String template, boolean affectsResult) {
  static final String PREVIOUS_DATE = "{previous-date}";
  private static final int MAX_AGE_DAYS = 62;

  Optional<String> findLatestResult(LocalDate date) {
    List<String> unrecordedDates = new ArrayList<>();
    String latest = null;
    for (int age = 1; age <= MAX_AGE_DAYS && latest == null; age++) {
      String night = date.minusDays(age).toString();
      String location = template.replace(PREVIOUS_DATE, night);
      Optional<RecordedOutput> output =
          RecordedOutput.findOutput(catalog, location, affectsResult)
              // An output that contains all nights is none of them.
              .filter(found -> !found.relativeName().contains(night));
      if (affectsResult && output.isEmpty()) {
        checkNoDanglingLink(location);
      }
      if (output.isPresent() ? isUsable(output.get()) : tryOwnLocation(location)) {
        latest = location;
      } else if (output.isEmpty()) {
        unrecordedDates.add(night);
      }
    }
    if (affectsResult && !FileAccess.isS3Location(template)) {
      checkNoHiddenNight(unrecordedDates);
      checkNoUnrecordedNight(unrecordedDates);
      checkNoNightOnWorkers(unrecordedDates);
    }
    return Optional.ofNullable(latest);
  }

  private boolean isUsable(RecordedOutput output) {
    if (output.isDeleted()) {
      return false;
    }
    if (affectsResult) {
      output.checkUnambiguous();
      return !output.isRemoved(catalog);
    }
    // An older night serves such a job too, if this one's machines are down or have lost it.
    return output.hasCurrentCopy()
        || catalog.mayHaveFiles(JobFile.resolveName(output.record().path(), StagedOutput.JOB_FILE));
  }

  /** The target may be on a disk that is not mounted, unless the catalog has deleted it. */
  private void checkNoDanglingLink(String location) {
    if (Files.isSymbolicLink(Path.of(location))
        && Files.notExists(Path.of(location))
        && catalog.findEnclosingRecord(location, true).isEmpty()) {
      throw InputFile.createReadError(
          location,
          new IOException(
              "the target of this link is missing, and the warm start depends on it; restore the target, or remove the link"));
    }
  }

  /** Without its parent, this machine's view does not show that a night is absent. */
  private void checkNoHiddenNight(List<String> skippedDates) {
    if (skippedDates.isEmpty() || files.isVisible(getParent())) {
      return;
    }
    if (hasHiddenFiles(formatGlob(skippedDates))) {
      throw InputFile.createReadError(
          Path.of(getParent()).resolveSibling("").toString(),
          new IOException(
              "it may have a result from %s or later that is no recorded output on the workers, and the warm start depends on it; run the command where that directory is readable"
                  .formatted(skippedDates.getLast())));
    }
  }

  private boolean hasHiddenFiles(String glob) {
    try {
      return catalog.hasFiles(glob);
    } catch (StaggerException e) {
      if (e.getCode() != ErrorCode.REFUSED || files.isForbidden(getParent())) {
        throw e;
      }
      throw new StaggerException(
          e.getCode(),
          "%s; if every earlier night is a recorded output, or there is none, create %s on this machine"
              .formatted(e.getMessage(), Path.of(getParent()).resolveSibling("")),
          e);
    }
  }

  /**
   * The catalog knows the paths of earlier releases' outputs, so no other night needs a listing.
   */
  private void checkNoUnrecordedNight(List<String> skippedDates) {
    List<String> candidateDates =
        skippedDates.stream()
            .filter(night -> {
              String location = template.replace(PREVIOUS_DATE, night);
              return catalog.isUnrecordedOutput(location)
                  && JobFile.findJob(files, location).isEmpty();
            })
            .toList();
    if (!candidateDates.isEmpty() && catalog.hasFiles(formatGlob(candidateDates))) {
      throw StaggerException.invalidInput(
          "other machines have a result at %s that an earlier release has exported without a record, and the warm start depends on it; copy it to this machine, or remove it"
              .formatted(formatGlob(candidateDates)));
    }
  }

  /** No record has the name of a link or a copy that only other machines have. */
  private void checkNoNightOnWorkers(List<String> skippedDates) {
    if (skippedDates.isEmpty() || !files.isVisible(getParent())) {
      return;
    }
    List<String> missingDates =
        skippedDates.stream()
            .filter(night -> !files.isVisible(template.replace(PREVIOUS_DATE, night)))
            .toList();
    if (missingDates.isEmpty() || !hasFilesOnWorkers(missingDates)) {
      return;
    }
    for (String night : missingDates) {
      String location = template.replace(PREVIOUS_DATE, night);
      // A worker may have kept the directory of a deleted record.
      if (catalog.findEnclosingRecord(location, true).isEmpty()
          && hasFilesOnWorkers(List.of(night))) {
        throw StaggerException.invalidInput(
            "a worker has files at %s, which this machine lacks and no export on the workers has named, and the warm start depends on it; create that link or copy on this machine too, or remove it"
                .formatted(location));
      }
    }
  }

  private boolean hasFilesOnWorkers(List<String> dates) {
    try {
      return catalog.mayHaveFiles(formatGlob(dates));
    } catch (StaggerException e) {
      // The workers may not read the parent, as outside their allowed roots.
      if (!String.valueOf(e.getMessage()).contains(ListingRoles.FORBIDDEN_LOCATION_TEXT)) {
        throw e;
      }
      return false;
    }
  }

  private String formatGlob(List<String> dates) {
    return template.replace(PREVIOUS_DATE, "{" + String.join(",", dates) + "}");
  }

  private String getParent() {
    return template.substring(0, template.lastIndexOf('/', template.indexOf(PREVIOUS_DATE)) + 1)
        + ".";
  }

  /** The input checks reject what an interrupted export has left, which is no result. */
  private boolean tryOwnLocation(String location) {
    try {
      return hasOwnResult(location);
    } catch (StaggerException e) {
      if (affectsResult && InputFile.isReadError(e)) {
        throw e;
      }
      WarmStarts.printRejection(location, e);
      return false;
    }
  }

  private boolean hasOwnResult(String location) {
    // Below a parent that only the workers can read, absent dates are forbidden too.
    if (files.isForbidden(getParent())) {
      return files.isVisible(location) && isComplete(location);
    }
    checkReadable(location);
    // An overwrite on S3 may start or end between two requests.
    for (String checked = null; ; ) {
      String current = recoverOutput(location);
      if (current.equals(checked)) {
        checkNoLostOutput(location);
        return false;
      }
      if (files.isVisible(current) && isComplete(current)) {
        return true;
      }
      checked = current;
    }
  }

  /** On S3, a kill during the rollback of an overwrite leaves neither of the two outputs whole. */
  private void checkNoLostOutput(String location) {
    if (!FileAccess.isS3Location(location)
        || !files.isVisible(location)
        || JobFile.findJob(files, location).isPresent()) {
      return;
    }
    try {
      TargetState target = files.getStagingArea(location, "").observeTarget();
      if (target.hasUnfinishedPublication() && target.readFile(StagedOutput.JOB_FILE).isPresent()) {
        throw new IOException("its overwrite was interrupted; export a result there again");
      }
    } catch (IOException e) {
      throw InputFile.createReadError(location, e);
    }
  }

  /** Unlike {@link StagedOutput#recoverOutput}, fails if a hidden output cannot be moved back. */
  private String recoverOutput(String location) {
    try {
      return files.getStagingArea(location, "").recoverOutput().orElse(location);
    } catch (IOException | IllegalArgumentException e) {
      throw InputFile.createReadError(location, e);
    }
  }

  private void checkReadable(String location) {
    Optional<String> forbidden =
        Stream.concat(
                Stream.of(location),
                Stream.of(StagedOutput.JOB_FILE, "centroids.npy", "centroids")
                    .filter(_ -> new File(location).isDirectory())
                    .map(name -> JobFile.resolveName(location, name)))
            .filter(files::isForbidden)
            .findFirst();
    if (forbidden.isPresent()) {
      throw InputFile.createReadError(
          forbidden.get(),
          new IOException("access is denied or fails, and the warm start depends on it"));
    }
  }

  /** Without a {@code job.json}, the location is either plain files or an interrupted export. */
  private boolean isComplete(String location) {
    return JobFile.findJob(files, location)
        .map(job -> job.state() == JobState.COMPLETE)
        .orElseGet(() ->
            Stream.of(
                        "ranks",
                        "assignments",
                        "assignments.npy",
                        "cluster-sizes.npy",
                        "initial-centroids.npy")
                    .noneMatch(name -> files.isVisible(JobFile.resolveName(location, name)))
                && !files.listFiles(location).isEmpty());
  }
}
