package io.stagger.worker.graphimport.join;

import io.stagger.api.graph.GraphBlockCodec;
import io.stagger.worker.pipeline.InputRange;
import io.stagger.worker.pipeline.Phase;
import io.stagger.worker.pipeline.Piece;
import io.stagger.worker.pipeline.Step;
import io.stagger.worker.pipeline.TaskContext;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Stores one unit's values of each input, with NaN for a vertex that has none. */
public record StoreValuesPhase(JoinPlan plan, Map<String, Double> metrics) implements Phase {
  @Override
  public String getName() {
    return "store values";
  }

  @Override
  public int getTaskCount() {
    return plan.graph().getUnitCount();
  }

  @Override
  public List<InputRange> listInputs(int task) {
    return IntStream.range(0, plan.inputs().size())
        .mapToObj(input -> InputRange.ofPartition(MatchValuesPhase.NAME, input, task))
        .toList();
  }

  @Override
  public long[] listPartitionWeights() {
    return IntStream.range(0, getTaskCount()).mapToLong(plan.graph()::getUnitVertexCount).toArray();
  }

  @Override
  public byte[] runTask(int task, TaskContext context) {
    for (int input = 0; input < plan.inputs().size(); input++) {
      double[] values = new double[plan.graph().getUnitVertexCount(task)];
      Arrays.fill(values, Double.NaN);
      for (Piece piece : context.getPieces(input)) {
        byte[] bytes = piece.bytes();
        int end = piece.offset() + piece.length();
        for (int offset = piece.offset(); offset < end; offset = IdRecords.getEnd(bytes, offset)) {
          values[(int) IdRecords.INT32.get(bytes, offset + IdRecords.HEADER_BYTES)] =
              Double.longBitsToDouble(IdRecords.getPayload(bytes, offset));
        }
      }
      context.storeBlock(
          plan.inputs().get(input).name(), task, GraphBlockCodec.encodeVertexValues(values));
    }
    return new byte[0];
  }

  @Override
  public byte[] reduceSummaries(List<byte[]> summaries) {
    return new byte[0];
  }

  @Override
  public Step planNextStep(byte[] result) {
    return new Step.Completion(new byte[0], metrics);
  }
}
