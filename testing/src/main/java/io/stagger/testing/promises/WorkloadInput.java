package io.stagger.testing.promises;

import io.stagger.client.JobRequest;
import io.stagger.client.model.JobStatus;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.FileAccess;
import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.List;

/** The generated files of one workload, with their reference answer. Thread-safe. */
interface WorkloadInput {
  int PART_COUNT = 4;

  /** Returns a request that lacks only its input. */
  JobRequest createRequest();

  /** Deletes files that {@link #createRequest} wrote. An accepted job must not need them. */
  default void deleteRequestFiles() {}

  /** Compares {@code directory}, the export of {@code job}, with the reference. */
  OutputSummary summarizeOutput(Path directory, JobStatus job, MessageDigest digest)
      throws IOException;

  static List<InputFile> listFiles(Path path) {
    return FileAccess.createUnrestricted().listFiles(path.toString());
  }
}
