package io.stagger.coordinator.metadata;

import io.stagger.coordinator.proto.AdoptReplacement;
import io.stagger.coordinator.proto.EndJob;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.RecordRestore;
import io.stagger.coordinator.proto.TimerRecord;
import io.stagger.transport.proto.Failure;
import io.stagger.transport.proto.FailureKind;

/**
 * Applies the entry that follows a restore. Accepted jobs resume, since their input is durable and
 * they write only blocks. So do recorded exports, which record nothing more until all hosts have
 * reported. Any other job may have ended in the lost history.
 */
final class RestoreTransition {
  private final ClusterState state;
  private final WorkerTransitions workers;
  private final JobTermination termination;

  RestoreTransition(ClusterState state, WorkerTransitions workers, JobTermination termination) {
    this.state = state;
    this.workers = workers;
    this.termination = termination;
  }

  void recordRestore(RecordRestore command) {
    RestoreState restore = state.getRestore();
    // A leader repeats an entry whose outcome it does not know.
    if (command.getDeclaredIdsCount() > 0
        ? command.getDeclaredIdsList().stream().allMatch(restore::containsDeclaredId)
        : command.getLostScope() < restore.getScope()) {
      return;
    }
    restore.recordEntry(command.getDeclaredIdsList(), state.getNextScope());
    for (JobRecord job : state.getJobs().listActiveJobs()) {
      if (state.getMetadataVersion() >= 2 && state.getOutputs().isRecordedExport(job)) {
        continue;
      }
      if (job.getSpec().hasExport()) {
        failJob(
            job,
            "the metadata was rolled back, so %s may hold an output that is newer than this export; check it, and export again to replace it"
                .formatted(job.getSpec().getExport().getLocation()));
      } else if (!job.getAccepted() && !job.getSpec().getListingOnly()) {
        failJob(
            job,
            "the metadata was rolled back, so this job may already have run on input that has since changed; submit it again");
      }
    }
    if (state.getMetadataVersion() >= 2) {
      RecomputeTransitions.recordPossibleReads(state);
      new RecordedExports(state).recordRestore();
    }
    // A worker that was down at the backup may have returned since.
    state.setTimers(TimerRecord.getDefaultInstance());
    workers.markAllUnreported();
  }

  /** Repeats a replacement of the lost history. */
  void adoptReplacement(AdoptReplacement command) {
    String jobId = state.getReplacements().acceptReport(command.getBlock());
    JobRecord original = jobId == null ? null : state.getJobs().findJob(jobId);
    if (original != null && RecomputeTransitions.findRetainedResult(state, original) != null) {
      RecomputeTransitions.installResult(
          state, original, command.getResult(), termination::failReplacedExport);
      // The registrations so far have ignored the new blocks.
      workers.markAllUnreported();
    }
  }

  private void failJob(JobRecord job, String message) {
    EndJob.Builder end =
        EndJob.newBuilder()
            .setJobId(job.getId())
            .setState(JobState.JOB_STATE_FAILED)
            .setFailure(
                Failure.newBuilder()
                    .setKind(FailureKind.FAILURE_KIND_JOB_ERROR)
                    .setMessage(message))
            .setSeparatesAuxiliaryRecords(true)
            .setOmitsUploadedFiles(true);
    job.getStagesList().forEach(stage -> end.addStatistics(stage.getView().getStatistics()));
    termination.forceEnd(end.build());
  }
}
