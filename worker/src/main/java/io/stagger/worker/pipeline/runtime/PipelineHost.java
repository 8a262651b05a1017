package io.stagger.worker.pipeline.runtime;

import com.google.protobuf.ByteString;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.ManifestEntry;
import io.stagger.worker.pipeline.Phase;
import io.stagger.worker.pipeline.Step;
import io.stagger.worker.pipeline.TaskContext;
import io.stagger.worker.pipeline.proto.PartitionSlots;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/** What a pipeline needs from its stage. Every method runs on the event loop. */
public interface PipelineHost {
  /**
   * An input of a task from outside the pipeline.
   *
   * @param preferredSlot may be vacant
   * @param readers the slots whose workers can read it, which the caller must not modify
   */
  record Source(int preferredSlot, BitSet readers, long byteCount) {}

  Optional<Source> findSource(Phase phase, int task);

  /**
   * Makes the source of a task readable. {@code onPrepared} gets a function that runs the task on a
   * context without that source, and returns its summary.
   */
  void prepareTask(Phase phase, int task, Consumer<Function<TaskContext, byte[]>> onPrepared);

  /** Returns the argument with which a worker that lacks it calls {@link #applySetup}. */
  ByteString getSetup();

  /** Derives the first phase, and passes it to {@link PipelineNode#startPipeline}. */
  void applySetup(ByteString setup);

  /**
   * Chooses the holders of the blocks of partitions with these {@code weights}.
   *
   * @param inputSlots for each partition, the slot with most input of the task at its index, or -1
   */
  PartitionSlots planPartitions(Phase phase, long[] weights, int[] inputSlots);

  /** Tells the scheduler's worker of each step that it starts. */
  void onStepScheduled(Step step);

  /** A task of this worker has stored {@code content}, whose first holder is {@code homeSlot}. */
  default void onBlockWritten(BlockId id, MemorySegment content, int homeSlot) {}

  /** Makes the final commit. {@code onRejected} runs if a block has too few holders. */
  void commitBlocks(Step.Completion completion, List<ManifestEntry> blocks, Runnable onRejected);
}
