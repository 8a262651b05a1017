package io.stagger.worker.graphimport.join;

import io.stagger.formats.edge.EdgeBatch;
import io.stagger.worker.pipeline.InputRange;
import io.stagger.worker.pipeline.Phase;
import io.stagger.worker.pipeline.Step;
import io.stagger.worker.pipeline.TaskContext;
import java.util.List;

/**
 * Writes each row's value to the bucket of its id, in the output whose index is that of its input.
 * The stage follows it with a {@link ReadIdsPhase}, which needs the totals of its checks.
 */
public record ReadValuesPhase(JoinPlan plan, List<Integer> inputsBySplit) implements Phase {
  static final String NAME = "read values";

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public int getTaskCount() {
    return inputsBySplit.size();
  }

  @Override
  public List<InputRange> listInputs(int task) {
    return List.of();
  }

  @Override
  public byte[] runTask(int task, TaskContext context) {
    PartitionedWriter writer =
        new PartitionedWriter(context, inputsBySplit.get(task), plan.bucketCount());
    EdgeBatch batch = new EdgeBatch();
    while (context.readRows(batch)) {
      for (int row = 0; row < batch.count; row++) {
        long value = Double.doubleToRawLongBits(batch.values[row]);
        if (plan.graph().textIds()) {
          writer.addTextId(batch.text, batch.textOffsets[row], batch.textOffsets[row + 1], value);
        } else {
          writer.addIntegerId(batch.sources[row], value);
        }
      }
    }
    writer.flushPieces();
    return new byte[0];
  }

  @Override
  public byte[] reduceSummaries(List<byte[]> summaries) {
    return new byte[0];
  }

  @Override
  public Step planNextStep(byte[] result) {
    throw new UnsupportedOperationException("the next phase needs the totals of the input checks");
  }
}
