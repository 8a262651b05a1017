package io.stagger.coordinator.core;

import io.stagger.coordinator.core.membership.WorkerDowntimes;
import io.stagger.coordinator.core.scheduling.JobScheduler;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.TimerRecord;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Replicates the leader's timers, so that an election restarts no deadline or wait. It proposes no
 * entry while no timer runs. See journal/replicated-timers.md.
 */
final class TimerRecorder {
  /** Bounds what a timer loses in an election, besides the time without a leader. */
  private static final long MAX_LAG_MILLIS = 2_000;

  private final Term term;
  private final WorkerDowntimes downtimes;
  private final JobScheduler scheduler;
  private boolean isProposing;

  TimerRecorder(Term term, WorkerDowntimes downtimes, JobScheduler scheduler) {
    this.term = term;
    this.downtimes = downtimes;
    this.scheduler = scheduler;
  }

  void onTick() {
    if (isProposing) {
      return;
    }
    TimerRecord.Builder timers = TimerRecord.newBuilder();
    downtimes.addToRecord(timers);
    scheduler.addToRecord(timers);
    if (isOutdated(term.getState().getTimers(), timers.build())) {
      isProposing = true;
      term.proposeEntry(
          LogEntry.newBuilder().setRecordTimers(timers),
          _ -> isProposing = false,
          _ -> isProposing = false);
    }
  }

  /** A new deadline is recorded at once, since its submission has no monotonic clocks. */
  private static boolean isOutdated(TimerRecord stored, TimerRecord current) {
    return !stored
            .getAgeMillisByJobMap()
            .keySet()
            .containsAll(current.getAgeMillisByJobMap().keySet())
        || hasLag(stored.getAgeMillisByJobMap(), current.getAgeMillisByJobMap())
        || hasLag(stored.getWaitedMillisByJobMap(), current.getWaitedMillisByJobMap())
        || hasLag(
            stored.getDowntimeMillisByIncarnationMap(),
            current.getDowntimeMillisByIncarnationMap());
  }

  private static <K> boolean hasLag(Map<K, Long> stored, Map<K, Long> current) {
    return Stream.concat(stored.keySet().stream(), current.keySet().stream())
        .anyMatch(key ->
            Math.abs(stored.getOrDefault(key, 0L) - current.getOrDefault(key, 0L))
                >= MAX_LAG_MILLIS);
  }
}
