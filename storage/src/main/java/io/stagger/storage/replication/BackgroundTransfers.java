package io.stagger.storage.replication;

import io.stagger.transport.proto.BlockId;
import io.stagger.transport.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Pauses background writes while their sender or their receiver computes, so that they use the time
 * in which workers wait for each other.
 *
 * <p>A worker can take over only the work whose blocks it holds. So once rounds are long enough for
 * that to matter, most writes are <em>forced</em> to run beside the tasks. For the same reason, a
 * worker with a large <em>backlog</em> of unsent blocks receives none, and local copies come last.
 * See journal/background-replication.md.
 */
final class BackgroundTransfers {
  /** A receiver's backlog may exceed its sender's by this many writes. */
  private static final int MAX_BACKLOG_EXCESS = 2;

  /** More chunks in the network would delay the messages of iteration. */
  private static final int MAX_RUNNING_COUNT = 4;

  /** This many local copies are written at once, while fewer remote writes run. */
  private static final int MAX_LOCAL_COUNT = 2;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** A task that only one poll sees ends before the chunks in the network would. */
  private static final int MIN_BUSY_POLLS = 2;

  /**
   * A backlog is repeated each second and expires, so no lost message or receiver stops a write.
   */
  private static final long BACKLOG_EXPIRY_NANOS = Duration.ofMillis(1500).toNanos();

  private static final long REPORT_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** Rounds are long once most workers have computed for this long without a break. */
  private static final long LONG_ROUND_NANOS = Duration.ofMillis(800).toNanos();

  /** A straggler can compute this many of its blocks in time, so they need no other holder yet. */
  private static final int DEFERRABLE_WRITE_COUNT = 4;

  /** Bounds the time for which a block has one copy. */
  private static final long MAX_DEFERRAL_NANOS = Duration.ofSeconds(14).toNanos();

  /** Few bytes cost the tasks little, so they are overdue sooner: 22 MB after one second. */
  private static final long DEFERRAL_NANOS_PER_BYTE = 45;

  /** Keeps the receiver of a paused write from its idle timeout. */
  private static final int KEEPALIVE_POLLS = 250;

  private record Backlog(int writeCount, boolean isBusy, long expiryNanos) {}

  private final EventLoop eventLoop;

  /** The writes in the order of their start, with their receivers' backlogs. */
  private final Map<BackgroundWrite, Backlog> outgoing = new LinkedHashMap<>();

  private final Queue<LocalWrite> localWrites = new ArrayDeque<>();
  private final Set<TransferChannel> incoming = new LinkedHashSet<>();
  private BooleanSupplier isComputing = () -> false;
  private boolean isPolling;
  private long pollCount;
  private int busyPolls;
  private long pollNanos;
  private long deferralNanos;
  private long deferredBytes;
  private int reportedWriteCount;
  private boolean hasReportedBusy;
  private long commonBusyNanos;
  private boolean hasLongRounds;
  private long reportNanos;

