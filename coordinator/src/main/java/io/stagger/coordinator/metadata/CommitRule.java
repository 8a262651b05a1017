package io.stagger.coordinator.metadata;

import io.stagger.coordinator.proto.AdmitModel;
import io.stagger.coordinator.proto.AttemptRecord;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.StageCommit;
import io.stagger.coordinator.proto.StageRecord;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.CommitRequest;
import io.stagger.transport.proto.JobSummary;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.StageKind;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;

/** Decides whether a manifest commits, and applies it as one transition (P3). */
public final class CommitRule {
  private static final int MAX_REMEMBERED_REQUESTS = 256;

  /** The state of a commit request. */
  public enum Verdict {
    /** This request has been applied. */
    COMMITTED,
    /** Applying this request now would commit it, or end an attempt with an outdated generation. */
    ACCEPTABLE,
    /** The import under this attempt is not durable yet. */
    DEFERRED,
    /** A block needs another copy, since a holder is down. */
    UNDER_REPLICATED,
    REJECTED,
    /** {@link CatalogRules#findConflict} has the reason, for which the leader ends the attempt. */
    CONFLICTING,
    /** The attempt has ended or has lost the sender, whose next directive says so. */
    FENCED
  }

  private final ClusterState state;

  public CommitRule(ClusterState state) {
    this.state = state;
  }

  public Verdict evaluateCommit(StageCommit commit) {
    CommitRequest request = commit.getRequest();
    JobStage stage = state.getJobs().findAttempt(request.getAttemptId());
    if (stage == null
        || !stage.hasLiveBinding(commit.getIncarnation(), request.getBindingEpoch())) {
      return Verdict.FENCED;
    } else if (stage.getAttempt().getCommittedRequestIdsList().contains(request.getRequestId())) {
      return Verdict.COMMITTED;
    } else if (request.getManifest().getSequence() < stage.getAttempt().getNextSequence()) {
      return Verdict.REJECTED;
    } else if (!stage.hasDurableInput()) {
      return Verdict.DEFERRED;
    } else if (stage.getAttempt().getLayout().getToleratesLostWorkers()
        && request.getManifest().getPartitionCount()
            != stage.getAttempt().getLayout().getPartitionCount()) {
      // The workers that knew of a partition were all lost.
      return Verdict.REJECTED;
    } else if (state
        .getOutputs()
        .findConflictingGeneration(stage, request.getManifest())
        .isPresent()) {
      return Verdict.ACCEPTABLE;
    } else if (request.getManifest().getChecksOutputOrder()
        && state.getOutputs().hasLaterGeneration(stage, request.getManifest())) {
      return Verdict.REJECTED;
    } else if (new CatalogRules(state).findConflict(stage, request.getManifest()).isPresent()) {
      return Verdict.CONFLICTING;
    }
    boolean layout = request.getKind() == CommitKind.COMMIT_KIND_LAYOUT;
    return layout || state.getBlocks().isCommittable(request.getManifest())
        ? Verdict.ACCEPTABLE
        : Verdict.UNDER_REPLICATED;
  }

