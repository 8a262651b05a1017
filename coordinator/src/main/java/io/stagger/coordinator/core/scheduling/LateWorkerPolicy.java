package io.stagger.coordinator.core.scheduling;

import static java.util.stream.Collectors.toSet;

import io.stagger.coordinator.core.membership.FailureDomainProbe;
import io.stagger.coordinator.core.membership.WorkerSessions;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.metadata.WorkerTable;
import io.stagger.formats.output.ExportOptions;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.ResourceEstimate;
import io.stagger.transport.proto.StageKind;
import io.stagger.transport.proto.WorkerInfo;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a stage that cannot move work between its members runs without workers that are
 * silent but not yet down. It waits for them as long as going on without them would cost. See
 * journal/paused-members.md.
 */
final class LateWorkerPolicy {
  /** A heartbeat is overdue by 300 ms. */
  static final Duration MIN_SILENCE = Duration.ofMillis(800);

  /** Three heartbeat intervals, since an import causes the longest garbage collections. */
  private static final Duration MIN_IMPORT_SILENCE = Duration.ofMillis(1500);

  /** The bytes of a job's memory estimate that a thread completes in 1 ms, as in the nightly. */
  private static final double THREAD_BYTES_PER_MILLI = 10_000;

  /** Later attempts wait, so that repeated pauses cannot keep a stage from finishing. */
  private static final int MAX_RESTART_COUNT = 2;

  private final WorkerSessions sessions;
  private final Admission admission;

  LateWorkerPolicy(WorkerSessions sessions, Admission admission) {
    this.sessions = sessions;
    this.admission = admission;
  }

  /** Returns those of {@code workers} that a new attempt of {@code stage} leaves out. */
  Set<WorkerInfo> selectExcluded(JobStage stage, List<WorkerInfo> workers) {
    return stage.getKind() == StageKind.STAGE_KIND_ITERATE
        ? selectMissingFromImport(stage, workers)
        : selectDispensable(stage, workers, Duration.ZERO);
  }

  /** Returns the silent workers to which the job's import has given no block. */
  private Set<WorkerInfo> selectMissingFromImport(JobStage stage, List<WorkerInfo> workers) {
    if (!stage.job().getSpec().hasInput() || stage.getRecord().getView().getAttemptCount() > 0) {
      return Set.of();
    }
    Set<Long> holders =
        stage.getSource().getEntriesList().stream()
            .flatMap(entry -> entry.getBlock().getHoldersList().stream())
            .collect(toSet());
    return workers.stream()
        .filter(worker ->
            sessions.isLate(worker, MIN_IMPORT_SILENCE)
                && !holders.contains(worker.getIncarnation()))
        .collect(toSet());
  }

  /** Returns why a new attempt would finish the job sooner than the running one, or null. */
  @Nullable String findRestartReason(
      JobStage stage, Duration attemptAge, List<WorkerInfo> responsive) {
    if (stage.getRecord().getView().getAttemptCount() > MAX_RESTART_COUNT) {
      return null;
    }
    // With a grid, only the listing waits for a silent member, and a vacant slot takes a joiner.
    boolean usesSlots = stage.hasGrid() && stage.getAttempt().getNextSequence() > 0;
    List<WorkerInfo> members =
        usesSlots ? stage.getAssignment().getMembersList() : stage.listLiveWorkers();
    // A silence of half the age is as long as the work before it, which a restart repeats.
    Set<WorkerInfo> late =
        usesSlots ? Set.of() : selectDispensable(stage, members, attemptAge.dividedBy(2));
    if (WorkerTable.countFailureDomains(late) > getToleratedDomainCount(stage.job().getSpec())) {
      return "a member is silent";
    }
    return stage.getKind() == StageKind.STAGE_KIND_IMPORT
            && estimateDelay(stage, members, removeLate(responsive, MIN_SILENCE))
                    .compareTo(attemptAge.plus(MIN_SILENCE))
                > 0
        ? "absent workers have returned"
        : null;
  }

  /** An export that the client publishes hedges each task in a second failure domain. */
  private static int getToleratedDomainCount(JobSpec spec) {
    return spec.hasExport()
            && !ExportOptions.parse(spec.getExport().getOptionsMap()).isPublishedByWorkers()
        ? 1
        : 0;
  }

  /** Returns all workers that are late, or none if the stage should wait for any of them. */
  private Set<WorkerInfo> selectDispensable(
      JobStage stage, List<WorkerInfo> workers, Duration restartCost) {
    if (stage.getKind() == StageKind.STAGE_KIND_ITERATE) {
      return Set.of();
    }
    boolean isImport = stage.getKind() == StageKind.STAGE_KIND_IMPORT;
    Duration silence =
        Collections.max(List.of(restartCost, isImport ? MIN_IMPORT_SILENCE : MIN_SILENCE));
    Set<WorkerInfo> late =
        workers.stream().filter(worker -> sessions.isLate(worker, silence)).collect(toSet());
    if (late.isEmpty()) {
      return late;
    }
    List<WorkerInfo> others = removeLate(workers, silence);
    // A worker that misses an import also misses the job's iteration.
    Duration delay = isImport ? estimateDelay(stage, others, workers) : Duration.ZERO;
    boolean dispensable =
        WorkerTable.countFailureDomains(others)
                >= FailureDomainProbe.getMinDomainCount(stage.job().getSpec())
            && late.stream().allMatch(worker -> sessions.isLate(worker, delay))
            && (!stage.getRecord().getCheckpoint().getNeedsAllHosts()
                || countHosts(others) == countHosts(workers))
            && admission.findShortage(stage.job().getReservation(), others) == null;
    return dispensable ? late : Set.of();
  }

  private List<WorkerInfo> removeLate(List<WorkerInfo> workers, Duration silence) {
    return workers.stream().filter(worker -> !sessions.isLate(worker, silence)).toList();
  }

  /** Estimates how much longer the job takes on {@code fewer}; 0 until its input is listed. */
  private static Duration estimateDelay(
      JobStage stage, List<WorkerInfo> fewer, List<WorkerInfo> more) {
    ResourceEstimate estimate = stage.job().getReservation();
    double threadMillis =
        (double) Math.max(estimate.getMemoryBytes(), estimate.getPreferredMemoryBytes())
            / THREAD_BYTES_PER_MILLI;
    return Duration.ofMillis(
        (long) (threadMillis / countThreads(fewer) - threadMillis / countThreads(more)));
  }

  private static int countThreads(List<WorkerInfo> workers) {
    return Math.max(1, workers.stream().mapToInt(WorkerInfo::getThreadCount).sum());
  }

  static long countHosts(List<WorkerInfo> workers) {
    return workers.stream().map(WorkerInfo::getHost).distinct().count();
  }
}
