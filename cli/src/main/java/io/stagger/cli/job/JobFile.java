package io.stagger.cli.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.client.JobOutput;
import io.stagger.client.JobRequest;
import io.stagger.client.OutputCatalog;
import io.stagger.client.RecordedOutput;
import io.stagger.client.model.JobStatus;
import io.stagger.client.model.Json;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.output.StagedOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Pattern;

/** Reads the {@code job.json} of an output directory. */
public final class JobFile {

  private JobFile() {}

  /** Returns the job that wrote {@code location}, unless its file is missing or foreign. */
  public static Optional<JobStatus> findJob(String location) {
    return findJob(FileAccess.createUnrestricted(), location);
  }

  static Optional<JobStatus> findJob(FileAccess files, String location) {
    String name = resolveName(location, StagedOutput.JOB_FILE);
    if (FileAccess.isS3Location(name)
        ? !files.isVisible(name)
        : !Files.isRegularFile(Path.of(name))) {
      return Optional.empty();
    }
    try {
      return parseJob(StagedOutput.readJobFile(files, location));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    } catch (IOException e) {
      throw InputFile.createReadError(name, e);
    }
  }

  /** Like {@link #findJob}, for an output on the workers, whose record names its job. */
  static Optional<JobStatus> findJobOnWorkers(String location, OutputCatalog catalog) {
    // The job only permits the replacement of its own output, so it needs no verified record.
    RecordedOutput output =
        RecordedOutput.findOutput(catalog, location, false)
            .filter(found -> found.relativeName().isEmpty() && !found.isDeleted())
            .orElse(null);
    if (output == null) {
      return findJob(location);
    }
    // The record omits the largest fields of a job.
    return findJob(location)
        .filter(_ -> output.hasCurrentCopy())
        .or(() -> Optional.ofNullable(output.record().job()))
        .filter(job -> job.idempotencyKey() != null);
  }

  /** Also finds the job of an S3 output whose replacement was killed. */
  private static Optional<JobStatus> findReplacedJob(String location) {
    if (!FileAccess.isS3Location(location)) {
      return findJob(location);
    }
    try {
      Optional<String> json = StagedOutput.findReplacedJobFile(location);
      return json.isPresent() ? parseJob(json.get().getBytes(UTF_8)) : Optional.empty();
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  private static Optional<JobStatus> parseJob(byte[] json) {
    try {
      return Optional.ofNullable(Json.parse(json, JobStatus.class))
          .filter(job -> job.idempotencyKey() != null);
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  /**
   * Returns the job of {@code output} if the same command wrote it, also as {@code KEY/2} and so
   * on. A key alone may have named another job, which was deleted or ran on another cluster.
   */
  static Optional<JobStatus> findRepeatedJob(JobOutput output, JobRequest request) {
    return output.overwrite()
        ? Optional.empty()
        : findReplacedJob(output.location())
            .filter(job ->
                job.idempotencyKey()
                    .matches(Pattern.quote(request.getIdempotencyKey()) + "(/\\d+)?"))
            .filter(request::matchesArguments);
  }

  /** Returns the location of {@code name} in the output directory {@code location}. */
  static String resolveName(String location, String name) {
    return location.replaceFirst("/*$", "/") + name;
  }
}