  BackgroundTransfers(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  void setComputeProbe(BooleanSupplier isComputing) {
    this.isComputing = isComputing;
  }

  /** The write stays paused until its receiver has reported a backlog, or has failed to. */
  void addOutgoing(BackgroundWrite write) {
    outgoing.put(
        write, new Backlog(Integer.MAX_VALUE, true, eventLoop.nanoTime() + BACKLOG_EXPIRY_NANOS));
    selectRunningWrites();
    schedulePoll();
  }

  void removeOutgoing(BackgroundWrite write) {
    outgoing.remove(write);
    selectRunningWrites();
  }

  void addLocalWrite(LocalWrite write) {
    write.setPaused(true, eventLoop.nanoTime());
    localWrites.add(write);
    deferredBytes += write.length;
    schedulePoll();
  }

  void removeLocalWrite(LocalWrite write) {
    localWrites.remove(write);
    selectRunningWrites();
  }

  boolean isSending(BlockId id) {
    return outgoing.keySet().stream().anyMatch(write -> write.block.getId().equals(id));
  }

  void recordBacklog(BackgroundWrite write, int writeCount, boolean isBusy) {
    outgoing.replace(
        write, new Backlog(writeCount, isBusy, eventLoop.nanoTime() + BACKLOG_EXPIRY_NANOS));
    selectRunningWrites();
  }

  void addIncoming(TransferChannel channel) {
    if (!isPolling) {
      busyPolls = isComputing.getAsBoolean() ? MIN_BUSY_POLLS : 0;
      reportBacklog();
    }
    incoming.add(channel);
    channel.sendBacklog(reportedWriteCount, hasReportedBusy);
    schedulePoll();
  }

  void removeIncoming(TransferChannel channel) {
    incoming.remove(channel);
  }

  private void schedulePoll() {
    if (!isPolling) {
      isPolling = true;
      pollNanos = eventLoop.nanoTime();
      eventLoop.schedule(POLL_INTERVAL, this::pollCompute);
    }
  }

  private void pollCompute() {
    isPolling = false;
    pollCount++;
    // On a saturated core, polls come up to three times too late.
    long elapsedNanos = eventLoop.nanoTime() - pollNanos;
    boolean hasWrites = !outgoing.isEmpty() || !localWrites.isEmpty();
    boolean hasTransfers = hasWrites || !incoming.isEmpty();
    busyPolls = hasTransfers && isComputing.getAsBoolean() ? busyPolls + 1 : 0;
    deferralNanos = hasWrites ? deferralNanos + elapsedNanos : 0;
    deferredBytes = hasWrites ? deferredBytes : 0;
    long busyReceiverCount = outgoing.values().stream().filter(Backlog::isBusy).count();
    commonBusyNanos = 2 * busyReceiverCount > outgoing.size() ? commonBusyNanos + elapsedNanos : 0;
    hasLongRounds = hasWrites && (hasLongRounds || commonBusyNanos >= LONG_ROUND_NANOS);
    reportBacklog();
    if (selectRunningWrites() == 0 && maySend() && outgoing.size() <= 2 * DEFERRABLE_WRITE_COUNT) {
      outgoing.keySet().forEach(write -> write.recordBlockedTime(POLL_INTERVAL));
    }
    if (pollCount % KEEPALIVE_POLLS == 0) {
      outgoing.keySet().stream().filter(Transfer::isPaused).forEach(Transfer::retransmit);
    }
    if (hasTransfers) {
      schedulePoll();
    }
  }

  private void reportBacklog() {
    if (outgoing.size() != reportedWriteCount
        || isBusy() != hasReportedBusy
        || pollNanos - reportNanos >= REPORT_INTERVAL_NANOS) {
      reportedWriteCount = outgoing.size();
      hasReportedBusy = isBusy();
      reportNanos = pollNanos;
      incoming.forEach(channel -> channel.sendBacklog(reportedWriteCount, hasReportedBusy));
    }
  }

  /** Pauses or resumes each write, and returns the number of those that make progress. */
  private int selectRunningWrites() {
    Set<BlockId> runningBlocks = new HashSet<>();
    long nowNanos = eventLoop.nanoTime();
    outgoing.forEach((write, backlog) -> {
      boolean runs =
          maySend()
              && isReceiverReady(backlog)
              && runningBlocks.size() < MAX_RUNNING_COUNT
              && !runningBlocks.contains(write.block.getId());
      write.setPaused(!runs, nowNanos);
      // A write that waits for a slow or silent receiver uses no time of this worker.
      if (runs && !write.isStalled()) {
        runningBlocks.add(write.block.getId());
      }
    });
    if (runningBlocks.size() < MAX_LOCAL_COUNT && (!isBusy() || isOverdue())) {
      localWrites.stream()
          .limit(MAX_LOCAL_COUNT)
          .forEach(write -> write.setPaused(false, nowNanos));
    }
    return runningBlocks.size();
  }

  private boolean isReceiverReady(Backlog backlog) {
    return backlog.expiryNanos() - pollNanos <= 0
        || ((isForced() || !backlog.isBusy())
            && backlog.writeCount() <= outgoing.size() + MAX_BACKLOG_EXCESS);
  }

  private boolean maySend() {
    return !isBusy() || isForced();
  }

  private boolean isOverdue() {
    return deferralNanos >= Math.min(MAX_DEFERRAL_NANOS, deferredBytes * DEFERRAL_NANOS_PER_BYTE);
  }

  private boolean isForced() {
    return isOverdue() || (hasLongRounds && outgoing.size() > DEFERRABLE_WRITE_COUNT);
  }

  private boolean isBusy() {
    return busyPolls >= MIN_BUSY_POLLS;
  }
}
