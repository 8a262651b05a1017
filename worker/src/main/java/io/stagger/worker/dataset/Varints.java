package io.stagger.worker.dataset;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;

/** Unsigned LEB128 numbers. */
final class Varints {
  private static final int MAX_VARINT_BYTES = 10;

  private Varints() {}

  /** Appends to a growing array. */
  static final class Writer {
    private byte[] bytes = new byte[64];
    private int byteCount;

    void writeVarint(long value) {
      reserveBytes(MAX_VARINT_BYTES);
      long remainder = value;
      for (; remainder >>> 7 != 0; remainder >>>= 7) {
        bytes[byteCount++] = (byte) (remainder | 0x80);
      }
      bytes[byteCount++] = (byte) remainder;
    }

    /** Writes the first of the ascending {@code values}, and each later one's difference. */
    void writeDifferences(long[] values, int count) {
      long previous = 0;
      for (int index = 0; index < count; index++) {
        long difference = values[index] - previous;
        previous = values[index];
        if (difference >>> 21 != 0) {
          writeVarint(difference);
          continue;
        }
        // The length is unpredictable, so this stores three bytes without a branch.
        reserveBytes(3);
        int value = (int) difference;
        int hasSecond = (0x7F - value) >>> 31;
        int hasThird = (0x3FFF - value) >>> 31;
        bytes[byteCount] = (byte) ((value & 0x7F) | hasSecond << 7);
        bytes[byteCount + 1] = (byte) ((value >>> 7 & 0x7F) | hasThird << 7);
        bytes[byteCount + 2] = (byte) (value >>> 14);
        byteCount += 1 + hasSecond + hasThird;
      }
    }

    void clearBytes() {
      byteCount = 0;
    }

    void writeBytes(byte[] input, int offset, int length) {
      reserveBytes(length);
      System.arraycopy(input, offset, bytes, byteCount, length);
      byteCount += length;
    }

    /** Returns a view of the bytes written so far. */
    MemorySegment toSegment() {
      return MemorySegment.ofArray(bytes).asSlice(0, byteCount);
    }

    private void reserveBytes(int length) {
      int requiredBytes = Math.addExact(byteCount, length);
      if (requiredBytes > bytes.length) {
        long doubledBytes = Math.min(2L * bytes.length, BlockHeader.MAX_COUNT);
        bytes = Arrays.copyOf(bytes, Math.max(requiredBytes, (int) doubledBytes));
      }
    }
  }

  /** Reads a section in order, and throws {@link IllegalArgumentException} if it is malformed. */
  static final class Reader {
    private final String sectionName;
    private final MemorySegment section;
    private final byte[] window = new byte[4096];
    private long position;

    Reader(String sectionName, MemorySegment section) {
      this.sectionName = sectionName;
      this.section = section;
    }

    long readVarint() {
      long value = 0;
      for (int shift = 0; shift < Long.SIZE; shift += 7) {
        checkRemaining(1);
        byte next = section.get(ValueLayout.JAVA_BYTE, position++);
        value |= (next & 0x7FL) << shift;
        if (next >= 0) {
          return value;
        }
      }
      throw createFailure("a varint exceeds 10 bytes");
    }

    /** Reads {@code count} varints to {@code values}, from {@code firstValue}. */
    void readVarints(long[] values, int firstValue, int count) {
      int end = firstValue + count;
      for (int index = firstValue; index < end; ) {
        // Each remaining varint has at least one byte.
        int byteCount =
            (int) Math.min(section.byteSize() - position, Math.min(window.length, end - index));
        MemorySegment.copy(section, ValueLayout.JAVA_BYTE, position, window, 0, byteCount);
        index = byteCount > MAX_VARINT_BYTES ? decodeWindow(byteCount, values, index) : index;
        if (index < end) {
          values[index++] = readVarint();
        }
      }
    }

    /**
     * Decodes the complete varints among the first {@code byteCount} bytes of the window, without a
     * branch on their lengths. Returns the index after the last value.
     */
    private int decodeWindow(int byteCount, long[] values, int firstValue) {
      byte[] bytes = window;
      int index = firstValue;
      long value = 0;
      int shift = 0;
      int allShifts = 0;
      for (int offset = 0; offset < byteCount; offset++) {
        int next = bytes[offset];
        int continuationMask = next >> 7;
        value |= (next & 0x7FL) << shift;
        values[index] = value;
        index += 1 + continuationMask;
        value &= continuationMask;
        allShifts |= shift;
        shift = (shift + 7) & continuationMask;
      }
      if (allShifts >= Long.SIZE) {
        throw createFailure("a varint exceeds 10 bytes");
      }
      position += byteCount - shift / 7;
      return index;
    }

    /** Reads a varint that must be from {@code minimum} to {@code maximum}. */
    long readBounded(String fieldName, long minimum, long maximum) {
      long value = readVarint();
      if (value < minimum || value > maximum) {
        throw createFailure(
            "%s is %d, expected %d to %d".formatted(fieldName, value, minimum, maximum));
      }
      return value;
    }

    void readBytes(byte[] output, int offset, int byteCount) {
      checkRemaining(byteCount);
      MemorySegment.copy(section, ValueLayout.JAVA_BYTE, position, output, offset, byteCount);
      position += byteCount;
    }

    void checkEnd() {
      if (position != section.byteSize()) {
        throw createFailure("expected the end of the section");
      }
    }

    private void checkRemaining(int byteCount) {
      if (byteCount > section.byteSize() - position) {
        throw createFailure("the section is truncated");
      }
    }

    private IllegalArgumentException createFailure(String cause) {
      return new IllegalArgumentException(
          "invalid %s at byte %d of %d: %s"
              .formatted(sectionName, position, section.byteSize(), cause));
    }
  }
}
