package io.stagger.worker.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.output.ExportOptions;
import io.stagger.formats.output.ExportTimes;
import io.stagger.formats.output.GenerationGuard;
import io.stagger.formats.output.InputProtection;
import io.stagger.formats.output.OutputGenerations;
import io.stagger.formats.output.OutputParts;
import io.stagger.formats.output.PreparedOutput;
import io.stagger.formats.output.ReplacementPolicy;
import io.stagger.formats.output.RetainedOutputs;
import io.stagger.formats.output.StagedOutput;
import io.stagger.formats.store.TargetState;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.PublishedOutput;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.WorkerInfo;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One worker's view of an output. The workers on one file system or object store share a staging
 * directory, which the worker that created it publishes or deletes. Every method blocks.
 */
final class WorkerOutput implements AutoCloseable {
  /**
   * The state of the disk when the attempt started.
   *
   * @param realPath that of the output; empty on S3
   * @param earlierGeneration 0 if the earlier output has none, or another worker is the creator
   * @param hasLeftLastTarget whether the location no longer leads to the output of its last export,
   *     although this host still has that
   */
  record Staging(
      String location,
      boolean isCreator,
      boolean hasEarlierOutput,
      String realPath,
      long earlierGeneration,
      boolean hasLeftLastTarget) {}

  private final FileAccess files;
  private final StageAssignment assignment;
  private final ExportOptions options;
  private final String host;
  private final long ownGeneration;
  private volatile String location;
  private @Nullable StagedOutput ownedOutput;
  private long earlierGeneration;
  private boolean isClosed;

  /**
   * Set from the preparation until every machine has renamed. The staging directory then has a
   * generation that may be recorded, or the replaced one, so only {@link RetainedOutputs} may
   * delete it.
   */
  private @Nullable Runnable pendingRename;

  WorkerOutput(FileAccess files, StageAssignment assignment, int worker) {
    host = assignment.getMembers(worker).getHost();
    this.files = files;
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
    location = RecordPaths.resolveExportLocation(assignment, host);
    String token =
        RetainedOutputs.formatToken(
            assignment.getJobId(), ownGeneration, assignment.getAttemptId());
    if (isOnS3() && !isRoot) {
      return new Staging(
          files.getStagingArea(location, token).getLocation(), false, false, "", 0, false);
    }
    if (!isOnS3() && !Path.of(location).isAbsolute()) {
      throw StaggerException.invalidInput(
          "an output on the workers' disks must be an absolute path, but is " + location);
    }
    if (isShared()) {
      new GenerationGuard(location).checkDirectory();
    }
    if (options.overwrite()) {
      checkInputsSurvive(token);
    }
    StagedOutput staged = StagedOutput.create(files, location, createPolicy(), token);
    if (isOnS3()) {
      ownedOutput = staged;
      return new Staging(staged.getStagingLocation(), true, false, "", 0, false);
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
      }
      if (isShared() || !assignment.hasCheckpoint()) {
        deleteEarlierAttempts(staged);
      }
    }
    String realPath = FileAccess.resolveRealPath(location).toString();
    return new Staging(
        staged.getStagingLocation(),
        staged.isCreator(),
        Files.exists(Path.of(location, StagedOutput.JOB_FILE)),
        realPath,
        earlierGeneration,
        hasLeftLastTarget(realPath));
  }

  /**
   * Returns whether this host still has its directory of the last export, but not at {@code
   * realPath}.
   */
  private boolean hasLeftLastTarget(String realPath) {
    if (assignment.getEarlierTargetsCount() == 0) {
      return false;
    }
    PublishedOutput target = assignment.getEarlierTargets(0);
    try {
      Path directory = Path.of(target.getRealPath()).toRealPath();
      return !directory.toString().equals(realPath)
          && OutputGenerations.findGeneration(directory)
              .filter(found -> found.number() == target.getGeneration())
              .filter(found -> found.getOwnHost().equals(host))
              .isPresent();
    } catch (IOException _) {
      // The earlier target was deleted, or its disk has failed.
      return false;
    }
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
   * Completes and checks the staging directory of an output on the workers. {@code resultNames} are
   * the tables and arrays that have parts on any machine.
   */
  synchronized void prepareStaging(Set<String> resultNames, List<String> partLines)
      throws IOException {
    if (ownedOutput != null && !isClosed) {
      ownedOutput.createResultDirectories(resultNames);
      OutputParts.writeParts(files, ownedOutput.getStagingLocation(), partLines);
      var marker =
          new PreparedOutput(
              assignment.getJobId(),
              OutputGenerations.computePathHash(location),
              ownGeneration,
              earlierGeneration);
      pendingRename =
          ownedOutput.preparePublication(
              formatJobJson().getBytes(UTF_8),
              resultNames,
              target -> checkNoNewerOutput(marker, target),
              marker);
    }
  }

  /** Publishes this worker's staging directory, which then has the output that it replaces. */
  synchronized void publishStaging(Set<String> resultNames) throws IOException {
    if (ownedOutput != null && !isClosed) {
      if (isShared()) {
        ownedOutput.publish(
            formatJobJson().getBytes(UTF_8),
            resultNames,
            target -> {
              new GenerationGuard(location).checkTarget(target);
              checkNoLaterExport(target);
            });
      } else {
        Objects.requireNonNull(pendingRename).run();
      }
    }
    close();
  }

  /** Deletes the output on the workers that {@link #publishStaging} has replaced. */
  synchronized void deleteReplacedOutput() throws IOException {
    if (ownedOutput != null) {
      deleteEarlierAttempts(ownedOutput);
      ownedOutput.close();
    }
  }

  private void checkNoNewerOutput(PreparedOutput marker, TargetState target) throws IOException {
    if (marker.isSupersededBy(target)) {
      throw new IOException(
          "another export has published the newer generation "
              + OutputGenerations.readGeneration(target));
    }
    checkNoLaterExport(target);
  }

  /**
   * This export may have ended in a history that a metadata restore has lost, so {@code overwrite}
   * does not cover the exports since its submission. A time in the future is from a wrong clock.
   */
  private void checkNoLaterExport(TargetState target) throws IOException {
    if (!options.overwrite() || !assignment.getIsFromEarlierTerm()) {
      return;
    }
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

  /** Deletes the staging directory, unless it is prepared. */
  @Override
  public synchronized void close() {
    isClosed = true;
    if (ownedOutput != null && pendingRename == null) {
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
