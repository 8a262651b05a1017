package io.stagger.coordinator.metadata;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.coordinator.proto.AddLeaseBlock;
import io.stagger.coordinator.proto.CloseLease;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.LeaseRecord;
import io.stagger.coordinator.proto.OpenLease;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.ManifestEntry;

/** Opens and closes the leases that pin the blocks of uploads and of open readers. */
final class LeaseTransitions {
  private final ClusterState state;
  private final JobTermination termination;

  LeaseTransitions(ClusterState state, JobTermination termination) {
    this.state = state;
    this.termination = termination;
  }

  /** Returns the manifest that a reader of {@code job} gets, or throws with the reason. */
  static Manifest getReadableRound(JobRecord job, boolean latestRound) {
    boolean complete = job.getState() == JobState.JOB_STATE_COMPLETE;
    String stateName = job.getState().name().replace("JOB_STATE_", "");
    if (!complete && !latestRound) {
      throw JobTable.createNoResultException(job.getId(), stateName);
    }
    Manifest round = JobTable.findLastRound(job);
    if (round == null || round.getEntriesList().stream().noneMatch(BlockTable::isResultEntry)) {
      throw new StaggerException(
          ErrorCode.NOT_FOUND,
          job.getExportVersion() > 0
              ? "the result of job '%s' was exported and has since expired".formatted(job.getId())
              : "job '%s' is %s and has no committed round; a job that fails or is cancelled keeps none"
                  .formatted(job.getId(), stateName));
    }
    return round;
  }

  long openLease(OpenLease command) {
    LeaseRecord.Builder lease = LeaseRecord.newBuilder();
    if (!command.getJobId().isEmpty()) {
      JobRecord job = state.getJobs().getJob(command.getJobId());
      lease.setManifest(getReadableRound(job, command.getLatestRound()));
      lease.setResultJobId(command.getLatestRound() ? "" : job.getId());
    }
    state.putLease(lease.setId(state.allocateScope()).build());
    return lease.getId();
  }

  /** Fails if the lease is closed, as it is once its result has been replaced. */
  void recordRead(long leaseId) {
    JobRecord job = RecomputeTransitions.findUnreadJob(state, state.getLease(leaseId));
    if (job != null) {
      RecomputeTransitions.recordRead(state, job.getId());
    }
  }

  void addBlock(AddLeaseBlock command) {
    LeaseRecord lease = state.getLease(command.getLeaseId());
    Manifest.Builder manifest =
        lease.getManifest().toBuilder()
            .addEntries(ManifestEntry.newBuilder().setBlock(command.getBlock()));
    state.putLease(lease.toBuilder().setManifest(manifest).build());
  }

  void closeLease(CloseLease command) {
    LeaseRecord lease = state.findLease(command.getLeaseId());
    if (lease != null) {
      state.removeLease(lease);
      if (command.getFullyRead()) {
        termination.recordExport(lease.getResultJobId());
      }
    }
  }
}
