package io.stagger.coordinator.core.scheduling;

import io.stagger.coordinator.core.cuts.CutDetector;
import io.stagger.coordinator.core.cuts.Link;
import io.stagger.coordinator.core.membership.WorkerSessions;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.CutTable;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.proto.Cut;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.transport.proto.AttemptReport;
import io.stagger.transport.proto.WorkerInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the links that block each job. A link that stays silent for half a minute becomes a cut
 * even if it accepts connections, as when it drops only large packets.
 */
final class BrokenLinkPolicy {
  /** After a peer's pause, a few heartbeats still report it as unreachable. */
  private static final long CONFIRMATION_NANOS = Duration.ofSeconds(4).toNanos();

  /** The link of a restricted member is slow, and may still carry data of an earlier attempt. */
  private static final long RESTRICTED_CONFIRMATION_NANOS = Duration.ofMinutes(5).toNanos();

  private static final long MAX_REPORT_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

  private record JobLink(String jobId, Link link) {}

  /** A series of reports that a link is unreachable, which must last until {@code dueNanos}. */
  private record Evidence(long dueNanos, long lastNanos) {
    boolean isConfirmed() {
      return lastNanos - dueNanos >= 0;
    }
  }

  private final Term term;
  private final WorkerSessions sessions;
  private final CutDetector detector;
  private final Map<JobLink, Evidence> evidenceByLink = new LinkedHashMap<>();
  private final Map<String, Set<Cut>> blockingCutsByJob = new HashMap<>();

  BrokenLinkPolicy(Term term, WorkerSessions sessions, CutDetector detector) {
    this.term = term;
    this.sessions = sessions;
    this.detector = detector;
  }

  void recordReport(long incarnation, AttemptReport report) {
    JobStage stage =
        report.getUnreachableMembersCount() > 0
            ? term.getState().getJobs().findAttempt(report.getAttemptId())
            : null;
    WorkerRecord reporter = term.getState().getWorkers().findIncarnation(incarnation);
    if (stage == null || reporter == null) {
      return;
    }
    String jobId = stage.job().getId();
    long nowNanos = term.getLoop().nanoTime();
    for (long member : report.getUnreachableMembersList()) {
      WorkerRecord record = term.getState().getWorkers().findIncarnation(member);
      if (record == null
          || !record.getUp()
          || sessions.isLate(record.getInfo(), LateWorkerPolicy.MIN_SILENCE)) {
        continue;
      }
      WorkerInfo peer = record.getInfo();
      term.getState().getCuts().listCuts().stream()
          .filter(cut -> CutTable.separates(cut, reporter.getInfo(), peer))
          .forEach(cut -> blockingCutsByJob.computeIfAbsent(jobId, _ -> new HashSet<>()).add(cut));
      List<Long> restricted = stage.getAssignment().getRestrictedIncarnationsList();
      boolean isSlow = restricted.contains(incarnation) || restricted.contains(member);
      evidenceByLink.merge(
          new JobLink(jobId, new Link(reporter.getInfo(), peer)),
          new Evidence(
              nowNanos + (isSlow ? RESTRICTED_CONFIRMATION_NANOS : CONFIRMATION_NANOS), nowNanos),
          (earlier, _) -> new Evidence(earlier.dueNanos(), nowNanos));
    }
  }

  /** Forgets the jobs that have ended and the links without a recent report, and records cuts. */
  void beginReconciliation(List<String> jobIds) {
    blockingCutsByJob.keySet().retainAll(jobIds);
    long nowNanos = term.getLoop().nanoTime();
    evidenceByLink
        .values()
        .removeIf(evidence -> nowNanos - evidence.lastNanos() > MAX_REPORT_INTERVAL_NANOS);
    List<Link> confirmed =
        evidenceByLink.entrySet().stream()
            .filter(entry -> entry.getValue().isConfirmed())
            .map(entry -> entry.getKey().link())
            .toList();
    // The other links of its ends show which of the two is faulty, and the attempt may end now.
    Set<WorkerInfo> ends = new HashSet<>();
    confirmed.forEach(link -> ends.addAll(List.of(link.source(), link.target())));
    detector.recordBlockedLinks(
        evidenceByLink.keySet().stream()
            .map(JobLink::link)
            .filter(link -> ends.contains(link.source()) || ends.contains(link.target()))
            .toList());
  }

  /** Returns whether a link across {@code cut} has stayed silent, in spite of any relay. */
  boolean hasBlocked(Cut cut, JobRecord job) {
    return blockingCutsByJob.getOrDefault(job.getId(), Set.of()).contains(cut);
  }

  /** Describes a broken link that is blocking {@code job}, if any. */
  @Nullable String findBlockingLink(JobRecord job) {
    return evidenceByLink.entrySet().stream()
        .filter(
            entry -> entry.getKey().jobId().equals(job.getId()) && entry.getValue().isConfirmed())
        .map(entry -> entry.getKey().link())
        .map(link ->
            "worker %s cannot reach worker %s"
                .formatted(link.source().getNodeId(), link.target().getNodeId()))
        .findFirst()
        .orElse(null);
  }
}
