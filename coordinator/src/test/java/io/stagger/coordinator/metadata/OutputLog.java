package io.stagger.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.api.result.ResultCodec;
import io.stagger.coordinator.proto.DeleteOutput;
import io.stagger.coordinator.proto.EndJob;
import io.stagger.coordinator.proto.EntryReply;
import io.stagger.coordinator.proto.IncarnationList;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.StageCommit;
import io.stagger.coordinator.proto.StartAttempt;
import io.stagger.formats.output.ExportOptions;
import io.stagger.formats.output.OutputGenerations;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.DatasetKind;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.PublishedOutput;
import io.stagger.transport.proto.Registration;
import io.stagger.transport.proto.StageKind;
import io.stagger.transport.proto.StageStatistics;
import java.util.List;

/** Applies the log entries of jobs and exports, in a cluster of the hosts 1 to 3. */
final class OutputLog {
  ClusterState state = new ClusterState();
  int metadataVersion;

  OutputLog(int metadataVersion) {
    this.metadataVersion = metadataVersion;
    for (int host = 1; host <= 3; host++) {
      registerWorker(host);
    }
  }

  EntryReply applyEntry(LogEntry.Builder entry) {
    return new EntryApplier(state)
        .applyEntry(
            entry
                .setFormatVersion(ClusterState.FORMAT_VERSION)
                .setMetadataVersion(metadataVersion)
                .setTimeMillis(state.getVersion() + 1)
                .build());
  }

  void restoreSnapshot() {
    ClusterState restored = ClusterState.fromSnapshot(state.toSnapshot());
    assertThat(restored.toSnapshot()).isEqualTo(state.toSnapshot());
    state = restored;
  }

  /** The incarnation of the worker is {@code host}. */
  void registerWorker(int host, PublishedOutput... localOutputs) {
    Registration.Builder registration =
        Registration.newBuilder()
            .setPreviousIncarnation(state.getWorkers().findIncarnation(host) == null ? 0 : host)
            .addAllLocalOutputs(List.of(localOutputs));
    String name = "host-" + host;
    registration
        .getWorkerBuilder()
        .setNodeId(name)
        .setHost(name)
        .setFailureDomain(name)
        .setIncarnation(host);
    applyEntry(LogEntry.newBuilder().setRegisterWorker(registration));
  }

  void markDown(int host) {
    applyEntry(
        LogEntry.newBuilder().setMarkDown(IncarnationList.newBuilder().addIncarnations(host)));
  }

  String startImport() {
    JobSpec.Builder spec =
        JobSpec.newBuilder().setAlgorithm("kmeans").setDatasetKind(DatasetKind.DATASET_KIND_POINTS);
    spec.getInputBuilder().setLocation("/points");
    return startJob(spec, StageKind.STAGE_KIND_IMPORT);
  }

  /** Returns the id of a complete job, whose result has two blocks on the hosts 1 and 2. */
  String computeResult() {
    String jobId = startImport();
    commitManifest(jobId, CommitKind.COMMIT_KIND_FINAL, Manifest.newBuilder());
    startAttempt(jobId, StageKind.STAGE_KIND_ITERATE);
    Manifest.Builder result = Manifest.newBuilder();
    for (int index = 0; index < 2; index++) {
      result
          .addEntriesBuilder()
          .setRole(ResultCodec.ROLE)
          .getBlockBuilder()
          .setId(BlockId.newBuilder().setScope(getStage(jobId).getAttemptId()).setIndex(index))
          .addAllHolders(List.of(1L, 2L));
    }
    commitManifest(jobId, CommitKind.COMMIT_KIND_FINAL, result);
    endJob(jobId, JobState.JOB_STATE_COMPLETE);
    return jobId;
  }

  BlockId getModelBlock(String jobId) {
    return state.getJobs().getJob(jobId).getLastRound().getEntries(0).getBlock().getId();
  }

  /** Returns the generation of the new output. */
  long exportResult(String sourceJobId, String path) {
    return exportResult(sourceJobId, path, path);
  }

  long exportResult(String sourceJobId, String location, String realPath) {
    String exportId = startExport(sourceJobId, location);
    long generation = ReservedGenerations.getGeneration(getStage(exportId));
    commitRecord(exportId, realPath);
    finishExport(exportId, realPath);
    return generation;
  }

