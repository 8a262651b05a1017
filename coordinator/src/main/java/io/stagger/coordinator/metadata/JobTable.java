package io.stagger.coordinator.metadata;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.StageRecord;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.StageKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The jobs in submission order. Storing a record pins the blocks of its manifests. */
public final class JobTable {
  private static final String ID_PREFIX = "job-";

  private final BlockTable blocks;
  private final Map<String, JobRecord> jobs = new LinkedHashMap<>();
  private final Map<String, JobRecord> activeJobs = new LinkedHashMap<>();
  private final Map<String, JobRecord> jobsByKey = new HashMap<>();

  JobTable(BlockTable blocks) {
    this.blocks = blocks;
  }

  static String formatJobId(long scope) {
    return ID_PREFIX + Long.toString(scope, Character.MAX_RADIX);
  }

  /** Returns the scope that the submission of {@code job} has allocated. */
  public static long parseScope(JobRecord job) {
    return parseScope(job.getId());
  }

  static long parseScope(String jobId) {
    return Long.parseLong(jobId.substring(ID_PREFIX.length()), Character.MAX_RADIX);
  }

  public static StaggerException createNoResultException(String jobId, String stateName) {
    return new StaggerException(
        ErrorCode.CONFLICT, "job '%s' is %s and has no final result".formatted(jobId, stateName));
  }

  public static boolean isActive(JobRecord job) {
    return job.getState() == JobState.JOB_STATE_QUEUED
        || job.getState() == JobState.JOB_STATE_RUNNING;
  }

  /** A job that failed before it was accepted does not use up its key, so a retry runs again. */
  public static boolean ownsKey(JobRecord job) {
    return job.getAccepted() || job.getState() != JobState.JOB_STATE_FAILED;
  }

  /** Returns whether {@code job} is an export or a listing, which is neither listed nor queued. */
  public static boolean isAuxiliary(JobRecord job) {
    return job.getSpec().hasExport() || job.getSpec().getListingOnly();
  }

  /** Returns the job's final result, or else its last committed global round. */
  public static @Nullable Manifest findLastRound(JobRecord job) {
    JobStage stage = JobStage.getLastStage(job);
    if (job.hasLastRound()) {
      return job.getLastRound();
    } else if (stage.getKind() != StageKind.STAGE_KIND_ITERATE) {
      return null;
    } else if (stage.isFinished()) {
      return stage.getRecord().getResult();
    }
    return stage.getRecord().hasCheckpoint() ? stage.getRecord().getCheckpoint() : null;
  }

  public List<JobRecord> listJobs() {
    return List.copyOf(jobs.values());
  }

  public List<JobRecord> listActiveJobs() {
    return List.copyOf(activeJobs.values());
  }

  public List<JobStage> listRunningStages() {
    return activeJobs.values().stream()
        .flatMap(job -> JobStage.listStages(job).stream())
        .filter(JobStage::isRunning)
        .toList();
  }

  public @Nullable JobStage findAttempt(long attemptId) {
    return listRunningStages().stream()
        .filter(stage -> stage.getAttemptId() == attemptId)
        .findAny()
        .orElse(null);
  }

  public @Nullable JobRecord findJob(String jobId) {
    return jobs.get(jobId);
  }

  public JobRecord getJob(String jobId) {
    JobRecord job = jobs.get(jobId);
    if (job == null) {
      throw new StaggerException(ErrorCode.NOT_FOUND, "job '" + jobId + "' does not exist");
    }
    return job;
  }

  public @Nullable JobRecord findByKey(String idempotencyKey) {
    return idempotencyKey.isEmpty() ? null : jobsByKey.get(idempotencyKey);
  }

  void putJob(JobRecord.Builder builder) {
    JobRecord job = builder.build();
    blocks.replaceReferences(listManifests(jobs.put(job.getId(), job)), listManifests(job));
    jobsByKey.put(job.getSpec().getIdempotencyKey(), job);
    if (isActive(job)) {
      activeJobs.put(job.getId(), job);
    } else {
      activeJobs.remove(job.getId());
    }
  }

  void removeEndedJob(JobRecord job) {
    blocks.replaceReferences(listManifests(jobs.remove(job.getId())), List.of());
    jobsByKey.remove(job.getSpec().getIdempotencyKey());
  }

  /** Lists the manifests that {@code job} pins. */
  public static List<Manifest> listManifests(@Nullable JobRecord job) {
    if (job == null) {
      return new ArrayList<>();
    }
    List<Manifest> manifests =
        new ArrayList<>(
            List.of(job.getSource(), job.getEarlierSource(), job.getUploads(), job.getLastRound()));
    List<StageRecord> stages = new ArrayList<>(job.getStagesList());
    stages.addAll(job.getEarlierStagesList());
    for (StageRecord stage : stages) {
      manifests.add(stage.getResult());
      manifests.add(stage.getCheckpoint());
      manifests.add(stage.getPreviousCheckpoint());
      manifests.add(stage.getAttempt().getAssignment().getCheckpoint());
    }
    return manifests;
  }
}
