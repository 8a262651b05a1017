package io.stagger.coordinator.metadata;

import io.stagger.coordinator.proto.RecordDownload;
import io.stagger.coordinator.proto.Snapshot;
import io.stagger.formats.output.ExportOptions;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.CommitRequest;
import io.stagger.transport.proto.ExportSpec;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.PublicationAttempt;
import io.stagger.transport.proto.PublishedOutput;
import io.stagger.transport.proto.ReplacedGeneration;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.UnpublishedAttempt;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/** The outputs that exports have written to the hosts' own disks. */
public final class OutputTable {
  /** Replacing an output that is older than these needs every host. */
  private static final int MAX_OUTPUTS = 1_000;

  /** Of the replaced generations of one path, and of its attempts. */
  private static final int MAX_HISTORY_LENGTH = 100;

  /** Bounds the replicated state. That of a built-in job has about 2,000 characters. */
  private static final int MAX_JOB_JSON_LENGTH = 8 << 10;

  private final Set<Long> pathHashes = new TreeSet<>();
  private final DownloadTable downloads = new DownloadTable();
  private final ReportedOutputs reports = new ReportedOutputs();

  /** Those that have a version are in the order of their versions. */
  private final SequencedMap<Long, PublishedOutput> outputsByPathHash = new LinkedHashMap<>();

  ReportedOutputs getReports() {
    return reports;
  }

  /** Lists the outputs that have changed after the state version {@code version}, newest first. */
  public List<PublishedOutput> listForHost(String host, long version) {
    return listPublishedAfter(version).stream()
        .map(output ->
            output.toBuilder()
                .clearAbsentHosts()
                .clearJobJson()
                .setIsReceiverAbsent(output.getAbsentHostsList().contains(host))
                .build())
        .toList();
  }

  private List<PublishedOutput> listPublishedAfter(long version) {
    return outputsByPathHash.sequencedValues().reversed().stream()
        .filter(output -> output.getVersion() > 0)
        .takeWhile(output -> output.getVersion() > version)
        .toList();
  }

  /**
   * Returns whether another export is publishing at the path of {@code checkpoint}, or has
   * published a higher generation there. It may have named the path through a symbolic link.
   */
  boolean overlapsOtherExport(JobStage stage, Manifest checkpoint, JobTable jobs) {
    long pathHash = checkpoint.getOutputPathHash();
    PublishedOutput published = outputsByPathHash.get(pathHash);
    return (published != null
            && published.getGeneration() > ReservedGenerations.getGeneration(stage))
        || jobs.listActiveJobs().stream()
            .filter(job -> !job.getId().equals(stage.job().getId()))
            .map(job -> JobStage.getLastStage(job).getRecord().getCheckpoint())
            .anyMatch(
                other -> other.getChecksOutputOrder() && other.getOutputPathHash() == pathHash);
  }

  /**
   * Returns the highest generation of another attempt that a machine may have at the path of {@code
   * checkpoint}, if {@code stage} has a reserved generation that does not exceed it.
   */
  OptionalLong findConflictingGeneration(JobStage stage, Manifest checkpoint) {
    long generation = stage.getAssignment().getReservedGeneration();
    if (generation == 0 || !checkpoint.getChecksOutputOrder()) {
      return OptionalLong.empty();
    }
    PublishedOutput output = getOutput(checkpoint.getOutputPathHash());
    LongStream recorded =
        LongStream.concat(
            LongStream.of(output.getGeneration()),
            output.getAttemptsList().stream().mapToLong(PublicationAttempt::getGeneration));
    // The workers read these before the attempt publishes, so an equal one is from a lost history.
    LongStream observed =
        checkpoint.getObservedGenerationsList().stream().mapToLong(Long::longValue);
    // The first checkpoint records the attempt itself. Until then, an equal one is another
    // export's.
    boolean isRecorded = stage.getAttempt().getNextSequence() > 0;
    return LongStream.concat(recorded.filter(other -> !isRecorded || other != generation), observed)
        .filter(other -> other >= generation)
        .max();
  }

  /** Returns whether some machines may have replaced their output, and the export has not ended. */
  public boolean isPublishing(String jobId) {
    return outputsByPathHash.values().stream()
        .flatMap(output -> output.getAttemptsList().stream())
        .anyMatch(attempt -> isRunning(attempt, jobId));
  }

  /**
   * Returns whether one of {@code hosts} may have published an earlier attempt of {@code stage},
   * whose generation no confirmed one exceeds.
   */
  public boolean hasUnconfirmedAttempt(JobStage stage, Set<String> hosts) {
    PublishedOutput output = getOutput(stage.getRecord().getCheckpoint().getOutputPathHash());
    return output.getAttemptsList().stream()
        .anyMatch(attempt ->
            isRunning(attempt, stage.job().getId())
                && attempt.getGeneration() > output.getGeneration()
                && attempt.getGeneration() != ReservedGenerations.getGeneration(stage)
                && !attempt.getAbsentHostsList().containsAll(hosts));
  }

