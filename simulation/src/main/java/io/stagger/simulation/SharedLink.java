package io.stagger.simulation;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.LongConsumer;

/** One direction of a host's link. Its connections take turns, and each keeps its order. */
final class SharedLink {
  private static final long TURN_NANOS = 5_000_000;

  private static final class Transfer {
    private final LongConsumer onProgress;
    private final Runnable onTransferred;
    private long remainingBytes;

    Transfer(long byteCount, LongConsumer onProgress, Runnable onTransferred) {
      this.onProgress = onProgress;
      this.onTransferred = onTransferred;
      remainingBytes = byteCount;
    }
  }

  private final Simulator simulator;
  private final SequencedMap<Object, Queue<Transfer>> transfersByConnection = new LinkedHashMap<>();
  private long nanosPerByte;

  SharedLink(Simulator simulator) {
    this.simulator = simulator;
  }

  /** Also applies to the queued bytes. 0 removes the limit. */
  void setNanosPerByte(long nanos) {
    nanosPerByte = nanos;
  }

  /** {@code onProgress} gets the bytes of each turn. */
  void addTransfer(
      Object connection, long byteCount, LongConsumer onProgress, Runnable onTransferred) {
    boolean isIdle = transfersByConnection.isEmpty();
    transfersByConnection
        .computeIfAbsent(connection, _ -> new ArrayDeque<>())
        .add(new Transfer(byteCount, onProgress, onTransferred));
    if (isIdle) {
      startTurn();
    }
  }

  void discardTransfers(Object connection) {
    Queue<Transfer> transfers = transfersByConnection.get(connection);
    if (transfers != null) {
      transfers.clear();
    }
  }

  private void startTurn() {
    Map.Entry<Object, Queue<Transfer>> turn = transfersByConnection.firstEntry();
    Queue<Transfer> transfers = turn.getValue();
    long budgetBytes = nanosPerByte == 0 ? Long.MAX_VALUE : Math.ceilDiv(TURN_NANOS, nanosPerByte);
    long byteCount = 0;
    for (Transfer transfer : transfers) {
      long sentBytes = Math.min(transfer.remainingBytes, budgetBytes - byteCount);
      transfer.remainingBytes -= sentBytes;
      transfer.onProgress.accept(sentBytes);
      byteCount += sentBytes;
      if (byteCount == budgetBytes) {
        break;
      }
    }
    simulator.scheduleNanos(byteCount * nanosPerByte, () -> endTurn(turn.getKey(), transfers));
  }

  private void endTurn(Object connection, Queue<Transfer> transfers) {
    while (!transfers.isEmpty() && transfers.element().remainingBytes == 0) {
      transfers.remove().onTransferred.run();
    }
    transfersByConnection.remove(connection);
    if (!transfers.isEmpty()) {
      transfersByConnection.put(connection, transfers);
    }
    if (!transfersByConnection.isEmpty()) {
      startTurn();
    }
  }
}
