package io.stagger.storage;

import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.transport.runtime.Cancellable;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A worker's own blocks, which it also serves to peers. Confined to the event loop. */
public interface BlockStore extends BlockClient {
  /**
   * Verifies the stored blocks, discards the corrupt ones, and starts serving and scrubbing.
   *
   * @param onBlockLost called for a block that a later read or scrub finds corrupt, missing or
   *     unreadable
   * @param onFailure called if the store cannot start, or cannot continue safely
   */
  void start(Runnable onReady, Consumer<BlockId> onBlockLost, Consumer<Throwable> onFailure);

  /** Returns the random id that the disk got when it was first used. */
  long getDiskId();

  /** Returns a recent measurement, without blocking. */
  long getFreeBytes();

  /** Returns the synced blocks, readable or not, in a deterministic order. */
  List<BlockId> listBlocks();

  /** Returns the lost blocks whose files gave an I/O error, and may become readable again. */
  List<BlockId> listUnreadableBlocks();

  /** Returns the stored blocks that differed from a reader's reference since the previous call. */
  List<BlockRef> takeDisputedBlocks();

  /** Returns whether this store holds a synced copy. */
  boolean hasBlock(BlockId id);

  /** Sets the test of whether a background write would take CPU time from this worker's tasks. */
  void setComputeProbe(BooleanSupplier isComputing);

  /**
   * As {@link #write}, but prefers the time in which neither this worker nor the receiver computes.
   * {@code block} has the length and checksum of {@code content}.
   */
  Cancellable writeInBackground(
      BlockRef block,
      MemorySegment content,
      List<WorkerInfo> candidates,
      Consumer<BlockRef> onDurable,
      Consumer<Throwable> onFailure);

  /** Returns whether a background write of {@code id} awaits its remote copy. */
  boolean isWritingInBackground(BlockId id);

  /**
   * As {@link #read}, but maps a local copy, whose pages the kernel may evict.
   *
   * @param onDamage runs on any thread that finds the mapping damaged
   */
  Cancellable mapBlock(
      BlockRef block,
      List<WorkerInfo> holders,
      Runnable onDamage,
      Consumer<BlockContent> onContent,
      Consumer<Throwable> onFailure);

  /**
   * Syncs a copy from one of {@code holders}, unless this store has one that passes verification.
   */
  void copyBlock(
      BlockRef block, List<WorkerInfo> holders, Runnable onSynced, Consumer<Throwable> onFailure);

  /** Reads the local copy from the disk, and runs {@code onIntact} only if it is {@code block}. */
  void verifyCopy(BlockRef block, Runnable onIntact);

  /** Deletes garbage or a surplus copy. Segments already read stay valid. */
  void deleteBlock(BlockId id);
}
