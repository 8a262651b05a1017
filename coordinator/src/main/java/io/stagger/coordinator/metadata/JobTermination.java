package io.stagger.coordinator.metadata;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.coordinator.proto.DatasetRecord;
import io.stagger.coordinator.proto.EndJob;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.StageRecord;
import io.stagger.coordinator.proto.StageView;
import io.stagger.formats.output.ExportOptions;
import io.stagger.storage.BlockClient;
import io.stagger.transport.proto.Failure;
import io.stagger.transport.proto.FailureKind;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.JobSummary;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.PublishedOutput;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Ends and deletes jobs, and applies retention to the ones that have ended. */
public final class JobTermination {
  /** Of results that were exported. A result that was never exported stays until it is deleted. */
  private static final int RETAINED_RESULT_COUNT = 20;

  /**
   * Of listed jobs without a result, and again of auxiliary ones. A record keeps its key in use.
   */
  private static final int RETAINED_RECORD_COUNT = 1_000;

  /** Of the result of a listing job, which only entries of metadata version 0 have. */
  private static final Duration MIN_LOOKUP_RETENTION = Duration.ofMinutes(10);

  private final ClusterState state;
  private final JobTable jobs;

  JobTermination(ClusterState state) {
    this.state = state;
    jobs = state.getJobs();
  }

  /** Merges the committed summaries of a job's input and stages. */
  public static JobSummary summarizeJob(JobRecord job) {
    JobSummary.Builder summary =
        job.getSummary().toBuilder().mergeFrom(job.getSource().getSummary());
    for (StageRecord stage : job.getStagesList()) {
      summary.mergeFrom(
          (stage.hasResult() ? stage.getResult() : stage.getCheckpoint()).getSummary());
    }
    return summary.build();
  }

  /** Ignores the failure of an export that has committed its record, unless it can be reverted. */
  void endJob(EndJob command) {
    if (state.getMetadataVersion() == 0
        || command.getState() != JobState.JOB_STATE_FAILED
        || !state.getOutputs().isRecordedExport(jobs.getJob(command.getJobId()))
        || (state.getMetadataVersion() >= 2
            && command.getFailure().getKind() == FailureKind.FAILURE_KIND_DATA_LOST
            && new RecordedExports(state).tryRevertExport(jobs.getJob(command.getJobId())))) {
      forceEnd(command);
    }
  }

  /** Also fails a recorded export. */
  void forceEnd(EndJob command) {
    JobRecord job = jobs.getJob(command.getJobId());
    boolean complete = command.getState() == JobState.JOB_STATE_COMPLETE;
    if (!JobTable.isActive(job) || (complete && !hasDurableResult(JobStage.getLastStage(job)))) {
      return;
    }
    if (job.getAccepted() && command.getFailure().getKind() == FailureKind.FAILURE_KIND_REFUSED) {
      // The job was accepted while its refusal was in flight (P5).
      return;
    }
    JobRecord.Builder ended =
        job.toBuilder()
            .setState(command.getState())
            .setEndMillis(state.getEntryMillis())
            .setSummary(summarizeJob(job))
            .clearStragglers()
            .addAllStragglers(command.getStragglersList())
            .clearSource()
            .clearUploads()
            .clearEarlierStages()
            .clearEarlierSource()
            .clearRequiredInputVersions()
            .clearReservation();
    if (command.getOmitsUploadedFiles()) {
      ended
          .setSpec(SpecRetention.omitUploadedFiles(job.getSpec()))
          .setHasReleasedInput(
              state.getMetadataVersion() >= 2
                  && JobSubmission.listInputs(RecomputeTransitions.omitWarmStartHint(job.getSpec()))
                      .stream()
                      .anyMatch(input -> input.getUploadedFilesCount() > 0));
    }
    if (command.hasFailure()) {
      ended.setFailure(command.getFailure());
    }
    for (int index = 0; index < job.getStagesCount(); index++) {
      StageView.Builder view = job.getStages(index).getView().toBuilder();
      ended.setStages(
          index,
          StageRecord.newBuilder().setView(view.setStatistics(command.getStatistics(index))));
    }
    if (complete) {
      publishResult(job, ended);
    }
    if (job.getSpec().hasExport()) {
      state.getOutputs().recordJobEnd(job.getId());
    }
    jobs.putJob(ended);
    applyRetention(command);
  }

  /** A holder may have been lost between the leader's confirmation and this entry (P1). */
  private boolean hasDurableResult(JobStage stage) {
    return stage.isFinished()
        && BlockTable.listBlockIds(stage.getRecord().getResult()).stream()
            .map(state.getBlocks()::listLiveHolders)
            .allMatch(holders ->
                WorkerTable.countFailureDomains(holders) >= BlockClient.DURABLE_COPY_COUNT);
  }

