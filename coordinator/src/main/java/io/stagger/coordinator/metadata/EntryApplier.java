package io.stagger.coordinator.metadata;

import io.stagger.api.StaggerException;
import io.stagger.coordinator.proto.EntryReply;
import io.stagger.coordinator.proto.LogEntry;

/** Dispatches each committed log entry to its transition. */
public final class EntryApplier {
  private final ClusterState state;
  private final AttemptTransitions attempts;
  private final WorkerTransitions workers;
  private final JobSubmission submission;
  private final JobTermination termination;
  private final LeaseTransitions leases;
  private final CommitRule commits;
  private final RestoreTransition restores;
  private final RecomputeTransitions recomputations;

  public EntryApplier(ClusterState state) {
    this.state = state;
    attempts = new AttemptTransitions(state);
    workers = new WorkerTransitions(state, attempts);
    submission = new JobSubmission(state);
    termination = new JobTermination(state);
    leases = new LeaseTransitions(state, termination);
    commits = new CommitRule(state);
    recomputations = new RecomputeTransitions(state, submission);
    restores = new RestoreTransition(state, workers, termination);
  }

  public EntryReply applyEntry(LogEntry entry) {
    ClusterState.checkFormatVersion(entry.getFormatVersion());
    state.beginEntry(entry.getTimeMillis(), entry.getFirstScope());
    if (entry.getMetadataVersion() > state.getMetadataVersion()) {
      upgradeState(entry.getMetadataVersion());
    }
    EntryReply.Builder reply = EntryReply.newBuilder();
    try {
      switch (entry.getCommandCase()) {
        case REGISTER_WORKER -> {
          workers.registerWorker(entry);
          state.getOutputs().recordRegistration(entry.getRegisterWorker());
        }
        case RECORD_CLONED_DISK, FORGET_LOST_DISKS, RECORD_LOSS_TIMES -> {
          // Stored logs have these commands, whose state no longer exists.
        }
        case MARK_DOWN -> workers.markDown(entry.getMarkDown().getIncarnationsList());
        case RECORD_MOUNTS -> workers.recordMounts(entry.getRecordMounts());
        case SET_EXCLUSION -> workers.setExclusion(entry.getSetExclusion());
        case REMOVE_MEMBERS -> attempts.removeMembers(entry.getRemoveMembers());
        case UPDATE_CUTS -> state.getCuts().applyUpdate(entry.getUpdateCuts());
        case RECORD_TIMERS -> state.setTimers(entry.getRecordTimers());
        case DRAIN_WORKER -> workers.drainWorker(entry.getDrainWorker());
        case RECORD_NOTICES ->
            workers.recordNotices(entry.getRecordNotices().getIncarnationsList());
        case EXPIRE_WORKERS ->
            workers.expireWorkers(entry.getExpireWorkers().getIncarnationsList());
        case REMOVE_WORKER -> workers.removeWorker(entry);
        case UPDATE_REPLICAS -> workers.updateReplicas(entry.getUpdateReplicas());
        case RECORD_RESTORE -> restores.recordRestore(entry.getRecordRestore());
        case SUBMIT_JOB -> reply.setJobId(submission.submitJob(entry));
        case START_ATTEMPT ->
            attempts.startAttempt(entry.getStartAttempt(), entry.getReservesGenerations());
        case ABORT_ATTEMPT -> attempts.abortAttempt(entry.getAbortAttempt());
        case IGNORE_CHANGE_TIMES ->
            state
                .getJobs()
                .putJob(
                    state.getJobs().getJob(entry.getIgnoreChangeTimes()).toBuilder()
                        .setIgnoresChangeTimes(true));
        case CHANGE_SLOTS -> attempts.changeSlots(entry.getChangeSlots());
        case RECOMPUTE_STAGE -> recomputations.recomputeStage(entry.getRecomputeStage());
        case SWITCH_DATASET -> recomputations.switchDataset(entry.getSwitchDataset());
        case ABANDON_RECOMPUTATION ->
            recomputations.abandonRecomputation(entry.getAbandonRecomputation());
        case RECOMPUTE_RESULT ->
            reply.setJobId(recomputations.recomputeResult(entry.getRecomputeResult()));
        case RECORD_MANIFEST_BLOCK ->
            state.getReplacements().recordManifestBlock(entry.getRecordManifestBlock());
        case ADOPT_REPLACEMENT -> restores.adoptReplacement(entry.getAdoptReplacement());
        case COMMIT -> commits.applyCommit(entry.getCommit());
        case ADMIT_MODEL -> commits.admitModel(entry.getAdmitModel());
        case ADMIT_RESULT -> commits.admitResult(entry.getAdmitResult());
        case END_JOB -> termination.endJob(entry.getEndJob());
        case DELETE_JOB -> termination.deleteJob(entry.getDeleteJob());
        case DELETE_DATASET ->
            state.removeDataset(entry.getDeleteDataset(), entry.getDatasetCreateMillis());
        case OPEN_LEASE -> reply.setLeaseId(leases.openLease(entry.getOpenLease()));
        case ADD_LEASE_BLOCK -> leases.addBlock(entry.getAddLeaseBlock());
        case RECORD_LEASE_READ -> leases.recordRead(entry.getRecordLeaseRead());
        case CLOSE_LEASE -> leases.closeLease(entry.getCloseLease());
        case CONFIRM_EXPORT -> termination.confirmExport(entry.getConfirmExport());
        case RECORD_DOWNLOAD -> state.getOutputs().recordDownload(entry.getRecordDownload());
        case RECORD_HISTORY ->
            HistoryRetention.recordHistory(state.getJobs(), entry.getRecordHistory());
        case DELETE_OUTPUT -> state.getOutputs().deleteOutput(entry.getDeleteOutput());
        case REPORT_OUTPUTS ->
            state.getOutputs().recordReportedOutputs(entry.getReportOutputs().getOutputsList());
        case UPGRADE_METADATA -> {}
        case COMMAND_NOT_SET -> throw new IllegalStateException("log entry has an unknown command");
      }
    } catch (StaggerException e) {
      reply.setErrorCode(e.getCode().name()).setErrorMessage(String.valueOf(e.getMessage()));
    }
    state.getReplacements().removeObsoleteRecords();
    return reply.build();
  }

  /** Converts the state of an earlier release, before the first entry of {@code version}. */
  private void upgradeState(int version) {
    int storedVersion = state.getMetadataVersion();
    state.setMetadataVersion(version);
    if (storedVersion < 1) {
      CatalogUpgrade.upgradeOutputs(state);
    }
    if (storedVersion < 2 && version >= 2) {
      RecomputeUpgrade.upgradeRecords(state);
    }
  }
}
