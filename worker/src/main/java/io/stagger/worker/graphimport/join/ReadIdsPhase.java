package io.stagger.worker.graphimport.join;

import io.stagger.api.graph.VertexIds;
import io.stagger.formats.IdSigns;
import io.stagger.worker.dataset.GraphBlock;
import io.stagger.worker.graphimport.proto.RowSummary;
import io.stagger.worker.pipeline.InputRange;
import io.stagger.worker.pipeline.Phase;
import io.stagger.worker.pipeline.Step;
import io.stagger.worker.pipeline.TaskContext;
import java.lang.foreign.Arena;
import java.util.List;

/**
 * Writes the local index of each vertex of one unit to the bucket of its id. Its summaries and
 * result are the signs of the ids.
 */
public record ReadIdsPhase(JoinPlan plan, RowSummary rows) implements Phase {
  static final String NAME = "read ids";

  private static final List<IdSigns> SIGNS = List.of(IdSigns.values());

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public int getTaskCount() {
    return plan.graph().getUnitCount();
  }

  @Override
  public List<InputRange> listInputs(int task) {
    return List.of();
  }

  @Override
  public byte[] runTask(int task, TaskContext context) {
    PartitionedWriter writer = new PartitionedWriter(context, 0, plan.bucketCount());
    IdSigns signs = IdSigns.NONE;
    switch (GraphBlock.openBlock(context.getSourceBlock(), plan.graph(), task, Arena.ofAuto())
        .readIds()) {
      case VertexIds.Numeric ids -> {
        for (int vertex = 0; vertex < ids.getCount(); vertex++) {
          writer.addIntegerId(ids.values()[vertex], vertex);
          signs = signs.merge(IdSigns.of(ids.values()[vertex], ids.isUnsigned()));
        }
      }
      case VertexIds.Text ids -> {
        for (int vertex = 0; vertex < ids.getCount(); vertex++) {
          writer.addTextId(ids.utf8(), ids.offsets()[vertex], ids.offsets()[vertex + 1], vertex);
        }
      }
    }
    writer.flushPieces();
    return encodeSigns(signs);
  }

  @Override
  public byte[] reduceSummaries(List<byte[]> summaries) {
    return encodeSigns(
        summaries.stream()
            .map(summary -> SIGNS.get(summary[0]))
            .reduce(IdSigns.NONE, IdSigns::merge));
  }

  @Override
  public Step planNextStep(byte[] result) {
    return new MatchValuesPhase(plan, rows, SIGNS.get(result[0]));
  }

  private static byte[] encodeSigns(IdSigns signs) {
    return new byte[] {(byte) SIGNS.indexOf(signs)};
  }
}
