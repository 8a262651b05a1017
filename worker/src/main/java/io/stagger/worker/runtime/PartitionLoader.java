package io.stagger.worker.runtime;

import io.stagger.storage.BlockContent;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.BlockRef;
import io.stagger.worker.stage.StageBlocks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Provides one decoded block for each partition: from the job cache, where an earlier stage may
 * have left it, or else from the local disk or a holder.
 */
public final class PartitionLoader<T> {
  private final StageBlocks blocks;
  private final Map<BlockId, Object> jobCache;
  private final TaskExecutor executor;
  private final IntFunction<BlockRef> blockOfPartition;
  private final Class<T> type;
  private final Function<BlockContent, T> decoder;
  private final Map<Integer, List<Consumer<T>>> waitersByPartition = new HashMap<>();

  public PartitionLoader(
      StageBlocks blocks,
      Map<BlockId, Object> jobCache,
      TaskExecutor executor,
      IntFunction<BlockRef> blockOfPartition,
      Class<T> type,
      Function<BlockContent, T> decoder) {
    this.blocks = blocks;
    this.jobCache = jobCache;
    this.executor = executor;
    this.blockOfPartition = blockOfPartition;
    this.type = type;
    this.decoder = decoder;
  }

  /** Returns whether {@code partition} can be loaded without the network. */
  public boolean isLocal(int partition) {
    return findLoaded(partition) != null || blocks.isLocal(getBlockId(partition));
  }

  public @Nullable T findLoaded(int partition) {
    Object cached = jobCache.get(getBlockId(partition));
    return type.isInstance(cached) ? type.cast(cached) : null;
  }

  /** Returns whether no other worker holds {@code partition} yet. */
  public boolean isAwaitingReplica(int partition) {
    return blocks.isAwaitingReplica(getBlockId(partition));
  }

  public boolean isLoading(int partition) {
    return waitersByPartition.containsKey(partition);
  }

  /** Calls {@code onLoaded} at once if {@code partition} is loaded. It stays so until released. */
  public void loadPartition(int partition, Consumer<T> onLoaded) {
    T loaded = findLoaded(partition);
    if (loaded != null) {
      onLoaded.accept(loaded);
      return;
    }
    List<Consumer<T>> waiters =
        waitersByPartition.computeIfAbsent(partition, _ -> new ArrayList<>());
    waiters.add(onLoaded);
    if (waiters.size() == 1) {
      blocks.mapBlock(
          blockOfPartition.apply(partition),
          content ->
              executor.submitTask(
                  TaskExecutor.Priority.NORMAL,
                  "load",
                  () -> decoder.apply(content),
                  decoded -> {
                    jobCache.put(getBlockId(partition), decoded);
                    waitersByPartition.remove(partition);
                    waiters.forEach(waiter -> waiter.accept(decoded));
                  }));
    }
  }

  public void releasePartition(int partition) {
    jobCache.remove(getBlockId(partition));
  }

  private BlockId getBlockId(int partition) {
    return blockOfPartition.apply(partition).getId();
  }
}
