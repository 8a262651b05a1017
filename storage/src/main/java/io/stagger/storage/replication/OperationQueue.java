package io.stagger.storage.replication;

import io.stagger.transport.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/** Runs a limited number of similar operations at once, in submission order. */
final class OperationQueue {
  private final EventLoop eventLoop;
  private final int concurrencyLimit;
  private final Ticker ticker;
  private final TransferHistory history = new TransferHistory();
  private final SequencedSet<HedgedOperation<?>> waiting = new LinkedHashSet<>();
  private final SequencedSet<HedgedOperation<?>> running = new LinkedHashSet<>();

  OperationQueue(EventLoop eventLoop, int concurrencyLimit) {
    this.eventLoop = eventLoop;
    this.concurrencyLimit = concurrencyLimit;
    ticker = new Ticker(eventLoop, this::checkOperations);
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  TransferHistory getHistory() {
    return history;
  }

  void addOperation(HedgedOperation<?> operation) {
    waiting.add(operation);
    startOperations();
  }

  void removeOperation(HedgedOperation<?> operation) {
    waiting.remove(operation);
    running.remove(operation);
    startOperations();
  }

  private void startOperations() {
    while (running.size() < concurrencyLimit && !waiting.isEmpty()) {
      HedgedOperation<?> operation = waiting.removeFirst();
      running.add(operation);
      ticker.ensureRunning();
      eventLoop.execute(operation::start);
    }
  }

  private boolean checkOperations() {
    List.copyOf(running).forEach(HedgedOperation::checkTransfers);
    return !running.isEmpty();
  }
}
