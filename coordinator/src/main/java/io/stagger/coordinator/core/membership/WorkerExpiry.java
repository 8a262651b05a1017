package io.stagger.coordinator.core.membership;

import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.BlockTable;
import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.coordinator.metadata.JobTable;
import io.stagger.coordinator.metadata.WorkerTable;
import io.stagger.coordinator.proto.IncarnationList;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.transport.proto.WorkerInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Removes the records of ephemeral workers that stay down. The last holder of a block does not
 * expire while an unfinished job pins that block.
 */
public final class WorkerExpiry {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  private final Term term;
  private final ClusterState state;
  private final WorkerDowntimes downtimes;
  private long tickCount;

  public WorkerExpiry(Term term, WorkerDowntimes downtimes) {
    this.term = term;
    this.downtimes = downtimes;
    state = term.getState();
  }

  public void onTick() {
    if (++tickCount % CHECK_INTERVAL.dividedBy(Term.TICK_INTERVAL) != 0
        || !downtimes.isCounting()) {
      return;
    }
    List<WorkerInfo> expired =
        state.getWorkers().listWorkers().stream()
            .filter(WorkerTable::isExpirable)
            .map(WorkerRecord::getInfo)
            .filter(this::hasExpired)
            .collect(Collectors.toCollection(ArrayList::new));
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

  private boolean hasExpired(WorkerInfo worker) {
    return downtimes.hasReached(worker, WorkerDowntimes.LAST_COPY_TIMEOUT)
        || (downtimes.hasReached(worker, WorkerDowntimes.RETURN_TIMEOUT)
            && !state.getBlocks().hasUnavailableCopy(worker.getNodeId()));
  }
}
