package io.stagger.worker.runtime;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Sends messages of one type to the workers of an attempt, this one included. Messages to one
 * worker arrive exactly once and in order while both are live.
 */
public interface Channel<M> {
  /** Handles the messages of a channel. */
  @FunctionalInterface
  interface Receiver<M> {
    /** Takes ownership of {@code payload}, which is little-endian. */
    void onMessage(int sender, M message, ByteBuffer payload);
  }

  /**
   * Sends a {@code payload} of up to 2 GiB, which the caller must not modify afterward.
   *
   * @param onDelivered runs once {@code worker} has received the message or is lost. Senders of
   *     bulk data wait for it before they produce more. It costs an acknowledgement.
   */
  void send(int worker, M message, ByteBuffer payload, @Nullable Runnable onDelivered);

  default void send(int worker, M message, ByteBuffer payload) {
    send(worker, message, payload, null);
  }

  default void send(int worker, M message) {
    send(worker, message, ByteBuffer.allocate(0));
  }
}
