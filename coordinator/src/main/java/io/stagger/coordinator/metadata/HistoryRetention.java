package io.stagger.coordinator.metadata;

import io.stagger.coordinator.proto.JobHistory;
import io.stagger.coordinator.proto.JobRecord;

/** Stores the history of a job in its record, and bounds the size of all stored timelines. */
final class HistoryRetention {
  /** Every snapshot holds these bytes. */
  private static final long MAX_TIMELINE_BYTES = 8 << 20;

  private HistoryRetention() {}

  static void recordHistory(JobTable jobs, JobHistory history) {
    JobRecord job = jobs.getJob(history.getJobId());
    JobRecord.Builder updated = job.toBuilder().setTimeline(history.getTimeline());
    // The status of a job never changes after its end.
    if (JobTable.isActive(job)) {
      updated.clearStragglers().addAllStragglers(history.getStragglersList());
    }
    jobs.putJob(updated);
    long byteCount = 0;
    for (JobRecord other : jobs.listJobs().reversed()) {
      byteCount += other.getTimeline().size();
      if (byteCount > MAX_TIMELINE_BYTES
          && !other.getTimeline().isEmpty()
          && !JobTable.isActive(other)) {
        jobs.putJob(other.toBuilder().clearTimeline());
      }
    }
  }
}
