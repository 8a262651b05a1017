package io.stagger.worker.pointimport;

import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.runtime.Cancellable;
import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.stage.StageBlocks;
import io.stagger.worker.stage.StageContext;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * Writes the partitions that one member owns to two failure domains.
 *
 * <p>Replication costs more CPU time than reading a binary file or an initialization round, and all
 * members wait for the slowest in both. So writes start with the first iteration round, or after a
 * timeout. See journal/early-replicas.md.
 */
final class ReplicationQueue {
  private record Write(BlockRef intended, MemorySegment block, Consumer<BlockRef> onDurable) {}

  private final StageBlocks blocks;
  private final EventLoop eventLoop;
  private final int maxRunningCount;
  private final Deque<Write> pendingWrites = new ArrayDeque<>();
  private int runningCount;
  private boolean isStarted;
  private Cancellable startTimer = () -> {};

  ReplicationQueue(StageContext context) {
    blocks = context.getBlocks();
    maxRunningCount = 2 + context.getThreadCount();
    eventLoop = context.getEventLoop();
    var _ = context.getIterationStart().thenRun(() -> eventLoop.execute(this::startWriting));
  }

  /** Queues {@code block} for the holders that {@code intended} names. */
  void addBlock(BlockRef intended, MemorySegment block, Consumer<BlockRef> onDurable) {
    pendingWrites.add(new Write(intended, block, onDurable));
    startPendingWrites();
  }

  /** Starts the writes after {@code timeout} at the latest. Replaces an earlier timeout. */
  void scheduleStart(Duration timeout) {
    startTimer.cancel();
    startTimer = eventLoop.schedule(timeout, this::startWriting);
  }

  private void startWriting() {
    isStarted = true;
    startPendingWrites();
  }

  private void startPendingWrites() {
    while (isStarted && !pendingWrites.isEmpty() && runningCount < maxRunningCount) {
      Write write = pendingWrites.removeFirst();
      runningCount++;
      blocks.write(
          write.intended().getId(),
          write.block(),
          blocks.listHolderMembers(write.intended()),
          durable -> {
            runningCount--;
            write.onDurable().accept(durable);
            startPendingWrites();
          });
    }
  }
}
