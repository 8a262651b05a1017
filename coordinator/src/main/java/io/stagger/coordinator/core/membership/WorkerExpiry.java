package io.stagger.coordinator.core.membership;

import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.coordinator.metadata.WorkerTable;
import io.stagger.coordinator.proto.IncarnationList;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.storage.BlockClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Removes the records of ephemeral workers that stay down. Downtime counts only while enough other
 * workers answer, so a stopped cluster or an isolated leader expires nobody.
 */
public final class WorkerExpiry {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** For the holder of a block that no live worker has, since its expiry can fail a job. */
  private static final Duration LAST_COPY_TIMEOUT = Duration.ofMinutes(15);

  private final Term term;
  private final ClusterState state;
  private final WorkerSessions sessions;
  private Map<Long, Duration> downtimesByIncarnation = Map.of();
  private long tickCount;

  public WorkerExpiry(Term term, WorkerSessions sessions) {
    this.term = term;
    this.sessions = sessions;
    state = term.getState();
  }

  public void onTick() {
    if (++tickCount % CHECK_INTERVAL.dividedBy(Term.TICK_INTERVAL) != 0) {
      return;
    }
    Map<Long, Duration> previousDowntimes = downtimesByIncarnation;
    downtimesByIncarnation = new HashMap<>();
    if (WorkerTable.countFailureDomains(sessions.listResponsive())
        < BlockClient.DURABLE_COPY_COUNT) {
      return;
    }
    List<String> nodeIds = new ArrayList<>();
    IncarnationList.Builder incarnations = IncarnationList.newBuilder();
    for (WorkerRecord worker : state.getWorkers().listWorkers()) {
      if (WorkerTable.isExpirable(worker)) {
        long incarnation = worker.getInfo().getIncarnation();
        Duration downtime =
            previousDowntimes.getOrDefault(incarnation, Duration.ZERO).plus(CHECK_INTERVAL);
        downtimesByIncarnation.put(incarnation, downtime);
        if (hasExpired(worker.getInfo().getNodeId(), downtime)) {
          nodeIds.add(worker.getInfo().getNodeId());
          incarnations.addIncarnations(incarnation);
        }
      }
    }
    if (!nodeIds.isEmpty()) {
      term.proposeDecision(
          "expiring " + nodeIds, LogEntry.newBuilder().setExpireWorkers(incarnations));
    }
  }

  private boolean hasExpired(String nodeId, Duration downtime) {
    return downtime.compareTo(LAST_COPY_TIMEOUT) > 0
        || (downtime.compareTo(TIMEOUT) > 0 && !state.getBlocks().hasUnavailableCopy(nodeId));
  }
}
