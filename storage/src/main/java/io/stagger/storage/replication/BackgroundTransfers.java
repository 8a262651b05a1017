package io.stagger.storage.replication;

import io.stagger.transport.proto.BlockId;
import io.stagger.transport.runtime.EventLoop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Runs each background write only while its sender and its receiver have nothing to compute.
 *
 * <p>Other workers can take over only the work whose blocks they hold, so a worker that is behind in
 * sending receives nothing, and local copies come last. Each receiver reports its <em>backlog</em>
 * for that: the number of its own unfinished writes. See journal/background-replication.md.
 */
final class BackgroundTransfers {
  /** A receiver's backlog may exceed its sender's by this many writes. */
  private static final int MAX_BACKLOG_EXCESS = 2;

  /** More chunks in the network would delay the messages of iteration. */
  private static final int MAX_RUNNING_COUNT = 4;

  private static final int POLLS_PER_SECOND = 50;
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1).dividedBy(POLLS_PER_SECOND);

  /** A task that only one poll sees ends before the chunks in the network would. */
  private static final int MIN_BUSY_POLLS = 2;

  /** A backlog is repeated each second and expires, so no lost message or receiver stops a write. */
  private static final int BACKLOG_EXPIRY_POLLS = POLLS_PER_SECOND * 3 / 2;

  /** Rounds are long once most workers have computed for this long without a break. */
  private static final int LONG_ROUND_POLLS = POLLS_PER_SECOND * 4 / 5;

  /** A straggler can compute this many of its blocks in time, so they need no other holder yet. */
  private static final int DEFERRABLE_WRITE_COUNT = 4;

  /** Bounds the time for which a block has one copy. */
  private static final int MAX_DEFERRAL_POLLS = 12 * POLLS_PER_SECOND;

  private record Backlog(int writeCount, boolean isBusy, long expiryPoll) {}

  private final EventLoop eventLoop;

  /** The writes in the order of their start, with their receivers' backlogs. */
  private final Map<BackgroundWrite, Backlog> outgoing = new LinkedHashMap<>();

  private final Queue<LocalWrite> localWrites = new ArrayDeque<>();
  private final Set<TransferChannel> incoming = new LinkedHashSet<>();
  private BooleanSupplier isComputing = () -> false;
  private boolean isPolling;
  private long pollCount;
  private int busyPolls;
  private long deferralPolls;
  private int reportedWriteCount;
  private boolean hasReportedBusy;
  private int commonBusyPolls;
  private boolean hasLongRounds;
  private long reportPoll;
  private final int[] stats = new int[20]; // TRIAL

  BackgroundTransfers(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  void setComputeProbe(BooleanSupplier isComputing) {
    this.isComputing = isComputing;
  }

  /** The write stays paused until its receiver has reported a backlog, or has failed to. */
  void addOutgoing(BackgroundWrite write) {
    outgoing.put(write, new Backlog(Integer.MAX_VALUE, true, pollCount + BACKLOG_EXPIRY_POLLS));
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
    schedulePoll();
  }

  boolean isSending(BlockId id) {
    return outgoing.keySet().stream().anyMatch(write -> write.block.getId().equals(id));
  }

  void recordBacklog(BackgroundWrite write, int writeCount, boolean isBusy) {
    outgoing.replace(write, new Backlog(writeCount, isBusy, pollCount + BACKLOG_EXPIRY_POLLS));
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
      eventLoop.schedule(POLL_INTERVAL, this::pollCompute);
    }
  }

  private void pollCompute() {
    isPolling = false;
    pollCount++;
    boolean hasWrites = !outgoing.isEmpty() || !localWrites.isEmpty();
    boolean hasTransfers = hasWrites || !incoming.isEmpty();
    busyPolls = hasTransfers && isComputing.getAsBoolean() ? busyPolls + 1 : 0;
    if (!hasWrites && deferralPolls > 0) { System.err.println("BGSTAT " + System.currentTimeMillis() + " " + deferralPolls + " " + java.util.Arrays.toString(java.util.Arrays.copyOf(stats, 7))); java.util.Arrays.fill(stats, 0); } // TRIAL
    deferralPolls = hasWrites ? deferralPolls + 1 : 0;
    long busyReceiverCount = outgoing.values().stream().filter(Backlog::isBusy).count();
    commonBusyPolls = 2 * busyReceiverCount > outgoing.size() ? commonBusyPolls + 1 : 0;
    hasLongRounds = hasWrites && (hasLongRounds || commonBusyPolls >= LONG_ROUND_POLLS);
    reportBacklog();
    int runningCount = selectRunningWrites();
    if (!isBusy() && !outgoing.isEmpty()) { stats[runningCount]++; } // TRIAL
    if (pollCount % 10 == 0 && hasTransfers) { System.err.println("BGP " + System.currentTimeMillis() + " " + outgoing.size() + " " + incoming.size() + " " + localWrites.size() + " " + runningCount); } // TRIAL
    if (runningCount == 0 && (!isBusy() || isForced()) && outgoing.size() <= 2 * DEFERRABLE_WRITE_COUNT) {
      outgoing.keySet().forEach(write -> write.recordBlockedTime(POLL_INTERVAL));
    }
    boolean hasSpareTime = runningCount < MAX_RUNNING_COUNT / 2 && (!isBusy() || isOverdue());
    if (hasSpareTime && !localWrites.isEmpty()) {
      localWrites.stream().limit(MAX_RUNNING_COUNT / 2).forEach(write -> write.setPaused(false, eventLoop.nanoTime()));
    }
    localWrites.removeIf(LocalWrite::isClosed);
    if (hasTransfers) {
      schedulePoll();
    }
  }

  private void reportBacklog() {
    if (outgoing.size() != reportedWriteCount || isBusy() != hasReportedBusy || pollCount >= reportPoll + POLLS_PER_SECOND) {
      reportedWriteCount = outgoing.size();
      hasReportedBusy = isBusy();
      reportPoll = pollCount;
      incoming.forEach(channel -> channel.sendBacklog(reportedWriteCount, hasReportedBusy));
    }
  }

  /** Pauses or resumes each write, and returns the number of those that make progress. */
  private int selectRunningWrites() {
    Set<BlockId> runningBlocks = new HashSet<>();
    long nowNanos = eventLoop.nanoTime();
    outgoing.forEach((write, backlog) -> {
      boolean isReceiverReady =
          backlog.expiryPoll() <= pollCount
              || ((isForced() || !backlog.isBusy()) && backlog.writeCount() <= outgoing.size() + Integer.getInteger("bg.excess", MAX_BACKLOG_EXCESS));
      boolean runs = isReceiverReady && (isForced() || !isBusy()) && runningBlocks.size() < Integer.getInteger("bg.running", MAX_RUNNING_COUNT) && !runningBlocks.contains(write.block.getId());
      write.setPaused(!runs, nowNanos);
      // A write that waits for a slow or silent receiver uses no time of this worker.
      if (runs && !write.isStalled()) {
        runningBlocks.add(write.block.getId());
      }
    });
    return runningBlocks.size();
  }

  private boolean isOverdue() {
    return deferralPolls > Integer.getInteger("bg.max", MAX_DEFERRAL_POLLS);
  }

  private boolean isForced() {
    return isOverdue() || (hasLongRounds && outgoing.size() > Integer.getInteger("bg.keep", DEFERRABLE_WRITE_COUNT));
  }

  private boolean isBusy() {
    return busyPolls >= MIN_BUSY_POLLS;
  }

}
