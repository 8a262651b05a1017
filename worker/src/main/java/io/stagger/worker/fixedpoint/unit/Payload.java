package io.stagger.worker.fixedpoint.unit;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Immutable bytes from one source for one destination unit. A frame is a sequence of payloads, each
 * after varints for its unit, its source plus 1 and its length.
 */
public abstract sealed class Payload permits Section, TargetList {
  private final int unit;
  private final int source;
  private final byte[] bytes;

  interface Factory<T> {
    T create(int unit, int source, byte[] bytes);
  }

  Payload(int unit, int source, byte[] bytes) {
    this.unit = unit;
    this.source = source;
    this.bytes = bytes;
  }

  /** Returns the index of the destination unit. */
  public int getUnit() {
    return unit;
  }

  public int getSource() {
    return source;
  }

  /** Returns the size in a frame. */
  public int getByteCount() {
    return ByteCursor.countVarintBytes(unit)
        + ByteCursor.countVarintBytes(source + 1)
        + ByteCursor.countVarintBytes(bytes.length)
        + bytes.length;
  }

  byte[] getBytes() {
    return bytes;
  }

  static ByteBuffer encodePayloads(List<? extends Payload> payloads) {
    int byteCount = 0;
    for (Payload payload : payloads) {
      byteCount = Math.addExact(byteCount, payload.getByteCount());
    }
    ByteCursor output = new ByteCursor(new byte[byteCount]);
    for (Payload payload : payloads) {
      output.writeVarint(payload.unit);
      output.writeVarint(payload.source + 1);
      output.writeVarint(payload.bytes.length);
      int offset = output.skipBytes(payload.bytes.length);
      System.arraycopy(payload.bytes, 0, output.getBytes(), offset, payload.bytes.length);
    }
    return ByteBuffer.wrap(output.getBytes());
  }

  /** Copies each payload, so that a queued one does not retain its whole frame. */
  static <T> List<T> decodePayloads(ByteBuffer frame, Factory<T> factory) {
    ByteBuffer input = frame.duplicate();
    List<T> payloads = new ArrayList<>();
    while (input.hasRemaining()) {
      int unit = readVarint(input);
      int source = readVarint(input) - 1;
      int length = readVarint(input);
      if (length < 1 || length > input.remaining()) {
        throw new IllegalArgumentException(
            "the payload of unit %d has length %d, expected 1 to %d"
                .formatted(unit, length, input.remaining()));
      }
      byte[] bytes = new byte[length];
      input.get(bytes);
      payloads.add(factory.create(unit, source, bytes));
    }
    return payloads;
  }

  private static int readVarint(ByteBuffer input) {
    int value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = input.get();
      value |= (next & 0x7F) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }
}
