package io.stagger.coordinator.core.scheduling;

import static io.stagger.coordinator.core.membership.WorkerDowntimes.RETURN_TIMEOUT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.groupingBy;

import io.stagger.coordinator.core.membership.WorkerDowntimes;
import io.stagger.coordinator.core.membership.WorkerSessions;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.metadata.WorkerTable;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.TimerRecord;
import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.transport.proto.Failure;
import io.stagger.transport.proto.FailureKind;
import io.stagger.transport.proto.WorkerInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds the failures that an attempt's absent workers may have caused, so that the stage runs again
 * when they return. A new leader learns of such a failure by running the stage.
 */
public final class DeferredFailures {
  /**
   * Without {@code absentHosts}, the job waits only for workers that are not yet down.
   *
   * @param isOfRepeatedStage whether the failure ends with the recomputation of the job's stage
   * @param startNanos the start of this wait, minus the durations of the job's earlier waits
   */
  private record Deferred(
      Failure failure, List<String> absentHosts, boolean isOfRepeatedStage, long startNanos) {}

  private final WorkerTable workers;
  private final WorkerSessions sessions;
  private final Map<String, Deferred> deferredByJob = new HashMap<>();
  private final Map<String, Long> waitedNanosByJob = new HashMap<>();
  private final Map<String, Set<WorkerInfo>> unreachableWorkersByJob = new HashMap<>();
  private final WorkerDowntimes downtimes;
  private final LongSupplier nanoClock;

  public DeferredFailures(Term term, WorkerSessions sessions, WorkerDowntimes downtimes) {
    this.sessions = sessions;
    this.downtimes = downtimes;
    workers = term.getState().getWorkers();
    nanoClock = term.getLoop()::nanoTime;
    term.getState()
        .getTimers()
        .getWaitedMillisByJobMap()
        .forEach((jobId, millis) -> waitedNanosByJob.put(jobId, MILLISECONDS.toNanos(millis)));
  }

  /** Only waits within the timeout are recorded, so an endless wait needs no further log entry. */
  void addToRecord(TimerRecord.Builder timers) {
    Map<String, Long> nanosByJob = new HashMap<>(waitedNanosByJob);
    deferredByJob.forEach(
        (jobId, deferred) -> nanosByJob.put(jobId, nanoClock.getAsLong() - deferred.startNanos()));
    nanosByJob.forEach((jobId, nanos) ->
        timers.putWaitedMillisByJob(
            jobId, Math.min(NANOSECONDS.toMillis(nanos), RETURN_TIMEOUT.toMillis())));
  }

  /** Returns false if {@code failure} of the running attempt of {@code stage} is final. */
  boolean tryDeferFailure(JobStage stage, Failure failure, boolean needsAllHosts) {
    // Iteration on a layout has the members of its import, however often it restarts.
    boolean dependsOnMembers =
        !stage.job().getAccepted()
            && stage.hasDurableInput()
            && (failure.getKind() == FailureKind.FAILURE_KIND_REFUSED
                || failure.getKind() == FailureKind.FAILURE_KIND_PATH_NOT_VISIBLE);
    Set<WorkerInfo> absent = new HashSet<>(workers.listSchedulable());
    stage.listLiveWorkers().forEach(absent::remove);
    absent.removeAll(getUnreachableWorkers(stage.job().getId()));
    boolean isDeferred = needsAllHosts || (dependsOnMembers && !absent.isEmpty());
    if (isDeferred) {
      deferredByJob.put(
          stage.job().getId(),
          new Deferred(
              failure,
              needsAllHosts ? stage.getAssignment().getAbsentHostsList() : List.of(),
              stage.job().getEarlierStagesCount() > 0,
              nanoClock.getAsLong() - waitedNanosByJob.getOrDefault(stage.job().getId(), 0L)));
    }
    return isDeferred;
  }

  /**
   * Returns the job's deferred failure if none of its absent hosts is expected to return. Under
   * continuous preemption some host has always just gone down, so the waits of a job that is not
   * accepted share one {@link WorkerDowntimes#RETURN_TIMEOUT}.
   */
  @Nullable Failure findExpiredFailure(JobRecord job) {
    Deferred deferred = deferredByJob.get(job.getId());
    if (deferred == null || deferred.absentHosts().isEmpty()) {
      return null;
    }
    Duration waited =
        job.getAccepted() || !job.getRecomputedJobId().isEmpty()
            ? Duration.ZERO
            : Duration.ofNanos(nanoClock.getAsLong() - deferred.startNanos());
    return listAbsentHosts(deferred).stream()
            .allMatch(host ->
                !host.isEmpty()
                    && host.stream().noneMatch(worker -> mayReturn(job.getId(), worker, waited)))
        ? deferred.failure()
        : null;
  }