  String startExport(String sourceJobId, String location) {
    JobSpec.Builder spec = JobSpec.newBuilder();
    spec.getExportBuilder()
        .setSourceJobId(sourceJobId)
        .setLocation(location)
        .putOptions(ExportOptions.ON_WORKERS, "true")
        .putOptions(ExportOptions.OVERWRITE, "true");
    return startJob(spec, StageKind.STAGE_KIND_EXPORT);
  }

  CommitRule.Verdict commitAttempt(String exportId, String realPath) {
    return commitManifest(exportId, CommitKind.COMMIT_KIND_CHECKPOINT, createCheckpoint(realPath));
  }

  void commitRecord(String exportId, String realPath) {
    assertThat(commitAttempt(exportId, realPath)).isEqualTo(CommitRule.Verdict.COMMITTED);
    commitManifest(
        exportId,
        CommitKind.COMMIT_KIND_CHECKPOINT,
        createCheckpoint(realPath)
            .setSequence(1)
            .setConfirmsOutput(true)
            .setOutputRealPath(metadataVersion == 0 ? "" : realPath)
            .addOutputResultNames("centroids.npy"));
  }

  void finishExport(String exportId, String realPath) {
    commitManifest(
        exportId,
        CommitKind.COMMIT_KIND_FINAL,
        createCheckpoint(realPath).setSequence(2).clearChecksOutputOrder());
    endJob(exportId, JobState.JOB_STATE_COMPLETE);
  }

  static Manifest.Builder createCheckpoint(String realPath) {
    return Manifest.newBuilder()
        .setOutputPathHash(OutputGenerations.hashRealPath(realPath))
        .setHasOutputGeneration(true)
        .setChecksOutputOrder(true);
  }

  static PublishedOutput.Builder createReport(String path, long generation) {
    return PublishedOutput.newBuilder()
        .setLocation(path)
        .setPathHash(OutputGenerations.hashRealPath(path))
        .setGeneration(generation);
  }

  /** Returns the verdict after the entry, which is {@code FENCED} if the attempt has ended. */
  CommitRule.Verdict commitManifest(String jobId, CommitKind kind, Manifest.Builder manifest) {
    StageCommit.Builder commit = StageCommit.newBuilder().setIncarnation(1);
    commit
        .getRequestBuilder()
        .setRequestId(state.getVersion())
        .setAttemptId(getStage(jobId).getAttemptId())
        .setKind(kind)
        .setManifest(manifest);
    applyEntry(LogEntry.newBuilder().setCommit(commit));
    return new CommitRule(state).evaluateCommit(commit.build());
  }

  void endJob(String jobId, JobState jobState) {
    assertThat(requestJobEnd(jobId, jobState)).isEqualTo(jobState);
  }

  /** Returns the state of the job after the entry. */
  JobState requestJobEnd(String jobId, JobState jobState) {
    EndJob.Builder end = EndJob.newBuilder().setJobId(jobId).setState(jobState);
    state
        .getJobs()
        .getJob(jobId)
        .getStagesList()
        .forEach(_ -> end.addStatistics(StageStatistics.getDefaultInstance()));
    applyEntry(LogEntry.newBuilder().setEndJob(end));
    return state.getJobs().getJob(jobId).getState();
  }

  void deleteJob(String jobId) {
    applyEntry(LogEntry.newBuilder().setDeleteJob(jobId));
  }

  /** Returns the error code, or "". */
  String deleteOutput(String path, long generation) {
    return applyEntry(
            LogEntry.newBuilder()
                .setDeleteOutput(DeleteOutput.newBuilder().setPath(path).setGeneration(generation)))
        .getErrorCode();
  }

  OutputCatalog getCatalog() {
    return state.getOutputs().getCatalog();
  }

  PublishedOutput getOutput(String... paths) {
    return getCatalog().findOutput(List.of(paths)).orElseThrow().output();
  }

  JobStage getStage(String jobId) {
    return JobStage.listStages(state.getJobs().getJob(jobId)).stream()
        .filter(JobStage::isRunning)
        .findFirst()
        .orElseThrow();
  }

  String startJob(JobSpec.Builder spec, StageKind firstStage) {
    String jobId = applyEntry(LogEntry.newBuilder().setSubmitJob(spec)).getJobId();
    startAttempt(jobId, firstStage);
    return jobId;
  }

  void startAttempt(String jobId, StageKind kind) {
    applyEntry(
        LogEntry.newBuilder()
            .setStartAttempt(StartAttempt.newBuilder().setJobId(jobId).setKind(kind)));
  }
}
