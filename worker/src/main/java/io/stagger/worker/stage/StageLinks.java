package io.stagger.worker.stage;

import com.google.protobuf.MessageLite;
import java.nio.ByteBuffer;

/** The reliable links from this worker to the others of an attempt. */
public interface StageLinks {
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

  default void send(int worker, MessageLite header) {
    send(worker, header, ByteBuffer.allocate(0));
  }
}
