package io.stagger.coordinator.core.scheduling;

import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.transport.proto.HaltReport;
import io.stagger.transport.proto.StageKind;
import io.stagger.transport.proto.WorkerInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Matches the halts on an exhausted heap to the attempts of one job. A worker reports a halt only
 * after its restart, when the attempt has usually ended.
 */
final class HaltTracker {
  private static final int MAX_ATTEMPT_COUNT = 64;

  /** An attempt in which a worker ran out of memory, after {@code epoch} placement changes. */
  record Exhaustion(Attempt attempt, int epoch) {}

  /**
   * @param outOfMemoryCount how many attempts of the job had run out of memory before its start
   * @param hasProgress whether it has committed a round
   */
  record Attempt(
      StageKind kind, int outOfMemoryCount, boolean hasProgress, List<WorkerInfo> members) {
    Attempt(JobStage stage, List<WorkerInfo> members) {
      this(
          stage.getKind(),
          stage.getAssignment().getOutOfMemoryCount(),
          stage.getKind() == StageKind.STAGE_KIND_ITERATE
              && stage.getAttempt().getNextSequence() > 0,
          members);
    }
  }

  private final NavigableMap<Long, Attempt> attemptsById = new TreeMap<>();
  private final Map<StageKind, List<Exhaustion>> haltsByStage = new HashMap<>();

  void recordRunningAttempts(JobRecord job) {
    for (JobStage stage : JobStage.listStages(job)) {
      if (stage.isRunning()) {
        attemptsById.put(
            stage.getAttemptId(), new Attempt(stage, stage.getAssignment().getMembersList()));
      }
    }
    while (attemptsById.size() > MAX_ATTEMPT_COUNT) {
      attemptsById.pollFirstEntry();
    }
  }

  void recordReport(HaltReport report) {
    report
        .getEpochsByAttemptMap()
        .forEach((attemptId, epoch) -> {
          Attempt attempt = attemptsById.get(attemptId);
          if (attempt != null) {
            haltsByStage
                .computeIfAbsent(attempt.kind(), _ -> new ArrayList<>())
                .add(new Exhaustion(attempt, epoch));
          }
        });
  }

  /** Returns the halts in the stage of {@code kind} that were reported since the last call. */
  List<Exhaustion> takeHalts(StageKind kind) {
    List<Exhaustion> halts = haltsByStage.remove(kind);
    return halts == null ? List.of() : halts;
  }
}
