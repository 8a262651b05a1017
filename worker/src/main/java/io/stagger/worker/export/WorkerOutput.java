package io.stagger.worker.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.api.StaggerException;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.output.ExportOptions;
import io.stagger.formats.output.OutputGenerations;
import io.stagger.formats.output.StagedOutput;
import io.stagger.transport.proto.StageAssignment;
import java.io.File;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One member's view of an output directory on its own disk. The members on one file system share a
 * staging directory, which the member that created it publishes or deletes. Every method blocks.
 */
final class WorkerOutput implements AutoCloseable {
  /**
   * The state of the disk when the attempt started.
   *
   * @param pathHash identifies the output's real path; never 0
   */
  record Staging(String location, boolean isCreator, boolean hasEarlierOutput, long pathHash) {}

  private final FileAccess files;
  private final StageAssignment assignment;
  private final ExportOptions options;
  private final String location;
  private @Nullable StagedOutput ownedOutput;
  private boolean isClosed;

  WorkerOutput(FileAccess files, StageAssignment assignment) {
    this.files = files;
    this.assignment = assignment;
    options = ExportOptions.parse(assignment.getSpec().getExport().getOptionsMap());
    location = assignment.getSpec().getExport().getLocation();
  }

  synchronized Staging createStaging() throws IOException {
    if (isClosed) {
      throw new CancellationException("attempt " + assignment.getAttemptId() + " has ended");
    }
    if (!Path.of(location).isAbsolute()) {
      throw StaggerException.invalidInput(
          "an output on the workers' disks must be an absolute path, but is " + location);
    }
    String tokenPrefix = assignment.getJobId() + "-";
    StagedOutput staged =
        StagedOutput.create(
            files,
            location,
            options.overwrite() || assignment.hasCheckpoint(),
            tokenPrefix + assignment.getAttemptId());
    if (staged.isCreator()) {
      ownedOutput = staged;
      OutputGenerations.writeGeneration(files, staged, assignment.getAttemptId());
      deleteEarlierAttempts(Path.of(staged.getStagingLocation()).resolveSibling(""), tokenPrefix);
    }
    if (options.retry()) {
      staged.checkNoAddedFiles();
    }
    byte[] realPath = new File(location).getCanonicalPath().getBytes(UTF_8);
    return new Staging(
        staged.getStagingLocation(),
        staged.isCreator(),
        Files.exists(Path.of(location, StagedOutput.JOB_FILE)),
        UUID.nameUUIDFromBytes(realPath).getLeastSignificantBits());
  }

  synchronized void publishStaging() {
    if (ownedOutput != null && !isClosed) {
      try (StagedOutput staged = ownedOutput) {
        staged.publish(options.jobJson().getBytes(UTF_8));
      }
    }
  }

  /** Deletes what was not published. */
  @Override
  public synchronized void close() {
    isClosed = true;
    if (ownedOutput != null) {
      ownedOutput.close();
    }
  }

  /** A member that was killed or is paused has not deleted its staging directory. */
  private void deleteEarlierAttempts(Path parent, String tokenPrefix) throws IOException {
    Pattern stagingName = Pattern.compile(Pattern.quote(tokenPrefix) + "(\\d{1,18})$");
    try (DirectoryStream<Path> siblings = Files.newDirectoryStream(parent)) {
      for (Path sibling : siblings) {
        Matcher token = stagingName.matcher(sibling.toString());
        if (token.find() && Long.parseLong(token.group(1)) < assignment.getAttemptId()) {
          files.getStagingArea(location, token.group()).delete();
        }
      }
    }
  }
}
