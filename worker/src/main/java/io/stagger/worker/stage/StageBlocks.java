package io.stagger.worker.stage;

import io.stagger.storage.BlockContent;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.runtime.Cancellable;
import java.lang.foreign.MemorySegment;
import java.util.function.Consumer;

/** A stage's access to replicated blocks. Operations retry until they succeed or the stage ends. */
public interface StageBlocks {
  /** Returns a new id for a block that a commit with at least this {@code sequence} will name. */
  BlockId createBlockId(long sequence);

  /**
   * Returns the live worker in another failure domain that should hold the second copy of the
   * {@code ordinal}-th partition or block of {@code owner}. Consecutive ordinals give different
   * workers, and all workers get an equal share. Returns {@code owner} if there is none.
   */
  int chooseReplicaWorker(int owner, int ordinal);

  /**
   * Stores {@code content} in two failure domains: on {@code preferredWorkers} in order, then on
   * other workers if those are late or fail. The caller must not modify {@code content} afterward.
   */
  Cancellable write(
      BlockId id, MemorySegment content, int[] preferredWorkers, Consumer<BlockRef> onDurable);

  /** As {@link #write}, for {@code content} that may be mapped. */
  Cancellable writeContent(
      BlockId id, BlockContent content, int[] preferredWorkers, Consumer<BlockRef> onDurable);

  /** As {@link #writeContent}, but in the time in which the workers have nothing to compute. */
  Cancellable writeInBackground(
      BlockRef block, BlockContent content, int[] preferredWorkers, Consumer<BlockRef> onDurable);

  /** Returns whether this worker has yet to send a block of {@link #writeInBackground}. */
  boolean isAwaitingReplica(BlockId id);

  /**
   * Reads a verified private copy of a block from the local disk, or else from a current holder.
   */
  Cancellable read(BlockRef block, Consumer<MemorySegment> onContent);

  /**
   * As {@link #read}, but maps a local block. A failed verification of the content restarts the
   * job's stages, and no task's result is delivered after it.
   */
  Cancellable mapBlock(BlockRef block, Consumer<BlockContent> onContent);

  /** As the other {@code mapBlock}, but the attempt continues if the block has no live holder. */
  Cancellable mapBlock(BlockRef block, Consumer<BlockContent> onContent, Runnable onNoHolder);

  /**
   * Has the effect of a failed verification of {@link #mapBlock}, for a file that the stage has
   * mapped itself. Unlike the other methods, it runs on any thread.
   */
  void reportDamagedMapping();

  /**
   * Copies {@code block} to the local disk, unless it is there. Blocks are copied a few at a time,
   * in the order of the calls. A block of a layout is awaited until its import has stored it. If
   * the disk is full, {@code onLocal} runs without a copy, and {@link #mapBlock} reads from a
   * holder.
   */
  Cancellable fetchBlock(BlockRef block, Runnable onLocal);

  /** Returns whether this worker holds a synced copy now. */
  boolean isLocal(BlockId id);

  /** Returns the workers among the holders that {@code block} names, in the same order. */
  int[] listHolderWorkers(BlockRef block);
}