  private PublishedOutput getOutput(long pathHash) {
    return outputsByPathHash.getOrDefault(
        pathHash, PublishedOutput.newBuilder().setPathHash(pathHash).build());
  }

  /**
   * Tells the workers to revert those of {@code attempts} that only a lost history has recorded.
   */
  void recordUnpublishedAttempts(List<UnpublishedAttempt> attempts, JobTable jobs, long version) {
    for (UnpublishedAttempt unpublished : attempts) {
      PublishedOutput output = getOutput(unpublished.getPathHash());
      long generation = unpublished.getAttempt().getGeneration();
      boolean isKnown =
          output.getAttemptsList().stream().anyMatch(other -> other.getGeneration() == generation)
              || jobs.listRunningStages().stream()
                  .anyMatch(stage -> ReservedGenerations.getGeneration(stage) == generation);
      if (!isKnown && generation > output.getGeneration()) {
        List<PublicationAttempt> extended = new ArrayList<>(output.getAttemptsList());
        extended.add(markEnded(unpublished.getAttempt()));
        extended.sort(Comparator.comparingLong(PublicationAttempt::getGeneration));
        outputsByPathHash.putLast(
            output.getPathHash(), replaceAttempts(output, extended).setVersion(version).build());
        evictOldestOutput();
      }
    }
  }

  private void evictOldestOutput() {
    if (outputsByPathHash.size() > MAX_OUTPUTS) {
      outputsByPathHash.pollFirstEntry();
    }
  }

  void recordCommit(JobStage stage, CommitRequest request, long version) {
    Manifest manifest = request.getManifest();
    long pathHash = manifest.getOutputPathHash();
    pathHashes.add(pathHash);
    if (!manifest.getHasOutputGeneration()) {
      return;
    }
    PublishedOutput output =
        outputsByPathHash.computeIfAbsent(
            pathHash, _ -> PublishedOutput.newBuilder().setPathHash(pathHash).build());
    long generation = ReservedGenerations.getGeneration(stage);
    boolean isFinal = request.getKind() == CommitKind.COMMIT_KIND_FINAL;
    if (isFinal && output.getGeneration() == generation) {
      List<PublicationAttempt> attempts = new ArrayList<>(output.getAttemptsList());
      attempts.removeIf(attempt -> attempt.getGeneration() == generation);
      outputsByPathHash.put(pathHash, replaceAttempts(output, attempts).build());
    } else if (isFinal || manifest.getConfirmsOutput()) {
      // In the logs of earlier releases, the final commit confirms the publication.
      outputsByPathHash.putLast(
          pathHash, confirmPublication(output, stage, manifest).setVersion(version).build());
      reports.removeReplacedOutputs(getOutput(pathHash));
    } else if (manifest.getChecksOutputOrder()) {
      List<PublicationAttempt> attempts = new ArrayList<>(output.getAttemptsList());
      attempts.add(
          PublicationAttempt.newBuilder()
              .setJobId(stage.job().getId())
              .setLocation(stage.job().getSpec().getExport().getLocation())
              .setGeneration(generation)
              .addAllAbsentHosts(stage.getAssignment().getAbsentHostsList())
              .build());
      outputsByPathHash.put(pathHash, replaceAttempts(output, attempts).build());
    }
    evictOldestOutput();
  }

  /** The download's machine may have had the current generation, or one that it has replaced. */
  void recordDownload(RecordDownload download) {
    long generation = download.getGeneration();
    downloads.recordDownload(
        download,
        outputsByPathHash.values().stream()
            .filter(output ->
                output.getGeneration() == generation
                    || output.getReplacedGenerationsList().stream()
                        .anyMatch(replaced -> replaced.getGeneration() == generation))
            .findFirst());
  }

  /** Tells the workers to revert or clean up the attempts of the job {@code jobId}. */
  void recordJobEnd(String jobId, long version) {
    for (PublishedOutput output : List.copyOf(outputsByPathHash.values())) {
      if (output.getAttemptsList().stream().anyMatch(attempt -> isRunning(attempt, jobId))) {
        PublishedOutput.Builder ended =
            updateAttempts(
                output, attempt -> isRunning(attempt, jobId) ? markEnded(attempt) : attempt);
        outputsByPathHash.putLast(output.getPathHash(), ended.setVersion(version).build());
      }
    }
  }

