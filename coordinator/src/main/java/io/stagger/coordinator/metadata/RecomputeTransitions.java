package io.stagger.coordinator.metadata;

import io.stagger.coordinator.proto.DatasetRecord;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.LeaseRecord;
import io.stagger.coordinator.proto.RecomputeStage;
import io.stagger.coordinator.proto.StageRecord;
import io.stagger.transport.proto.DatasetKind;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.StageKind;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs finished stages again whose results no holder can serve. The earlier results stay pinned
 * until they are replaced, so that the job can return to them.
 */
public final class RecomputeTransitions {
  private final ClusterState state;
  private final JobTable jobs;
  private final JobSubmission submission;

  RecomputeTransitions(ClusterState state, JobSubmission submission) {
    this.state = state;
    this.submission = submission;
    jobs = state.getJobs();
  }

  void recomputeStage(RecomputeStage command) {
    JobRecord job = jobs.getJob(command.getJobId());
    int firstIndex = command.getStageIndex();
    if (!JobTable.isActive(job) || !new JobStage(job, firstIndex).isFinished()) {
      return;
    }
    JobRecord.Builder next =
        resetStages(
            job,
            firstIndex,
            new JobStage(job, firstIndex).getKind() == StageKind.STAGE_KIND_IMPORT);
    if (job.getEarlierStagesCount() == 0) {
      job.getStagesList().forEach(stage -> next.addEarlierStages(stage.toBuilder().clearAttempt()));
    }
    jobs.putJob(next);
  }

  private static JobRecord.Builder resetStages(
      JobRecord job, int firstIndex, boolean hasNewDataset) {
    JobRecord.Builder next =
        job.toBuilder()
            .putAllRequiredInputVersions(JobTermination.summarizeJob(job).getInputVersionsMap())
            .putAllRequiredInputVersions(job.getRequiredInputVersionsMap());
    // A graph's checkpoint has values by index, and another import may give other indexes.
    boolean keepsCheckpoints =
        !hasNewDataset || job.getSpec().getDatasetKind() == DatasetKind.DATASET_KIND_POINTS;
    for (int index = firstIndex; index < job.getStagesCount(); index++) {
      StageRecord.Builder stage = next.getStagesBuilder(index);
      // Readers keep their last committed round until the stage commits another.
      if (stage.getView().getKind() == StageKind.STAGE_KIND_ITERATE && stage.hasResult()) {
        stage.setCheckpoint(stage.getResult()).setIsCheckpointOutdated(true);
      } else if (!keepsCheckpoints) {
        stage.setIsCheckpointOutdated(true);
      }
      stage.clearAttempt().clearResult().getViewBuilder().clearEndMillis().clearFraction();
    }
    return next;
  }

  void abandonRecomputation(String jobId) {
    JobRecord job = jobs.getJob(jobId);
    JobRecord.Builder next = job.toBuilder().clearEarlierStages();
    for (int index = 0; index < job.getEarlierStagesCount(); index++) {
      StageRecord.Builder stage = job.getEarlierStages(index).toBuilder();
      stage.getViewBuilder().setAttemptCount(job.getStages(index).getView().getAttemptCount());
      next.setStages(index, stage);
    }
    jobs.putJob(next);
  }

  /** Forgets the earlier stages of {@code job} once it has finished each of them again. */
  static void dropReplacedStages(JobRecord.Builder job) {
    for (int index = 0; index < job.getEarlierStagesCount(); index++) {
      if (job.getEarlierStages(index).hasResult() && !job.getStages(index).hasResult()) {
        return;
      }
    }
    job.clearEarlierStages();
  }

