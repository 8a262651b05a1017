package io.stagger.coordinator.history;

import io.stagger.coordinator.proto.Episode;
import io.stagger.coordinator.proto.EpisodeKind;
import io.stagger.coordinator.proto.Straggler;
import io.stagger.coordinator.proto.WorkerTimeline;
import io.stagger.transport.proto.AttemptReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One worker's measured speed in one job, and the episodes in which it was slow, paused, excluded
 * or lost.
 */
final class WorkerHealth {
  /** The processor time of a process has a resolution of 10 ms. */
  private static final long MIN_SAMPLE_MILLIS = 100;

  /** Slightly more than the interval between heartbeats. */
  private static final long MERGE_GAP_MILLIS = 600;

  private static final double MIN_SLOWDOWN = 1.8;
  private static final int MAX_EPISODES = 64;

  private final Straggler.Builder totals;
  private final List<Episode> episodes = new ArrayList<>();
  private int threadCount = 1;
  private long lastReportMillis;
  private long absenceEndMillis;
  private @Nullable EpisodeKind absence;
  private boolean isAwaitingReturn;

  /** A stage's own measure includes a pause for some rounds after it. */
  private boolean isReportInflated;

  private long busyNanos;
  private long taskWallNanos;
  private long taskCpuNanos;
  private double wallPerCpuTime;
  private double reportedSlowdown;
  private long uncountedMissedMillis;

  WorkerHealth(String nodeId) {
    totals = Straggler.newBuilder().setNodeId(nodeId);
  }

  void restoreTimeline(WorkerTimeline stored) {
    totals.mergeFrom(stored.getTotals());
    episodes.addAll(stored.getEpisodesList());
    if (!episodes.isEmpty() && episodes.getLast().getKind() != EpisodeKind.EPISODE_KIND_SLOW) {
      absenceEndMillis = episodes.getLast().getEndMillis();
    }
  }

  void setThreadCount(int threadCount) {
    this.threadCount = Math.max(1, threadCount);
  }

  void recordReport(AttemptReport previous, AttemptReport report, long nowMillis) {
    lastReportMillis = nowMillis;
    isAwaitingReturn &= report.getClosed();
    busyNanos +=
        report.getStatistics().getComputeNanos() - previous.getStatistics().getComputeNanos();
    taskWallNanos += report.getTaskTimes().getWallNanos() - previous.getTaskTimes().getWallNanos();
    taskCpuNanos += report.getTaskTimes().getCpuNanos() - previous.getTaskTimes().getCpuNanos();
    if (report.getSlowdown() > 0) {
      isReportInflated &= report.getSlowdown() >= MIN_SLOWDOWN;
      reportedSlowdown = isReportInflated ? 0 : report.getSlowdown();
    }
  }

  /** Records the leader's view since {@code startMillis}: {@code observed} is null if it is up. */
  void recordPresence(@Nullable EpisodeKind observed, long startMillis, long nowMillis) {
    // A worker that has registered again does nothing for the job until an attempt includes it.
    isAwaitingReturn |= observed == EpisodeKind.EPISODE_KIND_LOST;
    absence = isAwaitingReturn ? EpisodeKind.EPISODE_KIND_LOST : observed;
    if (absence == null) {
      return;
    }
    long millis = Math.max(0, nowMillis - Math.max(startMillis, absenceEndMillis));
    if (isAwaitingReturn) {
      totals.setLostMillis(totals.getLostMillis() + millis);
    } else if (absence == EpisodeKind.EPISODE_KIND_EXCLUDED) {
      totals.setExcludedMillis(totals.getExcludedMillis() + millis);
    } else {
      totals.setPausedMillis(totals.getPausedMillis() + millis);
    }
    uncountedMissedMillis += millis;
    absenceEndMillis = nowMillis;
    isReportInflated = true;
    addEpisode(absence, nowMillis - millis, nowMillis);
  }

  @Nullable EpisodeKind getAbsence() {
    return absence;
  }

  boolean isLost() {
    return absence == EpisodeKind.EPISODE_KIND_LOST;
  }

  /** Returns the wall time of recent tasks over their processor time, or 0 if that is unknown. */
  double getWallPerCpuTime() {
    return taskCpuNanos > 0 && (wallPerCpuTime == 0 || getSampleMillis() >= MIN_SAMPLE_MILLIS)
        ? Math.max(1, (double) taskWallNanos / taskCpuNanos)
        : wallPerCpuTime;
  }

  /** Decides whether the tasks since the previous sample were slow. */
  void classifySample(double medianWallPerCpuTime) {
    long millis = getSampleMillis();
    if (millis < MIN_SAMPLE_MILLIS) {
      return;
    }
    long startMillis = lastReportMillis - millis;
    // A task that spans a pause would count that pause a second time.
    if (absenceEndMillis == 0 || startMillis > absenceEndMillis + MERGE_GAP_MILLIS) {
      wallPerCpuTime = getWallPerCpuTime();
      double slowdown = Math.max(wallPerCpuTime / medianWallPerCpuTime, reportedSlowdown);
      if (slowdown >= MIN_SLOWDOWN) {
        totals.setSlowMillis(totals.getSlowMillis() + millis);
        uncountedMissedMillis += Math.round(millis * (1 - 1 / slowdown));
        addEpisode(EpisodeKind.EPISODE_KIND_SLOW, startMillis, lastReportMillis);
      }
    }
    taskWallNanos = 0;
    taskCpuNanos = 0;
    reportedSlowdown = 0;
  }

  /** Returns the mean busy time of the worker's threads since the previous call. */
  double takeBusyMillis() {
    double millis = busyNanos / 1e6 / threadCount;
    busyNanos = 0;
    return millis;
  }

  /** Returns the working time that the worker has missed since {@link #countMissedTime}. */
  long getUncountedMissedMillis() {
    return uncountedMissedMillis;
  }

  /** Adds the missed time to the totals. {@code delayShare} of it has delayed the job. */
  void countMissedTime(double delayShare) {
    totals
        .setMissedMillis(totals.getMissedMillis() + uncountedMissedMillis)
        .setDelayMillis(totals.getDelayMillis() + uncountedMissedMillis * delayShare);
    uncountedMissedMillis = 0;
  }

  Straggler getTotals() {
    return totals.clone().setMissedMillis(totals.getMissedMillis() + uncountedMissedMillis).build();
  }

  List<Episode> listEpisodes() {
    return List.copyOf(episodes);
  }

  private long getSampleMillis() {
    return taskWallNanos / threadCount / 1_000_000;
  }

  void addEpisode(EpisodeKind kind, long startMillis, long endMillis) {
    if (!episodes.isEmpty()
        && episodes.getLast().getKind() == kind
        && startMillis - episodes.getLast().getEndMillis() <= MERGE_GAP_MILLIS) {
      episodes.add(episodes.removeLast().toBuilder().setEndMillis(endMillis).build());
      return;
    }
    if (episodes.size() == MAX_EPISODES) {
      episodes.remove(
          Collections.min(
              episodes,
              Comparator.comparingLong(
                  episode -> episode.getEndMillis() - episode.getStartMillis())));
    }
    episodes.add(
        Episode.newBuilder()
            .setKind(kind)
            .setStartMillis(startMillis)
            .setEndMillis(endMillis)
            .build());
  }
}
