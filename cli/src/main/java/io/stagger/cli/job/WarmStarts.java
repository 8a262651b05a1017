package io.stagger.cli.job;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.cli.console.TextFormat;
import io.stagger.client.JobRequest;
import io.stagger.client.model.JobStatus;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.FileAccess;
import java.io.File;
import java.io.IOException;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides whether a job starts from an earlier result, and from which. */
final class WarmStarts {
  /** The fingerprint with the location that a job has started from; empty for a cold start. */
  private static final String LOCATION_FINGERPRINT = "warmStart";

  private WarmStarts() {}

  /**
   * Returns the request of {@code command} with the warm start of {@code earlierJob}, whose result
   * it recomputes, if that is available. Otherwise it starts from a {@link NightSearch}.
   */
  static JobRequest createDatedRequest(
      AlgorithmCommand command, String template, LocalDate date, @Nullable JobStatus earlierJob)
      throws IOException {
    if (earlierJob != null && ExportTarget.dependsOnWarmStart(earlierJob)) {
      for (String location : listEarlierStarts(command, earlierJob)) {
        try {
          if (location.isEmpty()
              || FileAccess.createUnrestricted().isVisible(location)
              || command.isOnWorkers(location)) {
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
    Optional<String> latest =
        new NightSearch(
                FileAccess.createUnrestricted(),
                command.getWarmStartCatalog(),
                template,
                command.dependsOnWarmStart())
            .findLatestResult(date);
    System.err.println(
        latest
            .map(location -> "Warm start from " + location)
            .orElse(
                "%s has no earlier result, so its job runs without a warm start."
                    .formatted(template)));
    return createRequest(command, latest.orElse(""));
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

  static void printRejection(String location, StaggerException error) {
    System.err.printf(
        "%s is not used as a warm start: %s%n",
        location, TextFormat.escapeControls(String.valueOf(error.getMessage())));
  }

  /** Returns null for an empty directory, such as the one that is prepared for the first night. */
  static @Nullable String skipIfEmpty(String location, Predicate<String> isOnWorkers) {
    if (!isEmptyDirectory(location) || isOnWorkers.test(location)) {
      return location;
    }
    System.err.printf("%s is empty, so its job runs without a warm start.%n", location);
    return null;
  }

  static boolean isEmptyDirectory(String location) {
    String[] names = new File(location).list();
    return names != null && names.length == 0;
  }
}
