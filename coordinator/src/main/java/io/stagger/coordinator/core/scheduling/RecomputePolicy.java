package io.stagger.coordinator.core.scheduling;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.coordinator.core.membership.WorkerSessions;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.BlockTable;
import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.coordinator.metadata.ErrorBounds;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.metadata.JobSubmission;
import io.stagger.coordinator.metadata.JobTable;
import io.stagger.coordinator.metadata.RecomputeTransitions;
import io.stagger.coordinator.proto.DatasetRecord;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.RecomputeStage;
import io.stagger.coordinator.proto.StageRecord;
import io.stagger.transport.proto.Failure;
import io.stagger.transport.proto.FailureKind;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.Manifest;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides what follows when no holder of a job's data answers. A finished stage runs again, from an
 * input that is verified to be unchanged. A stored dataset, or a result that was never read, is
 * computed again by a job of its own once another job needs it; a reader of the dataset then runs
 * its stages again on the new manifest. A recomputation ends if the holders return or if it fails,
 * and the earlier data then applies again. A new leader learns of a failure by trying again.
 */
final class RecomputePolicy {
  /** Restarted workers usually return within this time, with their blocks. */
  private static final long GRACE_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long RETRY_DELAY_NANOS = Duration.ofSeconds(30).toNanos();

  private static final String UPLOAD_CAUSE =
      "the input was uploaded, and the cluster cannot read it again";

  /**
   * What prevents a recomputation.
   *
   * @param isTemporary whether a later attempt may succeed, so that lost data does not fail the job
   */
  record Obstacle(String cause, boolean isTemporary) {}

  /** The entry that starts a recomputation, unless there is an {@code obstacleCause}. */
  private record Plan(@Nullable String obstacleCause, Runnable proposal) {
    static Plan ofObstacle(String cause) {
      return new Plan(cause, () -> {});
    }
  }

  private static final class Outage {
    private final long startNanos;
    private long updateNanos;
    private long retryNanos;
    private @Nullable Obstacle obstacle;

    /** The last answer of {@link #recomputeData}, for the jobs that wait for this one. */
    private @Nullable Obstacle reportedObstacle;

    /** The job that recomputes the dataset or result that this one reads, or empty. */
    private String recomputingJobId = "";

    Outage(long nowNanos) {
      startNanos = nowNanos;
      updateNanos = nowNanos;
    }
  }

  private final Term term;
  private final ClusterState state;
  private final WorkerSessions sessions;
  private final JobMonitor monitor;
  private final Map<String, Outage> outagesByJob = new HashMap<>();

  RecomputePolicy(Term term, WorkerSessions sessions, JobMonitor monitor) {
    this.term = term;
    this.sessions = sessions;
    this.monitor = monitor;
    state = term.getState();
  }

  void retainJobs(Collection<String> jobIds) {
    outagesByJob.keySet().retainAll(jobIds);
    // A job that has waited for nothing for this long has its data again.
    long nowNanos = term.getLoop().nanoTime();
    outagesByJob.values().removeIf(outage -> nowNanos - outage.updateNanos > RETRY_DELAY_NANOS);
  }

  /**
   * Starts or awaits the recomputation of {@code unreadable}. Returns null, or what prevents it.
   */
  @Nullable Obstacle recomputeData(JobRecord job, Manifest unreadable, boolean isLost) {
    long nowNanos = term.getLoop().nanoTime();
    Outage outage = outagesByJob.computeIfAbsent(job.getId(), _ -> new Outage(nowNanos));
    outage.updateNanos = nowNanos;
    outage.reportedObstacle = advanceOutage(job, outage, unreadable, isLost);
    return outage.reportedObstacle;
  }

  private @Nullable Obstacle advanceOutage(
      JobRecord job, Outage outage, Manifest unreadable, boolean isLost) {
    long nowNanos = term.getLoop().nanoTime();
    if (!outage.recomputingJobId.isEmpty()) {
      JobRecord recomputing = state.getJobs().findJob(outage.recomputingJobId);
      if (recomputing != null && JobTable.isActive(recomputing)) {
        return findDatasetObstacle(recomputing);
      }
      outage.recomputingJobId = "";
      if (recomputing != null
          && recomputing.getState() == JobState.JOB_STATE_FAILED
          && !ErrorBounds.hasRejectedLowerTolerance(state.getJobs(), recomputing)) {
        recordFailure(job, recomputing.getFailure());
      } else if (recomputing != null && recomputing.getState() == JobState.JOB_STATE_CANCELLED) {
        recordObstacle(job, new Obstacle(recomputing.getId() + " was cancelled", true));
      }
    }
    if (outage.obstacle != null && nowNanos - outage.retryNanos < 0) {
      return outage.obstacle;
    }
    Plan plan = planRecomputation(job, outage, unreadable);
    if (plan.obstacleCause() != null) {
      return new Obstacle(plan.obstacleCause(), false);
    } else if (!state.getRestore().listUnreportedNames().isEmpty()) {
      return new Obstacle("not every worker has reported since the metadata was restored", true);
    } else if (isLost || nowNanos - outage.startNanos >= GRACE_NANOS) {
      plan.proposal().run();
    }
    return null;
  }