  /** Submits a job whose result replaces that of the complete job {@code jobId}. */
  String recomputeResult(String jobId) {
    JobRecord original = jobs.getJob(jobId);
    for (JobRecord job : jobs.listActiveJobs()) {
      if (job.getRecomputedJobId().equals(jobId)) {
        return job.getId();
      }
    }
    JobSpec.Builder spec =
        original.getSpec().toBuilder().clearIdempotencyKey().clearDeadlineMillis();
    // An export repeats the original status, whose bound must hold for the new ranks too.
    double errorBound = original.getSummary().getMetricsOrDefault("errorBound", 0);
    if (spec.getAlgorithm().equals("pagerank")
        && !spec.containsParameters("rounds")
        && errorBound > 0) {
      spec.putParameters("tolerance", Double.toString(errorBound));
    }
    JobRecord.Builder job =
        submission
            .createRecord(spec.build(), jobId)
            .putAllRequiredInputVersions(original.getSummary().getInputVersionsMap());
    jobs.putJob(job.setId(JobTable.formatJobId(state.allocateScope())));
    return job.getId();
  }

  /** Returns the complete job whose result {@code lease} pins, unless a client has read it. */
  public static @Nullable JobRecord findUnreadJob(ClusterState state, LeaseRecord lease) {
    return state.getJobs().listJobs().stream()
        .filter(job ->
            job.getState() == JobState.JOB_STATE_COMPLETE
                && !job.getIsResultRead()
                && job.getExportVersion() == 0
                && job.hasLastRound()
                && job.getLastRound().equals(lease.getManifest()))
        .findFirst()
        .orElse(null);
  }

  /**
   * Notes that a lease's block or an export's commit may show values of the result of {@code
   * jobId}.
   */
  static void recordRead(ClusterState state, String jobId) {
    JobRecord job = state.getJobs().findJob(jobId);
    if (job != null
        && job.getState() == JobState.JOB_STATE_COMPLETE
        && state.getMetadataVersion() > 0) {
      state.getJobs().putJob(job.toBuilder().setIsResultRead(true));
    }
  }

  /** Returns the result or the dataset that {@code job} has left, or null. */
  public static @Nullable Manifest findRetainedResult(ClusterState state, JobRecord job) {
    if (job.getState() != JobState.JOB_STATE_COMPLETE) {
      return null;
    } else if (job.hasLastRound()) {
      return job.getLastRound();
    }
    String name = job.getSpec().getDatasetName();
    return job.getSpec().getAlgorithm().isEmpty()
            && state.hasDataset(name)
            && state.getDataset(name).getCreateMillis() == job.getEndMillis()
        ? state.getDataset(name).getManifest()
        : null;
  }

  /**
   * Replaces the result or dataset of {@code jobId}, also in its readers, if it is still needed. No
   * location may get parts of two results, so an export that has had an attempt goes to {@code
   * failExport} instead, and the leases of the replaced result are closed.
   */
  static void replaceResult(
      ClusterState state, String jobId, Manifest result, Consumer<JobRecord> failExport) {
    JobRecord original = state.getJobs().findJob(jobId);
    Manifest replaced = original == null ? null : findRetainedResult(state, original);
    if (original == null
        || replaced == null
        || original.getExportVersion() > 0
        || original.getIsResultRead()
        || BlockTable.listBlockIds(replaced).stream()
            .noneMatch(block -> state.getBlocks().listLiveHolders(block).isEmpty())) {
      return;
    }
    if (original.hasLastRound()) {
      state.getJobs().putJob(original.toBuilder().setLastRound(result));
      state.listLeases().stream()
          .filter(lease -> lease.getManifest().equals(replaced))
          .forEach(state::removeLease);
    } else {
      DatasetRecord dataset = state.getDataset(original.getSpec().getDatasetName());
      state.removeDataset(dataset.getName(), dataset.getCreateMillis());
      state.addDataset(dataset.toBuilder().setManifest(result).build());
    }
    for (JobRecord reader : state.getJobs().listActiveJobs()) {
      if (!reader.getSource().equals(replaced)) {
        continue;
      }
      if (reader.getSpec().hasExport() && reader.getStages(0).getView().getAttemptCount() > 0) {
        failExport.accept(reader);
      } else if (!JobStage.getLastStage(reader).isFinished()) {
        state
            .getJobs()
            .putJob(
                resetStages(reader, 0, !original.hasLastRound())
                    .clearEarlierStages()
                    .setSource(result));
      }
    }
  }
}