  /** Returns null, and forgets the job's failure, once the workers that it needs answer. */
  @Nullable String updateWaitReason(String jobId) {
    Deferred deferred = deferredByJob.get(jobId);
    if (deferred == null) {
      return null;
    } else if (lacksWorkers(jobId, deferred)) {
      return "waiting for absent workers: " + deferred.failure().getMessage();
    }
    waitedNanosByJob.put(jobId, nanoClock.getAsLong() - deferred.startNanos());
    deferredByJob.remove(jobId);
    return null;
  }

  /** Returns whether the job's deferred failure becomes final only in an attempt of all workers. */
  boolean needsAllWorkers(String jobId) {
    Deferred deferred = deferredByJob.get(jobId);
    return deferred != null && deferred.absentHosts().isEmpty();
  }

  /** An attempt of the job was blocked by a cut around these workers, so they count as down. */
  void setUnreachableWorkers(String jobId, Set<WorkerInfo> unreachable) {
    unreachableWorkersByJob.put(jobId, unreachable);
  }

  private Set<WorkerInfo> getUnreachableWorkers(String jobId) {
    return unreachableWorkersByJob.getOrDefault(jobId, Set.of());
  }

  boolean awaitsAbsentHosts(String jobId) {
    Deferred deferred = deferredByJob.get(jobId);
    return deferred != null && !deferred.absentHosts().isEmpty() && lacksWorkers(jobId, deferred);
  }

  boolean hasFailure(String jobId) {
    return deferredByJob.containsKey(jobId);
  }

  void retainJobs(List<JobRecord> activeJobs) {
    List<String> activeIds = activeJobs.stream().map(JobRecord::getId).toList();
    deferredByJob.keySet().retainAll(activeIds);
    waitedNanosByJob.keySet().retainAll(activeIds);
    unreachableWorkersByJob.keySet().retainAll(activeIds);
    for (JobRecord job : activeJobs) {
      Deferred deferred = deferredByJob.get(job.getId());
      if (deferred != null && deferred.isOfRepeatedStage() && job.getEarlierStagesCount() == 0) {
        deferredByJob.remove(job.getId());
      }
    }
  }

  /** Any one host that returns or is removed may change the outcome. */
  private boolean lacksWorkers(String jobId, Deferred deferred) {
    return !deferred.absentHosts().isEmpty()
        ? listAbsentHosts(deferred).stream()
            .allMatch(host ->
                !host.isEmpty() && host.stream().noneMatch(worker -> isAvailable(jobId, worker)))
        : !workers.listSchedulable().stream().allMatch(this::isAnswering);
  }

  private boolean isAvailable(String jobId, WorkerRecord worker) {
    return worker.getUp()
        && !getUnreachableWorkers(jobId).contains(worker.getInfo())
        && !worker.getDraining()
        && isAnswering(worker.getInfo());
  }

  private boolean isAnswering(WorkerInfo worker) {
    return sessions.isResponsive(worker) && !sessions.isLate(worker, LateWorkerPolicy.MIN_SILENCE);
  }

  private boolean mayReturn(String jobId, WorkerRecord worker, Duration waited) {
    if (getUnreachableWorkers(jobId).contains(worker.getInfo())) {
      return waited.compareTo(RETURN_TIMEOUT) < 0;
    }
    return !worker.getDraining()
        && (worker.getUp()
            || (!downtimes.hasReached(worker.getInfo(), RETURN_TIMEOUT)
                && waited.compareTo(RETURN_TIMEOUT) < 0));
  }

  private List<List<WorkerRecord>> listAbsentHosts(Deferred deferred) {
    Map<String, List<WorkerRecord>> workersByHost =
        workers.listWorkers().stream().collect(groupingBy(worker -> worker.getInfo().getHost()));
    return deferred.absentHosts().stream()
        .map(host -> workersByHost.getOrDefault(host, List.of()))
        .toList();
  }
}
