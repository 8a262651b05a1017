package io.stagger.worker.fixedpoint;

import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.fixedpoint.proto.Epoch;
import io.stagger.worker.fixedpoint.proto.Message;
import io.stagger.worker.runtime.Channel;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Sends messages in the current epoch, with the epoch and the statuses that each peer lacks. */
final class Links {
  private static final ByteBuffer NO_PAYLOAD = ByteBuffer.allocate(0);

  private final Grid grid;
  private final EventLoop loop;
  private final Channel<Message> channel;
  private final StatusBoard board;
  private final boolean countsMessages;
  private final long[] sentEpochIds;
  private final long[] lastSendNanos;

  /** The peers that have yet to receive a message without a body. */
  private final BitSet unconfirmedPeers = new BitSet();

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
      boolean countsMessages) {
    this.countsMessages = countsMessages;
    this.grid = grid;
    this.loop = loop;
    this.channel = channel;
    this.board = board;
    sentEpochIds = new long[grid.getSlotCount()];
    Arrays.fill(sentEpochIds, -1);
    lastSendNanos = new long[sentEpochIds.length];
    Arrays.fill(lastSendNanos, loop.nanoTime());
  }

  Epoch getEpoch() {
    return epoch;
  }

  void startEpoch(Epoch next) {
    epoch = next;
    balance = 0;
  }

  void resetSlot(int slot) {
    sentEpochIds[slot] = -1;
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

  /**
   * Sends the status to each neighbor that lacks it and has had no message for {@code minAgeNanos}.
   * Returns whether one has to wait for that time.
   */
  boolean sendStatus(long minAgeNanos, Runnable onDelivered) {
    boolean isDeferred = false;
    long nowNanos = loop.nanoTime();
    for (int peer : listNeighbors()) {
      if (!board.hasUnsentStatus(peer)
          || unconfirmedPeers.get(peer)
          || !grid.getPlacement().isLive(peer)) {
        continue;
      }
      if (nowNanos - lastSendNanos[peer] < minAgeNanos) {
        isDeferred = true;
        continue;
      }
      unconfirmedPeers.set(peer);
      send(
          peer,
          Message.newBuilder(),
          NO_PAYLOAD,
          () -> {
            unconfirmedPeers.clear(peer);
            onDelivered.run();
          });
    }
    return isDeferred;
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