  private Plan planRecomputation(JobRecord job, Outage outage, Manifest unreadable) {
    int stageIndex =
        job.getStagesList().stream().map(StageRecord::getResult).toList().indexOf(unreadable);
    if (stageIndex >= 0) {
      return new Plan(
          findStageObstacle(job, stageIndex), () -> proposeStage(new JobStage(job, stageIndex)));
    } else if (!unreadable.equals(job.getSource())) {
      return Plan.ofObstacle("it was uploaded");
    } else if (job.getSpec().hasExport()) {
      return planProducer(job, outage, job.getSpec().getExport().getSourceJobId());
    }
    DatasetRecord dataset = state.findDatasetOf(job);
    String cause = findStageObstacle(job, 0);
    if (dataset == null) {
      return Plan.ofObstacle(describeDeletedDataset(job));
    } else if (cause != null) {
      return Plan.ofObstacle(cause);
    } else if (dataset.getManifest().equals(unreadable)) {
      return planProducer(job, outage, dataset.getId());
    }
    return new Plan(
        null,
        () ->
            term.proposeDecision(
                "running %s on its recomputed dataset".formatted(job.getId()),
                LogEntry.newBuilder().setSwitchDataset(job.getId())));
  }

  /**
   * Plans to run the job {@code producerId} again, whose result is the source of {@code reader}.
   */
  private Plan planProducer(JobRecord reader, Outage outage, String producerId) {
    JobRecord producer = state.getJobs().findJob(producerId);
    return producer == null
            || !Objects.equals(
                reader.getSource(), RecomputeTransitions.findRetainedResult(state, producer))
        ? Plan.ofObstacle(
            "it is not the retained result or dataset of a complete job that is still listed")
        : new Plan(findProducerObstacle(producer), () -> proposeResult(reader, producerId, outage));
  }

  /** It is temporary, since {@code recomputing} fails by itself once its dataset is lost. */
  private @Nullable Obstacle findDatasetObstacle(JobRecord recomputing) {
    Outage outage = outagesByJob.get(recomputing.getId());
    Obstacle obstacle = outage == null ? null : outage.reportedObstacle;
    return obstacle == null || isReadable(recomputing.getSource())
        ? null
        : new Obstacle("its dataset is unavailable too, and " + obstacle.cause(), true);
  }

  /** Returns whether {@code job} waits for another job, to which it must leave its resources. */
  boolean awaitsOtherJob(JobRecord job) {
    Outage outage = outagesByJob.get(job.getId());
    JobRecord other = outage == null ? null : state.getJobs().findJob(outage.recomputingJobId);
    return other != null && JobTable.isActive(other);
  }

  private void proposeStage(JobStage stage) {
    String jobId = stage.job().getId();
    term.proposeDecision(
        "recomputing %s of %s: no holder of its result answers".formatted(stage.getKind(), jobId),
        LogEntry.newBuilder()
            .setRecomputeStage(
                RecomputeStage.newBuilder().setJobId(jobId).setStageIndex(stage.index())));
  }

  private void proposeResult(JobRecord reader, String sourceJobId, Outage outage) {
    for (JobRecord job : state.getJobs().listActiveJobs()) {
      if (job.getRecomputedJobId().equals(sourceJobId)) {
        outage.recomputingJobId = job.getId();
        return;
      }
    }
    term.proposeDecision(
        "recomputing the result of " + sourceJobId + ": no holder answers",
        LogEntry.newBuilder().setRecomputeResult(sourceJobId),
        reply -> outage.recomputingJobId = reply.getJobId(),
        failure -> {
          if (failure instanceof StaggerException refusal) {
            recordObstacle(
                reader,
                new Obstacle(
                    String.valueOf(refusal.getMessage()),
                    refusal.getCode() != ErrorCode.DATA_LOST
                        && refusal.getCode() != ErrorCode.NOT_FOUND));
          }
        });
  }

