package io.stagger.coordinator.metadata;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.coordinator.proto.DeleteOutput;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.RecordDownload;
import io.stagger.coordinator.proto.Snapshot;
import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.formats.output.ExportOptions;
import io.stagger.formats.output.OutputGenerations;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.CommitRequest;
import io.stagger.transport.proto.ExportSpec;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.ManifestEntry;
import io.stagger.transport.proto.PublicationAttempt;
import io.stagger.transport.proto.PublishedOutput;
import io.stagger.transport.proto.Registration;
import io.stagger.transport.proto.ReplacedGeneration;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.UnpublishedAttempt;
import io.stagger.transport.proto.WorkerInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Changes the {@link OutputCatalog} as exports publish, users delete and workers report. */
public final class OutputTable {
  /** Entries of metadata version 0 evict the oldest record beyond this count. */
  private static final int VERSION_0_RECORD_COUNT = 1_000;

  /** Of the replaced generations of one path, and of its attempts. */
  private static final int MAX_HISTORY_LENGTH = 100;

  /** Of the job.json that stands in for a missing {@code JobSpec.source_job_json}. */
  private static final int MAX_JOB_JSON_LENGTH = 8 << 10;

  /** Of the records in one assignment. A link that moves every night adds one each time. */
  private static final int MAX_LINKED_OUTPUT_COUNT = 8;

  private static final String CENTROIDS_FILE = "centroids.npy";

  private final ClusterState state;
  private final OutputCatalog catalog;

  /** The paths of earlier releases' exports, which may have left outputs without a generation. */
  private final Set<Long> pathHashes = new TreeSet<>();

  private final StoredDownloads downloads = new StoredDownloads();
  private final StoredReports reports = new StoredReports();

  OutputTable(ClusterState state, BlockTable blocks) {
    this.state = state;
    catalog = new OutputCatalog(blocks);
  }

  public OutputCatalog getCatalog() {
    return catalog;
  }

  /**
   * Lists the directories among or above {@code paths} to which an earlier release has exported on
   * the workers, and that have no record.
   */
  public List<OutputCatalog.Match> listUnrecordedOutputs(List<String> paths) {
    return OutputCatalog.listEnclosingPaths(paths).stream()
        .filter(path -> pathHashes.contains(OutputGenerations.hashRealPath(path)))
        .filter(path -> catalog.findOutput(List.of(path)).isEmpty())
        .map(path -> new OutputCatalog.Match(path, PublishedOutput.getDefaultInstance()))
        .toList();
  }

  /** Counts the paths of {@link #listUnrecordedOutputs}, of which only the hashes are stored. */
  public int countUnrecordedOutputs() {
    return (int) pathHashes.stream().filter(hash -> !catalog.isNamed(hash)).count();
  }

  StoredReports getReports() {
    return reports;
  }

  StoredDownloads getDownloads() {
    return downloads;
  }

