package io.stagger.coordinator.core.health;

import io.stagger.coordinator.core.health.WaitHistory.Episode;
import io.stagger.coordinator.core.scheduling.WorkerExclusions;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.metadata.WorkerTable;
import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.transport.proto.LinkTestResult;
import io.stagger.transport.proto.PeerWait;
import io.stagger.transport.proto.StageKind;
import io.stagger.transport.proto.WaitReport;
import io.stagger.transport.proto.WorkerInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Excludes a worker for which others have waited longer than its loss would cost, unless its own
 * load explains the wait. The rule knows no stage and no cause. See journal/degraded-workers.md.
 */
public final class DegradedWorkerPolicy {
  private static final double TICK_SECONDS = Term.TICK_INTERVAL.toNanos() / 1e9;

  // The estimated cost of a loss: a fixed part, its coordination, and the reload of one share.
  private static final double LOSS_SECONDS = 0.5;
  private static final double LOSS_SECONDS_PER_WORKER = 0.01;
  private static final double RELOAD_BYTES_PER_THREAD_SECOND = 1e9;

  /** An import parses a lost share again, where an iteration only reads its blocks. */
  private static final int IMPORT_RELOAD_FACTOR = 5;

  /** A loss that restarts an attempt is worth about half of that attempt's age in waits. */
  private static final double RESTART_AGE_SHARE = 1.0 / 3;

  /** Where waiting is common, the limit grows by this multiple of the median worker's waits. */
  private static final int MEDIAN_WAIT_FACTOR = 8;

  /** A worker with this share of the limit is a suspect, and no reference for others. */
  private static final double SUSPECT_SHARE = 0.3;

  /** With more suspects and excluded workers than this share, the cluster itself is slow. */
  private static final double MAX_DEGRADED_SHARE = 1.0 / 3;

  /** A worker's bytes explain this multiple of the time that a healthy link needs for them. */
  private static final int TRANSFER_TIME_FACTOR = 3;

  /** A busy event loop may share a slow core with the compute thread. */
  private static final int LOOP_TIME_FACTOR = 8;

  /** The process may run on a slow core. */
  private static final int PROCESS_TIME_FACTOR = 4;

  private static final double MIN_PAUSED_SHARE = 0.5;

  /** A heartbeat is overdue by 200 ms. */
  private static final long SILENT_TICKS = 7;

  private final Term term;
  private final WorkerTable workers;
  private final WorkerExclusions exclusions;
  private final LinkTests tests;
  private final SuspectTests suspectTests;
  private final Readmission readmission;
  private final Map<Long, WaitHistory> histories = new HashMap<>();
  private final Map<Long, Long> startTicksByAttempt = new HashMap<>();
  private long tick;

  public DegradedWorkerPolicy(Term term) {
    this.term = term;
    workers = term.getState().getWorkers();
    exclusions = new WorkerExclusions(term);
    tests = new LinkTests(term);
    suspectTests = new SuspectTests(tests, () -> tick);
    readmission = new Readmission(tests);
  }

  public void recordTestResult(LinkTestResult result) {
    tests.recordResult(result);
  }

  /** Attributes each wait to the end of its link that is silent, or is late for more peers. */
  public void recordReport(long incarnation, WaitReport report) {
    WaitHistory reporter =
        histories.computeIfAbsent(incarnation, _ -> new WaitHistory(tick, report));
    reporter.recordHeartbeat(tick, report);
    List<PeerWait> waits =
        report.getWaitsList().stream()
            .filter(wait -> isIntactLink(incarnation, wait.getIncarnation()))
            .toList();
    for (PeerWait wait : waits) {
      reporter.recordLatePeer(wait.getIncarnation(), tick);
      getHistory(wait.getIncarnation()).recordLatePeer(incarnation, tick);
    }
    for (PeerWait wait : waits) {
      WaitHistory awaited = getHistory(wait.getIncarnation());
      long startTick = convertAge(wait.getStartAgeMillis());
      long endTick = convertAge(wait.getEndAgeMillis()) + 1;
      if (isSilent(awaited) || awaited.countLatePeers() >= reporter.countLatePeers()) {
        awaited.recordWait(incarnation, startTick, endTick);
      } else {
        reporter.recordWait(wait.getIncarnation(), startTick, endTick);
      }
    }
  }

