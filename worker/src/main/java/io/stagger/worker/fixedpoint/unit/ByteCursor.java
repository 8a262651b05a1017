package io.stagger.worker.fixedpoint.unit;

/** Reads or writes an array of sufficient length in order. Varints are unsigned LEB128. */
final class ByteCursor {
  static final int MAX_VARINT_BYTES = 5;

  private final byte[] bytes;
  private int offset;

  ByteCursor(byte[] bytes) {
    this.bytes = bytes;
  }

  static int countVarintBytes(int value) {
    return (38 - Integer.numberOfLeadingZeros(value | 1)) / 7;
  }

  byte[] getBytes() {
    return bytes;
  }

  int getOffset() {
    return offset;
  }

  /** Returns the offset of the first skipped byte. */
  int skipBytes(int count) {
    offset += count;
    return offset - count;
  }

  void writeVarint(int value) {
    int remainder = value;
    for (; remainder >>> 7 != 0; remainder >>>= 7) {
      bytes[offset++] = (byte) (remainder | 0x80);
    }
    bytes[offset++] = (byte) remainder;
  }

  int readVarint() {
    int value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = bytes[offset++];
      value |= (next & 0x7F) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  /** Writes a range of ascending {@code values} as gaps, the first of them from {@code base}. */
  void writeGaps(int[] values, int from, int to, int base) {
    int previous = base;
    for (int index = from; index < to; index++) {
      writeVarint(values[index] - previous);
      previous = values[index];
    }
  }

  void readGaps(int[] values, int count) {
    int value = 0;
    for (int index = 0; index < count; index++) {
      value += readVarint();
      values[index] = value;
    }
  }
}
