package io.stagger.coordinator.metadata;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.coordinator.proto.DatasetRecord;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.LogEntryOrBuilder;
import io.stagger.coordinator.proto.StageRecord;
import io.stagger.coordinator.proto.StageView;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.output.ExportOptions;
import io.stagger.formats.output.RankTables;
import io.stagger.formats.output.StagedOutput;
import io.stagger.storage.local.BlockFormat;
import io.stagger.transport.Attachments;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.DatasetKind;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.ManifestEntry;
import io.stagger.transport.proto.StageKind;
import io.stagger.transport.proto.WorkerInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Turns a specification into a job record, once for each idempotency key. */
public final class JobSubmission {
  private static final int MAX_ACTIVE_JOBS = 1_000;

  private final ClusterState state;
  private final JobTable jobs;

  public JobSubmission(ClusterState state) {
    this.state = state;
    jobs = state.getJobs();
  }

  /**
   * Returns the id of the job that the submission in {@code entry} repeats, or null if its key is
   * free. Throws {@code CONFLICT} if that job has other inputs or parameters. Changes no state.
   */
  public @Nullable String findRepeatedJob(LogEntryOrBuilder entry) {
    JobSpec spec = entry.getSubmitJob();
    JobRecord existing = jobs.findByKey(spec.getIdempotencyKey());
    if (existing != null
        && JobTable.ownsKey(existing)
        && !(entry.getChecksDataset() && hasLostDataset(existing))) {
      if (!listIdentityFields(existing.getSpec()).equals(listIdentityFields(spec))
          && !(entry.getNormalizesWarmStart()
              && listIdentityFields(normalizeWarmStart(existing.getSpec()))
                  .equals(listIdentityFields(normalizeWarmStart(spec))))) {
        throw new StaggerException(
            ErrorCode.CONFLICT,
            "idempotency key '%s' belongs to job %s, which has other inputs or parameters"
                .formatted(spec.getIdempotencyKey(), existing.getId()));
      }
      return existing.getId();
    }
    return null;
  }

  String submitJob(LogEntry entry) {
    String repeatedJobId = findRepeatedJob(entry);
    if (repeatedJobId != null) {
      return repeatedJobId;
    }
    JobSpec spec = entry.getSubmitJob();
    // Exports and listings serve complete jobs, and do not wait in the queue.
    boolean isQueued =
        state.getMetadataVersion() < 2 || !(spec.hasExport() || spec.getListingOnly());
    int maxJobCount = isQueued ? MAX_ACTIVE_JOBS : 2 * MAX_ACTIVE_JOBS;
    if (jobs.listActiveJobs().size() >= maxJobCount) {
      throw new StaggerException(
          ErrorCode.REFUSED, "the queue is at its limit of " + maxJobCount + " jobs");
    }
    if (entry.getLimitsSpecBytes()) {
      SpecRetention.checkSpecFits(jobs, spec);
    }
    JobRecord.Builder job =
        createRecord(spec, "").putAllSubmitMillisByHost(entry.getMillisByHostMap());
    if (entry.getChecksModel()
        && !spec.getAlgorithm().isEmpty()
        && job.getSpec().getDatasetKind() == DatasetKind.DATASET_KIND_POINTS) {
      job.setAwaitsModel(true).setAccepted(false);
    }
    if (entry.getResultMayExceedDisk()) {
      job.setResultMayExceedDisk(true).setAccepted(false);
    }
    JobRecord existing = jobs.findByKey(spec.getIdempotencyKey());
    if (existing != null) {
      jobs.removeEndedJob(existing);
    }
    job.setId(JobTable.formatJobId(state.allocateScope()));
    if (entry.getReservesGenerations()) {
      ReservedGenerations.reserveRange(job, state);
    }
    jobs.putJob(job);
    return job.getId();
  }

