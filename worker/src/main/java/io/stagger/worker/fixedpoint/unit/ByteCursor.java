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

  /**
   * Writes a range of {@code values} as gaps modulo {@code modulus}, the first of them from {@code
   * base}. The values exceed {@code base} by less than the modulus. Needs one spare byte.
   */
  void writeGaps(int[] values, int from, int to, int base, int modulus) {
    int previous = base;
    for (int index = from; index < to; index++) {
      int difference = values[index] - previous;
      int gap = difference + (modulus & (difference >> 31));
      previous = values[index];
      if (gap < 1 << 14) {
        // One and two bytes alternate at random, so they share a branch.
        int isLong = (0x7F - gap) >>> 31;
        bytes[offset] = (byte) ((gap & 0x7F) | (isLong << 7));
        bytes[offset + 1] = (byte) (gap >>> 7);
        offset += 1 + isLong;
      } else {
        writeVarint(gap);
      }
    }
  }

  void readGaps(int[] values, int count, int modulus) {
    int value = 0;
    for (int index = 0; index < count; index++) {
      int first = bytes[offset];
      int second = bytes[offset + (first >>> 31)];
      int gap;
      if (second >= 0) {
        gap = (first & 0x7F) | ((second << 7) & (first >> 31));
        offset += 1 + (first >>> 31);
      } else {
        gap = readVarint();
      }
      value += gap - modulus;
      value += modulus & (value >> 31);
      values[index] = value;
    }
  }
}
