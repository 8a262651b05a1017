package io.stagger.worker.graphimport.phases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stagger.worker.graphimport.ImportSettings.SplitKind;
import io.stagger.worker.graphimport.phases.PipelineFixture.Result;
import io.stagger.worker.graphimport.phases.PipelineFixture.Row;
import io.stagger.worker.graphimport.pieces.PieceReader;
import io.stagger.worker.graphimport.pieces.PieceWriter;
import io.stagger.worker.pipeline.InputRange;
import io.stagger.worker.pipeline.Phase;
import io.stagger.worker.pipeline.Step;
import io.stagger.worker.pipeline.TaskContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs the phases with global indexes above 2^32. A vertex with very many out-edges has empty
 * ranges beside it, and each of those reports two billion isolated vertices without building them.
 */
class LargeIndexesTest {
  private static final int PADDING_VERTEX_COUNT = 2_000_000_000;

  private final Set<Integer> paddedRanges = ConcurrentHashMap.newKeySet();

  @ParameterizedTest
  @CsvSource({"false, range", "true, range", "false, cluster", "true, cluster"})
  void storesEdgesBetweenIndexesBelowAndAbove32Bits(boolean textIds, String partitioner) {
    Random random = new Random(1);
    List<Row> rows = new ArrayList<>();
    for (int edge = 0; edge < 30_000; edge++) {
      int source = edge % 2 == 0 ? 2000 : 1000 + random.nextInt(2000);
      rows.add(new Row(source, source == 2000 ? source : 1000 + random.nextInt(2500)));
    }
    PipelineFixture fixture = new PipelineFixture().addRows(SplitKind.EDGES, rows, 3);
    fixture.textIds = textIds;
    fixture.taskMemoryBytes = 1 << 16;
    fixture.tuning.put("partitioner", partitioner);

    Result result = fixture.importGraph(PaddedPhase::new);

    assertThat(result.units().getLast().getFirstVertex()).isGreaterThan(1L << 32);
    assertThat(result.metrics().get("vertexCount"))
        .isEqualTo((double) PADDING_VERTEX_COUNT * paddedRanges.size() + result.listIds().size());
    assertEquals(rows.stream().map(Row::formatLine).sorted().toList(), result.listEdgeLines());
  }

  private final class PaddedPhase implements Phase {
    private final Phase phase;

    PaddedPhase(Phase phase) {
      this.phase = phase;
    }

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
      if (phase instanceof ResolvePhase && paddedRanges.contains(task)) {
        // A slice with so much work is a unit of its own.
        return new PieceWriter()
            .writeIntArray(new int[] {PADDING_VERTEX_COUNT})
            .writeLongArray(new long[] {(long) PipelineOptions.VERTEX_WORK * PADDING_VERTEX_COUNT})
            .writeLongArray(new long[1])
            .toByteArray();
      }
      if (phase instanceof BuildPhase && context.getPieces(0).isEmpty()) {
        return new PieceWriter().writeLongArray(new long[3]).toByteArray();
      }
      byte[] summary = phase.runTask(task, context);
      if (phase instanceof CollectPhase && new PieceReader(summary).readInt() == 0) {
        paddedRanges.add(task);
      }
      if (phase instanceof IndexPhase && paddedRanges.contains(task)) {
        if (new PieceReader(summary).readInt() == 0) {
          PieceWriter writer = new PieceWriter().writeNumber(PADDING_VERTEX_COUNT);
          return writer.writeNumber(0).writeNumber(0).writeNumber(0).writeNumber(0).toByteArray();
        }
        paddedRanges.remove(task);
      }
      return summary;
    }

    @Override
    public byte[] reduceSummaries(List<byte[]> summaries) {
      return phase.reduceSummaries(summaries);
    }

    @Override
    public Step planNextStep(byte[] result) {
      Step next = phase.planNextStep(result);
      return next instanceof Phase nextPhase ? new PaddedPhase(nextPhase) : next;
    }
  }
}
