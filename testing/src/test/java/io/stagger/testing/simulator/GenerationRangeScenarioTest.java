package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.coordinator.metadata.EntryApplier;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.proto.EndJob;
import io.stagger.coordinator.proto.EntryReply;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.StageCommit;
import io.stagger.coordinator.proto.StartAttempt;
import io.stagger.formats.output.ExportOptions;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.CommitRequest;
import io.stagger.transport.proto.ExportSpec;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.StageKind;
import io.stagger.transport.proto.StageStatistics;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Applies log entries to a copy of a cluster's metadata, which forces their order. */
class GenerationRangeScenarioTest extends CoordinatorScenario {
  private ClusterState state;
  private String sourceJobId;
  private long termFirstScope;

  @BeforeEach
  void completeJob() {
    startCluster(4, 1L << 32);
    sourceJobId = awaitEnd(submitJob(workload.createSpec())).getId();
    state = ClusterState.fromSnapshot(cluster.findLeader().getState().toSnapshot());
  }

  @Test
  void anAttemptRestartsIfAnotherExportHasPublishedAnEqualGeneration() {
    String firstId = submitExport();
    String secondId = submitExport();
    String overtakingId = submitExport();
    startAttempt(overtakingId);
    completeExport(overtakingId);
    for (String overtakenId : new String[] {firstId, secondId}) {
      startAttempt(overtakenId);
      commitManifest(overtakenId, 0);
    }
    long generation = startAttempt(firstId);
    assertThat(startAttempt(secondId)).isEqualTo(generation);
    completeExport(firstId);

    commitManifest(secondId, 0);

    assertThat(getStage(secondId).getRecord().hasCheckpoint()).isFalse();
    assertThat(startAttempt(secondId)).isGreaterThan(generation);
  }

  @ParameterizedTest
  @CsvSource({"1, 1000", "100, 2"})
  void repeatedAttemptsStayBelowALaterExport(int termCount, int attemptsPerTerm) {
    String exportId = submitExport();
    long laterGeneration = startAttempt(submitExport());

    long previousGeneration = 0;
    for (int term = 0; term < termCount; term++) {
      termFirstScope = state.getNextScope() + 1_234_567;
      for (int attempt = 0; attempt < attemptsPerTerm; attempt++) {
        long generation = startAttempt(exportId);
        assertThat(generation).isStrictlyBetween(previousGeneration, laterGeneration);
        previousGeneration = generation;
        applyEntry(LogEntry.newBuilder().setAbortAttempt(getStage(exportId).getAttemptId()));
      }
    }
  }

  private String submitExport() {
    ExportSpec.Builder export =
        ExportSpec.newBuilder()
            .setSourceJobId(sourceJobId)
            .setLocation("/out")
            .putOptions(ExportOptions.ON_WORKERS, "true")
            .putOptions(ExportOptions.JOB_JSON, "{}");
    return applyEntry(
            LogEntry.newBuilder()
                .setSubmitJob(JobSpec.newBuilder().setExport(export))
                .setReservesGenerations(true))
        .getJobId();
  }

  /** Returns the reserved generation of the attempt. */
  private long startAttempt(String exportId) {
    applyEntry(
        LogEntry.newBuilder()
            .setStartAttempt(
                StartAttempt.newBuilder().setJobId(exportId).setKind(StageKind.STAGE_KIND_EXPORT)));
    return getStage(exportId).getAssignment().getReservedGeneration();
  }

  private void completeExport(String exportId) {
    for (int sequence = 0; sequence <= 2; sequence++) {
      commitManifest(exportId, sequence);
    }
    applyEntry(
        LogEntry.newBuilder()
            .setEndJob(
                EndJob.newBuilder()
                    .setJobId(exportId)
                    .setState(JobState.JOB_STATE_COMPLETE)
                    .addStatistics(StageStatistics.getDefaultInstance())));
    assertThat(getStage(exportId).job().getState()).isEqualTo(JobState.JOB_STATE_COMPLETE);
  }

  /** Sequence 0 starts the publication, 1 confirms it, and 2 is the final commit. */
  private void commitManifest(String exportId, int sequence) {
    JobStage stage = getStage(exportId);
    CommitRequest.Builder request =
        CommitRequest.newBuilder()
            .setRequestId(sequence + 1)
            .setAttemptId(stage.getAttemptId())
            .setKind(
                sequence < 2 ? CommitKind.COMMIT_KIND_CHECKPOINT : CommitKind.COMMIT_KIND_FINAL)
            .setManifest(
                Manifest.newBuilder()
                    .setSequence(sequence)
                    .setOutputPathHash(1)
                    .setHasOutputGeneration(true)
                    .setChecksOutputOrder(sequence < 2)
                    .setConfirmsOutput(sequence == 1));
    applyEntry(
        LogEntry.newBuilder()
            .setCommit(
                StageCommit.newBuilder()
                    .setIncarnation(stage.getAssignment().getMembers(0).getIncarnation())
                    .setRequest(request)));
  }

  private JobStage getStage(String exportId) {
    return JobStage.getLastStage(state.getJobs().getJob(exportId));
  }

  private EntryReply applyEntry(LogEntry.Builder entry) {
    entry.setFormatVersion(ClusterState.FORMAT_VERSION).setFirstScope(termFirstScope);
    EntryReply reply = new EntryApplier(state).applyEntry(entry.build());
    assertThat(reply.getErrorMessage()).isEmpty();
    return reply;
  }
}
