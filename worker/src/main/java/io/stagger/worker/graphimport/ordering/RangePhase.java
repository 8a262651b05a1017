package io.stagger.worker.graphimport.ordering;

import io.stagger.worker.graphimport.pieces.PageCodec;
import io.stagger.worker.graphimport.pieces.PieceReader;
import io.stagger.worker.graphimport.pieces.PieceWriter;
import io.stagger.worker.pipeline.InputRange;
import io.stagger.worker.pipeline.OutputId;
import io.stagger.worker.pipeline.Phase;
import io.stagger.worker.pipeline.Piece;
import io.stagger.worker.pipeline.TaskContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** A phase of the ordering, with one task for each range. */
abstract class RangePhase implements Phase {
  /** Consecutive inputs of this phase. */
  record Input(int firstIndex, int endIndex) {
    List<Piece> getPieces(TaskContext context) {
      return PageCodec.listPieces(context, firstIndex, endIndex);
    }

    /** Opens an input that is not exchanged, which is one piece. */
    PieceReader openPiece(TaskContext context) {
      return new PieceReader(getPieces(context).getFirst());
    }

    long[] readLongs(TaskContext context) {
      return openPiece(context).readLongArray();
    }
  }

  final OrderingPlan plan;
  private final String name;
  private final List<IntFunction<InputRange>> inputs = new ArrayList<>();

  RangePhase(OrderingPlan plan, String name) {
    this.plan = plan;
    this.name = name;
  }

  static void storeLongs(long[] values, TaskContext context, Output output) {
    new PieceWriter().writeLongArray(values).flushPiece(context, output.number, 0);
  }

  /** Declares an input. Only for the construction of a phase. */
  final Input addInput(IntFunction<InputRange> input) {
    inputs.add(input);
    return new Input(inputs.size() - 1, inputs.size());
  }

  /** Declares the pages of the plan as an input. */
  final Input addPages() {
    int firstIndex = inputs.size();
    IntStream.range(0, plan.pages().apply(0).size())
        .forEach(index -> inputs.add(range -> plan.pages().apply(range).get(index)));
    return new Input(firstIndex, inputs.size());
  }

  final Input addInput(String phase, Output output) {
    return addInput(selectOutput(phase, output));
  }

  static IntFunction<InputRange> selectOutput(String phase, Output output) {
    return range ->
        output.isExchanged
            ? InputRange.ofPartition(phase, output.number, range)
            : InputRange.ofTask(phase, output.number, range);
  }

  static List<OutputId> listEdgeOutput(String phase) {
    return List.of(new OutputId(phase, Output.EDGES.number));
  }

  @Override
  public final String getName() {
    return name;
  }

  @Override
  public final int getTaskCount() {
    return plan.rangeCount();
  }

  @Override
  public final List<InputRange> listInputs(int task) {
    return inputs.stream().map(input -> input.apply(task)).toList();
  }

  @Override
  public byte[] reduceSummaries(List<byte[]> summaries) {
    return new byte[0];
  }

  @Override
  public final Map<String, Double> getMetrics() {
    return Map.of("edgeCount", (double) plan.edgeCount());
  }
}
