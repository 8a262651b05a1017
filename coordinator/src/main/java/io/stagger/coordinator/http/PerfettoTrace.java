package io.stagger.coordinator.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.stagger.coordinator.proto.Episode;
import io.stagger.coordinator.proto.JobTimeline;
import io.stagger.coordinator.proto.ProgressSample;
import io.stagger.coordinator.proto.TaskTotal;
import io.stagger.coordinator.proto.WorkerTimeline;
import io.stagger.transport.proto.StageStatistics;
import io.stagger.transport.proto.TraceSpan;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/**
 * Writes a job's spans in the Chrome trace event format, with one process for each worker.
 *
 * <p>Perfetto follows Linux: thread ids are unique across processes, a process has the id of its
 * first thread, and 0 is the idle thread. It drops a span that overlaps the end of another.
 */
final class PerfettoTrace {
  private PerfettoTrace() {}

  static Response createResponse(JobTimeline timeline) throws IOException {
    var output = new ByteArrayOutputStream();
    long originMicros = TimelineSummary.getStartMicros(timeline);
    try (JsonGenerator json = new JsonFactory().createGenerator(output)) {
      json.writeStartObject();
      json.writeArrayFieldStart("traceEvents");
      int processId = 1;
      for (WorkerTimeline worker : timeline.getWorkersList()) {
        writeWorker(json, worker, processId);
        int threadCount = writeSpans(json, worker.getSpansList(), processId, originMicros);
        for (Episode episode : worker.getEpisodesList()) {
          TimelineSummary.Interval interval =
              TimelineSummary.convertEpisode(episode, originMicros / 1000);
          writeEventStart(json, interval.kind(), "i", processId, threadCount);
          json.writeNumberField("ts", Math.round(interval.startSeconds() * 1e6));
          json.writeObjectFieldStart("args");
          json.writeNumberField("seconds", interval.endSeconds() - interval.startSeconds());
          json.writeEndObject();
          json.writeEndObject();
        }
        processId += threadCount + 1;
      }
      json.writeEndArray();
      writeMetadata(json, timeline, originMicros);
      json.writeEndObject();
    }
    return new Response(200, "application/json", output.toByteArray());
  }

  /** Writes what merged spans no longer show. Times are microseconds from the trace's origin. */
  private static void writeMetadata(JsonGenerator json, JobTimeline timeline, long originMicros)
      throws IOException {
    json.writeObjectFieldStart("metadata");
    json.writeNumberField("originEpochMicros", originMicros);
    json.writeArrayFieldStart("progress");
    for (ProgressSample sample : timeline.getSamplesList()) {
      json.writeStartObject();
      json.writeNumberField("time", sample.getTimeMillis() * 1000 - originMicros);
      json.writeNumberField("rounds", sample.getSummary().getRounds());
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeArrayFieldStart("workers");
    for (WorkerTimeline worker : timeline.getWorkersList()) {
      json.writeStartObject();
      json.writeStringField("name", worker.getNodeId());
      json.writeNumberField("mergeInterval", worker.getMergeIntervalMicros());
      json.writeArrayFieldStart("tasks");
      for (TaskTotal total : worker.getTaskTotalsList()) {
        json.writeStartObject();
        json.writeStringField(
            "stage", JobDocuments.getShortName(total.getKind()).toLowerCase(Locale.ROOT));
        json.writeStringField("name", total.getName());
        json.writeNumberField("start", total.getStartMicros() - originMicros);
        json.writeNumberField("end", total.getEndMicros() - originMicros);
        json.writeNumberField("busy", total.getBusyMicros());
        json.writeNumberField("count", total.getTaskCount());
        json.writeEndObject();
      }
      json.writeEndArray();
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeEndObject();
  }

  private static void writeWorker(JsonGenerator json, WorkerTimeline worker, int processId)
      throws IOException {
    writeEventStart(json, "process_name", "M", processId, 0);
    json.writeObjectFieldStart("args");
    json.writeStringField("name", worker.getNodeId());
    json.writeEndObject();
    json.writeEndObject();

    writeEventStart(json, "iteration totals", "i", processId, 0);
    json.writeNumberField("ts", 0);
    json.writeObjectFieldStart("args");
    json.writeNumberField(
        "computeSeconds", TimelineSummary.sumSeconds(worker, StageStatistics::getComputeNanos));
    json.writeNumberField(
        "waitSeconds", TimelineSummary.sumSeconds(worker, StageStatistics::getWaitNanos));
    json.writeNumberField(
        "discardedSeconds", TimelineSummary.sumSeconds(worker, StageStatistics::getDiscardedNanos));
    json.writeEndObject();
    json.writeEndObject();
  }

  /**
   * Returns the thread count. Rounding or a clock adjustment can make a span start before the
   * previous span of its thread ends; it is then shortened to start there.
   */
  private static int writeSpans(
      JsonGenerator json, List<TraceSpan> spans, int processId, long originMicros)
      throws IOException {
    int threadCount = 1 + spans.stream().mapToInt(TraceSpan::getThreadIndex).max().orElse(0);
    long[] endMicrosByThread = new long[threadCount];
    for (TraceSpan span :
        spans.stream().sorted(Comparator.comparingLong(TraceSpan::getStartMicros)).toList()) {
      int thread = span.getThreadIndex();
      long reportedStartMicros = span.getStartMicros() - originMicros;
      if (span.getDurationMicros() == 0) {
        writeEventStart(json, span.getName(), "i", processId, thread);
        json.writeNumberField("ts", reportedStartMicros);
      } else {
        long startMicros = Math.max(reportedStartMicros, endMicrosByThread[thread]);
        endMicrosByThread[thread] =
            Math.max(startMicros + 1, reportedStartMicros + span.getDurationMicros());
        writeEventStart(json, span.getName(), "X", processId, thread);
        json.writeNumberField("ts", startMicros);
        json.writeNumberField("dur", endMicrosByThread[thread] - startMicros);
      }
      json.writeEndObject();
    }
    return threadCount;
  }

  private static void writeEventStart(
      JsonGenerator json, String name, String phase, int processId, int threadIndex)
      throws IOException {
    json.writeStartObject();
    json.writeStringField("name", name);
    json.writeStringField("ph", phase);
    json.writeNumberField("pid", processId);
    json.writeNumberField("tid", processId + threadIndex);
  }
}