  void applyCommit(StageCommit commit) {
    if (evaluateCommit(commit) != Verdict.ACCEPTABLE) {
      return;
    }
    CommitRequest request = commit.getRequest();
    JobStage stage = Objects.requireNonNull(state.getJobs().findAttempt(request.getAttemptId()));
    OptionalLong conflictingGeneration =
        state.getOutputs().findConflictingGeneration(stage, request.getManifest());
    if (conflictingGeneration.isPresent()) {
      JobRecord.Builder restarted =
          stage.replaceRecord(stage.getRecord().toBuilder().clearAttempt());
      state
          .getJobs()
          .putJob(
              ReservedGenerations.skipGenerations(
                  restarted, conflictingGeneration.getAsLong(), state.getNextScope()));
      return;
    }
    Manifest manifest = addListingSummary(stage, request.getManifest());
    List<Long> requestIds = stage.getAttempt().getCommittedRequestIdsList();
    AttemptRecord.Builder attempt =
        stage.getAttempt().toBuilder()
            .setNextSequence(manifest.getSequence() + 1)
            .clearCommittedRequestIds()
            .addCommittedRequestIds(request.getRequestId())
            .addAllCommittedRequestIds(requestIds.stream().limit(MAX_REMEMBERED_REQUESTS).toList());
    StageRecord.Builder record = stage.getRecord().toBuilder().clearIsCheckpointOutdated();
    switch (request.getKind()) {
      case COMMIT_KIND_CHECKPOINT ->
          record
              .setAttempt(attempt)
              .setPreviousCheckpoint(record.getCheckpoint())
              .setCheckpoint(manifest);
      case COMMIT_KIND_HANDOVER ->
          record
              .clearAttempt()
              .setPreviousCheckpoint(record.getCheckpoint())
              .setCheckpoint(manifest);
      case COMMIT_KIND_LAYOUT -> record.setAttempt(attempt.setLayout(manifest));
      case COMMIT_KIND_FINAL ->
          record
              .clear()
              .setOmitsWarmStart(stage.getRecord().getOmitsWarmStart())
              .setView(
                  stage.getRecord().getView().toBuilder()
                      .setEndMillis(state.getEntryMillis())
                      .setFraction(1))
              .setResult(manifest);
      case UNRECOGNIZED ->
          throw new IllegalStateException("unknown commit kind " + request.getKindValue());
    }
    JobRecord.Builder job = stage.replaceRecord(record);
    if (manifest.hasEstimate() && stage.getKind() == StageKind.STAGE_KIND_IMPORT) {
      job.setReservation(manifest.getEstimate());
    }
    if (commit.getReleasesUploads()) {
      job.setUploads(JobStage.collectRequiredUploads(job));
    }
    if (manifest.hasOutputPathHash()) {
      state.getOutputs().recordCommit(stage, request);
    }
    if (stage.getKind() == StageKind.STAGE_KIND_ITERATE) {
      job.setAwaitsModel(false);
      if (request.getKind() == CommitKind.COMMIT_KIND_FINAL) {
        job.clearResultMayExceedDisk();
      }
    }
    if (stage.getKind() == StageKind.STAGE_KIND_EXPORT) {
      RecomputeTransitions.recordRead(state, job.getSpec().getExport().getSourceJobId());
    }
    RecomputeTransitions.dropReplacedStages(state, job);
    updateAcceptance(job);
  }

  void admitModel(AdmitModel command) {
    JobRecord job = state.getJobs().getJob(command.getJobId());
    if (JobTable.isActive(job)) {
      updateAcceptance(
          job.toBuilder()
              .setModelBytes(Math.max(job.getModelBytes(), command.getModelBytes()))
              .setAwaitsModel(false));
    }
  }

  void admitResult(String jobId) {
    JobRecord job = state.getJobs().getJob(jobId);
    if (JobTable.isActive(job)) {
      updateAcceptance(job.toBuilder().clearResultMayExceedDisk());
    }
  }

  private void updateAcceptance(JobRecord.Builder job) {
    boolean isAcceptable =
        !job.getAwaitsModel() && !job.getResultMayExceedDisk() && !needsInputFiles(job);
    state.getJobs().putJob(job.setAccepted(job.getAccepted() || isAcceptable));
  }

  /** A job is accepted once all of its input is durable in the cluster (P5). */
  private static boolean needsInputFiles(JobRecord.Builder job) {
    return JobStage.hasUnfinishedStage(job, StageKind.STAGE_KIND_IMPORT)
        || JobStage.hasUnfinishedStage(job, StageKind.STAGE_KIND_JOIN);
  }

  /** Carries the file and byte counts of an import's listing into its dataset. */
  private static Manifest addListingSummary(JobStage stage, Manifest manifest) {
    if ((stage.getKind() != StageKind.STAGE_KIND_IMPORT
            && stage.getKind() != StageKind.STAGE_KIND_JOIN)
        || !stage.getRecord().getCheckpoint().hasSummary()) {
      return manifest;
    }
    JobSummary listed = stage.getRecord().getCheckpoint().getSummary();
    return manifest.toBuilder()
        .setSummary(listed.toBuilder().mergeFrom(manifest.getSummary()))
        .build();
  }
}
