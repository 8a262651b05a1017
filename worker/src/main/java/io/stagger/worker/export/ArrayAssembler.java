package io.stagger.worker.export;

import io.stagger.api.result.ResultCodec;
import io.stagger.formats.output.ResultWriter;
import io.stagger.formats.output.TopRows;
import io.stagger.worker.runtime.TaskExecutor;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the blocks that have array slices, a few at a time, and writes each array as one file. Ends
 * with the file of the {@link TopRows}.
 */
final class ArrayAssembler {
  private static final int MAX_RUNNING_READ_COUNT = 8;

  private final TaskExecutor executor;
  private final ResultWriter writer;
  private final TopRows top;
  private final BiConsumer<ExportTask, Consumer<MemorySegment>> blockReader;
  private final Deque<ExportTask> queuedTasks = new ArrayDeque<>();
  private int runningReadCount;
  private @Nullable Runnable onDurable;

  ArrayAssembler(
      TaskExecutor executor,
      ResultWriter writer,
      BiConsumer<ExportTask, Consumer<MemorySegment>> blockReader,
      TopRows top) {
    this.top = top;
    this.executor = executor;
    this.writer = writer;
    this.blockReader = blockReader;
  }

  void writeArrays(List<ExportTask> tasks) {
    queuedTasks.addAll(tasks);
    startReads();
  }

  /** Runs {@code onDurable} once the slices of these and all earlier tasks are durable. */
  void writeLastArrays(List<ExportTask> tasks, Runnable onDurable) {
    this.onDurable = onDurable;
    writeArrays(tasks);
  }

  private void startReads() {
    while (!queuedTasks.isEmpty() && runningReadCount < MAX_RUNNING_READ_COUNT) {
      runningReadCount++;
      blockReader.accept(queuedTasks.removeFirst(), this::writeSlices);
    }
    Runnable callback = onDurable;
    if (runningReadCount == 0 && callback != null) {
      executor.runBlocking(
          () -> {
            writer.finish();
            writer.writeTopRows(top);
            return callback;
          },
          Runnable::run);
    }
  }

  private void writeSlices(MemorySegment block) {
    executor.runBlocking(
        () -> {
          writer.writeArraySlices(ResultCodec.decode(block));
          return block;
        },
        _ -> {
          runningReadCount--;
          startReads();
        });
  }
}
