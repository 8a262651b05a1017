package io.stagger.worker.pipeline.runtime;

import com.google.protobuf.UnsafeByteOperations;
import io.stagger.formats.edge.EdgeBatch;
import io.stagger.worker.pipeline.InputRange;
import io.stagger.worker.pipeline.Piece;
import io.stagger.worker.pipeline.TaskContext;
import io.stagger.worker.pipeline.proto.TaskReport;
import io.stagger.worker.pipeline.spill.OutputStore;
import io.stagger.worker.pipeline.spill.OutputWriter;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.Function;

/** One run of a task on a compute thread. */
final class TaskRun implements TaskContext {
  record Block(String role, int partition, MemorySegment content) {}

  /** How a run has ended. An error of the task itself is thrown instead, and fails the job. */
  sealed interface Outcome {}

  record Finished(TaskReport report, List<Block> blocks) implements Outcome {}

  record Cancelled() implements Outcome {}

  record InputLost(TaskKey producer) implements Outcome {}

  record SpillFailed(String reason) implements Outcome {}

  private static final class SpillException extends RuntimeException {
    private static final long serialVersionUID = 1;

    SpillException(IOException cause) {
      super(String.valueOf(cause.getMessage()), cause);
    }
  }

  private final TaskKey key;
  private final List<InputRange> ranges;
  private final InputBatch batch;
  private final OutputStore store;
  private final TaskMemory memory;
  private final boolean isOversized;
  private final boolean isAuxiliary;
  private final OutputWriter writer;
  private final List<List<Piece>> inputs = new ArrayList<>();
  private final List<Block> blocks = new ArrayList<>();
  private volatile boolean isCancelled;

  /**
   * A task that {@code isOversized} runs alone, and also gets the memory of the stored pieces. One
   * that {@code isAuxiliary} only saves time, so it fails if it might fill the disk.
   */
  TaskRun(
      TaskKey key,
      List<InputRange> ranges,
      InputBatch batch,
      OutputStore store,
      TaskMemory memory,
      boolean isOversized,
      boolean isAuxiliary) {
    this.isAuxiliary = isAuxiliary;
    this.isOversized = isOversized;
    this.key = key;
    this.ranges = ranges;
    this.batch = batch;
    this.store = store;
    this.memory = memory;
    writer = store.createWriter(key.phase(), key.task());
  }

  /** May be called from any thread. */
  void cancel() {
    isCancelled = true;
  }

  boolean isCancelled() {
    return isCancelled;
  }

  Outcome runBody(Function<TaskContext, byte[]> body) {
    try (writer) {
      memory.startRun();
      checkCancelled();
      if (isAuxiliary && !store.hasSpareSpace()) {
        return new SpillFailed("no space for the output of a repeated producer");
      }
      if (isOversized) {
        memory.reserveAll();
      }
      ranges.forEach(range -> inputs.add(batch.collectPieces(range, store)));
      byte[] summary = body.apply(this);
      checkCancelled();
      return new Finished(
          TaskReport.newBuilder()
              .setPhase(key.phase())
              .setTask(key.task())
              .setSummary(UnsafeByteOperations.unsafeWrap(summary))
              .addAllOutputs(writer.commitOutputs())
              .build(),
          blocks);
    } catch (CancellationException e) {
      if (!isCancelled) {
        throw e;
      }
      return new Cancelled();
    } catch (InputBatch.LostInputException e) {
      return new InputLost(e.producer);
    } catch (IOException | SpillException e) {
      return new SpillFailed(String.valueOf(e.getMessage()));
    } finally {
      inputs.clear();
      memory.endRun();
    }
  }

  @Override
  public void checkCancelled() {
    if (isCancelled) {
      throw new CancellationException();
    }
  }

  @Override
  public void reserveMemory(long byteCount) {
    memory.reserveBytes(byteCount);
    checkCancelled();
  }

  @Override
  public List<Piece> getPieces(int inputIndex) {
    checkCancelled();
    return inputs.get(inputIndex);
  }

  @Override
  public void writePiece(int output, int partition, byte[] bytes, int offset, int length) {
    checkCancelled();
    try {
      writer.writePiece(output, partition, bytes, offset, length);
    } catch (IOException e) {
      throw new SpillException(e);
    }
  }

  @Override
  public void storeBlock(String role, int partition, MemorySegment content) {
    checkCancelled();
    blocks.add(new Block(role, partition, content));
  }

  @Override
  public boolean readRows(EdgeBatch rows) {
    throw new IllegalStateException(key + " has no split");
  }

  @Override
  public MemorySegment getSourceBlock() {
    throw new IllegalStateException(key + " has no source block");
  }
}
