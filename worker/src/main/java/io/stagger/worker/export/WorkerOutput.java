package io.stagger.worker.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.output.ExportOptions;
import io.stagger.formats.output.ExportTimes;
import io.stagger.formats.output.InputProtection;
import io.stagger.formats.output.OutputGenerations;
import io.stagger.formats.output.OutputParts;
import io.stagger.formats.output.ReplacementPolicy;
import io.stagger.formats.output.RetainedOutputs;
import io.stagger.formats.output.StagedOutput;
import io.stagger.formats.store.TargetState;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.PublicationAttempt;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.UnpublishedAttempt;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.worker.stage.UnpublishedAttempts;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One worker's view of an output. The workers on one file system or object store share a staging
 * directory, which the worker that created it publishes or deletes. Every method blocks.
 */
final class WorkerOutput implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerOutput.class);

  /** At one try a second, this outlasts the exit of a worker whose disk is dead. */
  private static final int MAX_RECORD_FAILURES = 60;

  /**
   * The state of the disk when the attempt started.
   *
   * @param pathHash identifies the output's real path; 0 on S3
   * @param earlierGeneration 0 if the earlier output has none, or another worker is the creator
   * @param earlierFiles see {@link StagedOutput#listEarlierFiles}
   */
  record Staging(
      String location,
      boolean isCreator,
      boolean hasEarlierOutput,
      long pathHash,
      long earlierGeneration,
      List<String> earlierFiles) {}

  private final FileAccess files;
  private final UnpublishedAttempts unpublishedAttempts;
  private final StageAssignment assignment;
  private final ExportOptions options;
  private final String location;
  private final String host;
  private final long ownGeneration;
  private @Nullable StagedOutput ownedOutput;
  private @Nullable UnpublishedAttempt unpublishedAttempt;
  private long earlierGeneration;
  private boolean isClosed;

  /** The staging directory may hold the earlier output, which {@link RetainedOutputs} needs. */
  private boolean retainsStaging;

  private boolean isPublished;
  private int recordFailureCount;

  WorkerOutput(
      FileAccess files,
      UnpublishedAttempts unpublishedAttempts,
      StageAssignment assignment,
      int worker) {
    host = assignment.getMembers(worker).getHost();
    this.files = files;
    this.unpublishedAttempts = unpublishedAttempts;
    this.assignment = assignment;
    options = ExportOptions.parse(assignment.getSpec().getExport().getOptionsMap());
    location = assignment.getSpec().getExport().getLocation();
    ownGeneration =
        assignment.getReservedGeneration() > 0
            ? assignment.getReservedGeneration()
            : assignment.getAttemptId();
  }

  /** Returns whether all workers must see the same output. Does not block. */
  boolean isShared() {
    return options.publishShared();
  }

  /** Returns whether only the root creates the staging area, before any upload. Does not block. */
  boolean isOnS3() {
    return options.publishShared() && FileAccess.isS3Location(location);
  }

  /** Records that one host has every part, since all hosts share {@code stagingLocation}. */
  synchronized void writeSingleHost(String stagingLocation) throws IOException {
    if (!isClosed) {
      OutputGenerations.writeHosts(
          files, stagingLocation, List.of(assignment.getMembers(0).getHost()));
    }
  }

  synchronized Staging createStaging(boolean isRoot) throws IOException {
    if (isClosed) {
      throw new CancellationException("attempt " + assignment.getAttemptId() + " has ended");
    }
    String token =
        RetainedOutputs.formatToken(
            assignment.getJobId(), ownGeneration, assignment.getAttemptId());
    if (isOnS3() && !isRoot) {
      return new Staging(
          files.getStagingArea(location, token).getLocation(), false, false, 0, 0, List.of());
    }
    if (!isOnS3() && !Path.of(location).isAbsolute()) {
      throw StaggerException.invalidInput(
          "an output on the workers' disks must be an absolute path, but is " + location);
    }
    if (options.overwrite()) {
      checkInputsSurvive(token);
    }
    StagedOutput staged = StagedOutput.create(files, location, createPolicy(), token);
    if (isOnS3()) {
      ownedOutput = staged;
      return new Staging(staged.getStagingLocation(), true, false, 0, 0, List.of());
    }
    if (staged.isCreator()) {
      ownedOutput = staged;
      earlierGeneration =
          OutputGenerations.readGeneration(files.getStagingArea(location, token).observeTarget());
      if (!isShared()) {
        OutputGenerations.writeGeneration(files, staged, ownGeneration);
        OutputGenerations.writeHosts(
            files,
            staged.getStagingLocation(),
            Stream.concat(
                    Stream.of(host), assignment.getMembersList().stream().map(WorkerInfo::getHost))
                .distinct()
                .toList());
        recordUnpublishedAttempt();
      }
      if (isShared() || !assignment.hasCheckpoint()) {
        deleteEarlierAttempts(staged);
      }
    }
    return new Staging(
        staged.getStagingLocation(),
        staged.isCreator(),
        Files.exists(Path.of(location, StagedOutput.JOB_FILE)),
        OutputGenerations.computePathHash(location),
        earlierGeneration,
        isShared() || !staged.isCreator() ? List.of() : staged.listEarlierFiles());
  }

  private void recordUnpublishedAttempt() throws IOException {
    unpublishedAttempt =
        UnpublishedAttempt.newBuilder()
            .setPathHash(OutputGenerations.computePathHash(location))
            .setAttempt(
                PublicationAttempt.newBuilder()
                    .setJobId(assignment.getJobId())
                    .setLocation(location)
                    .setGeneration(ownGeneration))
            .build();
    unpublishedAttempts.addAttempt(unpublishedAttempt);
  }

  /**
   * Returns whether a host may have published an earlier attempt. The leader then needs each
   * failure from the host that has it, to go on without that host. Does not block.
   */
  boolean reportsFailuresLocally() {
    return assignment.hasCheckpoint();
  }

  /** The parts that the job itself has published are not its input, even if a glob reaches them. */
  private void checkInputsSurvive(String token) throws IOException {
    JobSpec spec = assignment.getSpec();
    for (String input : spec.getSourceSideInputsList()) {
      InputProtection.checkInputSurvives(files, input, /* isMainInput= */ false, location);
    }
    if (!spec.getSourceInput().isEmpty()) {
      boolean isOwnOutput =
          assignment.hasCheckpoint()
              || files
                  .getStagingArea(location, token)
                  .observeTarget()
                  .readFile(StagedOutput.JOB_FILE)
                  .filter(
                      json -> ReplacementPolicy.hasJobId(json, spec.getExport().getSourceJobId()))
                  .isPresent();
      InputProtection.checkInputSurvives(
          files, spec.getSourceInput(), /* isMainInput= */ !isOwnOutput, location);
    }
  }

  /** After a checkpoint, an earlier attempt of this export may have published its output. */
  private ReplacementPolicy createPolicy() {
    ReplacementPolicy policy =
        options.createPolicy(assignment.getSpec().getExport().getSourceJobId());
    return new ReplacementPolicy(
        policy.isReplaceableJob().or(json -> assignment.hasCheckpoint() && hasOwnStatus(json)),
        policy.deletesAddedFiles());
  }

  private boolean hasOwnStatus(String jobJson) {
    return ExportTimes.removeSubmitTime(jobJson.strip())
        .equals(ExportTimes.removeSubmitTime(options.jobJson().strip()));
  }

  private String formatJobJson() {
    return assignment.getSubmitMillis() == 0
        ? options.jobJson()
        : ExportTimes.setSubmitTime(
            options.jobJson(), Instant.ofEpochMilli(assignment.getSubmitMillis()));
  }

  /**
   * Returns the message of a failure that other machines must learn, or "". {@code resultNames} are
   * the tables and arrays that have parts on any machine.
   */
  synchronized String publishStaging(Set<String> resultNames, List<String> partLines)
      throws IOException {
    if (ownedOutput != null && !isClosed) {
      retainsStaging = !isShared();
      try {
        if (!isShared()) {
          ownedOutput.createResultDirectories(resultNames);
          OutputParts.writeParts(files, ownedOutput.getStagingLocation(), partLines);
        }
        ownedOutput.publish(formatJobJson().getBytes(UTF_8), resultNames, this::checkNoNewerOutput);
      } catch (StaggerException e) {
        if (isShared() || reportsFailuresLocally()) {
          throw e;
        }
        return String.valueOf(e.getMessage());
      }
      isPublished = true;
    }
    return "";
  }

  /**
   * Must return true before this worker reports its publication. Throws only if errors of the data
   * directory last.
   */
  synchronized boolean tryRecordPublication() throws IOException {
    try {
      if (isPublished && unpublishedAttempt != null) {
        unpublishedAttempts.removeAttempt(unpublishedAttempt);
      }
      return true;
    } catch (IOException e) {
      if (++recordFailureCount > MAX_RECORD_FAILURES) {
        throw new IOException(
            "cannot record the publication in the worker's data directory: " + e, e);
      }
      LOG.warn("cannot record the publication at {}: {}", location, e.toString());
      return false;
    }
  }

  /** Returns the file system time at which this machine has published. */
  long readPublishMillis() throws IOException {
    return OutputGenerations.readChangeMillis(Path.of(location));
  }

  /** Deletes the replaced output if the publication {@code isConfirmed}, or else restores it. */
  synchronized void endPublication(boolean isConfirmed) throws IOException {
    if (ownedOutput != null && retainsStaging && !isClosed) {
      if (isConfirmed) {
        deleteEarlierAttempts(ownedOutput);
      } else {
        ownedOutput.revertPublication(ownGeneration);
      }
      retainsStaging = false;
    }
    close();
  }

  /** The generation that was there at the start may be higher if another cluster wrote it. */
  private void checkNoNewerOutput(TargetState target) throws IOException {
    long generation = OutputGenerations.readGeneration(target);
    if (generation > ownGeneration && generation != earlierGeneration) {
      throw new IOException("another export has published the newer generation " + generation);
    }
    if (options.overwrite() && assignment.getIsFromEarlierTerm()) {
      checkNoLaterExport(target);
    }
  }

  /**
   * This export may have ended in a history that a metadata restore has lost, so {@code overwrite}
   * does not cover the exports since its submission. A time in the future is from a wrong clock.
   */
  private void checkNoLaterExport(TargetState target) throws IOException {
    Optional<Instant> submitTime =
        target.readFile(StagedOutput.JOB_FILE).flatMap(ExportTimes::findSubmitTime);
    if (submitTime.isPresent()
        && submitTime.get().isAfter(Instant.ofEpochMilli(assignment.getSubmitMillis()))
        && submitTime.get().isBefore(Instant.ofEpochMilli(assignment.getStartMillis()))) {
      // A refusal ends the export, whereas the leader may go on without a host that cannot write.
      throw new StaggerException(
          ErrorCode.REFUSED,
          "cannot write to %s: its output from %s is newer than this export; check it, and export again to replace it"
              .formatted(location, submitTime.get()));
    }
  }

  /** Deletes what was not published. */
  @Override
  public synchronized void close() {
    isClosed = true;
    if (ownedOutput != null && !retainsStaging) {
      ownedOutput.close();
    }
  }

  /** A worker that was killed or is paused has not deleted its staging directory. */
  private void deleteEarlierAttempts(StagedOutput staged) throws IOException {
    Path parent = Path.of(staged.getStagingLocation()).resolveSibling("");
    Pattern stagingName =
        Pattern.compile(Pattern.quote(assignment.getJobId()) + "(?:-\\d+)?-(\\d{1,18})$");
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
