package io.stagger.coordinator.http;

import io.stagger.coordinator.proto.JobTimeline;
import io.stagger.coordinator.proto.ProgressSample;
import io.stagger.coordinator.proto.WorkerTimeline;
import io.stagger.transport.proto.TraceSpan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
      double computeSeconds,
      double waitSeconds,
      double discardedSeconds) {}

  record Reassignment(double seconds, int partition, String from, String to) {}

  record Sample(double seconds, long rounds, long globalRounds, Map<String, Object> metrics) {}

  static TimelineSummary of(JobTimeline timeline) {
    long startMicros = getStartMicros(timeline);
    long endMicros =
        streamSpans(timeline)
            .mapToLong(span -> span.getStartMicros() + span.getDurationMicros())
            .max()
            .orElse(startMicros);
    long intervalMicros = (endMicros - startMicros) / INTERVAL_COUNT + 1;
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
        .orElse(
            timeline.getSamplesCount() == 0 ? 0 : timeline.getSamples(0).getTimeMillis() * 1000);
  }

  private static Stream<TraceSpan> streamSpans(JobTimeline timeline) {
    return timeline.getWorkersList().stream().flatMap(worker -> worker.getSpansList().stream());
  }

  private static Worker convertWorker(
      WorkerTimeline worker, long originMicros, long intervalMicros) {
    long[] busyMicros = new long[INTERVAL_COUNT];
    int threadCount = 1;
    for (TraceSpan span : worker.getSpansList()) {
      threadCount = Math.max(threadCount, span.getThreadIndex() + 1);
      long start = span.getStartMicros() - originMicros;
      long end = start + span.getDurationMicros();
      for (int index = (int) (start / intervalMicros); index * intervalMicros < end; index++) {
        busyMicros[index] +=
            Math.min(end, (index + 1) * intervalMicros) - Math.max(start, index * intervalMicros);
      }
    }
    double scale = 100.0 / (intervalMicros * threadCount);
    return new Worker(
        worker.getNodeId(),
        // Spans are rounded up to 1 microsecond, so the sum can exceed 100.
        Arrays.stream(busyMicros)
            .mapToInt(busy -> (int) Math.min(100, Math.round(busy * scale)))
            .toArray(),
        worker.getStatistics().getComputeNanos() / 1e9,
        worker.getStatistics().getWaitNanos() / 1e9,
        worker.getStatistics().getDiscardedNanos() / 1e9);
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
