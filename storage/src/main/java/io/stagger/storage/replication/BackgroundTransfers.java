package io.stagger.storage.replication;

import io.stagger.storage.proto.StorageMessage.Kind;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.runtime.EventLoop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Runs each background write only while its sender and its receiver have nothing to compute.
 *
 * <p>A sender that computes while its receivers wait is <em>expedited</em>: it sends all of its
 * blocks without pauses, because only their holders can take over its work, and it receives none
 * until then. See journal/background-replication.md.
 */
final class BackgroundTransfers {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final int POLLS_PER_SECOND = 50;

  /** More chunks in the network would delay the messages of iteration. */
  private static final int MAX_RUNNING_COUNT = Integer.getInteger("bg.running", 3);

  /** A task that only one poll sees is shorter than the chunks that are in the network. */
  private static final int MIN_BUSY_POLLS = 2;

  private static final int MAX_LAG_POLLS = 5000;

  /** Bounds the time for which a block has one copy, however busy the workers are. */
  private static final int MAX_DEFERRAL_POLLS = Integer.getInteger("bg.max", 20) * POLLS_PER_SECOND;

  /** A receiver repeats BUSY, which expires, so a lost IDLE or a dead receiver stops no write. */
  private static final int BUSY_REPEAT_POLLS = POLLS_PER_SECOND;

  private static final int BUSY_EXPIRY_POLLS = BUSY_REPEAT_POLLS * 3 / 2;

  private final EventLoop eventLoop;

  /** In the order of their start. A value is the poll until which the receiver is busy. */
  private final Map<BackgroundWrite, Long> outgoing = new LinkedHashMap<>();

  private final Set<TransferChannel> incoming = new LinkedHashSet<>();
  private BooleanSupplier isComputing = () -> false;
  private boolean isPolling;
  private long pollCount;
  private int busyPolls;
  private int lagPolls;
  private int deferralPolls;
  private int refusalPolls;
  private boolean isExpedited;

  BackgroundTransfers(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  void setComputeProbe(BooleanSupplier isComputing) {
    this.isComputing = isComputing;
  }

  long nanoTime() {
    return eventLoop.nanoTime();
  }

  void addOutgoing(BackgroundWrite write) {
    outgoing.put(write, 0L);
    selectRunningWrites();
    schedulePoll();
  }

  void removeOutgoing(BackgroundWrite write) {
    outgoing.remove(write);
    selectRunningWrites();
  }

  boolean isSending(BlockId id) {
    return outgoing.keySet().stream().anyMatch(write -> write.block.getId().equals(id));
  }

  void setReceiverBusy(BackgroundWrite write, boolean isBusy) {
    outgoing.replace(write, isBusy ? pollCount + BUSY_EXPIRY_POLLS : 0);
    selectRunningWrites();
  }

  void addIncoming(TransferChannel channel) {
    incoming.add(channel);
    if (refusalPolls > 0) {
      channel.sendSignal(Kind.BUSY);
    }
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
    boolean hasTransfers = !outgoing.isEmpty() || !incoming.isEmpty();
    busyPolls = hasTransfers && isComputing.getAsBoolean() ? busyPolls + 1 : 0;
    deferralPolls = outgoing.isEmpty() ? 0 : deferralPolls + 1;
    double forcedShare = (double) (deferralPolls - Integer.getInteger("bg.start", 8) * POLLS_PER_SECOND) / (Integer.getInteger("bg.ramp", 10) * POLLS_PER_SECOND);
    isExpedited = deferralPolls % 20 + 1 <= forcedShare * 20;
    notifySenders(isBusy());
    selectRunningWrites();
    if (hasTransfers) {
      schedulePoll();
    }
  }

  private void notifySenders(boolean refusesChunks) {
    if (refusesChunks ? refusalPolls % BUSY_REPEAT_POLLS == 0 : refusalPolls > 0) {
      incoming.forEach(channel -> channel.sendSignal(refusesChunks ? Kind.BUSY : Kind.IDLE));
    }
    refusalPolls = refusesChunks ? refusalPolls + 1 : 0;
  }

  private void selectRunningWrites() {
    int runningCount = 0;
    for (BackgroundWrite write : outgoing.keySet()) {
      boolean mayRun = (isExpedited && runningCount == 0) || (!isBusy() && isReceiverIdle(write));
      boolean runs = mayRun && runningCount < Integer.getInteger("bg.running", MAX_RUNNING_COUNT);
      write.setPaused(!runs);
      // A write that waits for a slow or silent receiver uses no time of this worker.
      if (runs && !write.isStalled()) {
        runningCount++;
      }
    }
  }

  private boolean isBusy() {
    return busyPolls >= MIN_BUSY_POLLS;
  }

  private boolean isReceiverIdle(BackgroundWrite write) {
    return outgoing.getOrDefault(write, 0L) <= pollCount;
  }
}