  /** Returns the record of a new job, without its id. {@code recomputedJobId} may be empty. */
  JobRecord.Builder createRecord(JobSpec spec, String recomputedJobId) {
    List<WorkerInfo> workers = state.getWorkers().listSchedulable();
    JobRecord.Builder job =
        JobRecord.newBuilder()
            .setSpec(spec)
            .setSubmitMillis(state.getEntryMillis())
            .setSubmitCapacityBytes(
                state.getMetadataVersion() == 0
                    ? WorkerTable.computeEqualShareCapacity(workers)
                    : WorkerTable.computeMemoryCapacity(workers))
            .setRecomputedJobId(recomputedJobId)
            .setUploads(collectUploads(spec));
    planStages(job);
    return job;
  }

  /** Returns whether {@code job} imported a dataset that has been deleted since. */
  private boolean hasLostDataset(JobRecord job) {
    JobSpec spec = job.getSpec();
    String name = spec.getDatasetName();
    return job.getState() == JobState.JOB_STATE_COMPLETE
        && spec.getAlgorithm().isEmpty()
        && !name.isEmpty()
        && (state.getMetadataVersion() >= 2
            ? state.findDatasetCreatedBy(job) == null
            : !state.hasDataset(name)
                || state.getDataset(name).getCreateMillis() > job.getEndMillis());
  }

  private void planStages(JobRecord.Builder job) {
    JobSpec spec = job.getSpec();
    if (spec.hasExport()) {
      JobRecord sourceJob = jobs.getJob(spec.getExport().getSourceJobId());
      job.setSource(
          LeaseTransitions.getReadableRound(sourceJob, spec.getExport().getLatestRound()));
      if (state.getMetadataVersion() >= 2) {
        ErrorBounds.raiseExportBound(job);
      }
      addStage(job.setAccepted(true), StageKind.STAGE_KIND_EXPORT);
      return;
    }
    if (spec.hasInput()) {
      addStage(job, StageKind.STAGE_KIND_IMPORT);
    } else {
      attachDataset(job);
    }
    if (spec.getListingOnly()) {
      return;
    }
    if (spec.getAlgorithm().isEmpty()) {
      if (job.getRecomputedJobId().isEmpty()) {
        checkDatasetNameIsFree(spec.getDatasetName());
      }
      return;
    }
    // The import of earlier releases passed a hint to iteration in memory.
    if (spec.getVertexValuesCount() > 0
        && (!spec.getWarmStartIsHint() || state.getMetadataVersion() >= 1)) {
      addStage(job, StageKind.STAGE_KIND_JOIN);
    }
    addStage(job, StageKind.STAGE_KIND_ITERATE);
  }

  private void attachDataset(JobRecord.Builder job) {
    JobSpec spec = job.getSpec();
    DatasetRecord dataset = state.getDataset(spec.getDatasetName());
    if (spec.getDatasetKind() != DatasetKind.DATASET_KIND_UNSPECIFIED
        && spec.getDatasetKind() != dataset.getKind()) {
      String content = dataset.getKind() == DatasetKind.DATASET_KIND_GRAPH ? "a graph" : "points";
      throw StaggerException.invalidInput(
          "dataset '%s' holds %s, which algorithm '%s' does not read"
              .formatted(dataset.getName(), content, spec.getAlgorithm()));
    }
    for (BlockId block : BlockTable.listBlockIds(dataset.getManifest())) {
      // A recomputation stands for an accepted job, so it has the dataset recomputed in turn.
      if (job.getRecomputedJobId().isEmpty()
          && state.getBlocks().listLiveHolders(block).isEmpty()) {
        throw new StaggerException(
            state.getBlocks().isLost(block) ? ErrorCode.DATA_LOST : ErrorCode.REFUSED,
            "dataset '%s': %s"
                .formatted(dataset.getName(), state.getBlocks().describeUnavailable(block)));
      }
    }
    job.setSpec(spec.toBuilder().setDatasetKind(dataset.getKind())).setDatasetId(dataset.getId());
    job.setSource(dataset.getManifest()).setAccepted(spec.getVertexValuesCount() == 0);
  }