  private void publishResult(JobRecord job, JobRecord.Builder ended) {
    JobSpec spec = job.getSpec();
    Manifest result = JobStage.getLastStage(job).getRecord().getResult();
    if (spec.hasExport()) {
      JobRecord source = jobs.findJob(spec.getExport().getSourceJobId());
      // A result that was exported before could otherwise expire ahead of the confirmation.
      if (source != null
          && !spec.getExport().getLatestRound()
          && (!spec.getExport().getStaged() || source.getExportVersion() > 0)) {
        recordExport(source.getId());
      }
    } else if (spec.getListingOnly()) {
      // In metadata version 0, it may have copies of centroid files, which expire without an
      // export.
      if (result.getEntriesCount() > 0) {
        ended.setLastRound(result).setExportVersion(state.getVersion());
      }
    } else if (!job.getRecomputedJobId().isEmpty()) {
      // The job's own record pins the blocks until that of the original job does.
      RecomputeTransitions.replaceResult(
          state, job.getRecomputedJobId(), result, this::failReplacedExport);
    } else if (spec.getAlgorithm().isEmpty()) {
      state.putDataset(
          DatasetRecord.newBuilder()
              .setId(state.getMetadataVersion() >= 2 ? job.getId() : "")
              .setName(spec.getDatasetName())
              .setKind(spec.getDatasetKind())
              .setCreateMillis(state.getEntryMillis())
              .setManifest(result)
              .build());
    } else {
      ended.setLastRound(result);
      if (state.getMetadataVersion() > 0 && spec.getAttachmentsCount() > 0) {
        // A recomputation needs the attachments, until the first export.
        ended.setUploads(JobStage.collectRequiredUploads(job));
      }
    }
  }

  void failReplacedExport(JobRecord export) {
    forceEnd(
        EndJob.newBuilder()
            .setJobId(export.getId())
            .setState(JobState.JOB_STATE_FAILED)
            .setFailure(
                Failure.newBuilder()
                    .setKind(FailureKind.FAILURE_KIND_DATA_LOST)
                    .setMessage(ExportOptions.RESULT_REPLACED_MESSAGE))
            .addStatistics(export.getStages(0).getView().getStatistics())
            .setSeparatesAuxiliaryRecords(true)
            .build());
  }

  void confirmExport(String jobId) {
    if (jobs.getJob(jobId).getState() != JobState.JOB_STATE_COMPLETE) {
      throw new StaggerException(ErrorCode.CONFLICT, "job '" + jobId + "' has no final result");
    }
    recordExport(jobId);
  }

  void recordExport(String jobId) {
    JobRecord job = jobs.findJob(jobId);
    if (job != null) {
      JobRecord.Builder exported = job.toBuilder().setExportVersion(state.getVersion());
      jobs.putJob(JobTable.isActive(job) ? exported : exported.clearUploads());
    }
  }

  void deleteJob(String jobId) {
    JobRecord job = jobs.getJob(jobId);
    if (JobTable.isActive(job)) {
      throw new StaggerException(
          ErrorCode.CONFLICT, "job '" + jobId + "' has not ended; cancel it first");
    }
    jobs.removeEndedJob(job);
  }

  /** An export in flight is about to make the result the most recently exported one. */
  private boolean isBeingExported(String jobId) {
    return state.listLeases().stream().anyMatch(lease -> lease.getResultJobId().equals(jobId))
        || jobs.listActiveJobs().stream()
            .anyMatch(job -> job.getSpec().getExport().getSourceJobId().equals(jobId));
  }

  private boolean isRecentLookup(JobRecord job) {
    return job.getSpec().getListingOnly()
        && state.getEntryMillis() - job.getEndMillis() < MIN_LOOKUP_RETENTION.toMillis();
  }

  private void applyRetention(EndJob command) {
    List<JobRecord> ended =
        jobs.listJobs().stream().filter(job -> !JobTable.isActive(job)).toList();
    // Only its result can restore an output whose machine has vanished.
    Set<String> ephemeralJobIds =
        state
            .getOutputs()
            .getCatalog()
            .streamCurrentOutputs()
            .filter(PublishedOutput::getHasEphemeralParts)
            .map(PublishedOutput::getSourceJobId)
            .collect(Collectors.toSet());
    ended.stream()
        .filter(job -> job.hasLastRound() && job.getExportVersion() > 0)
        .sorted(Comparator.comparingLong(JobRecord::getExportVersion).reversed())
        .collect(Collectors.partitioningBy(JobTable::isAuxiliary))
        .values()
        .stream()
        .flatMap(results -> results.stream().skip(RETAINED_RESULT_COUNT))
        .filter(job -> !isBeingExported(job.getId()) && !ephemeralJobIds.contains(job.getId()))
        .filter(job -> !(command.getKeepsRecentLookups() && isRecentLookup(job)))
        .forEach(job -> jobs.putJob(job.toBuilder().clearLastRound()));
    ended.stream()
        .filter(job -> !job.hasLastRound())
        .sorted(Comparator.comparingLong(JobRecord::getEndMillis).reversed())
        .collect(
            Collectors.partitioningBy(
                job -> command.getSeparatesAuxiliaryRecords() && JobTable.isAuxiliary(job)))
        .values()
        .forEach(
            records -> records.stream().skip(RETAINED_RECORD_COUNT).forEach(jobs::removeEndedJob));
  }
}
