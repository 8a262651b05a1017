package io.stagger.coordinator.core.scheduling;

import io.stagger.coordinator.core.membership.WorkerSessions;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.metadata.WorkerTable;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.formats.location.ListingRoles;
import io.stagger.formats.output.ExportOptions;
import io.stagger.storage.BlockClient;
import io.stagger.transport.proto.AttemptReport;
import io.stagger.transport.proto.WorkerInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps two workers that answer the leader, but not each other, out of one attempt. Only a running
 * attempt tests a link, so a broken one is forgotten after a while and tried again.
 */
final class BrokenLinkPolicy {
  /** After a peer's pause, a few heartbeats still report it as unreachable. */
  private static final long CONFIRMATION_NANOS = Duration.ofSeconds(4).toNanos();

  private static final long MAX_REPORT_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long RETENTION_NANOS = Duration.ofMinutes(10).toNanos();

  private record Link(WorkerInfo reporter, WorkerInfo peer) {}

  private static final class Evidence {
    private final Set<String> blockedJobIds = new HashSet<>();
    private final long firstNanos;
    private long lastNanos;

    Evidence(long nowNanos) {
      firstNanos = nowNanos;
      lastNanos = nowNanos;
    }

    boolean isConfirmed() {
      return lastNanos - firstNanos >= CONFIRMATION_NANOS;
    }
  }

  private final Term term;
  private final WorkerSessions sessions;
  private final Admission admission;
  private final Map<Link, Evidence> evidenceByLink = new LinkedHashMap<>();
  private final Set<String> jobIdsNeedingAllHosts = new HashSet<>();
  private final Set<String> jobIdsNeedingAllWorkers = new HashSet<>();

  BrokenLinkPolicy(Term term, WorkerSessions sessions, Admission admission) {
    this.term = term;
    this.sessions = sessions;
    this.admission = admission;
  }

  void recordReport(long incarnation, AttemptReport report) {
    JobStage stage =
        report.getUnreachableMembersCount() > 0 || report.getNeedsAbsentHosts()
            ? term.getState().getJobs().findAttempt(report.getAttemptId())
            : null;
    if (stage == null) {
      return;
    }
    if (report.getNeedsAbsentHosts()) {
      jobIdsNeedingAllHosts.add(stage.job().getId());
    }
    Map<Long, WorkerInfo> members = new HashMap<>();
    stage.listLiveWorkers().forEach(member -> members.put(member.getIncarnation(), member));
    WorkerInfo reporter = members.get(incarnation);
    long nowNanos = term.getLoop().nanoTime();
    for (long unreachable : report.getUnreachableMembersList()) {
      WorkerInfo peer = members.get(unreachable);
      if (reporter != null
          && peer != null
          && !sessions.isLate(peer, LateWorkerPolicy.MIN_SILENCE)) {
        Evidence evidence =
            evidenceByLink.computeIfAbsent(new Link(reporter, peer), _ -> new Evidence(nowNanos));
        evidence.lastNanos = nowNanos;
        evidence.blockedJobIds.add(stage.job().getId());
      }
    }
  }

  /** Until {@code job} is accepted, keeps both ends of broken links, if {@code workers} has any. */
  void requireAllWorkers(JobRecord job, List<WorkerInfo> workers) {
    if (!listBrokenLinks(workers).isEmpty()) {
      jobIdsNeedingAllWorkers.add(job.getId());
    }
  }

  /** Also forgets the links without a recent report. */
  void retainJobs(List<String> jobIds) {
    jobIdsNeedingAllHosts.retainAll(jobIds);
    jobIdsNeedingAllWorkers.retainAll(jobIds);
    long nowNanos = term.getLoop().nanoTime();
    evidenceByLink
        .values()
        .removeIf(evidence ->
            nowNanos - evidence.lastNanos
                > (evidence.isConfirmed() ? RETENTION_NANOS : MAX_REPORT_INTERVAL_NANOS));
  }

  /**
   * Returns {@code workers} without one end of each broken link, as far as the job can spare it.
   */
  List<WorkerInfo> selectConnected(JobRecord job, List<WorkerInfo> workers) {
    if (!job.getAccepted() && jobIdsNeedingAllWorkers.contains(job.getId())) {
      return workers;
    }
    List<WorkerInfo> selected = workers;
    while (true) {
      Map<WorkerInfo, Integer> linkCounts = new LinkedHashMap<>();
      for (Link link : listBrokenLinks(selected)) {
        if (avoidsLink(job, link)) {
          linkCounts.merge(link.peer(), 1, Integer::sum);
          linkCounts.merge(link.reporter(), 1, Integer::sum);
        }
      }
      List<WorkerInfo> current = selected;
      selected =
          linkCounts.keySet().stream()
              .sorted(Comparator.comparing(linkCounts::get).reversed())
              .map(end -> current.stream().filter(worker -> !worker.equals(end)).toList())
              .filter(others -> isSufficient(job, others, current))
              .findFirst()
              .orElse(current);
      if (selected.size() == current.size()) {
        return selected;
      }
    }
  }

  /**
   * An export on the workers tests each link itself, since it may have healed, and a host without a
   * member keeps its earlier output.
   */
  private boolean avoidsLink(JobRecord job, Link link) {
    return !ExportOptions.parse(job.getSpec().getExport().getOptionsMap()).onWorkers()
        || Objects.requireNonNull(evidenceByLink.get(link)).blockedJobIds.contains(job.getId());
  }

  /** Describes a broken link among {@code workers} that has just blocked {@code job}, if any. */
  @Nullable String findBlockingLink(JobRecord job, List<WorkerInfo> workers) {
    for (Link link : listBrokenLinks(workers)) {
      Evidence evidence = Objects.requireNonNull(evidenceByLink.get(link));
      if (evidence.blockedJobIds.contains(job.getId())
          && term.getLoop().nanoTime() - evidence.lastNanos <= MAX_REPORT_INTERVAL_NANOS) {
        return "worker %s cannot reach worker %s"
            .formatted(link.reporter().getNodeId(), link.peer().getNodeId());
      }
    }
    return null;
  }

  private List<Link> listBrokenLinks(List<WorkerInfo> workers) {
    if (evidenceByLink.isEmpty()) {
      return List.of();
    }
    Set<WorkerInfo> ends = new HashSet<>(workers);
    List<Link> links = new ArrayList<>();
    evidenceByLink.forEach((link, evidence) -> {
      if (evidence.isConfirmed() && ends.contains(link.reporter()) && ends.contains(link.peer())) {
        links.add(link);
      }
    });
    return List.copyOf(links);
  }

  private boolean isSufficient(JobRecord job, List<WorkerInfo> fewer, List<WorkerInfo> more) {
    // A presence listing waits for no host without a member, and would miss its files.
    boolean needsAllHosts =
        (job.getSpec().getListingOnly()
                && ListingRoles.isPresence(job.getSpec().getInput().getOptionsMap()))
            || (!job.getAccepted()
                && (jobIdsNeedingAllHosts.contains(job.getId())
                    || job.getStagesList().stream()
                        .anyMatch(stage -> stage.getCheckpoint().getNeedsAllHosts())));
    return WorkerTable.countFailureDomains(fewer) >= BlockClient.DURABLE_COPY_COUNT
        && (!needsAllHosts
            || LateWorkerPolicy.countHosts(fewer) == LateWorkerPolicy.countHosts(more))
        && admission.findShortage(job.getReservation(), fewer) == null;
  }
}
