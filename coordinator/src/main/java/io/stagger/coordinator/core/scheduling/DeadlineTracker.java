package io.stagger.coordinator.core.scheduling;

import io.stagger.coordinator.core.membership.WorkerDowntimes;
import io.stagger.coordinator.core.membership.WorkerSessions;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.WorkerTable;
import io.stagger.coordinator.proto.ClockSample;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.TimerRecord;
import io.stagger.storage.BlockClient;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * Measures the ages of jobs on the leader's monotonic clock. A new leader continues from the
 * recorded ages, and adds the time since that record once other clocks show it. See
 * journal/replicated-timers.md.
 */
public final class DeadlineTracker {
  private static final int MAX_HOST_CLOCKS = 8;

  /** A job had the age {@code ageMillis} when the clocks read {@code clocks}. */
  private record Reference(long ageMillis, ClockSample clocks) {}

  private final Term term;
  private final WorkerSessions sessions;
  private final long startNanos;

  /** The term's time at each submission, which is negative for the jobs of earlier terms. */
  private final Map<String, Long> submitMillisByJob = new HashMap<>();

  /** For the jobs whose age may still lack the time without a leader. */
  private final Map<String, Reference> referencesByJob = new HashMap<>();

  DeadlineTracker(Term term, WorkerSessions sessions) {
    this.term = term;
    this.sessions = sessions;
    startNanos = term.getLoop().nanoTime();
    TimerRecord timers = term.getState().getTimers();
    for (JobRecord job : term.getState().getJobs().listActiveJobs()) {
      if (hasDeadline(job)) {
        long ageMillis = timers.getAgeMillisByJobOrDefault(job.getId(), 0);
        submitMillisByJob.put(job.getId(), -ageMillis);
        boolean isSampled =
            timers.containsAgeMillisByJob(job.getId())
                && !timers.getUnsampledJobIdsList().contains(job.getId());
        referencesByJob.put(
            job.getId(),
            isSampled ? new Reference(ageMillis, timers.getClocks()) : describeSubmission(job));
      }
    }
  }

  /** Returns {@code JobRecord.submit_millis_by_host} for a submission now. */
  public static Map<String, Long> sampleHostClocks(WorkerSessions sessions) {
    return sessions.sampleClocks(MAX_HOST_CLOCKS).getMillisByHostMap();
  }

  private static Reference describeSubmission(JobRecord job) {
    return new Reference(
        0,
        ClockSample.newBuilder()
            .setLeaderMillis(job.getSubmitMillis())
            .putAllMillisByHost(job.getSubmitMillisByHostMap())
            .build());
  }

  void updateAges(List<JobRecord> activeJobs) {
    List<String> jobIds =
        activeJobs.stream().filter(DeadlineTracker::hasDeadline).map(JobRecord::getId).toList();
    submitMillisByJob.keySet().retainAll(jobIds);
    referencesByJob.keySet().retainAll(jobIds);
    long nowMillis = getTermMillis();
    jobIds.forEach(jobId -> submitMillisByJob.putIfAbsent(jobId, nowMillis));
    if (referencesByJob.isEmpty()) {
      return;
    }
    ClockSample clocks = sessions.sampleClocks(Integer.MAX_VALUE);
    boolean expectsMoreHosts = expectsMoreHosts();
    Map.copyOf(referencesByJob)
        .forEach((jobId, reference) ->
            measureElapsedMillis(reference.clocks(), clocks, expectsMoreHosts)
                .ifPresent(elapsedMillis -> {
                  long ageMillis = reference.ageMillis() + elapsedMillis;
                  submitMillisByJob.merge(jobId, nowMillis - ageMillis, Math::min);
                  referencesByJob.remove(jobId);
                }));
  }

  boolean hasExpired(JobRecord job) {
    Long submitMillis = submitMillisByJob.get(job.getId());
    return submitMillis != null
        && getTermMillis() - submitMillis > job.getSpec().getDeadlineMillis();
  }

  /** Returns whether {@code job} may be overdue although {@link #hasExpired} is false. */
  boolean isAgeUncertain(JobRecord job) {
    return referencesByJob.containsKey(job.getId());
  }

  void addToRecord(TimerRecord.Builder timers) {
    if (submitMillisByJob.isEmpty()) {
      return;
    }
    ClockSample clocks = sessions.sampleClocks(MAX_HOST_CLOCKS);
    timers.setClocks(clocks);
    submitMillisByJob.forEach((jobId, submitMillis) -> {
      timers.putAgeMillisByJob(jobId, getTermMillis() - submitMillis);
      if (referencesByJob.containsKey(jobId) || clocks.getMillisByHostCount() == 0) {
        timers.addUnsampledJobIds(jobId);
      }
    });
  }

  /** Ends when stages can start, or after a restart of the cluster should have ended. */
  private boolean expectsMoreHosts() {
    return getTermMillis() < WorkerDowntimes.RETURN_TIMEOUT.toMillis()
        && (sessions.isSettling()
            || WorkerTable.countFailureDomains(sessions.listResponsive())
                < BlockClient.DURABLE_COPY_COUNT);
  }

  /**
   * Prefers the monotonic clock of a process in both samples, which no step affects. Otherwise
   * takes the lower median of the wall clocks, but none while most hosts may yet answer.
   */
  private static OptionalLong measureElapsedMillis(
      ClockSample start, ClockSample end, boolean expectsMoreHosts) {
    OptionalLong monotonicMillis =
        subtractReadings(
                start.getMonotonicMillisByIncarnationMap(),
                end.getMonotonicMillisByIncarnationMap())
            .min();
    if (monotonicMillis.isPresent()) {
      return monotonicMillis;
    }
    long[] hostMillis =
        subtractReadings(start.getMillisByHostMap(), end.getMillisByHostMap()).toArray();
    int hostCount = start.getMillisByHostCount();
    if (hostCount > 0 && 2 * hostMillis.length <= hostCount && expectsMoreHosts) {
      return OptionalLong.empty();
    }
    // The leader's machine may be one of the hosts, and its clock must not outvote another.
    LongStream ownMillis =
        hostMillis.length < 2
            ? LongStream.of(end.getLeaderMillis() - start.getLeaderMillis())
            : LongStream.empty();
    long[] millis = LongStream.concat(LongStream.of(hostMillis), ownMillis).sorted().toArray();
    return OptionalLong.of(millis[(millis.length - 1) / 2]);
  }

  private static <K> LongStream subtractReadings(Map<K, Long> start, Map<K, Long> end) {
    return start.entrySet().stream()
        .filter(reading -> end.containsKey(reading.getKey()))
        .mapToLong(reading -> end.getOrDefault(reading.getKey(), 0L) - reading.getValue());
  }

  private static boolean hasDeadline(JobRecord job) {
    return job.getSpec().getDeadlineMillis() > 0;
  }

  private long getTermMillis() {
    return TimeUnit.NANOSECONDS.toMillis(term.getLoop().nanoTime() - startNanos);
  }
}
