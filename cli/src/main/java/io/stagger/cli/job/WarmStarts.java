package io.stagger.cli.job;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.cli.console.TextFormat;
import io.stagger.client.JobRequest;
import io.stagger.client.model.JobState;
import io.stagger.client.model.JobStatus;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.output.StagedOutput;
import java.io.File;
import java.io.IOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides whether a job starts from an earlier result, and from which. */
final class WarmStarts {
  static final String PREVIOUS_DATE = "{previous-date}";
  private static final int MAX_AGE_DAYS = 62;

  /** The fingerprint with the location that a job has started from; empty for a cold start. */
  private static final String LOCATION_FINGERPRINT = "warmStart";

  private WarmStarts() {}

  /**
   * Returns the request of {@code command} with the warm start of {@code earlierJob}, whose result
   * it recomputes, if that is available. Otherwise it starts from {@link #findLatestResult}.
   */
  static JobRequest createDatedRequest(
      AlgorithmCommand command, String template, LocalDate date, @Nullable JobStatus earlierJob)
      throws IOException {
    if (earlierJob != null && ExportTarget.dependsOnWarmStart(earlierJob)) {
      for (String location : listEarlierStarts(command, earlierJob)) {
        try {
          if (location.isEmpty()
              || FileAccess.createUnrestricted().isVisible(location)
              || (!FileAccess.isS3Location(location)
                  && command.findWarmStartOnWorkers(List.of(location)).isPresent())) {
            JobRequest request = createRequest(command, location);
            if (request.matchesArguments(earlierJob)) {
              return request;
            }
          }
        } catch (StaggerException e) {
          if (e.getCode() != ErrorCode.INVALID_INPUT || InputFile.isReadError(e)) {
            throw e;
          }
          printRejection(location, e);
        }
      }
    }
    return createRequest(
        command,
        findLatestResult(
                FileAccess.createUnrestricted(),
                template,
                date,
                command.dependsOnWarmStart(),
                command::findWarmStartOnWorkers)
            .orElse(""));
  }

  /** An output has a copy of its initial centroids, which outlives a change of their source. */
  private static List<String> listEarlierStarts(AlgorithmCommand command, JobStatus earlierJob) {
    String output = command.outputOptions.getOutput().location();
    return Stream.concat(
            Stream.ofNullable(earlierJob.getStringMap("fingerprints").get(LOCATION_FINGERPRINT)),
            Stream.of("initial-centroids.npy", "initial-centroids")
                .filter(_ -> command instanceof KMeansCommand)
                .map(name -> JobFile.resolveName(output, name)))
        .toList();
  }

  private static JobRequest createRequest(AlgorithmCommand command, String location)
      throws IOException {
    command.warmStart = location.isEmpty() ? null : location;
    return command.createRequest().putFingerprint(LOCATION_FINGERPRINT, location);
  }

  private static void printRejection(String location, StaggerException error) {
    System.err.printf(
        "%s is not used as a warm start: %s%n",
        location, TextFormat.escapeControls(String.valueOf(error.getMessage())));
  }

  /**
   * Replaces {@link #PREVIOUS_DATE} by the latest date before {@code date} that has a result.
   *
   * @param affectsResult whether a date that is unreadable fails the search instead of being
   *     skipped
   * @param workerSearch returns the first of its locations that the workers have as an output
   */
  static Optional<String> findLatestResult(
      FileAccess files,
      String template,
      LocalDate date,
      boolean affectsResult,
      Function<List<String>, Optional<String>> workerSearch) {
    List<String> locations =
        IntStream.rangeClosed(1, MAX_AGE_DAYS)
            .mapToObj(age -> template.replace(PREVIOUS_DATE, date.minusDays(age).toString()))
            .toList();
    String parent =
        template.substring(0, template.lastIndexOf('/', template.indexOf(PREVIOUS_DATE)) + 1);
    List<String> missing = new ArrayList<>();
    StaggerException readError = null;
    for (String location : locations) {
      try {
        if (isUsable(files, parent, location)) {
          break;
        }
        missing.add(location);
      } catch (StaggerException e) {
        missing.add(location);
        if (affectsResult && InputFile.isReadError(e)) {
          readError = e;
          break;
        }
        printRejection(location, e);
      }
    }
    Optional<String> onWorkers =
        missing.isEmpty() || FileAccess.isS3Location(template)
            ? Optional.empty()
            : workerSearch.apply(missing);
    if (readError != null && onWorkers.isEmpty()) {
      throw readError;
    }
    Optional<String> latest =
        onWorkers.or(() -> locations.stream().skip(missing.size()).findFirst());
    System.err.println(
        latest
            .map(location -> "Warm start from " + location)
            .orElse(
                "%s has no earlier result, so its job runs without a warm start."
                    .formatted(template)));
    return latest;
  }

  /** Returns null for an empty directory, such as the one that is prepared for the first night. */
  static @Nullable String skipIfEmpty(
      String location, Function<List<String>, Optional<String>> workerSearch) {
    if (!isEmptyDirectory(location) || workerSearch.apply(List.of(location)).isPresent()) {
      return location;
    }
    System.err.printf("%s is empty, so its job runs without a warm start.%n", location);
    return null;
  }

  static boolean isEmptyDirectory(String location) {
    String[] names = new File(location).list();
    return names != null && names.length == 0;
  }

  /** The input checks reject what an interrupted export has left, which is no result. */
  private static boolean isUsable(FileAccess files, String parent, String location) {
    // Below a parent that only the workers can read, absent dates are forbidden too.
    if (files.isForbidden(parent + ".")) {
      return files.isVisible(location) && isComplete(files, location);
    }
    checkReadable(files, location);
    // An overwrite on S3 may start or end between two requests.
    for (String checked = null; ; ) {
      String current = recoverOutput(files, location);
      if (current.equals(checked)) {
        return false;
      }
      if (files.isVisible(current) && isComplete(files, current)) {
        return true;
      }
      checked = current;
    }
  }

  /** Unlike {@link StagedOutput#recoverOutput}, fails if a hidden output cannot be moved back. */
  private static String recoverOutput(FileAccess files, String location) {
    try {
      return files.getStagingArea(location, "").recoverOutput().orElse(location);
    } catch (IOException | IllegalArgumentException e) {
      throw InputFile.createReadError(location, e);
    }
  }

  private static void checkReadable(FileAccess files, String location) {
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

  /** An output on the workers may have the centroids on only one machine. */
  private static boolean hasCentroids(FileAccess files, String location, JobStatus job) {
    return !"kmeans".equals(job.algorithm())
        || Stream.of("centroids.npy", "centroids")
            .anyMatch(name -> files.isVisible(JobFile.resolveName(location, name)));
  }

  /** Without a {@code job.json}, the location is either plain files or an interrupted export. */
  private static boolean isComplete(FileAccess files, String location) {
    return JobFile.findJob(files, location)
        .map(job -> job.state() == JobState.COMPLETE && hasCentroids(files, location, job))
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
