package io.stagger.worker.graphimport.phases;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.worker.graphimport.ImportSettings.SplitKind;
import io.stagger.worker.graphimport.phases.PipelineFixture.Result;
import io.stagger.worker.graphimport.phases.PipelineFixture.Row;
import io.stagger.worker.pipeline.InputRange;
import io.stagger.worker.pipeline.Phase;
import io.stagger.worker.pipeline.Step;
import io.stagger.worker.pipeline.TaskContext;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SampleSizeTest {
  private record MeasuredPhase(Phase phase, AtomicLong summaryBytes) implements Phase {
    @Override
    public String getName() {
      return phase.getName();
    }

    @Override
    public int getTaskCount() {
      return phase.getTaskCount();
    }

    @Override
    public List<InputRange> listInputs(int task) {
      return phase.listInputs(task);
    }

    @Override
    public byte[] runTask(int task, TaskContext context) {
      return phase.runTask(task, context);
    }

    @Override
    public byte[] reduceSummaries(List<byte[]> summaries) {
      summaryBytes.set(summaries.stream().mapToLong(summary -> summary.length).sum());
      return phase.reduceSummaries(summaries);
    }

    @Override
    public Step planNextStep(byte[] result) {
      return phase.planNextStep(result);
    }
  }

  @Test
  void samplesOfLongIdsFitTheWorkerThatPlansTheRanges() {
    List<String> ids = IntStream.range(0, 1000).mapToObj(id -> id + "a".repeat(2000)).toList();
    Random random = new Random(1);
    List<Row> rows =
        Stream.generate(() -> new Row(ids.get(random.nextInt(1000)), ids.get(random.nextInt(1000))))
            .limit(5000)
            .toList();
    PipelineFixture fixture = new PipelineFixture().addRows(SplitKind.EDGES, rows, 4);
    fixture.textIds = true;
    fixture.workerMemoryBytes = 16 << 20;
    fixture.taskMemoryBytes = 1 << 20;
    var summaryBytes = new AtomicLong();

    Result result = fixture.importGraph(phase -> new MeasuredPhase(phase, summaryBytes));

    assertThat(summaryBytes.get()).isBetween(1L, fixture.workerMemoryBytes / 15);
    assertThat(result.metadata().edgeCount()).isEqualTo(rows.size());
    assertThat(result.statistics().get(CollectPhase.NAME).maxInputBytes())
        .isLessThan(2 * fixture.taskMemoryBytes);
  }
}
