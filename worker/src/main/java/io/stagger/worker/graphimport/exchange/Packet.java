package io.stagger.worker.graphimport.exchange;

import java.nio.ByteBuffer;

/**
 * Bytes that travel between two lanes.
 *
 * @param lane the target of an outgoing packet, or the source of an incoming one
 */
public record Packet(int lane, ByteBuffer content) {
  /** The target of a packet that every lane receives. */
  static final int ALL_LANES = -1;
}
