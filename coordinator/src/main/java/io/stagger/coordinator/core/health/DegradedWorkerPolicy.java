package io.stagger.coordinator.core.health;

import io.stagger.coordinator.core.health.WaitHistory.Episode;
import io.stagger.coordinator.core.scheduling.WorkerExclusions;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.WorkerTable;
import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.transport.proto.LinkTestResult;
import io.stagger.transport.proto.PeerWait;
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

  /** A heartbeat is overdue by 200 ms. */
  private static final long SILENT_TICKS = 7;

  private final Term term;
  private final WorkerTable workers;
  private final WorkerExclusions exclusions;
  private final LinkTests tests;
  private final Readmission readmission;
  private final Map<Long, WaitHistory> histories = new HashMap<>();
  private final Set<WorkerInfo> testedSuspects = new HashSet<>();
  private long tick;

  public DegradedWorkerPolicy(Term term) {
    this.term = term;
    workers = term.getState().getWorkers();
    exclusions = new WorkerExclusions(term);
    tests = new LinkTests(term);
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
      reporter.recordLatePeer(wait.getIncarnation(), wait.getIsAnswered(), tick);
      getHistory(wait.getIncarnation()).recordLatePeer(incarnation, wait.getIsAnswered(), tick);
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
    Map<WorkerInfo, Episode> suspects = new LinkedHashMap<>();
    for (WorkerInfo worker : known) {
      WaitHistory history = getHistory(worker.getIncarnation());
      Episode episode = history.updateEpisode(tick, limitTicks);
      if (excluded.contains(worker.getIncarnation())) {
        tested.add(worker);
      } else if (episode.excessTicks() >= SUSPECT_SHARE * limitTicks) {
        suspects.put(worker, episode);
      } else if (!isSilent(history)) {
        healthy.add(worker);
      }
    }
    tested.forEach(worker -> advanceReadmission(worker, healthy));
    if (!suspects.isEmpty()
        && suspects.size() + tested.size() <= MAX_DEGRADED_SHARE * known.size()) {
      tests.refreshReference(healthy, tick);
      excludeSuspects(suspects, limitTicks);
    }
  }

  private double computeLimitTicks(List<WorkerInfo> known) {
    int[] waitCounts =
        histories.values().stream().mapToInt(WaitHistory::countRecentWaits).sorted().toArray();
    double jobBytes =
        term.getState().getJobs().listRunningStages().stream()
            .mapToLong(stage -> stage.job().getReservation().getMemoryBytes())
            .max()
            .orElse(0);
    int threadCount = Math.max(1, known.stream().mapToInt(WorkerInfo::getThreadCount).sum());
    double lossSeconds =
        LOSS_SECONDS
            + LOSS_SECONDS_PER_WORKER * known.size()
            + jobBytes / threadCount / RELOAD_BYTES_PER_THREAD_SECOND;
    return lossSeconds / TICK_SECONDS + MEDIAN_WAIT_FACTOR * waitCounts[waitCounts.length / 2];
  }

  private void excludeSuspects(Map<WorkerInfo, Episode> suspects, double limitTicks) {
    // The workers of a host share its link.
    Map<String, Long> bytesByHost = new HashMap<>();
    suspects.forEach((worker, episode) ->
        bytesByHost.merge(worker.getHost(), countBytes(worker, episode), Long::sum));
    suspects.forEach((worker, episode) -> {
      WaitHistory history = getHistory(worker.getIncarnation());
      long hostBytes = Objects.requireNonNull(bytesByHost.get(worker.getHost()));
      double waitedSeconds = episode.waitedTicks() * TICK_SECONDS;
      if (!history.hasAnsweredLate()) {
        testLatePeer(worker, history);
      }
      if (episode.excessTicks() >= limitTicks
          && history.isAwaited(tick)
          && history.hasAnsweredLate()
          && waitedSeconds - history.countWaitsSinceHeartbeat() * TICK_SECONDS
              > explainWaitSeconds(history, episode, hostBytes)) {
        exclusions.excludeWorkers(
            List.of(worker),
            String.format(
                Locale.ROOT, "other workers have waited for it during %.1f s", waitedSeconds));
        readmission.recordExclusion(worker, history.listLatePeers(), tick);
        history.clearWaits(tick);
      }
    });
  }

  /**
   * A worker whose echoes get no reply is behind a cut, of which only one side must go, or behind a
   * long queue. A link test passes the queue of a stage, since it uses another connection.
   */
  private void testLatePeer(WorkerInfo suspect, WaitHistory history) {
    List<Long> latePeers = history.listLatePeers();
    WorkerRecord tester =
        latePeers.isEmpty()
            ? null
            : workers.findIncarnation(latePeers.get((int) (tick % latePeers.size())));
    if (tester != null && testedSuspects.add(suspect)) {
      tests.measureRate(
          tester.getInfo(),
          suspect,
          rate -> {
            testedSuspects.remove(suspect);
            long peer = tester.getInfo().getIncarnation();
            // A relay carries the test across a recorded cut.
            if (rate > 0 && isIntactLink(suspect.getIncarnation(), peer)) {
              history.recordLatePeer(peer, /* isAnswered= */ true, tick);
            }
          });
    }
  }

  /** Returns the wait that a healthy worker could have caused with the same load. */
  private double explainWaitSeconds(WaitHistory history, Episode episode, long byteCount) {
    double rate = tests.getReferenceRate(episode.startTick());
    long loopNanos =
        history.getCounters().getBusyLoopCpuNanos() - episode.baseline().getBusyLoopCpuNanos();
    return rate == 0
        ? Double.POSITIVE_INFINITY
        : Math.max(TRANSFER_TIME_FACTOR * (byteCount / rate), LOOP_TIME_FACTOR * (loopNanos / 1e9));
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