  private boolean isIntactLink(long first, long second) {
    WorkerRecord firstWorker = workers.findIncarnation(first);
    WorkerRecord secondWorker = workers.findIncarnation(second);
    return firstWorker != null
        && secondWorker != null
        && histories.containsKey(second)
        && !term.getState().getCuts().areSeparated(firstWorker.getInfo(), secondWorker.getInfo());
  }

  private long convertAge(long ageMillis) {
    return tick - Math.round(ageMillis / 1e3 / TICK_SECONDS);
  }

  private boolean isSilent(WaitHistory history) {
    return tick - history.getLastHeartbeatTick() >= SILENT_TICKS;
  }

  public void onTick() {
    tick++;
    histories.keySet().removeIf(incarnation -> !workers.isUp(incarnation));
    suspectTests.discardOldResults();
    readmission.retainWorkers(incarnation -> workers.findIncarnation(incarnation) != null);
    Set<Long> excluded = new HashSet<>();
    exclusions.listExcluded().forEach(worker -> excluded.add(worker.getIncarnation()));
    List<WorkerInfo> known =
        workers.listWorkers().stream()
            .map(WorkerRecord::getInfo)
            .filter(worker -> histories.containsKey(worker.getIncarnation()))
            .toList();
    if (known.isEmpty()) {
      return;
    }
    double limitTicks = computeLimitTicks(known);
    List<WorkerInfo> healthy = new ArrayList<>();
    List<WorkerInfo> tested = new ArrayList<>();
    List<WorkerInfo> stalled = new ArrayList<>();
    Map<WorkerInfo, Episode> suspects = new LinkedHashMap<>();
    for (WorkerInfo worker : known) {
      WaitHistory history = getHistory(worker.getIncarnation());
      Episode episode = history.updateEpisode(tick, limitTicks);
      if (excluded.contains(worker.getIncarnation())) {
        tested.add(worker);
      } else if (episode.excessTicks() >= SUSPECT_SHARE * limitTicks) {
        suspects.put(worker, episode);
      } else if (history.isAwaitedByAnyPeer(tick) && history.countRecentWaits() >= limitTicks) {
        stalled.add(worker);
      } else if (!isSilent(history)) {
        healthy.add(worker);
      }
    }
    tested.forEach(worker -> advanceReadmission(worker, healthy));
    stalled.addAll(suspects.keySet());
    if (!stalled.isEmpty()
        && suspects.size() + tested.size() <= MAX_DEGRADED_SHARE * known.size()) {
      tests.refreshReference(healthy, tick);
      stalled.forEach(worker -> testWorker(worker, healthy));
      excludeSuspects(suspects, limitTicks);
    }
  }

  private double computeLimitTicks(List<WorkerInfo> known) {
    int[] waitCounts =
        histories.values().stream().mapToInt(WaitHistory::countRecentWaits).sorted().toArray();
    double jobBytes =
        term.getState().getJobs().listRunningStages().stream()
            .mapToLong(stage ->
                stage.job().getReservation().getMemoryBytes()
                    * (stage.getKind() == StageKind.STAGE_KIND_IMPORT ? IMPORT_RELOAD_FACTOR : 1))
            .max()
            .orElse(0);
    int threadCount = Math.max(1, known.stream().mapToInt(WorkerInfo::getThreadCount).sum());
    double lossSeconds =
        LOSS_SECONDS
            + LOSS_SECONDS_PER_WORKER * known.size()
            + jobBytes / threadCount / RELOAD_BYTES_PER_THREAD_SECOND;
    return lossSeconds / TICK_SECONDS
        + RESTART_AGE_SHARE * updateRestartTicks()
        + MEDIAN_WAIT_FACTOR * waitCounts[waitCounts.length / 2];
  }

  /** Returns the age of the oldest import that a loss would restart, or 0. */
  private long updateRestartTicks() {
    List<Long> attemptIds =
        term.getState().getJobs().listRunningStages().stream()
            .filter(stage ->
                stage.getKind() == StageKind.STAGE_KIND_IMPORT
                    && !stage.hasGrid()
                    && !stage.getAttempt().getLayout().getToleratesLostWorkers())
            .map(JobStage::getAttemptId)
            .toList();
    startTicksByAttempt.keySet().retainAll(attemptIds);
    attemptIds.forEach(attemptId -> startTicksByAttempt.putIfAbsent(attemptId, tick));
    return tick - startTicksByAttempt.values().stream().min(Long::compare).orElse(tick);
  }

