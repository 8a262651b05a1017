package io.stagger.coordinator.metadata;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.coordinator.proto.DatasetRecord;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.LeaseRecord;
import io.stagger.coordinator.proto.RecomputeStage;
import io.stagger.coordinator.proto.StageRecord;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.output.ExportOptions;
import io.stagger.transport.proto.DatasetKind;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.StageKind;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs finished stages again whose results no holder can serve. The earlier results stay pinned
 * until they are replaced, so that the job can return to them: a recomputation never leaves a job
 * worse off than waiting would.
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
    boolean isImport = new JobStage(job, firstIndex).getKind() == StageKind.STAGE_KIND_IMPORT;
    jobs.putJob(repeatStages(job, firstIndex, isImport));
  }

  /** Moves a reader to the manifest that a recomputation has given to its stored dataset. */
  void switchDataset(String jobId) {
    JobRecord job = jobs.getJob(jobId);
    DatasetRecord dataset = state.findDatasetOf(job);
    if (!JobTable.isActive(job)
        || dataset == null
        || dataset.getManifest().equals(job.getSource())) {
      return;
    }
    JobRecord.Builder next = repeatStages(job, 0, true).setSource(dataset.getManifest());
    jobs.putJob(job.hasEarlierSource() ? next : next.setEarlierSource(job.getSource()));
  }

  private JobRecord.Builder repeatStages(JobRecord job, int firstIndex, boolean hasNewDataset) {
    JobRecord.Builder next = resetStages(job, firstIndex, hasNewDataset);
    // Stages that only await a round are the better fallback, since the earlier ones may be lost.
    if (job.getEarlierStagesCount() == 0
        || (state.getMetadataVersion() >= 2 && hasRepeatedStages(job))) {
      next.clearEarlierStages();
      job.getStagesList().forEach(stage -> next.addEarlierStages(stage.toBuilder().clearAttempt()));
    }
    if (state.getMetadataVersion() >= 2 && hasWarmStartHint(job.getSpec())) {
      for (JobStage stage : JobStage.listStages(job).subList(firstIndex, job.getStagesCount())) {
        if (stage.getKind() == StageKind.STAGE_KIND_JOIN && stage.isFinished()) {
          next.getStagesBuilder(stage.index()).setOmitsWarmStart(true);
          // The status still names the warm start, by which a repeated command knows the job.
          next.mergeSummary(stage.getRecord().getResult().getSummary());
        }
      }
      skipEmptyJoin(next);
    }
    return next;
  }

  private static boolean hasRepeatedStages(JobRecord job) {
    return IntStream.range(0, job.getEarlierStagesCount())
        .allMatch(
            index -> job.getStages(index).hasResult() || !job.getEarlierStages(index).hasResult());
  }

  private static boolean hasWarmStartHint(JobSpec spec) {
    return spec.getAlgorithm().equals("pagerank")
        && spec.getAttachmentsCount() == 0
        && !spec.containsParameters("rounds")
        && spec.containsVertexValues(ReadOptions.WARM_START);
  }

  /** A PageRank to a tolerance runs again without its warm start, whose files may be gone. */
  public static JobSpec omitWarmStartHint(JobSpec spec) {
    return hasWarmStartHint(spec)
        ? spec.toBuilder().removeVertexValues(ReadOptions.WARM_START).clearWarmStartIsHint().build()
        : spec;
  }

  /** Finishes a join without an input, as soon as its dataset is durable. */
  private static void skipEmptyJoin(JobRecord.Builder job) {
    for (int index = 0; index < job.getStagesCount(); index++) {
      StageRecord stage = job.getStages(index);
      if (stage.getOmitsWarmStart()
          && !stage.hasResult()
          && job.getSpec().getVertexValuesCount() == 1
          && (index == 0 || job.getStages(index - 1).hasResult())) {
        job.getStagesBuilder(index)
            .setView(job.getEarlierStages(index).getView())
            .setResult(Manifest.getDefaultInstance());
      }
    }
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
    JobRecord.Builder next = job.toBuilder().clearEarlierStages().clearEarlierSource();
    if (job.hasEarlierSource()) {
      next.setSource(job.getEarlierSource());
    }
    for (int index = 0; index < job.getEarlierStagesCount(); index++) {
      StageRecord.Builder stage = job.getEarlierStages(index).toBuilder();
      stage.getViewBuilder().setAttemptCount(job.getStages(index).getView().getAttemptCount());
      next.setStages(index, stage);
    }
    jobs.putJob(next);
  }

  /**
   * Forgets the earlier stages of {@code job} once it has finished each of them again, and has
   * committed a round on its new dataset, whose partitions the iteration may reject.
   */
  static void dropReplacedStages(ClusterState state, JobRecord.Builder job) {
    skipEmptyJoin(job);
    for (int index = 0; index < job.getEarlierStagesCount(); index++) {
      StageRecord stage = job.getStages(index);
      boolean awaitsRound = state.getMetadataVersion() >= 2 && stage.getIsCheckpointOutdated();
      if (!stage.hasResult() && (job.getEarlierStages(index).hasResult() || awaitsRound)) {
        return;
      }
    }
    job.clearEarlierStages().clearEarlierSource();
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
    if (state.getMetadataVersion() < 2) {
      ErrorBounds.lowerTolerance(spec, original);
    } else if (!spec.hasInput() && state.findDatasetOf(original) == null) {
      throw new StaggerException(
          ErrorCode.NOT_FOUND, "dataset '%s' was deleted".formatted(spec.getDatasetName()));
    } else {
      spec = omitWarmStartHint(spec.build()).toBuilder();
      DatasetRecord dataset = state.findDatasetCreatedBy(original);
      if (dataset != null && dataset.getKind() == DatasetKind.DATASET_KIND_GRAPH) {
        // The dataset outlives the outage, and larger partitions have a larger rounding margin.
        spec.setMinPartitionCount(dataset.getManifest().getPartitionCount());
      }
      if (jobs.listJobs().stream()
          .filter(job -> job.getRecomputedJobId().equals(jobId))
          .noneMatch(job -> ErrorBounds.hasRejectedLowerTolerance(jobs, job))) {
        ErrorBounds.lowerTolerance(spec, original);
      }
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

  /** A client may have read any result of restored metadata in the lost history. */
  static void recordPossibleReads(ClusterState state) {
    state.getJobs().listJobs().stream()
        .filter(
            job -> job.hasLastRound() && JobTable.parseScope(job) < state.getRestore().getScope())
        .forEach(job -> recordRead(state, job.getId()));
  }

  /** Returns the result or the dataset that {@code job} has left, or null. */
  public static @Nullable Manifest findRetainedResult(ClusterState state, JobRecord job) {
    if (job.getState() != JobState.JOB_STATE_COMPLETE) {
      return null;
    } else if (job.hasLastRound()) {
      return job.getLastRound();
    }
    DatasetRecord dataset = state.findDatasetCreatedBy(job);
    return dataset == null ? null : dataset.getManifest();
  }

  /** Replaces the result or dataset of {@code jobId}, if it is still needed. */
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
    if (state.getMetadataVersion() >= 2) {
      state.getReplacements().recordReplacement(jobId, replaced);
    }
    installResult(state, original, result, failExport);
  }

  /**
   * Gives {@code original} another result or dataset. A reader of the dataset keeps its manifest
   * until {@link #switchDataset}. No location may get parts of two results, so the leases of a
   * replaced result are closed, and an export that may have written to its client's staging
   * location goes to {@code failExport}.
   */
  static void installResult(
      ClusterState state, JobRecord original, Manifest result, Consumer<JobRecord> failExport) {
    Manifest replaced = Objects.requireNonNull(findRetainedResult(state, original));
    boolean isBeforeVersion2 = state.getMetadataVersion() < 2;
    if (original.hasLastRound()) {
      JobRecord.Builder next = original.toBuilder().setLastRound(result);
      if (!isBeforeVersion2) {
        ErrorBounds.raiseStatusBound(next, result);
      }
      state.getJobs().putJob(next);
      state.listLeases().stream()
          .filter(lease -> lease.getManifest().equals(replaced))
          .forEach(state::removeLease);
    } else {
      DatasetRecord dataset = state.getDataset(original.getSpec().getDatasetName());
      state.putDataset(dataset.toBuilder().setManifest(result).build());
    }
    for (JobRecord reader : state.getJobs().listActiveJobs()) {
      boolean isExport = reader.getSpec().hasExport();
      if (!reader.getSource().equals(replaced) || !(isExport || isBeforeVersion2)) {
        continue;
      }
      if (isExport
          && reader.getStages(0).getView().getAttemptCount() > 0
          && (isBeforeVersion2 || !hasStagingPerAttempt(reader))) {
        failExport.accept(reader);
      } else if (!JobStage.getLastStage(reader).isFinished()) {
        JobRecord.Builder next =
            resetStages(reader, 0, !original.hasLastRound()).clearEarlierStages().setSource(result);
        if (!isBeforeVersion2) {
          ErrorBounds.raiseExportBound(next);
        }
        state.getJobs().putJob(next);
      }
    }
  }

  /** Such an attempt publishes nothing before a commit, which would have recorded a read. */
  private static boolean hasStagingPerAttempt(JobRecord export) {
    return ExportOptions.parse(export.getSpec().getExport().getOptionsMap()).isPublishedByWorkers();
  }
}
