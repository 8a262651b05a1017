package io.stagger.coordinator.core.scheduling;

import io.stagger.coordinator.core.membership.WorkerSessions;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.JobTable;
import io.stagger.coordinator.proto.JobRecord;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Measures the ages of jobs on the leader's monotonic clock. The time before this term is the
 * median over several wall clocks. See journal/bugs/clock-step-expires-deadline.md.
 */
public final class DeadlineTracker {
  private static final int MAX_HOST_CLOCKS = 8;

  /** Covers a restart of the cluster in which the coordinators are first. */
  private static final Duration HOST_TIMEOUT = Duration.ofMinutes(2);

  private final Term term;
  private final WorkerSessions sessions;
  private final long startNanos;
  private final long firstScope;
  private final Map<String, Long> submitNanosByJob = new HashMap<>();

  DeadlineTracker(Term term, WorkerSessions sessions) {
    this.term = term;
    this.sessions = sessions;
    startNanos = term.getLoop().nanoTime();
    firstScope = term.getFirstScope();
  }

  /** Returns {@code JobRecord.submit_millis_by_host} for a submission now. */
  public static Map<String, Long> sampleHostClocks(WorkerSessions sessions) {
    return sessions.estimateHostClocks().entrySet().stream()
        .limit(MAX_HOST_CLOCKS)
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  boolean hasExpired(JobRecord job) {
    long deadlineMillis = job.getSpec().getDeadlineMillis();
    if (deadlineMillis == 0) {
      return false;
    }
    long nowNanos = term.getLoop().nanoTime();
    if (JobTable.parseScope(job) >= firstScope) {
      submitNanosByJob.putIfAbsent(job.getId(), nowNanos);
    } else if (!submitNanosByJob.containsKey(job.getId())) {
      estimateSubmission(job, nowNanos);
    }
    long submitNanos = submitNanosByJob.getOrDefault(job.getId(), startNanos);
    return TimeUnit.NANOSECONDS.toMillis(nowNanos - submitNanos) > deadlineMillis;
  }

  void retainJobs(Collection<String> jobIds) {
    submitNanosByJob.keySet().retainAll(jobIds);
  }

  /** Stores no estimate while most of the job's hosts may yet answer. */
  private void estimateSubmission(JobRecord job, long nowNanos) {
    Map<String, Long> nowMillisByHost = sessions.estimateHostClocks();
    long[] hostAges =
        job.getSubmitMillisByHostMap().entrySet().stream()
            .filter(host -> nowMillisByHost.containsKey(host.getKey()))
            .mapToLong(host -> nowMillisByHost.getOrDefault(host.getKey(), 0L) - host.getValue())
            .toArray();
    int hostCount = job.getSubmitMillisByHostCount();
    if (hostCount == 0
        || 2 * hostAges.length > hostCount
        || nowNanos - startNanos > HOST_TIMEOUT.toNanos()) {
      // The leader's machine may be one of the hosts, and its clock must not outvote another.
      LongStream ownAge =
          hostAges.length < 2
              ? LongStream.of(term.getLoop().currentTimeMillis() - job.getSubmitMillis())
              : LongStream.empty();
      long[] ages = LongStream.concat(LongStream.of(hostAges), ownAge).sorted().toArray();
      long ageNanos = TimeUnit.MILLISECONDS.toNanos(ages[(ages.length - 1) / 2]);
      submitNanosByJob.put(job.getId(), nowNanos - Math.max(ageNanos, nowNanos - startNanos));
    }
  }
}
