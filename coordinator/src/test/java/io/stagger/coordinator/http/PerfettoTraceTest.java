package io.stagger.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.stagger.coordinator.proto.JobTimeline;
import io.stagger.coordinator.proto.WorkerTimeline;
import io.stagger.transport.proto.TraceSpan;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PerfettoTraceTest {
  @Test
  void spansOfATrackNeverOverlapAndThreadIdsAreUnique() throws IOException {
    var random = new Random(1);
    JobTimeline.Builder timeline = JobTimeline.newBuilder();
    for (int workerIndex = 0; workerIndex < 3; workerIndex++) {
      WorkerTimeline.Builder worker = WorkerTimeline.newBuilder().setNodeId("w" + workerIndex);
      for (int index = 0; index < 200; index++) {
        worker.addSpans(
            TraceSpan.newBuilder()
                .setName("sweep")
                .setThreadIndex(random.nextInt(4))
                .setStartMicros(random.nextInt(1_000))
                .setDurationMicros(random.nextInt(1, 30)));
      }
      timeline.addWorkers(worker);
    }

    List<JsonNode> spans =
        new ObjectMapper()
            .readTree(PerfettoTrace.createResponse(timeline.build()).body())
            .get("traceEvents")
            .valueStream()
            .filter(event -> event.get("ph").asText().equals("X"))
            .toList();
    Map<Integer, Long> endMicrosByThreadId = new HashMap<>();
    for (JsonNode span : spans) {
      int threadId = span.get("tid").asInt();
      long startMicros = span.get("ts").asLong();
      assertThat(startMicros)
          .isGreaterThanOrEqualTo(endMicrosByThreadId.getOrDefault(threadId, 0L));
      assertThat(span.get("dur").asLong()).isPositive();
      endMicrosByThreadId.put(threadId, startMicros + span.get("dur").asLong());
    }
    assertThat(spans).hasSize(600);
    assertThat(endMicrosByThreadId).hasSize(12);
  }
}
