package io.stagger.coordinator.core.scheduling;

import io.stagger.coordinator.core.membership.WorkerSessions;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.BlockTable;
import io.stagger.transport.Peer;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.CopyRequest;
import io.stagger.transport.proto.LeaderMessage;
import io.stagger.transport.proto.WorkerInfo;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/** Copies the blocks of a planned grid to its slots, while the previous grid runs. */
final class GridCopier {
  /** Enough to keep a worker busy until the log has recorded its finished copies. */
  private static final int MAX_COPIES_PER_TARGET = 6;

  /** A request is idempotent, and its result may be lost. */
  private static final long RESEND_DELAY_NANOS = Duration.ofSeconds(3).toNanos();

  /** A target that finishes no copy for this long fetches its blocks once the grid has started. */
  private static final long TARGET_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();

  private static final class Target {
    private final Queue<BlockId> queuedBlocks = new ArrayDeque<>();
    private final Map<BlockId, Long> requestNanosByBlock = new LinkedHashMap<>();
    private long progressNanos;

    Target(long nowNanos) {
      progressNanos = nowNanos;
    }
  }

  private final Term term;
  private final WorkerSessions sessions;
  private final BlockTable blocks;
  private final Map<WorkerInfo, Target> targets = new HashMap<>();
  private final List<WorkerInfo> workers;

  GridCopier(Term term, WorkerSessions sessions, GridPlan plan) {
    this.term = term;
    this.sessions = sessions;
    blocks = term.getState().getBlocks();
    workers = plan.workers();
    long nowNanos = term.getLoop().nanoTime();
    for (List<Integer> slots :
        List.of(plan.grid().getHomeSlotsList(), plan.grid().getStandbySlotsList())) {
      for (int unit = 0; unit < slots.size(); unit++) {
        targets
            .computeIfAbsent(workers.get(slots.get(unit)), _ -> new Target(nowNanos))
            .queuedBlocks
            .add(plan.unitBlocks().get(unit).getId());
      }
    }
  }

  /** Requests the next copies, and returns whether none is left. */
  boolean advanceCopies() {
    for (WorkerInfo worker : workers) {
      Target target = targets.get(worker);
      if (target != null && !advanceTarget(worker, target)) {
        targets.remove(worker);
      }
    }
    return targets.isEmpty();
  }

  /** Returns whether {@code worker} has copies left. */
  private boolean advanceTarget(WorkerInfo worker, Target target) {
    long nowNanos = term.getLoop().nanoTime();
    if (target.requestNanosByBlock.keySet().removeIf(block -> !needsCopy(worker, block))) {
      target.progressNanos = nowNanos;
    }
    while (target.requestNanosByBlock.size() < MAX_COPIES_PER_TARGET
        && !target.queuedBlocks.isEmpty()) {
      BlockId block = target.queuedBlocks.remove();
      if (needsCopy(worker, block)) {
        target.requestNanosByBlock.put(block, nowNanos - RESEND_DELAY_NANOS);
      }
    }
    for (Map.Entry<BlockId, Long> request : target.requestNanosByBlock.entrySet()) {
      if (nowNanos - request.getValue() >= RESEND_DELAY_NANOS) {
        request.setValue(nowNanos);
        CopyRequest.Builder copy =
            CopyRequest.newBuilder()
                .setBlock(blocks.describeBlock(request.getKey()))
                .addAllHolders(blocks.listLiveHolders(request.getKey()));
        term.sendMessage(Peer.of(worker), LeaderMessage.newBuilder().setCopy(copy));
      }
    }
    return !target.requestNanosByBlock.isEmpty()
        && nowNanos - target.progressNanos < TARGET_TIMEOUT_NANOS;
  }

  private boolean needsCopy(WorkerInfo worker, BlockId block) {
    return blocks.isReferenced(block)
        && !blocks.listLiveHolders(block).contains(worker)
        && sessions.getLastHeartbeat(worker.getIncarnation()).getFreeDiskBytes()
            > blocks.getLength(block);
  }
}
