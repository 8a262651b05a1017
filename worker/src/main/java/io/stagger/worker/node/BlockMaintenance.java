package io.stagger.worker.node;

import io.stagger.storage.BlockStore;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.BlockList;
import io.stagger.transport.proto.CopyRequest;
import io.stagger.transport.proto.CopyResult;
import io.stagger.transport.proto.WorkerMessage;
import io.stagger.transport.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker's side of repair and garbage collection. */
final class BlockMaintenance {
  private static final Logger LOG = LoggerFactory.getLogger(BlockMaintenance.class);
  private static final long MIN_INVENTORY_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

  /** Covers a lost reply, and a write that finished after its attempt ended. */
  private static final long MAX_INVENTORY_INTERVAL_NANOS = Duration.ofSeconds(30).toNanos();

  private final EventLoop loop;
  private final BlockStore store;
  private final LeaderConnection leader;

  /** Kept until repaired or garbage, because a commit may still name this worker as a holder. */
  private final Set<BlockId> lostBlocks = new LinkedHashSet<>();

  private final Map<BlockId, List<Consumer<Boolean>>> waitersByCopy = new HashMap<>();
  private long reportedStateVersion = -1;
  private long lastInventoryNanos;

  BlockMaintenance(EventLoop loop, BlockStore store, LeaderConnection leader) {
    this.loop = loop;
    this.store = store;
    this.leader = leader;
    lastInventoryNanos = loop.nanoTime();
  }

  void recordLostBlock(BlockId block) {
    lostBlocks.add(block);
  }

  List<BlockId> listLostBlocks() {
    if (lostBlocks.removeIf(store::hasBlock)) {
      // The leader learns from the next inventory that a copy is readable again.
      reportedStateVersion = -1;
    }
    return List.copyOf(lostBlocks);
  }

  void reportInventoryIfDue(long stateVersion) {
    long intervalNanos =
        stateVersion == reportedStateVersion
            ? MAX_INVENTORY_INTERVAL_NANOS
            : MIN_INVENTORY_INTERVAL_NANOS;
    if (loop.nanoTime() - lastInventoryNanos >= intervalNanos) {
      lastInventoryNanos = loop.nanoTime();
      reportedStateVersion = stateVersion;
      BlockList.Builder inventory =
          BlockList.newBuilder().addAllBlocks(store.listBlocks()).addAllBlocks(lostBlocks);
      leader.send(WorkerMessage.newBuilder().setInventory(inventory).build());
    }
  }

  /** Returns whether {@code garbage} names a block. */
  boolean deleteGarbage(BlockList garbage) {
    for (BlockId block : garbage.getBlocksList()) {
      lostBlocks.remove(block);
      store.deleteBlock(block);
    }
    return garbage.getBlocksCount() > 0;
  }

  /** {@code onEnd} gets whether the copy is synced. A request joins a running copy of its block. */
  void copyBlock(CopyRequest request, Consumer<Boolean> onEnd) {
    BlockId block = request.getBlock().getId();
    List<Consumer<Boolean>> waiters = waitersByCopy.computeIfAbsent(block, _ -> new ArrayList<>());
    waiters.add(onEnd);
    if (waiters.size() == 1) {
      store.copyBlock(
          request.getBlock(),
          request.getHoldersList(),
          () -> reportCopy(block, true),
          cause -> {
            LOG.warn("repair copy failed: {}", cause.getMessage());
            reportCopy(block, false);
          });
    }
  }

  private void reportCopy(BlockId block, boolean synced) {
    CopyResult.Builder result = CopyResult.newBuilder().setBlock(block).setSynced(synced);
    leader.send(WorkerMessage.newBuilder().setCopyResult(result).build());
    Objects.requireNonNull(waitersByCopy.remove(block)).forEach(waiter -> waiter.accept(synced));
  }
}
