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
 * One worker's view of an output. The workers on one file system or object store share a staging
 * directory, which the worker that created it publishes or deletes. Every method blocks.
 */
final class WorkerOutput implements AutoCloseable {
  /**
   * The state of the disk when the attempt started.
   *
   * @param pathHash identifies the output's real path; 0 on S3
   */
  record Staging(String location, boolean isCreator, boolean hasEarlierOutput, long pathHash) {}

  private final FileAccess files;
  private final StageAssignment assignment;
  private final ExportOptions options;
  private final String location;
  private @Nullable StagedOutput ownedOutput;
  private boolean isRepetition;
  private boolean isClosed;

  WorkerOutput(FileAccess files, StageAssignment assignment) {
    this.files = files;
    this.assignment = assignment;
    options = ExportOptions.parse(assignment.getSpec().getExport().getOptionsMap());
    location = assignment.getSpec().getExport().getLocation();
  }

  /** Returns whether all workers must see the same output. Does not block. */
  boolean isShared() {
    return options.publishShared();
  }

  synchronized Staging createStaging(boolean isRoot) throws IOException {
    if (isClosed) {
      throw new CancellationException("attempt " + assignment.getAttemptId() + " has ended");
    }
    String tokenPrefix = assignment.getJobId() + "-";
    String token = tokenPrefix + assignment.getAttemptId();
    boolean isOnS3 = options.publishShared() && FileAccess.isS3Location(location);
    if (isOnS3 && !isRoot) {
      return new Staging(files.getStagingArea(location, token).getLocation(), false, false, 0);
    }
    if (!isOnS3 && !Path.of(location).isAbsolute()) {
      throw StaggerException.invalidInput(
          "an output on the workers' disks must be an absolute path, but is " + location);
    }
    isRepetition = options.publishShared() && !options.overwrite() && hasOutputOfSameJob();
    StagedOutput staged =
        StagedOutput.create(
            files,
            location,
            options.overwrite() || isRepetition || assignment.hasCheckpoint(),
            token);
    if (isOnS3) {
      ownedOutput = staged;
      return new Staging(staged.getStagingLocation(), true, false, 0);
    }
    if (staged.isCreator()) {
      ownedOutput = staged;
      if (!isShared()) {
        OutputGenerations.writeGeneration(files, staged, assignment.getAttemptId());
      }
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
        if (isRepetition) {
          staged.checkNoAddedFiles();
        }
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

  private boolean hasOutputOfSameJob() throws IOException {
    String quotedId = '"' + assignment.getSpec().getExport().getSourceJobId() + '"';
    return files.isVisible(location.replaceFirst("/*$", "/") + StagedOutput.JOB_FILE)
        && new String(StagedOutput.readJobFile(files, location), UTF_8)
            .contains("\"id\" : " + quotedId);
  }

  /** A worker that was killed or is paused has not deleted its staging directory. */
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
