package io.stagger.coordinator.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.stagger.coordinator.proto.JobTimeline;
import io.stagger.coordinator.proto.WorkerTimeline;
import io.stagger.transport.proto.TraceSpan;
import java.io.ByteArrayOutputStream;
import java.io.IOException;

/** Writes a job's spans in the Chrome trace event format, with one process for each worker. */
final class PerfettoTrace {
  private PerfettoTrace() {}

  static Response createResponse(JobTimeline timeline) throws IOException {
    var output = new ByteArrayOutputStream();
    long originMicros = TimelineSummary.getStartMicros(timeline);
    try (JsonGenerator json = new JsonFactory().createGenerator(output)) {
      json.writeStartObject();
      json.writeArrayFieldStart("traceEvents");
      for (int index = 0; index < timeline.getWorkersCount(); index++) {
        writeWorker(json, timeline.getWorkers(index), index + 1, originMicros);
      }
      json.writeEndArray();
      json.writeEndObject();
    }
    return new Response(200, "application/json", output.toByteArray());
  }

  private static void writeWorker(
      JsonGenerator json, WorkerTimeline worker, int processId, long originMicros)
      throws IOException {
    writeEventStart(json, "process_name", "M", processId, 0);
    json.writeObjectFieldStart("args");
    json.writeStringField("name", worker.getNodeId());
    json.writeEndObject();
    json.writeEndObject();

    writeEventStart(json, "iteration totals", "i", processId, 0);
    json.writeNumberField("ts", 0);
    json.writeObjectFieldStart("args");
    json.writeNumberField("computeSeconds", worker.getStatistics().getComputeNanos() / 1e9);
    json.writeNumberField("waitSeconds", worker.getStatistics().getWaitNanos() / 1e9);
    json.writeNumberField("discardedSeconds", worker.getStatistics().getDiscardedNanos() / 1e9);
    json.writeEndObject();
    json.writeEndObject();

    for (TraceSpan span : worker.getSpansList()) {
      String phase = span.getDurationMicros() == 0 ? "i" : "X";
      writeEventStart(json, span.getName(), phase, processId, span.getThreadIndex());
      json.writeNumberField("ts", span.getStartMicros() - originMicros);
      json.writeNumberField("dur", span.getDurationMicros());
      json.writeEndObject();
    }
  }

  private static void writeEventStart(
      JsonGenerator json, String name, String phase, int processId, int threadIndex)
      throws IOException {
    json.writeStartObject();
    json.writeStringField("name", name);
    json.writeStringField("ph", phase);
    json.writeNumberField("pid", processId);
    // Thread id 0 is the idle thread to Perfetto.
    json.writeNumberField("tid", threadIndex + 1);
  }
}
