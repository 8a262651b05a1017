package io.stagger.coordinator.core.membership;

import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.WorkerTable;
import io.stagger.coordinator.proto.TimerRecord;
import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.storage.BlockClient;
import io.stagger.transport.proto.WorkerInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Measures how long each worker has been down, across elections. Time counts only while enough
 * other workers answer, so a stopped cluster or an isolated leader gives up on nobody.
 */
public final class WorkerDowntimes {
  /** A worker is expected to return within this downtime. It covers a long pause or a reboot. */
  public static final Duration RETURN_TIMEOUT = Duration.ofMinutes(2);

  /**
   * For the ephemeral holder of a block that no live worker has, since its expiry fails the reads
   * of that block.
   */
  static final Duration LAST_COPY_TIMEOUT = Duration.ofMinutes(15);

  private final WorkerTable workers;
  private final WorkerSessions sessions;
  private Map<Long, Long> millisByIncarnation;

  public WorkerDowntimes(Term term, WorkerSessions sessions) {
    this.sessions = sessions;
    workers = term.getState().getWorkers();
    millisByIncarnation = term.getState().getTimers().getDowntimeMillisByIncarnationMap();
  }

  /** A downtime stops at the worker's longest timeout, and then needs no further log entry. */
  public void onTick() {
    long stepMillis = isCounting() ? Term.TICK_INTERVAL.toMillis() : 0;
    Map<Long, Long> nextMillisByIncarnation = new HashMap<>();
    for (WorkerRecord record : workers.listWorkers()) {
      if (!record.getUp()) {
        WorkerInfo worker = record.getInfo();
        Duration limit = worker.getIsEphemeral() ? LAST_COPY_TIMEOUT : RETURN_TIMEOUT;
        nextMillisByIncarnation.put(
            worker.getIncarnation(), Math.min(getMillis(worker) + stepMillis, limit.toMillis()));
      }
    }
    millisByIncarnation = nextMillisByIncarnation;
  }

  public boolean hasReached(WorkerInfo worker, Duration timeout) {
    return getMillis(worker) >= timeout.toMillis();
  }

  public void addToRecord(TimerRecord.Builder timers) {
    timers.putAllDowntimeMillisByIncarnation(millisByIncarnation);
  }

  boolean isCounting() {
    return WorkerTable.countFailureDomains(sessions.listResponsive())
        >= BlockClient.DURABLE_COPY_COUNT;
  }

  private long getMillis(WorkerInfo worker) {
    return millisByIncarnation.getOrDefault(worker.getIncarnation(), 0L);
  }
}
