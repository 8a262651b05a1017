package io.stagger.storage.replication;

import io.stagger.transport.proto.WorkerInfo;

/** The read or write of one copy of a block, as part of a {@link HedgedOperation}. */
abstract class Transfer<R> {
  static final long UNKNOWN_LENGTH = -1;

  /** Gets the outcome of a transfer. It ignores a transfer that it has already closed. */
  interface Listener<R> {
    void handleSuccess(Transfer<R> transfer, R result);

    void handleFailure(Transfer<R> transfer, String reason);

    /** Gets an exception of this process, as opposed to a peer's refusal or silence. */
    void handleException(Transfer<R> transfer, Throwable cause);
  }

  final WorkerInfo worker;
  final Listener<R> listener;
  long startNanos;
  long length;
  long progressBytes;

  /** Ticks since {@link #progressBytes} last grew. */
  int idleTicks;

  /** Those of the idle ticks since {@link #pollQueueProgress} last returned true. */
  int stalledTicks;

  /** Whether another transfer should replace it. It may still succeed. */
  boolean late;

  private boolean isPaused;
  private long pauseChangeNanos;
  private long pausedNanos;

  Transfer(WorkerInfo worker, long length, Listener<R> listener) {
    this.worker = worker;
    this.length = length;
    this.listener = listener;
  }

  /** Starts the transfer. The listener is not called before this method returns. */
  abstract void start();

  /** Releases the transfer, and stops it if it is incomplete. */
  abstract void close();

  /** Repeats the messages that may have been lost. */
  void retransmit() {}

  /** Returns whether the content of a successful transfer was sent over the network. */
  boolean hasCrossedNetwork() {
    return false;
  }

  /** Returns whether the connection in which a chunk is queued has advanced since the last call. */
  boolean pollQueueProgress() {
    return false;
  }

  /** Returns whether the worker has stopped answering. */
  boolean isPeerSilent() {
    return false;
  }

  /** Returns whether the transfer is paused because its peer has no time, while this side has. */
  boolean isBlocked() {
    return false;
  }

  /** Returns whether this side withholds the content, which stops the transfer's timeouts. */
  final boolean isPaused() {
    return isPaused;
  }

  final void setPaused(boolean pauses, long nowNanos) {
    if (pauses != isPaused) {
      pausedNanos += isPaused ? nowNanos - pauseChangeNanos : 0;
      pauseChangeNanos = nowNanos;
      isPaused = pauses;
      handlePauseChange();
    }
  }

  void handlePauseChange() {}

  final long measureRunningNanos(long nowNanos) {
    return nowNanos - startNanos - pausedNanos;
  }

  final void recordProgress(long bytes) {
    if (bytes > progressBytes) {
      progressBytes = bytes;
      idleTicks = 0;
      stalledTicks = 0;
    }
  }
}
