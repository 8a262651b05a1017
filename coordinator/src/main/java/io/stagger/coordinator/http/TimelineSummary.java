package io.stagger.coordinator.http;

import io.stagger.coordinator.proto.Episode;
import io.stagger.coordinator.proto.JobTimeline;
import io.stagger.coordinator.proto.ProgressSample;
import io.stagger.coordinator.proto.WorkerTimeline;
import io.stagger.transport.proto.StageStatistics;
import io.stagger.transport.proto.TraceSpan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A job's timeline at a fixed resolution, so that its size does not grow with the job's length.
 * Times are seconds since the first span.
 */
record TimelineSummary(
    double seconds, List<Worker> workers, List<Reassignment> reassignments, List<Sample> samples) {
  static final int INTERVAL_COUNT = 200;
  private static final Pattern REASSIGNMENT_NAME =
      Pattern.compile("reassign partition (\\d{1,9}) from (.+)");

  /** One worker, with the busy share of its threads in each of the equal intervals. */
  record Worker(
      String id,
      int[] busyPercent,
      List<Interval> episodes,
      double computeSeconds,
      double waitSeconds,
      double discardedSeconds) {}

  /**
   * A time in which a worker was {@code slow}, {@code paused}, {@code excluded}, {@code lost} or
   * {@code unreported}.
   */
  record Interval(String kind, double startSeconds, double endSeconds) {}

  record Reassignment(double seconds, int partition, String from, String to) {}

  record Sample(double seconds, long rounds, long globalRounds, Map<String, Object> metrics) {}

  static TimelineSummary of(JobTimeline timeline) {
    long startMicros = getStartMicros(timeline);
    long endMicros =
        LongStream.concat(
                streamSpans(timeline)
                    .mapToLong(span -> span.getStartMicros() + span.getDurationMicros()),
                timeline.getWorkersList().stream()
                    .flatMap(worker -> worker.getEpisodesList().stream())
                    .mapToLong(episode -> episode.getEndMillis() * 1000))
            .max()
            .orElse(startMicros);
    long intervalMicros = Math.max(0, endMicros - startMicros) / INTERVAL_COUNT + 1;
    return new TimelineSummary(
        intervalMicros * INTERVAL_COUNT / 1e6,
        timeline.getWorkersList().stream()
            .map(worker -> convertWorker(worker, startMicros, intervalMicros))
            .toList(),
        findReassignments(timeline, startMicros),
        timeline.getSamplesList().stream()
            .map(sample -> convertSample(sample, startMicros))
            .toList());
  }

  static long getStartMicros(JobTimeline timeline) {
    return streamSpans(timeline)
        .mapToLong(TraceSpan::getStartMicros)
        .min()
        .orElse(timeline.getSubmitMillis() * 1000);
  }

  private static Stream<TraceSpan> streamSpans(JobTimeline timeline) {
    return timeline.getWorkersList().stream().flatMap(worker -> worker.getSpansList().stream());
  }

  private static Worker convertWorker(
      WorkerTimeline worker, long originMicros, long intervalMicros) {
    double[] busyMicros = new double[INTERVAL_COUNT];
    int threadCount = 1;
    long mergeMicros = Math.max(1, worker.getMergeIntervalMicros());
    for (TraceSpan span : worker.getSpansList()) {
      threadCount = Math.max(threadCount, span.getThreadIndex() + 1);
      // The tasks of a merged span ran anywhere from its start to the end of its merge interval.
      long start = span.getStartMicros() - originMicros;
      long extent =
          Math.max(
              span.getDurationMicros(),
              mergeMicros - Math.floorMod(span.getStartMicros(), mergeMicros));
      long end = Math.min(start + extent, intervalMicros * INTERVAL_COUNT);
      double density = (double) span.getDurationMicros() / (end - start);
      for (int index = (int) (start / intervalMicros); index * intervalMicros < end; index++) {
        busyMicros[index] +=
            density
                * (Math.min(end, (index + 1) * intervalMicros)
                    - Math.max(start, index * intervalMicros));
      }
    }
    double scale = 100.0 / (intervalMicros * threadCount);
    return new Worker(
        worker.getNodeId(),
        // Spans are rounded up to 1 microsecond, so the sum can exceed 100.
        Arrays.stream(busyMicros)
            .mapToInt(busy -> (int) Math.min(100, Math.round(busy * scale)))
            .toArray(),
        worker.getEpisodesList().stream()
            .map(episode -> convertEpisode(episode, originMicros / 1000))
            .toList(),
        sumSeconds(worker, StageStatistics::getComputeNanos),
        sumSeconds(worker, StageStatistics::getWaitNanos),
        sumSeconds(worker, StageStatistics::getDiscardedNanos));
  }

  /** Sums one of a worker's times over the attempts of the iteration. */
  static double sumSeconds(WorkerTimeline worker, ToLongFunction<StageStatistics> getNanos) {
    return worker.getAttemptStatisticsMap().values().stream().mapToLong(getNanos).sum() / 1e9;
  }

  static Interval convertEpisode(Episode episode, long originMillis) {
    return new Interval(
        JobDocuments.getShortName(episode.getKind()).toLowerCase(Locale.ROOT),
        Math.max(0, episode.getStartMillis() - originMillis) / 1e3,
        Math.max(0, episode.getEndMillis() - originMillis) / 1e3);
  }

  private static List<Reassignment> findReassignments(JobTimeline timeline, long originMicros) {
    List<Reassignment> reassignments = new ArrayList<>();
    for (WorkerTimeline worker : timeline.getWorkersList()) {
      for (TraceSpan span : worker.getSpansList()) {
        if (span.getDurationMicros() != 0) {
          continue;
        }
        Matcher name = REASSIGNMENT_NAME.matcher(span.getName());
        if (name.matches()) {
          double seconds = (span.getStartMicros() - originMicros) / 1e6;
          reassignments.add(
              new Reassignment(
                  seconds, Integer.parseInt(name.group(1)), name.group(2), worker.getNodeId()));
        }
      }
    }
    reassignments.sort(Comparator.comparingDouble(Reassignment::seconds));
    return reassignments;
  }

  private static Sample convertSample(ProgressSample sample, long originMicros) {
    return new Sample(
        (sample.getTimeMillis() - originMicros / 1000) / 1e3,
        sample.getSummary().getRounds(),
        sample.getSummary().getGlobalRounds(),
        JobDocuments.convertMetrics(sample.getSummary()));
  }
}
