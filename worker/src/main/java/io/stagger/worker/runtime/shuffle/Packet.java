package io.stagger.worker.runtime.shuffle;

import java.nio.ByteBuffer;

/**
 * Bytes that travel between two threads.
 *
 * @param thread the target of an outgoing packet, or the source of an incoming one
 */
public record Packet(int thread, ByteBuffer content) {
  /** The target of a packet that every thread receives. */
  static final int ALL_THREADS = -1;
}