  private void excludeSuspects(Map<WorkerInfo, Episode> suspects, double limitTicks) {
    // The workers of a host share its link.
    Map<String, Long> bytesByHost = new HashMap<>();
    suspects.forEach((worker, episode) ->
        bytesByHost.merge(worker.getHost(), countBytes(worker, episode), Long::sum));
    suspects.forEach((worker, episode) -> {
      WaitHistory history = getHistory(worker.getIncarnation());
      long hostBytes = Objects.requireNonNull(bytesByHost.get(worker.getHost()));
      if (episode.excessTicks() >= limitTicks
          && history.isAwaited(tick)
          && isAtFault(worker, episode, limitTicks)) {
        excludeUnlessLoaded(worker, episode, hostBytes);
      }
    });
  }

  /** Returns whether the worker's own clock shows pauses, or other workers find its link slow. */
  private boolean isAtFault(WorkerInfo worker, Episode episode, double limitTicks) {
    WaitHistory history = getHistory(worker.getIncarnation());
    long lateNanos =
        history.getCounters().getLateLoopNanos() - episode.baseline().getLateLoopNanos();
    return suspectTests.hasSlowLink(worker, limitTicks)
        || lateNanos / 1e9 >= MIN_PAUSED_SHARE * countReportedSeconds(history, episode);
  }

  /** Returns the part of the episode's waits that the worker's counters cover. */
  private static double countReportedSeconds(WaitHistory history, Episode episode) {
    return (episode.waitedTicks() - history.countWaitsSinceHeartbeat()) * TICK_SECONDS;
  }

  private void excludeUnlessLoaded(WorkerInfo worker, Episode episode, long hostBytes) {
    WaitHistory history = getHistory(worker.getIncarnation());
    WaitReport counters = history.getCounters();
    WaitReport baseline = episode.baseline();
    double rate = tests.getReferenceRate(episode.startTick());
    double loopSeconds = (counters.getBusyLoopCpuNanos() - baseline.getBusyLoopCpuNanos()) / 1e9;
    double processSeconds =
        (counters.getCompetingCpuNanos() - baseline.getCompetingCpuNanos()) / 1e9;
    double reportedSeconds = countReportedSeconds(history, episode);
    if (reportedSeconds * rate > TRANSFER_TIME_FACTOR * (double) hostBytes
        && reportedSeconds > LOOP_TIME_FACTOR * loopSeconds
        && reportedSeconds > PROCESS_TIME_FACTOR * processSeconds) {
      exclusions.excludeWorkers(
          List.of(worker),
          String.format(
              Locale.ROOT,
              "other workers have waited for it during %.1f s, in which it had %.1f MB to transfer"
                  + " (others reach %.0f MB/s), and its event loop was busy for %.2f s and shared"
                  + " the processor for %.2f s",
              episode.waitedTicks() * TICK_SECONDS,
              hostBytes / 1e6,
              rate / 1e6,
              loopSeconds,
              processSeconds));
      readmission.recordExclusion(worker, history.listLatePeers(), tick);
      history.clearWaits(tick);
    }
  }

  private void testWorker(WorkerInfo worker, List<WorkerInfo> healthy) {
    WaitHistory history = getHistory(worker.getIncarnation());
    if (history.isAwaitedByAnyPeer(tick)) {
      suspectTests.advanceTests(worker, history, LinkTests.selectRemote(healthy, worker));
    }
  }

  /** Returns the bytes of the busier direction. */
  private long countBytes(WorkerInfo worker, Episode episode) {
    WaitReport counters = getHistory(worker.getIncarnation()).getCounters();
    return Math.max(
        counters.getSentBytes() - episode.baseline().getSentBytes(),
        counters.getReceivedBytes() - episode.baseline().getReceivedBytes());
  }

  private void advanceReadmission(WorkerInfo worker, List<WorkerInfo> healthy) {
    if (readmission.isHealthy(worker)) {
      exclusions.readmitWorkers(List.of(worker));
      getHistory(worker.getIncarnation()).clearWaits(tick);
    } else {
      readmission.advanceTests(worker, healthy, tick);
    }
  }

  private WaitHistory getHistory(long incarnation) {
    return Objects.requireNonNull(histories.get(incarnation));
  }
}
