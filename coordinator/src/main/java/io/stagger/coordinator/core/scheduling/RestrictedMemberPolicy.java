package io.stagger.coordinator.core.scheduling;

import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.metadata.WorkerTable;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.storage.BlockClient;
import io.stagger.transport.proto.StageKind;
import io.stagger.transport.proto.WorkerInfo;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Restricts the excluded workers that an import needs for their files. Such a member reads only
 * what no other can, and keeps no partition or copy. See journal/slow-sole-holder.md.
 */
final class RestrictedMemberPolicy {
  /** A healthy worker that was excluded for the first time has returned by then. */
  private static final Duration MIN_EXCLUSION_TIME = Duration.ofSeconds(4);

  private final WorkerExclusions exclusions;
  private final Admission admission;

  /** The age at which each attempt began to have an excluded member with a full share. */
  private final Map<Long, Duration> exclusionAgesByAttempt = new HashMap<>();

  RestrictedMemberPolicy(Term term, Admission admission) {
    exclusions = new WorkerExclusions(term);
    this.admission = admission;
  }

  /** Returns whether {@code worker} is restricted, and other members own all that it has read. */
  static boolean hasDeliveredInput(JobRecord job, WorkerInfo worker) {
    return job.getStagesList().stream()
        .anyMatch(stage ->
            stage.getAttempt().getLayout().getToleratesLostWorkers()
                && stage
                    .getAttempt()
                    .getAssignment()
                    .getRestrictedIncarnationsList()
                    .contains(worker.getIncarnation()));
  }

  void retainAttempts(List<Long> attemptIds) {
    exclusionAgesByAttempt.keySet().retainAll(attemptIds);
  }

  /** Returns the incarnations of the excluded {@code members}, if the others can hold the data. */
  List<Long> selectRestricted(JobStage stage, Collection<WorkerInfo> members) {
    if (stage.getKind() != StageKind.STAGE_KIND_IMPORT || stage.job().getSpec().getListingOnly()) {
      return List.of();
    }
    List<WorkerInfo> excluded =
        exclusions.listExcluded().stream().filter(members::contains).toList();
    if (excluded.isEmpty()) {
      return List.of();
    }
    List<WorkerInfo> others =
        members.stream().filter(member -> !excluded.contains(member)).toList();
    return WorkerTable.countFailureDomains(others) >= BlockClient.DURABLE_COPY_COUNT
            && admission.findShortage(stage.job().getReservation(), others) == null
        ? excluded.stream().map(WorkerInfo::getIncarnation).toList()
        : List.of();
  }

  /**
   * Returns a reason once a member with a full share has been excluded for half as long as the
   * attempt ran before, or null.
   */
  @Nullable String findRestartReason(JobStage stage, Duration attemptAge) {
    if (stage
        .getAssignment()
        .getRestrictedIncarnationsList()
        .containsAll(selectRestricted(stage, stage.listLiveWorkers()))) {
      exclusionAgesByAttempt.remove(stage.getAttemptId());
      return null;
    }
    Duration exclusionAge =
        exclusionAgesByAttempt.computeIfAbsent(stage.getAttemptId(), _ -> attemptAge);
    Duration exclusionTime = attemptAge.minus(exclusionAge);
    return exclusionTime.compareTo(MIN_EXCLUSION_TIME) >= 0
            && exclusionTime.compareTo(exclusionAge.dividedBy(2)) >= 0
        ? "an excluded member has a full share of the input"
        : null;
  }
}
