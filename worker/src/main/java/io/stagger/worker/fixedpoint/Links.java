package io.stagger.worker.fixedpoint;

import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.fixedpoint.proto.Epoch;
import io.stagger.worker.fixedpoint.proto.Message;
import io.stagger.worker.runtime.Channel;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Sends messages in the current epoch, with the epoch and the statuses that each peer lacks. */
final class Links {
  private static final ByteBuffer NO_PAYLOAD = ByteBuffer.allocate(0);

  /** A link has at most 32 frames in flight, and fewer if they are large. */
  private static final int BYTES_PER_ACKNOWLEDGEMENT = 1 << 20;

  private static final int MIN_MESSAGE_BYTES = BYTES_PER_ACKNOWLEDGEMENT / 16;
  private static final int MAX_PENDING_ACKNOWLEDGEMENTS = 2;
  private static final double HOPS_PER_STATUS = 10;

  /** No frames carry the speeds of the workers while they open their units. */
  private static final double HOPS_PER_FIRST_STATUS = 3;

  private static final double HOPS_PER_AWAITED_STATUS = 1.5;

  private final Grid grid;
  private final EventLoop loop;
  private final Channel<Message> channel;
  private final StatusBoard board;
  private final boolean countsMessages;
  private final long[] sentEpochIds;
  private final long[] lastSendNanos;

  /** For each peer, the size of what it was sent since the last request for an acknowledgement. */
  private final long[] unconfirmedBytes;

  private final int[] pendingAcknowledgements;
  private final Runnable onWritable;
  private final RoundTripMeter roundTrips;

  private Epoch epoch = Epoch.getDefaultInstance();
  private @Nullable Routes routes;
  private int[] neighbors = new int[0];
  private double balance;

  /** With {@code countsMessages}, each message in flight is a residual of 1. */
  Links(
      Grid grid,
      EventLoop loop,
      Channel<Message> channel,
      StatusBoard board,
      boolean countsMessages,
      Runnable onWritable) {
    this.onWritable = onWritable;
    this.countsMessages = countsMessages;
    this.grid = grid;
    this.loop = loop;
    this.channel = channel;
    this.board = board;
    sentEpochIds = new long[grid.getSlotCount()];
    Arrays.fill(sentEpochIds, -1);
    lastSendNanos = new long[sentEpochIds.length];
    Arrays.fill(lastSendNanos, loop.nanoTime());
    unconfirmedBytes = new long[sentEpochIds.length];
    pendingAcknowledgements = new int[sentEpochIds.length];
    roundTrips = new RoundTripMeter(loop, sentEpochIds.length);
  }

  Epoch getEpoch() {
    return epoch;
  }

  void startEpoch(Epoch next) {
    epoch = next;
    balance = 0;
  }

  /** Replaces the description of the current epoch, which a worker that joins later gets. */
  void amendEpoch(Epoch amended) {
    epoch = amended;
  }

  void resetSlot(int slot) {
    sentEpochIds[slot] = -1;
    roundTrips.resetSlot(slot);
  }

  void recordArrival(int sender, Message message) {
    roundTrips.recordArrival(sender, message, loop.nanoTime());
  }

  long getRoundTripNanos() {
    return roundTrips.getMeanNanos();
  }

  /** Counts a message with {@code change}: {@code sign} is 1 if it is sent, and -1 if received. */
  void addToBalance(int sign, double change) {
    balance += sign * (countsMessages ? 1 : Double.isFinite(change) ? change : 0);
    board.markChanged();
  }

  double getBalance() {
    return balance;
  }

  void send(int peer, Message.Builder message) {
    send(peer, message, NO_PAYLOAD, null);
  }

  void send(int peer, Message.Builder message, ByteBuffer payload, @Nullable Runnable onDelivered) {
    message.setEpochId(epoch.getId());
    if (peer != grid.getLocalSlot()) {
      if (sentEpochIds[peer] < epoch.getId()) {
        sentEpochIds[peer] = epoch.getId();
        message.setEpoch(epoch);
      }
      board.attachStatus(peer, message);
      lastSendNanos[peer] = loop.nanoTime();
      roundTrips.addTimestamps(peer, message, lastSendNanos[peer]);
    }
    channel.send(peer, message.build(), payload, onDelivered);
  }

  /** Tells this worker's neighbors in other groups about the current epoch. */
  void announceEpoch() {
    for (int peer : listNeighbors()) {
      if (!grid.isInLocalGroup(peer) && grid.getPlacement().isLive(peer)) {
        send(peer, Message.newBuilder());
      }
    }
  }

  /** Returns whether {@code peer} has received enough of what {@link #sendInWindow} has sent. */
  boolean isWritable(int peer) {
    return pendingAcknowledgements[peer] < MAX_PENDING_ACKNOWLEDGEMENTS;
  }

  /** An acknowledgement costs as much as a small frame, so only some messages request one. */
  void sendInWindow(int peer, Message.Builder message, ByteBuffer payload) {
    unconfirmedBytes[peer] += Math.max(MIN_MESSAGE_BYTES, payload.remaining());
    if (unconfirmedBytes[peer] < BYTES_PER_ACKNOWLEDGEMENT) {
      send(peer, message, payload, null);
      return;
    }
    unconfirmedBytes[peer] = 0;
    pendingAcknowledgements[peer]++;
    send(
        peer,
        message,
        payload,
        () -> {
          if (pendingAcknowledgements[peer]-- == MAX_PENDING_ACKNOWLEDGEMENTS) {
            onWritable.run();
          }
        });
  }

  /**
   * Returns the time until {@code peer} should get another message. Its last one must be {@code
   * hopCount} hops old, of this worker's {@code hopNanos} or of its own if those are longer.
   */
  long computeDelay(int peer, long hopNanos, double hopCount) {
    long intervalNanos = Math.max(hopNanos, board.getWorkerStatus(peer).getHopNanos());
    return lastSendNanos[peer] + (long) (hopCount * (double) intervalNanos) - loop.nanoTime();
  }

  /**
   * Sends the status to each neighbor that lacks it and has had no message for some hops. Returns
   * the time until the next one is due, if any is.
   */
  OptionalLong sendStatus(long hopNanos, boolean isStarting) {
    for (int peer : board.listBlockedPeers()) {
      send(peer, Message.newBuilder());
    }
    int reducer = board.getRoutes().getRelay(epoch.getRoot());
    double hopsPerStatus =
        (isStarting ? HOPS_PER_FIRST_STATUS : HOPS_PER_STATUS) * loop.getOverloadFactor();
    long minDelayNanos = Long.MAX_VALUE;
    for (int peer : listNeighbors()) {
      if (board.hasUnsentStatus(peer) && isWritable(peer) && grid.getPlacement().isLive(peer)) {
        // The root's estimate ends the job.
        boolean isAwaited = peer == epoch.getRoot() || peer == reducer;
        long delayNanos =
            computeDelay(peer, hopNanos, isAwaited ? HOPS_PER_AWAITED_STATUS : hopsPerStatus);
        if (delayNanos <= 0) {
          sendInWindow(peer, Message.newBuilder(), NO_PAYLOAD);
        } else {
          minDelayNanos = Math.min(minDelayNanos, delayNanos);
        }
      }
    }
    return minDelayNanos == Long.MAX_VALUE ? OptionalLong.empty() : OptionalLong.of(minDelayNanos);
  }

  @SuppressWarnings("ReferenceEquality")
  private int[] listNeighbors() {
    Routes current = board.getRoutes();
    if (current != routes) {
      routes = current;
      neighbors = current.listNeighbors();
    }
    return neighbors;
  }
}
