package io.stagger.coordinator.metadata;

import io.stagger.coordinator.proto.DatasetRecord;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.JobState;
import java.util.List;

/** Completes the records that entries before metadata version 2 have left for a recomputation. */
final class RecomputeUpgrade {
  private RecomputeUpgrade() {}

  static void upgradeRecords(ClusterState state) {
    state.listDatasets().forEach(dataset -> assignId(state, dataset));
    RecomputeTransitions.recordPossibleReads(state);
  }

  /** Before version 2, only the leader's clock tells two datasets of one name apart. */
  static boolean isCreatedBy(DatasetRecord dataset, JobRecord job) {
    return job.getState() == JobState.JOB_STATE_COMPLETE
        && job.getSpec().getAlgorithm().isEmpty()
        && dataset.getCreateMillis() == job.getEndMillis();
  }

  private static void assignId(ClusterState state, DatasetRecord dataset) {
    List<JobRecord> jobs =
        state.getJobs().listJobs().stream()
            .filter(job -> job.getSpec().getDatasetName().equals(dataset.getName()))
            .toList();
    String id =
        jobs.stream()
            .filter(job -> isCreatedBy(dataset, job))
            .map(JobRecord::getId)
            .findFirst()
            .orElse("dataset-" + dataset.getName());
    state.putDataset(dataset.toBuilder().setId(id).build());
    jobs.stream()
        .filter(job -> !job.getSpec().hasInput())
        .filter(job -> dataset.getCreateMillis() <= job.getSubmitMillis())
        .forEach(job -> state.getJobs().putJob(job.toBuilder().setDatasetId(id)));
  }
}
