package io.stagger.coordinator.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.stagger.coordinator.proto.TaskTotal;
import io.stagger.coordinator.proto.WorkerTimeline;
import io.stagger.transport.proto.AttemptReport;
import io.stagger.transport.proto.StageKind;
import io.stagger.transport.proto.TraceSpan;
import org.junit.jupiter.api.Test;

class WorkerActivityTest {
  @Test
  void taskTotalsStayExactWhenTheSpansOfALongJobOnManyWorkersAreMerged() {
    var activity = new WorkerActivity();
    for (long second = 0; second < 300; second++) {
      AttemptReport.Builder report = AttemptReport.newBuilder();
      for (int index = 0; index < 40; index++) {
        long startMicros = second * 1_000_000 + index / 4 * 100_000L;
        TraceSpan.Builder span = TraceSpan.newBuilder().setThreadIndex(index % 4);
        report.addSpans(
            span.setName("sweep")
                .setStartMicros(startMicros)
                .setDurationMicros(80_000)
                .setMergedTaskCount(2));
        report.addSpans(
            span.setName("flush")
                .setStartMicros(startMicros + 80_000)
                .setDurationMicros(1_000)
                .clearMergedTaskCount());
      }
      activity.recordReport(StageKind.STAGE_KIND_ITERATE, report.build(), 250);
    }

    WorkerTimeline timeline = activity.buildTimeline().build();

    assertThat(timeline.getSpansList()).hasSizeLessThan(2_200);
    assertThat(timeline.getTaskTotalsList())
        .extracting(
            TaskTotal::getName,
            TaskTotal::getStartMicros,
            TaskTotal::getEndMicros,
            TaskTotal::getBusyMicros,
            TaskTotal::getTaskCount)
        .containsExactly(
            tuple("sweep", 0L, 299_980_000L, 960_000_000L, 36_000L),
            tuple("flush", 80_000L, 299_981_000L, 12_000_000L, 12_000L));
  }
}