  private static PublishedOutput.Builder confirmPublication(
      PublishedOutput earlier, JobStage stage, Manifest manifest) {
    long generation = ReservedGenerations.getGeneration(stage);
    ExportSpec export = stage.job().getSpec().getExport();
    List<ReplacedGeneration> replaced = new ArrayList<>(earlier.getReplacedGenerationsList());
    for (long observed : manifest.getObservedGenerationsList()) {
      replaced.add(
          ReplacedGeneration.newBuilder()
              .setGeneration(observed)
              .setReplacingGeneration(generation)
              .setPublishMillis(manifest.getOutputPublishMillis())
              .build());
    }
    PublishedOutput.Builder output =
        updateAttempts(
            earlier,
            attempt ->
                attempt.getGeneration() == generation
                    ? attempt.toBuilder().setIsConfirmed(true).build()
                    : markEnded(attempt));
    // A host that has missed an overwrite must still apply it after a later repeat.
    if (replacesAnyOutput(export.getOptionsMap())) {
      output.clearLastOverwrite();
    } else if (replacesAnyOutput(earlier.getOptionsMap())) {
      output.setLastOverwrite(
          earlier.toBuilder()
              .clearReplacedGenerations()
              .clearAbsentHosts()
              .clearAttempts()
              .clearJobJson());
    }
    String jobJson = export.getOptionsOrDefault(ExportOptions.JOB_JSON, "");
    return output
        .setJobJson(jobJson.length() <= MAX_JOB_JSON_LENGTH ? jobJson : "")
        .setLocation(export.getLocation())
        .setSourceJobId(export.getSourceJobId())
        .setSubmitMillis(stage.getAssignment().getSubmitMillis())
        .clearOptions()
        .putAllOptions(export.getOptionsMap())
        .removeOptions(ExportOptions.JOB_JSON)
        .clearResultNames()
        .addAllResultNames(manifest.getOutputResultNamesList())
        .clearReplacedGenerations()
        .addAllReplacedGenerations(truncateHistory(replaced))
        .clearAbsentHosts()
        .addAllAbsentHosts(stage.getAssignment().getAbsentHostsList())
        .setGeneration(generation);
  }

  private static boolean isRunning(PublicationAttempt attempt, String jobId) {
    return attempt.getJobId().equals(jobId) && !attempt.getHasEnded();
  }

  private static PublicationAttempt markEnded(PublicationAttempt attempt) {
    return attempt.toBuilder().setHasEnded(true).build();
  }

  private static PublishedOutput.Builder updateAttempts(
      PublishedOutput output, UnaryOperator<PublicationAttempt> update) {
    return replaceAttempts(output, output.getAttemptsList().stream().map(update).toList());
  }

  private static PublishedOutput.Builder replaceAttempts(
      PublishedOutput output, List<PublicationAttempt> attempts) {
    return output.toBuilder().clearAttempts().addAllAttempts(truncateHistory(attempts));
  }

  private static <T> List<T> truncateHistory(List<T> history) {
    return history.subList(Math.max(0, history.size() - MAX_HISTORY_LENGTH), history.size());
  }

  private static boolean replacesAnyOutput(Map<String, String> options) {
    return Boolean.parseBoolean(options.get(ExportOptions.OVERWRITE))
        && !Boolean.parseBoolean(options.get(ExportOptions.RETRY));
  }

  void addToAssignment(StageAssignment.Builder assignment) {
    listPublishedAfter(0).stream()
        .filter(output -> output.getGeneration() > 0)
        .forEach(output -> assignment.addPublishedPathHashes(output.getPathHash()));
    if (assignment.getAbsentHostsCount() > 0) {
      assignment.addAllOutputPathHashes(pathHashes);
    }
  }

  /** Lets the members recognize a replaced generation while no holder of the current one is up. */
  void addMissedPublications(StageAssignment.Builder assignment, WorkerTable workers) {
    if (assignment.getAbsentHostsCount() > 0) {
      PublicationHosts hosts = new PublicationHosts(workers);
      outputsByPathHash.values().forEach(output -> hosts.addIfMissed(output, assignment));
      reports.addToAssignment(assignment, outputsByPathHash.values(), hosts);
      if (assignment.getSpec().getListingOnly()) {
        addReplacingDownloads(assignment);
      }
    }
  }

  /** Only an absent host can hide a download. The unknown holder "" may be any of them. */
  private void addReplacingDownloads(StageAssignment.Builder assignment) {
    List<String> absentHosts = assignment.getAbsentHostsList();
    downloads.listDownloads().stream()
        .filter(download ->
            download.getPossibleHoldersList().stream()
                .anyMatch(host -> host.isEmpty() || absentHosts.contains(host)))
        .filter(download ->
            download.getSubmitMillis() > getOutput(download.getPathHash()).getSubmitMillis())
        .forEach(assignment::addReplacingDownloads);
  }

  Snapshot.Builder addToSnapshot(Snapshot.Builder snapshot) {
    return reports
        .addToSnapshot(snapshot)
        .addAllOutputPathHashes(pathHashes)
        .addAllReplacingDownloads(downloads.listDownloads())
        .addAllPublishedOutputs(outputsByPathHash.values());
  }

  void restoreSnapshot(Snapshot snapshot) {
    reports.restoreSnapshot(snapshot);
    pathHashes.addAll(snapshot.getOutputPathHashesList());
    downloads.restoreDownloads(snapshot.getReplacingDownloadsList());
    snapshot
        .getPublishedOutputsList()
        .forEach(output -> outputsByPathHash.put(output.getPathHash(), output));
  }
}
