package io.stagger.worker.pipeline.runtime;

import io.stagger.worker.pipeline.InputRange;
import io.stagger.worker.pipeline.OutputId;
import io.stagger.worker.pipeline.Phase;
import io.stagger.worker.pipeline.Piece;
import io.stagger.worker.pipeline.Step;
import io.stagger.worker.pipeline.TaskContext;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * A phase whose outputs depend on every byte of its inputs, on their order, and on all earlier
 * results. Output 0 goes to all tasks of the next phase, and output 1 to the same task.
 */
record HashPhase(int index, int phaseCount, int taskCount, long seed) implements Phase {
  static final String ROLE = "hash";

  @Override
  public String getName() {
    return "phase " + index;
  }

  @Override
  public int getTaskCount() {
    return taskCount;
  }

  @Override
  public List<InputRange> listInputs(int task) {
    List<InputRange> ranges = new ArrayList<>();
    if (index > 0) {
      ranges.add(InputRange.ofPartition("phase " + (index - 1), 0, task));
      ranges.add(InputRange.ofTask("phase " + (index - 1), 1, task));
    }
    return ranges;
  }

  @Override
  public List<OutputId> listReleasedOutputs() {
    return index == 0 ? List.of() : List.of(new OutputId("phase " + (index - 1), 1));
  }

  @Override
  public long[] listPartitionWeights() {
    return LongStream.generate(() -> 1).limit(isLast() ? taskCount : 0).toArray();
  }

  @Override
  public byte[] runTask(int task, TaskContext context) {
    long hash = 31 * seed + task;
    for (int input = 0; input < listInputs(task).size(); input++) {
      for (Piece piece : context.getPieces(input)) {
        hash =
            31 * (31 * (31 * hash + piece.task()) + piece.partition())
                + piece.toBuffer().hashCode();
      }
    }
    byte[] summary = ByteBuffer.allocate(Long.BYTES).putLong(hash).array();
    if (isLast()) {
      context.storeBlock(ROLE, task, MemorySegment.ofArray(summary));
      return summary;
    }
    SplittableRandom random = new SplittableRandom(hash);
    for (int piece = 0; piece < 2 * taskCount; piece++) {
      byte[] bytes = new byte[1 + random.nextInt(40)];
      random.nextBytes(bytes);
      context.writePiece(
          piece % 8 == 0 ? 1 : 0, random.nextInt(taskCount), bytes, 1, bytes.length - 1);
    }
    byte[] state = new byte[random.nextInt(50) == 0 ? 200_000 : 4000];
    random.nextBytes(state);
    context.writePiece(1, 0, state, 0, state.length);
    return summary;
  }

  @Override
  public byte[] reduceSummaries(List<byte[]> summaries) {
    return ByteBuffer.allocate(Integer.BYTES)
        .putInt(Arrays.deepHashCode(summaries.toArray()))
        .array();
  }

  @Override
  public Step planNextStep(byte[] result) {
    return isLast()
        ? new Step.Completion(result, Map.of())
        : new HashPhase(index + 1, phaseCount, taskCount, ByteBuffer.wrap(result).getInt());
  }

  private boolean isLast() {
    return index == phaseCount - 1;
  }
}
