package io.stagger.cli.job;

import io.stagger.client.JobOutput;
import io.stagger.client.model.JobStatus;
import io.stagger.client.model.Json;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.output.StagedOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Reads the {@code job.json} of an output directory. */
public final class JobFile {

  private JobFile() {}

  /** Returns the job that wrote {@code location}, unless its file is missing or foreign. */
  public static Optional<JobStatus> findJob(String location) {
    FileAccess files = FileAccess.createUnrestricted();
    String name = location.replaceFirst("/*$", "") + "/job.json";
    if (FileAccess.isS3Location(name)
        ? !files.isVisible(name)
        : !Files.isRegularFile(Path.of(name))) {
      return Optional.empty();
    }
    try {
      byte[] json = StagedOutput.readJobFile(files, location);
      return Optional.ofNullable(Json.parse(json, JobStatus.class))
          .filter(job -> job.idempotencyKey() != null);
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  /** Allows a repeated command to replace the output that its own job has written. */
  static JobOutput allowRetry(JobOutput output, String idempotencyKey) {
    boolean isOwnOutput =
        findJob(output.location())
            .filter(job -> idempotencyKey.equals(job.idempotencyKey()))
            .isPresent();
    return new JobOutput(output.location(), output.options(), output.overwrite() || isOwnOutput);
  }
}