  /**
   * Returns whether another export has published a higher generation at the path of {@code
   * checkpoint}.
   */
  boolean hasLaterGeneration(JobStage stage, Manifest checkpoint) {
    return catalog.getOutput(checkpoint.getOutputPathHash()).getGeneration()
        > ReservedGenerations.getGeneration(stage);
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
    PublishedOutput output = catalog.getOutput(checkpoint.getOutputPathHash());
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

  /** Returns whether the export {@code jobId} has passed its first checkpoint and has not ended. */
  public boolean isPublishing(String jobId) {
    return streamRunningAttempts(jobId).findAny().isPresent();
  }

  /** Returns whether the running export {@code jobId} has committed a record. */
  public boolean hasRecordedAttempt(String jobId) {
    return findRecordOfExport(jobId).isPresent();
  }

  /** Returns whether the active {@code job} has changed a record, so that it must not fail. */
  public boolean isRecordedExport(JobRecord job) {
    return job.getSpec().hasExport()
        && (hasRecordedAttempt(job.getId())
            || JobStage.getLastStage(job).getRecord().getResult().getHasOutputGeneration());
  }

  /** Returns the record that the running export {@code jobId} has committed. */
  public Optional<PublishedOutput> findRecordOfExport(String jobId) {
    return catalog.listActiveOutputs().stream()
        .filter(output ->
            output.getAttemptsList().stream()
                .anyMatch(attempt -> isRunning(attempt, jobId) && attempt.getIsConfirmed()))
        .findAny();
  }

  private Stream<PublicationAttempt> streamRunningAttempts(String jobId) {
    return catalog.listActiveOutputs().stream()
        .flatMap(output -> output.getAttemptsList().stream())
        .filter(attempt -> isRunning(attempt, jobId));
  }

  /** Replays the attempts that only a lost history had, which workers reported in version 0. */
  private void recordUnpublishedAttempts(List<UnpublishedAttempt> attempts, JobTable jobs) {
    for (UnpublishedAttempt unpublished : attempts) {
      PublishedOutput output = catalog.getOutput(unpublished.getPathHash());
      long generation = unpublished.getAttempt().getGeneration();
      boolean isKnown =
          output.getAttemptsList().stream().anyMatch(other -> other.getGeneration() == generation)
              || jobs.listRunningStages().stream()
                  .anyMatch(stage -> ReservedGenerations.getGeneration(stage) == generation);
      if (!isKnown && generation > output.getGeneration()) {
        List<PublicationAttempt> extended = new ArrayList<>(output.getAttemptsList());
        extended.add(markEnded(unpublished.getAttempt()));
        extended.sort(Comparator.comparingLong(PublicationAttempt::getGeneration));
        announceOutput(replaceAttempts(output, extended));
        limitRecordCount();
      }
    }
  }

  /** Stores {@code output} with a new version, so that directives carry it to every worker. */
  private void announceOutput(PublishedOutput.Builder output) {
    if (state.getMetadataVersion() > 0) {
      output.setChangeScope(state.getNextScope());
    }
    catalog.putLastOutput(output.setVersion(state.getVersion()).build());
  }

  private void limitRecordCount() {
    Collection<PublishedOutput> outputs = catalog.getOutputs();
    if (state.getMetadataVersion() == 0 && outputs.size() > VERSION_0_RECORD_COUNT) {
      catalog.removeOutput(outputs.iterator().next());
    } else if (outputs.size() > CatalogRules.MAX_RECORD_COUNT) {
      outputs.stream().filter(OutputTable::isReusable).findFirst().ifPresent(catalog::removeOutput);
    }
  }

  /** Returns whether a new path may take the place of {@code output} in a full catalog. */
  static boolean isReusable(PublishedOutput output) {
    return (output.getIsDeleted() || output.getGeneration() == 0)
        && output.getAttemptsList().stream().allMatch(PublicationAttempt::getHasEnded);
  }

  void recordCommit(JobStage stage, CommitRequest request) {
    Manifest manifest = request.getManifest();
    long pathHash = manifest.getOutputPathHash();
    if (state.getMetadataVersion() == 0) {
      pathHashes.add(pathHash);
    }
    if (!manifest.getHasOutputGeneration()) {
      return;
    }
    PublishedOutput output = catalog.getOutput(pathHash);
    long generation = ReservedGenerations.getGeneration(stage);
    boolean isFinal = request.getKind() == CommitKind.COMMIT_KIND_FINAL;
    if (manifest.getIsOutputRenamed()) {
      catalog.putOutput(
          updateAttempts(
                  output,
                  attempt ->
                      attempt.getGeneration() == generation
                          ? attempt.toBuilder().setIsRenamed(true).build()
                          : attempt)
              .clearFallback()
              .build());
    } else if (isFinal && output.getGeneration() == generation) {
      List<PublicationAttempt> attempts = new ArrayList<>(output.getAttemptsList());
      attempts.removeIf(attempt -> attempt.getGeneration() == generation);
      if (state.getMetadataVersion() == 0) {
        catalog.putOutput(replaceAttempts(output, attempts).build());
      } else {
        announceOutput(replaceAttempts(output, attempts).clearFallback());
      }
    } else if (isFinal || manifest.getConfirmsOutput()) {
      // In the logs of earlier releases, the final commit confirms the publication.
      announceOutput(confirmPublication(output, stage, manifest));
      reports.removeReplacedOutputs(catalog.getOutput(pathHash));
    } else if (manifest.getChecksOutputOrder()) {
      List<PublicationAttempt> attempts = new ArrayList<>(output.getAttemptsList());
      if (state.getMetadataVersion() > 0 && attempts.size() >= MAX_HISTORY_LENGTH) {
        // The retries of a recorded export must not evict the attempt of its record.
        attempts.remove(attempts.getFirst().getGeneration() == output.getGeneration() ? 1 : 0);
      }
      attempts.add(
          PublicationAttempt.newBuilder()
              .setJobId(stage.job().getId())
              .setLocation(stage.job().getSpec().getExport().getLocation())
              .setGeneration(generation)
              .addAllAbsentHosts(stage.getAssignment().getAbsentHostsList())
              .build());
      catalog.putOutput(replaceAttempts(output, attempts).build());
    } else {
      catalog.putOutput(output);
    }
    limitRecordCount();
  }

  void deleteOutput(DeleteOutput command) {
    CatalogRules rules = new CatalogRules(state);
    PublishedOutput output = rules.getOutput(command.getPath(), command.getGeneration());
    if (output.getIsDeleted()) {
      return;
    }
    rules.checkVerified(command.getPath(), output.getGeneration());
    if (!output.getAttemptsList().stream().allMatch(PublicationAttempt::getHasEnded)) {
      throw new StaggerException(
          ErrorCode.CONFLICT,
          "an export is publishing at %s; wait for its end".formatted(command.getPath()));
    }
    Set<String> absentHosts = new TreeSet<>(state.getWorkers().listHosts());
    state.getWorkers().listWorkers().stream()
        .filter(WorkerRecord::getUp)
        .forEach(worker -> absentHosts.remove(worker.getInfo().getHost()));
    absentHosts.addAll(output.getAbsentHostsList());
    announceOutput(
        markDeleted(output.toBuilder(), state.getEntryMillis())
            .clearAbsentHosts()
            .addAllAbsentHosts(absentHosts));
  }

  /** {@code deleteMillis} is 0 if it is unknown, so that no worker deletes a directory. */
  private static PublishedOutput.Builder markDeleted(
      PublishedOutput.Builder output, long deleteMillis) {
    return output
        .setIsDeleted(true)
        .clearCentroids()
        .clearJobJson()
        .addReplacedGenerations(
            ReplacedGeneration.newBuilder()
                .setGeneration(output.getGeneration())
                .setReplacingGeneration(output.getGeneration())
                .setPublishMillis(deleteMillis)
                .setIsDeleted(true));
  }

  void recordRegistration(Registration registration) {
    if (state.getMetadataVersion() == 0) {
      recordUnpublishedAttempts(registration.getUnpublishedAttemptsList(), state.getJobs());
      reports.recordOutputs(registration, state.getVersion());
    } else {
      recordReportedOutputs(registration.getLocalOutputsList());
    }
  }

  void recordDownload(RecordDownload download) {
    downloads.recordDownload(download, catalog.getOutputs());
  }

  /** Adds what a host has found or remembers after a restore, unless the records have it. */
  void recordReportedOutputs(List<PublishedOutput> reported) {
    for (PublishedOutput report : reported) {
      PublishedOutput recorded = catalog.getOutput(report.getPathHash());
      PublishedOutput current =
          catalog
              .findOutput(List.of(report.getLocation()))
              .map(OutputCatalog.Match::output)
              .filter(named -> named.getGeneration() > recorded.getGeneration())
              // The link may have moved back. Reports of earlier releases have no real path.
              .filter(_ ->
                  report.getRealPath().isEmpty()
                      || report.getGeneration() != recorded.getGeneration())
              .orElse(recorded);
      boolean isRunning =
          current.getAttemptsList().stream()
              .anyMatch(attempt ->
                  attempt.getGeneration() == report.getGeneration() && !attempt.getHasEnded());
      // The lost history's clock was ahead, so the highest generation is not the latest output.
      boolean isOutdated =
          current.getIsReported()
              ? current.getIsReplaced()
              : state.getRestore().isAfterFirstEntry(current.getGeneration());
      if (report.getIsDeleted() && isOutdated) {
        continue;
      }
      if (report.getGeneration() > current.getGeneration() && !isRunning) {
        PublishedOutput.Builder output =
            clearGeneration(recorded.toBuilder())
                .setIsReported(true)
                .setMaxForgottenGeneration(report.getGeneration())
                .setIsReplaced(isOutdated)
                .setLocation(report.getLocation())
                .setGeneration(report.getGeneration())
                .setSubmitMillis(report.getSubmitMillis())
                .setSourceJobId(report.getSourceJobId());
        if (!report.getRealPath().isEmpty()) {
          output.setRealPath(report.getRealPath());
        }
        if (recorded.getGeneration() > 0) {
          // Without a time, no worker deletes it.
          output
              .addReplacedGenerationsBuilder()
              .setGeneration(recorded.getGeneration())
              .setReplacingGeneration(report.getGeneration());
        }
        announceOutput(report.getIsDeleted() ? markDeleted(output, 0) : output);
      } else if (report.getIsDeleted()) {
        if (report.getGeneration() == current.getGeneration() && !current.getIsDeleted()) {
          announceOutput(markDeleted(current.toBuilder(), 0));
        }
      } else if (lacksJobOfReport(current, report)) {
        catalog.putOutput(
            current.toBuilder()
                .setSubmitMillis(report.getSubmitMillis())
                .setSourceJobId(report.getSourceJobId())
                .build());
      } else if (isReplacingDownload(report, current)) {
        catalog.putOutput(current.toBuilder().setIsReplaced(true).clearCentroids().build());
      }
    }
    if (state.getMetadataVersion() >= 2 && !reported.isEmpty()) {
      new RecordedExports(state).finishSupersededExports();
    }
  }

  /** Returns whether {@code report} only confirms the record of its real path. */
  public boolean isRecorded(PublishedOutput report) {
    PublishedOutput recorded = catalog.getOutput(report.getPathHash());
    return report.getGeneration() > 0
        && report.getGeneration() == recorded.getGeneration()
        && (report.getIsDeleted() ? recorded.getIsDeleted() : !lacksJobOfReport(recorded, report));
  }

  /** A worker without a directory remembers only the generation. */
  private static boolean lacksJobOfReport(PublishedOutput current, PublishedOutput report) {
    return current.getIsReported()
        && current.getSourceJobId().isEmpty()
        && report.getGeneration() == current.getGeneration();
  }

  /** Only a client of an earlier release downloads to a recorded path. */
  private static boolean isReplacingDownload(PublishedOutput report, PublishedOutput current) {
    return report.getGeneration() == 0
        && current.getGeneration() > 0
        && report.getSubmitMillis() > current.getSubmitMillis()
        && !report.getSourceJobId().equals(current.getSourceJobId());
  }

  /** Clears what describes only the generation of {@code output}, and not its path. */
  private static PublishedOutput.Builder clearGeneration(PublishedOutput.Builder output) {
    return output
        .clearAbsentHosts()
        .clearPartHosts()
        .clearHasEphemeralParts()
        .clearJobJson()
        .clearCentroids()
        .clearFallback()
        .clearIsDeleted()
        .clearIsReplaced()
        .clearIsReported();
  }

  /** The result of exact rounds starts with the blocks of the model, which have the whole array. */
  static PublishedOutput.Builder pinCentroids(PublishedOutput.Builder output, Manifest result) {
    if (output.getResultNamesList().contains(CENTROIDS_FILE)) {
      List<ManifestEntry> entries =
          result.getEntriesList().stream()
              .filter(BlockTable::isResultEntry)
              .limit(Math.max(1, result.getModelResultCount()))
              .toList();
      if (!entries.isEmpty()) {
        output.setCentroids(Manifest.newBuilder().addAllEntries(entries));
      }
    }
    return output;
  }

  /** Tells the workers to finish or clean up the attempts of the job {@code jobId}. */
  void recordJobEnd(String jobId) {
    for (PublishedOutput output : catalog.listActiveOutputs()) {
      if (output.getAttemptsList().stream().anyMatch(attempt -> isRunning(attempt, jobId))) {
        announceOutput(
            updateAttempts(
                    output, attempt -> isRunning(attempt, jobId) ? markEnded(attempt) : attempt)
                .clearFallback());
      }
    }
  }

  private PublishedOutput.Builder confirmPublication(
      PublishedOutput earlier, JobStage stage, Manifest manifest) {
    long generation = ReservedGenerations.getGeneration(stage);
    ExportSpec export = stage.job().getSpec().getExport();
    List<ReplacedGeneration> replaced = new ArrayList<>(earlier.getReplacedGenerationsList());
    Set<Long> observedGenerations = new LinkedHashSet<>(manifest.getObservedGenerationsList());
    if (earlier.getIsDeleted()) {
      replaced.replaceAll(other -> other.toBuilder().setIsDeleted(true).build());
    }
    boolean isUnfinished =
        earlier.getAttemptsList().stream()
            .anyMatch(attempt -> attempt.getGeneration() == earlier.getGeneration());
    if (state.getMetadataVersion() > 0 && isUnfinished) {
      // No member may have observed it, although an absent host has it.
      observedGenerations.add(earlier.getGeneration());
    }
    for (long observed : observedGenerations) {
      replaced.add(
          ReplacedGeneration.newBuilder()
              .setGeneration(observed)
              .setReplacingGeneration(generation)
              .setPublishMillis(manifest.getOutputPublishMillis())
              .setIsDeleted(earlier.getIsDeleted() && observed <= earlier.getGeneration())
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
          clearGeneration(earlier.toBuilder())
              .clearReplacedGenerations()
              .clearAttempts()
              .clearRealPathsByHost()
              .clearEarlierGenerations());
    }
    if (state.getMetadataVersion() > 0 && earlier.getGeneration() > 0) {
      if (earlier.getEarlierGenerationsCount() >= MAX_HISTORY_LENGTH) {
        output.setMaxForgottenGeneration(
            Math.max(earlier.getMaxForgottenGeneration(), earlier.getEarlierGenerations(0)));
      }
      List<Long> generations = new ArrayList<>(earlier.getEarlierGenerationsList());
      generations.add(earlier.getGeneration());
      output.clearEarlierGenerations().addAllEarlierGenerations(truncateHistory(generations));
    }
    clearGeneration(output)
        .setJobJson(selectJobJson(stage.job().getSpec()))
        .setRealPath(manifest.getOutputRealPath())
        .clearRealPathsByHost()
        .putAllRealPathsByHost(manifest.getOutputRealPathsByHostMap())
        .addAllPartHosts(manifest.getOutputPartHostsList())
        .setHasEphemeralParts(
            stage.getAssignment().getMembersList().stream()
                .filter(WorkerInfo::getIsEphemeral)
                .anyMatch(member -> manifest.getOutputPartHostsList().contains(member.getHost())))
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
        .addAllAbsentHosts(stage.getAssignment().getAbsentHostsList())
        .setGeneration(generation);
    if (state.getMetadataVersion() >= 2) {
      output.setFallback(
          earlier.hasFallback()
              ? earlier.getFallback()
              : earlier.toBuilder().clearAttempts().build());
    }
    return state.getMetadataVersion() == 0 ? output : pinCentroids(output, stage.job().getSource());
  }

  private static String selectJobJson(JobSpec spec) {
    String jobJson = spec.getExport().getOptionsOrDefault(ExportOptions.JOB_JSON, "");
    return spec.getSourceJobJson().isEmpty() && jobJson.length() <= MAX_JOB_JSON_LENGTH
        ? jobJson
        : spec.getSourceJobJson();
  }

  static boolean isRunning(PublicationAttempt attempt, String jobId) {
    return attempt.getJobId().equals(jobId) && !attempt.getHasEnded();
  }

  static PublicationAttempt markEnded(PublicationAttempt attempt) {
    return attempt.toBuilder().setHasEnded(true).build();
  }

  static PublishedOutput.Builder updateAttempts(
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

  private static PublishedOutput describeTarget(PublishedOutput output) {
    String realPath = output.getRealPath();
    return PublishedOutput.newBuilder()
        .setRealPath(realPath)
        .setIsDeleted(output.getIsDeleted())
        .setGeneration(output.getGeneration())
        .addAllPartHosts(
            output.getPartHostsList().stream()
                .filter(host -> output.getRealPathsByHostOrDefault(host, realPath).equals(realPath))
                .toList())
        .build();
  }

  void addToAssignment(StageAssignment.Builder assignment) {
    List<Long> recordHashes =
        catalog.listPathHashes(assignment.getSpec().getExport().getLocation());
    assignment.addAllPublishedPathHashes(recordHashes);
    recordHashes.stream()
        .map(catalog::getOutput)
        .filter(output -> output.getRealPathsByHostCount() > 0)
        .sorted(Comparator.comparingLong(PublishedOutput::getGeneration).reversed())
        .limit(MAX_LINKED_OUTPUT_COUNT)
        .forEach(output ->
            assignment
                .addLinkedOutputsBuilder()
                .setRealPath(output.getRealPath())
                .putAllRealPathsByHost(output.getRealPathsByHostMap()));
    if (state.getMetadataVersion() >= 2) {
      recordHashes.stream()
          .map(catalog::getOutput)
          .sorted(Comparator.comparingLong(PublishedOutput::getGeneration).reversed())
          .limit(MAX_LINKED_OUTPUT_COUNT)
          .forEach(output -> assignment.addEarlierTargets(describeTarget(output)));
      findRecordOfExport(assignment.getJobId())
          .ifPresent(output -> addOwnRecord(assignment, output));
    }
    if (assignment.getAbsentHostsCount() > 0) {
      pathHashes.stream()
          .filter(pathHash -> catalog.getOutput(pathHash).getGeneration() == 0)
          .forEach(assignment::addOutputPathHashes);
    }
  }

  /** The lost history may have completed a restored export, so it writes again only if it must. */
  private void addOwnRecord(StageAssignment.Builder assignment, PublishedOutput output) {
    assignment
        .getRecordedTargetBuilder()
        .setRealPath(output.getRealPath())
        .putAllRealPathsByHost(output.getRealPathsByHostMap())
        .addAllAbsentHosts(output.getAbsentHostsList());
    Set<String> hosts =
        assignment.getMembersList().stream().map(WorkerInfo::getHost).collect(Collectors.toSet());
    if ((state.getRestore().isBeforeFirstEntry(output.getGeneration())
            && hosts.containsAll(output.getPartHostsList()))
        || BlockTable.listBlockIds(assignment.getSource()).stream()
            .anyMatch(state.getBlocks()::isLost)) {
      assignment.setPreparedOutput(
          output.toBuilder().clearJobJson().clearCentroids().clearFallback());
    }
  }

  Snapshot.Builder addToSnapshot(Snapshot.Builder snapshot) {
    return reports
        .addToSnapshot(snapshot)
        .addAllOutputPathHashes(pathHashes)
        .addAllReplacingDownloads(downloads.listDownloads())
        .addAllPublishedOutputs(catalog.getOutputs());
  }

  void restoreSnapshot(Snapshot snapshot) {
    reports.restoreSnapshot(snapshot);
    pathHashes.addAll(snapshot.getOutputPathHashesList());
    downloads.restoreDownloads(snapshot.getReplacingDownloadsList());
    snapshot.getPublishedOutputsList().forEach(catalog::putOutput);
  }
}
