package io.stagger.worker.pipeline.runtime;

import io.stagger.worker.pipeline.InputRange;
import io.stagger.worker.pipeline.Phase;
import io.stagger.worker.pipeline.Piece;
import io.stagger.worker.pipeline.Step;
import io.stagger.worker.pipeline.TaskContext;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * The data flow of an import of sorted shards: parse, collect, index, resolve and build. Each split
 * has the pages of two tasks of the later phases. Every output depends on all inputs.
 */
record ShardPhase(int index, int splitCount) implements Phase {
  static final int BUILD_INDEX = 4;
  static final int PAGE_BYTES = 40_000;
  private static final int PRIVATE_OUTPUT = 0;
  private static final int EXCHANGE_OUTPUT = 1;

  @Override
  public String getName() {
    return "phase " + index;
  }

  @Override
  public int getTaskCount() {
    return index == 0 ? splitCount : 2 * splitCount;
  }

  @Override
  public List<InputRange> listInputs(int task) {
    String previous = "phase " + (index - 1);
    InputRange pages =
        new InputRange("phase 0", PRIVATE_OUTPUT, task / 2, task / 2 + 1, task % 2, task % 2 + 1);
    InputRange own = InputRange.ofTask(previous, PRIVATE_OUTPUT, task);
    return switch (index) {
      case 0 -> List.of();
      case 1 -> List.of(pages);
      case BUILD_INDEX -> List.of(pages, own);
      default -> List.of(own, InputRange.ofPartition(previous, EXCHANGE_OUTPUT, task));
    };
  }

  @Override
  public long[] listPartitionWeights() {
    return LongStream.generate(() -> 1).limit(index == BUILD_INDEX ? getTaskCount() : 0).toArray();
  }

  @Override
  public byte[] runTask(int task, TaskContext context) {
    long hash = task;
    for (int input = 0; input < listInputs(task).size(); input++) {
      for (Piece piece : context.getPieces(input)) {
        hash = 31 * hash + piece.toBuffer().getLong();
      }
    }
    byte[] bytes = ByteBuffer.allocate(index == 0 ? PAGE_BYTES : 64).putLong(hash).array();
    if (index == BUILD_INDEX) {
      context.storeBlock(HashPhase.ROLE, task, MemorySegment.ofArray(bytes));
    } else {
      context.writePiece(PRIVATE_OUTPUT, 0, bytes, 0, bytes.length);
      context.writePiece(PRIVATE_OUTPUT, 1, bytes, 0, bytes.length);
      for (int piece = 1; index > 0 && piece <= 20; piece++) {
        int partition = (task + 37 * piece) % getTaskCount();
        context.writePiece(EXCHANGE_OUTPUT, partition, bytes, 0, Long.BYTES);
      }
    }
    return Arrays.copyOf(bytes, Long.BYTES);
  }

  @Override
  public byte[] reduceSummaries(List<byte[]> summaries) {
    return ByteBuffer.allocate(Integer.BYTES)
        .putInt(Arrays.deepHashCode(summaries.toArray()))
        .array();
  }

  @Override
  public Step planNextStep(byte[] result) {
    return index == BUILD_INDEX
        ? new Step.Completion(result, Map.of())
        : new ShardPhase(index + 1, splitCount);
  }
}