  /** Returns why a finished stage of {@code job} from {@code firstIndex} on cannot run again. */
  private static @Nullable String findStageObstacle(JobRecord job, int firstIndex) {
    JobSpec spec = RecomputeTransitions.omitWarmStartHint(job.getSpec());
    for (JobStage stage : JobStage.listStages(job).subList(firstIndex, job.getStagesCount())) {
      Collection<InputSpec> inputs =
          switch (stage.getKind()) {
            case STAGE_KIND_IMPORT -> List.of(spec.getInput(), spec.getVertexList());
            case STAGE_KIND_JOIN -> spec.getVertexValuesMap().values();
            default -> List.of();
          };
      if (!stage.isFinished() || inputs.isEmpty()) {
        continue;
      }
      if (inputs.stream().anyMatch(input -> input.getUploadedFilesCount() > 0)) {
        return UPLOAD_CAUSE;
      } else if (stage.getRecord().getResult().getSummary().getInputVersionsCount() == 0) {
        return "the version of the input was not recorded";
      }
    }
    return null;
  }

  private @Nullable String findProducerObstacle(JobRecord source) {
    JobSpec spec = source.getSpec();
    if (source.getExportVersion() > 0 || source.getIsResultRead()) {
      return "it may have been read before, and every read of a job has the same values";
    } else if (source.getHasReleasedInput()) {
      return UPLOAD_CAUSE;
    } else if (!JobSubmission.listUploadedBlocks(spec).stream()
        .allMatch(block -> state.getBlocks().isReferenced(block.getId()))) {
      return "the job's attachments were deleted";
    } else if (spec.hasInput()) {
      return source.getSummary().getInputVersionsCount() == 0
          ? "the version of the input was not recorded"
          : null;
    }
    return state.findDatasetOf(source) == null ? describeDeletedDataset(source) : null;
  }

  private static String describeDeletedDataset(JobRecord reader) {
    return "dataset '%s' was deleted".formatted(reader.getSpec().getDatasetName());
  }

  /** Returns false unless {@code failure} ends only a recomputation, and not {@code job}. */
  boolean tryAbandon(JobRecord job, Failure failure) {
    if (job.getEarlierStagesCount() == 0
        || failure.getKind() == FailureKind.FAILURE_KIND_DEADLINE_EXCEEDED) {
      return false;
    }
    recordFailure(job, failure);
    proposeAbandonment(job, failure.getMessage());
    return true;
  }

  private void recordFailure(JobRecord job, Failure failure) {
    recordObstacle(
        job,
        new Obstacle(failure.getMessage(), failure.getKind() == FailureKind.FAILURE_KIND_REFUSED));
  }

  private void recordObstacle(JobRecord job, Obstacle obstacle) {
    long nowNanos = term.getLoop().nanoTime();
    Outage outage = outagesByJob.computeIfAbsent(job.getId(), _ -> new Outage(nowNanos));
    outage.obstacle = obstacle;
    outage.updateNanos = nowNanos;
    outage.retryNanos = nowNanos + RETRY_DELAY_NANOS;
  }

  /** Returns whether it has ended a recomputation in {@code job}, because the holders are back. */
  boolean tryCancel(JobRecord job) {
    if (!job.getRecomputedJobId().isEmpty()) {
      JobRecord original = state.getJobs().findJob(job.getRecomputedJobId());
      Manifest replaced =
          original == null ? null : RecomputeTransitions.findRetainedResult(state, original);
      if (original == null
          || replaced == null
          || original.getIsResultRead()
          || isReadable(replaced)) {
        term.proposeDecision(
            "cancelling " + job.getId() + ": no result needs to be recomputed",
            LogEntry.newBuilder()
                .setEndJob(monitor.createEndCommand(job, JobState.JOB_STATE_CANCELLED)));
        outagesByJob.values().removeIf(outage -> outage.recomputingJobId.equals(job.getId()));
        return true;
      }
    }
    if (job.getEarlierStagesCount() == 0) {
      return false;
    }
    List<StageRecord> earlier = job.getEarlierStagesList();
    // The default earlier source has no blocks.
    boolean hasReturned =
        earlier.getLast().hasResult()
            ? isReadable(earlier.getLast().getResult())
            : isReadable(job.getEarlierSource())
                && earlier.stream().allMatch(stage -> isReadable(stage.getResult()));
    if (hasReturned) {
      outagesByJob.remove(job.getId());
      proposeAbandonment(job, "the holders have returned");
    }
    return hasReturned;
  }

  private void proposeAbandonment(JobRecord job, String reason) {
    term.proposeDecision(
        "ending the recomputation of %s: %s".formatted(job.getId(), reason),
        LogEntry.newBuilder().setAbandonRecomputation(job.getId()));
  }

  private boolean isReadable(Manifest manifest) {
    return BlockTable.listBlockIds(manifest).stream()
        .allMatch(block ->
            state.getBlocks().listLiveHolders(block).stream().anyMatch(sessions::isResponsive));
  }
}
