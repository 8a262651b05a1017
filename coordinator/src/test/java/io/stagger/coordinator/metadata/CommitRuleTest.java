package io.stagger.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.api.result.ResultCodec;
import io.stagger.coordinator.metadata.CommitRule.Verdict;
import io.stagger.coordinator.proto.EndJob;
import io.stagger.coordinator.proto.EntryReply;
import io.stagger.coordinator.proto.IncarnationList;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.StageCommit;
import io.stagger.coordinator.proto.StartAttempt;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.CommitRequest;
import io.stagger.transport.proto.DatasetKind;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.ManifestEntry;
import io.stagger.transport.proto.Registration;
import io.stagger.transport.proto.StageKind;
import io.stagger.transport.proto.StageStatistics;
import io.stagger.transport.proto.WorkerInfo;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CommitRuleTest {
  private final ClusterState state = new ClusterState();
  private String jobId;

  @BeforeEach
  void startIteration() {
    for (int incarnation = 1; incarnation <= 4; incarnation++) {
      registerWorker("worker-" + incarnation, incarnation, 0);
    }
    JobSpec.Builder spec =
        JobSpec.newBuilder()
            .setAlgorithm("pagerank")
            .setDatasetKind(DatasetKind.DATASET_KIND_GRAPH)
            .setInput(InputSpec.newBuilder().setLocation("/edges"));
    jobId = applyEntry(LogEntry.newBuilder().setSubmitJob(spec)).getJobId();
    startAttempt(jobId, StageKind.STAGE_KIND_IMPORT);
    applyEntry(
        LogEntry.newBuilder().setCommit(createCommit(1, CommitKind.COMMIT_KIND_FINAL, 0, 1L, 2L)));
    startAttempt(jobId, StageKind.STAGE_KIND_ITERATE);
  }

  @Test
  void aRepeatedRequestStaysCommittedAndAnEarlierSequenceIsRejected() {
    assertThat(commitCheckpoint(1, 5, 1L, 2L)).isEqualTo(Verdict.COMMITTED);
    assertThat(commitCheckpoint(1, 5, 1L, 2L)).isEqualTo(Verdict.COMMITTED);
    assertThat(commitCheckpoint(2, 5, 1L, 2L)).isEqualTo(Verdict.REJECTED);
    assertThat(commitCheckpoint(1, 4, 1L, 2L)).isEqualTo(Verdict.REJECTED);
  }

  @Test
  void aLostMemberCannotCommitEvenAfterItRegistersAgain() {
    applyEntry(LogEntry.newBuilder().setMarkDown(IncarnationList.newBuilder().addIncarnations(3)));
    registerWorker("worker-3", 3, 3);

    assertThat(commitCheckpoint(3, 1, 1L, 2L)).isEqualTo(Verdict.FENCED);
    assertThat(JobTable.findLastRound(state.getJobs().getJob(jobId))).isNull();
  }

  @Test
  void aCopyOnAnOldIncarnationDoesNotCount() {
    registerWorker("worker-4", 44, 4);

    assertThat(commitCheckpoint(1, 1, 1L, 4L)).isEqualTo(Verdict.UNDER_REPLICATED);
    assertThat(JobTable.findLastRound(state.getJobs().getJob(jobId))).isNull();
  }

  @Test
  void aDelayedRegistrationDoesNotReplaceALaterIncarnation() {
    registerWorker("worker-4", 44, 4);
    registerWorker("worker-4", 4, 0);

    assertThat(state.getWorkers().getWorker("worker-4").getInfo().getIncarnation()).isEqualTo(44);
  }

  @Test
  void aStagedExportCountsOnlyAfterItsConfirmation() {
    LogEntry.Builder confirmation = LogEntry.newBuilder().setConfirmExport(jobId);
    assertThat(applyEntry(confirmation).getErrorCode()).isEqualTo("CONFLICT");
    completeJob(jobId);
    completeStagedExport();
    assertThat(state.getJobs().getJob(jobId).getExportVersion()).isZero();

    applyEntry(confirmation);
    assertThat(state.getJobs().getJob(jobId).getExportVersion()).isPositive();
  }

  @Test
  void aRepeatedStagedExportRenewsRetentionBeforeItsConfirmation() {
    completeJob(jobId);
    applyEntry(LogEntry.newBuilder().setConfirmExport(jobId));
    long firstVersion = state.getJobs().getJob(jobId).getExportVersion();

    completeStagedExport();

    assertThat(state.getJobs().getJob(jobId).getExportVersion()).isGreaterThan(firstVersion);
  }

  private void completeStagedExport() {
    JobSpec.Builder export = JobSpec.newBuilder();
    export.getExportBuilder().setSourceJobId(jobId).setStaged(true);
    String exportId = applyEntry(LogEntry.newBuilder().setSubmitJob(export)).getJobId();
    startAttempt(exportId, StageKind.STAGE_KIND_EXPORT);
    completeJob(exportId);
  }

  private void completeJob(String id) {
    applyEntry(
        LogEntry.newBuilder().setCommit(createCommit(1, CommitKind.COMMIT_KIND_FINAL, 0, 1L, 2L)));
    EndJob.Builder end = EndJob.newBuilder().setJobId(id).setState(JobState.JOB_STATE_COMPLETE);
    state
        .getJobs()
        .getJob(id)
        .getStagesList()
        .forEach(_ -> end.addStatistics(StageStatistics.getDefaultInstance()));
    applyEntry(LogEntry.newBuilder().setEndJob(end));
    assertThat(state.getJobs().getJob(id).getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
  }

  private Verdict commitCheckpoint(long sender, long sequence, Long... holders) {
    StageCommit commit = createCommit(sender, CommitKind.COMMIT_KIND_CHECKPOINT, sequence, holders);
    applyEntry(LogEntry.newBuilder().setCommit(commit));
    return new CommitRule(state).evaluateCommit(commit);
  }

  private StageCommit createCommit(long sender, CommitKind kind, long sequence, Long... holders) {
    long attemptId = state.getJobs().listRunningStages().getFirst().getAttemptId();
    BlockRef.Builder block =
        BlockRef.newBuilder()
            .setId(
                BlockId.newBuilder()
                    .setScope(attemptId)
                    .setSequence(sequence)
                    .setWriter((int) sender))
            .addAllHolders(List.of(holders));
    CommitRequest.Builder request =
        CommitRequest.newBuilder()
            .setRequestId(100 * sender + sequence)
            .setAttemptId(attemptId)
            .setKind(kind)
            .setManifest(
                Manifest.newBuilder()
                    .setSequence(sequence)
                    .addEntries(
                        ManifestEntry.newBuilder().setBlock(block).setRole(ResultCodec.ROLE)));
    return StageCommit.newBuilder().setIncarnation(sender).setRequest(request).build();
  }

  private void startAttempt(String id, StageKind kind) {
    applyEntry(
        LogEntry.newBuilder()
            .setStartAttempt(StartAttempt.newBuilder().setJobId(id).setKind(kind)));
  }

  private void registerWorker(String nodeId, long incarnation, long previousIncarnation) {
    WorkerInfo.Builder worker =
        WorkerInfo.newBuilder()
            .setNodeId(nodeId)
            .setFailureDomain(nodeId)
            .setIncarnation(incarnation);
    applyEntry(
        LogEntry.newBuilder()
            .setRegisterWorker(
                Registration.newBuilder()
                    .setWorker(worker)
                    .setPreviousIncarnation(previousIncarnation)));
  }

  private EntryReply applyEntry(LogEntry.Builder entry) {
    return new EntryApplier(state)
        .applyEntry(entry.setFormatVersion(ClusterState.FORMAT_VERSION).build());
  }
}