  private void checkDatasetNameIsFree(String name) {
    if (name.isEmpty()) {
      throw StaggerException.invalidInput("a job needs an algorithm or a dataset name");
    }
    boolean importing =
        jobs.listActiveJobs().stream()
            .map(JobRecord::getSpec)
            .anyMatch(spec -> spec.getAlgorithm().isEmpty() && spec.getDatasetName().equals(name));
    if (importing || state.hasDataset(name)) {
      throw new StaggerException(ErrorCode.CONFLICT, "dataset '" + name + "' already exists");
    }
  }

  private static void addStage(JobRecord.Builder job, StageKind kind) {
    job.addStages(StageRecord.newBuilder().setView(StageView.newBuilder().setKind(kind)));
  }

  private Manifest collectUploads(JobSpec spec) {
    Manifest.Builder uploads = Manifest.newBuilder();
    for (BlockRef block : listUploadedBlocks(spec)) {
      if (!state.getBlocks().isReferenced(block.getId())) {
        throw new StaggerException(
            ErrorCode.NOT_FOUND,
            "uploaded block %s does not exist; its lease may have expired"
                .formatted(BlockFormat.formatId(block.getId())));
      }
      uploads.addEntries(ManifestEntry.newBuilder().setBlock(block));
    }
    return uploads.build();
  }

  /** Lists what two submissions with one key must share. A retry uploads under new block ids. */
  private static List<Object> listIdentityFields(JobSpec spec) {
    List<Object> fields =
        new ArrayList<>(
            List.of(
                spec.getAlgorithm(),
                spec.getParametersMap(),
                spec.getDatasetName(),
                spec.getVertexValuesMap().keySet(),
                // job.json is the source job's status at each submission, which expiry changes.
                spec.getExport().toBuilder().removeOptions(ExportOptions.JOB_JSON).build()));
    // Each release reads an earlier output with other options, which a run to convergence ignores.
    JobSpec.Builder comparable = spec.toBuilder();
    if (spec.containsVertexValues("warm-start") && !spec.containsParameters("rounds")) {
      InputSpec warmStart = spec.getVertexValuesOrThrow("warm-start");
      // After an interrupted overwrite on S3, a repeated command names the staged output.
      String location = StagedOutput.removeStagingPath(warmStart.getLocation());
      comparable.putVertexValues(
          "warm-start", warmStart.toBuilder().clearOptions().setLocation(location).build());
    }
    listInputs(comparable.build())
        .forEach(input -> fields.add(input.toBuilder().clearUploadedFiles().build()));
    Attachments.listBlocks(spec)
        .forEach((name, blocks) ->
            blocks.forEach(
                block -> fields.add(List.of(name, block.getLength(), block.getCrc32C()))));
    return fields;
  }

  /** Replaces the table of a PageRank output by the directory, which any client can name. */
  private static JobSpec normalizeWarmStart(JobSpec spec) {
    InputSpec warmStart = spec.getVertexValuesMap().get(ReadOptions.WARM_START);
    if (warmStart == null || !spec.getAlgorithm().equals("pagerank")) {
      return spec;
    }
    InputSpec.Builder normalized = warmStart.toBuilder();
    RankTables.findOutputDirectory(warmStart.getLocation(), warmStart.getOptionsMap())
        .ifPresent(directory -> {
          normalized.setLocation(directory);
          ReadOptions.RESULT_TABLE_OPTIONS.keySet().forEach(normalized::removeOptions);
        });
    return spec.toBuilder().putVertexValues(ReadOptions.WARM_START, normalized.build()).build();
  }

  public static List<BlockRef> listUploadedBlocks(JobSpec spec) {
    List<BlockRef> blocks = new ArrayList<>();
    Attachments.listBlocks(spec).values().forEach(blocks::addAll);
    for (InputSpec input : listInputs(spec)) {
      input.getUploadedFilesList().forEach(file -> blocks.addAll(file.getBlocksList()));
    }
    return blocks;
  }

  static List<InputSpec> listInputs(JobSpec spec) {
    List<InputSpec> inputs = new ArrayList<>(List.of(spec.getInput(), spec.getVertexList()));
    inputs.addAll(new TreeMap<>(spec.getVertexValuesMap()).values());
    return inputs;
  }
}
