package io.stagger.worker.stage;

import com.google.protobuf.MessageLite;
import java.nio.ByteBuffer;
import java.time.Duration;

/** The reliable links from this worker to the others of an attempt. */
public interface StageLinks {
  /** With fewer workers, a message to each other one is cheap, and a silent link is rare. */
  int MIN_RELAYING_WORKER_COUNT = 128;

  /** Two probe intervals of a link, and the round trips of a retransmission. */
  Duration RELAY_BYPASS_TIME = Duration.ofSeconds(2);

  /**
   * Sends a message to a worker, which may be this one. Messages to one worker arrive exactly once
   * and in order while both are live; a pause or a network cut only delays them. Messages from and
   * to a lost worker are dropped. The caller must not modify {@code payload} afterward.
   *
   * @param onDelivered runs once {@code worker} has handled the message or is lost. Senders of bulk
   *     data wait for it before they produce more, which bounds every queue.
   */
  void send(int worker, MessageLite header, ByteBuffer payload, Runnable onDelivered);

  /** Sends without a delivery callback, which lets the receiver batch its acknowledgements. */
  void send(int worker, MessageLite header, ByteBuffer payload);

  /**
   * Sets whether this worker's messages pass through relays in its row and column of the grid. That
   * sends their bytes twice, but needs O(sqrt(N)) connections, combines small messages, and
   * bypasses a silent link or relay within {@link #RELAY_BYPASS_TIME}. Workers need not agree on
   * it.
   */
  void setUsesRelays(boolean usesRelays);

  /**
   * Moves a direct link to such relays once it is silent. It suits a stage whose messages do not
   * queue for seconds.
   */
  void enableRelayFailover();

  default void send(int worker, MessageLite header) {
    send(worker, header, ByteBuffer.allocate(0));
  }
}
