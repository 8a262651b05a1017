package io.stagger.coordinator.history;

import io.stagger.coordinator.proto.EpisodeKind;
import io.stagger.coordinator.proto.Straggler;
import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.transport.proto.WorkerInfo;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Finds the slow, paused, excluded and lost workers of one job, and estimates how long each delayed
 * it. See journal/job-history.md.
 */
public final class StragglerDetector {
  /** Two heartbeat intervals. */
  public static final Duration MIN_PAUSE = Duration.ofSeconds(1);

  private static final long WINDOW_MILLIS = 500;
  private static final long MIN_MISSED_MILLIS = 300;
  private static final double MIN_MISSED_SHARE = 0.04;
  private static final int MAX_LISTED_COUNT = 32;

  private final Map<String, WorkerHealth> workers = new LinkedHashMap<>();
  private final long startMillis;
  private long windowStartMillis;
  private long lastTickMillis;
  private double idleShare;
  private Set<WorkerInfo> excludedWorkers = Set.of();

  StragglerDetector(long nowMillis) {
    startMillis = nowMillis;
    windowStartMillis = nowMillis;
    lastTickMillis = nowMillis;
  }

  WorkerHealth getWorker(String nodeId) {
    return workers.computeIfAbsent(nodeId, WorkerHealth::new);
  }

  /** Sets the workers that answer, but that the job runs without. */
  public void setExcludedWorkers(Set<WorkerInfo> excludedWorkers) {
    this.excludedWorkers = excludedWorkers;
  }

  long getLastTickMillis() {
    return lastTickMillis;
  }

  /**
   * Records the state of the cluster's workers, at each of the leader's ticks.
   *
   * @param isSilent whether a worker has sent no heartbeat for {@link #MIN_PAUSE}
   */
  public void observeWorkers(
      Collection<WorkerRecord> records, Predicate<WorkerInfo> isSilent, long nowMillis) {
    for (WorkerRecord worker : records) {
      String nodeId = worker.getInfo().getNodeId();
      if (worker.getUp() && !worker.getDraining() && isSilent.test(worker.getInfo())) {
        getWorker(nodeId)
            .recordPresence(
                EpisodeKind.EPISODE_KIND_PAUSED,
                Math.max(startMillis, nowMillis - MIN_PAUSE.toMillis()),
                nowMillis);
      } else if (worker.getUp() && excludedWorkers.contains(worker.getInfo())) {
        getWorker(nodeId)
            .recordPresence(EpisodeKind.EPISODE_KIND_EXCLUDED, lastTickMillis, nowMillis);
      } else if (workers.containsKey(nodeId)) {
        getWorker(nodeId)
            .recordPresence(
                worker.getUp() ? null : EpisodeKind.EPISODE_KIND_LOST, lastTickMillis, nowMillis);
      }
    }
    lastTickMillis = nowMillis;
    if (nowMillis - windowStartMillis >= WINDOW_MILLIS) {
      closeWindow(nowMillis);
    }
  }

  /**
   * Evaluates the reports since the previous window. The delay of the job is the mean time that
   * workers missed or were idle, but at most the largest missed time, which a barrier would cost.
   */
  public void closeWindow(long nowMillis) {
    double[] ratios =
        workers.values().stream()
            .mapToDouble(WorkerHealth::getWallPerCpuTime)
            .filter(ratio -> ratio > 0)
            .sorted()
            .toArray();
    double median = ratios.length == 0 ? 1 : ratios[(ratios.length - 1) / 2];
    var missed = new LongSummaryStatistics();
    double healthyBusyMillis = 0;
    int healthyCount = 0;
    for (WorkerHealth worker : workers.values()) {
      worker.classifySample(median);
      missed.accept(worker.getUncountedMissedMillis());
      double busyMillis = worker.takeBusyMillis();
      if (worker.getUncountedMissedMillis() == 0) {
        healthyBusyMillis += busyMillis;
        healthyCount++;
      }
    }
    idleShare =
        Math.max(
            0, 1 - healthyBusyMillis / Math.max(1, healthyCount * (nowMillis - windowStartMillis)));
    double idleMillis =
        idleShare * (nowMillis - windowStartMillis) * healthyCount / Math.max(1, workers.size());
    windowStartMillis = nowMillis;
    if (missed.getSum() > 0) {
      double delayMillis = Math.min((double) missed.getMax(), missed.getAverage() + idleMillis);
      workers.values().forEach(worker -> worker.countMissedTime(delayMillis / missed.getSum()));
    }
  }

  /** Lists the workers that delayed the job most, the worst first. */
  public List<Straggler> listStragglers() {
    return workers.values().stream()
        .map(WorkerHealth::getTotals)
        .filter(this::isSignificant)
        .sorted(Comparator.comparingDouble(Straggler::getDelayMillis).reversed())
        .limit(MAX_LISTED_COUNT)
        .toList();
  }

  /** Names the silent workers while most others are idle. Otherwise returns an empty string. */
  String describeStall() {
    List<String> silent =
        workers.keySet().stream()
            .filter(nodeId -> getWorker(nodeId).getAbsence() == EpisodeKind.EPISODE_KIND_PAUSED)
            .limit(MAX_LISTED_COUNT)
            .toList();
    return silent.isEmpty() || idleShare < 0.5
        ? ""
        : "no heartbeat from " + String.join(", ", silent);
  }

  /** A garbage collection makes any worker slow for a moment. */
  private boolean isSignificant(Straggler totals) {
    return totals.getPausedMillis() + totals.getLostMillis() + totals.getExcludedMillis() > 0
        || totals.getMissedMillis()
            >= Math.max(MIN_MISSED_MILLIS, MIN_MISSED_SHARE * (lastTickMillis - startMillis));
  }
}
