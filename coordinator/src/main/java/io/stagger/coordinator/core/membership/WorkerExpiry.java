package io.stagger.coordinator.core.membership;

import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.BlockTable;
import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.coordinator.metadata.JobTable;
import io.stagger.coordinator.metadata.WorkerTable;
import io.stagger.coordinator.proto.IncarnationList;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.storage.BlockClient;
import io.stagger.transport.proto.WorkerInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Removes the records of ephemeral workers that stay down. Downtime counts only while enough other
 * workers answer, so a stopped cluster or an isolated leader expires nobody.
 */
public final class WorkerExpiry {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /**
   * For the holder of a block that no live worker has, since its expiry fails the reads of that
   * block. It does not expire at all while an unfinished job pins the block.
   */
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
    boolean isCounting =
        WorkerTable.countFailureDomains(sessions.listResponsive())
            >= BlockClient.DURABLE_COPY_COUNT;
    List<WorkerInfo> expired = new ArrayList<>();
    for (WorkerRecord worker : state.getWorkers().listWorkers()) {
      if (WorkerTable.isExpirable(worker)) {
        long incarnation = worker.getInfo().getIncarnation();
        Duration downtime =
            previousDowntimes
                .getOrDefault(incarnation, Duration.ZERO)
                .plus(isCounting ? CHECK_INTERVAL : Duration.ZERO);
        downtimesByIncarnation.put(incarnation, downtime);
        if (isCounting && hasExpired(worker.getInfo().getNodeId(), downtime)) {
          expired.add(worker.getInfo());
        }
      }
    }
    if (expired.stream()
        .map(WorkerInfo::getNodeId)
        .anyMatch(state.getBlocks()::hasUnavailableCopy)) {
      expired.removeAll(collectAwaitedHolders());
    }
    if (!expired.isEmpty()) {
      IncarnationList.Builder incarnations = IncarnationList.newBuilder();
      expired.forEach(worker -> incarnations.addIncarnations(worker.getIncarnation()));
      term.proposeDecision(
          "expiring " + expired.stream().map(WorkerInfo::getNodeId).toList(),
          LogEntry.newBuilder().setExpireWorkers(incarnations));
    }
  }

  /**
   * Returns the holders of the unavailable blocks that unfinished jobs pin. The failure of an
   * export or a recomputation frees no block, and lets a repeated command compute a new result.
   */
  private Set<WorkerInfo> collectAwaitedHolders() {
    BlockTable blocks = state.getBlocks();
    return state.getJobs().listActiveJobs().stream()
        .filter(job -> !JobTable.isAuxiliary(job) && job.getRecomputedJobId().isEmpty())
        .flatMap(job -> JobTable.listManifests(job).stream())
        .flatMap(manifest -> BlockTable.listBlockIds(manifest).stream())
        .filter(block -> blocks.isUnderReplicated(block) && blocks.listLiveHolders(block).isEmpty())
        .flatMap(block -> blocks.listHolders(block).stream())
        .map(WorkerRecord::getInfo)
        .collect(Collectors.toSet());
  }

  private boolean hasExpired(String nodeId, Duration downtime) {
    return downtime.compareTo(LAST_COPY_TIMEOUT) > 0
        || (downtime.compareTo(TIMEOUT) > 0 && !state.getBlocks().hasUnavailableCopy(nodeId));
  }
}
