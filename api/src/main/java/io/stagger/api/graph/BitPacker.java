package io.stagger.api.graph;

import java.nio.ByteBuffer;

/**
 * Packs one column in frames whose values all have the same number of bits. An ascending frame
 * stores its gaps, so n sorted random ids take about {@code 66.7 - log2(n)} bits each. Other frames
 * store their unsigned values, so small counts take a few bits and zeros none.
 */
final class BitPacker {
  static final int FRAME_VALUE_COUNT = 64;
  static final int MAX_FRAME_BYTES = 1 + FRAME_VALUE_COUNT * Long.BYTES;

  private static final int GAP_FLAG = 0x80;

  /** The input of {@link #packFrame} and the output of {@link #unpackFrame}. */
  final long[] frame = new long[FRAME_VALUE_COUNT];

  private final long[] gaps = new long[FRAME_VALUE_COUNT];
  private long lastValue;

  /** Packs the unsigned distance of each value from {@code origin}. */
  void packInts(int[] values, int from, int count, int origin, ByteBuffer output) {
    for (int i = 0; i < count; i++) {
      frame[i] = Integer.toUnsignedLong(values[from + i] - origin);
    }
    packFrame(count, output);
  }

  void packFrame(int count, ByteBuffer output) {
    long valueBits = 0;
    long gapBits = 0;
    long previous = lastValue;
    for (int i = 0; i < count; i++) {
      long value = frame[i];
      gaps[i] = value - previous;
      gapBits |= value - previous;
      valueBits |= value;
      previous = value;
    }
    lastValue = previous;
    boolean storesGaps = Long.compareUnsigned(gapBits, valueBits) < 0;
    int width = Long.SIZE - Long.numberOfLeadingZeros(storesGaps ? gapBits : valueBits);
    output.put((byte) (width | (storesGaps ? GAP_FLAG : 0)));
    if (width > 0) {
      writeWords(storesGaps ? gaps : frame, count, width, output);
    }
  }

  private static void writeWords(long[] values, int count, int width, ByteBuffer output) {
    long word = 0;
    int bitCount = 0;
    for (int i = 0; i < count; i++) {
      word |= values[i] << bitCount;
      bitCount += width;
      if (bitCount >= Long.SIZE) {
        output.putLong(word);
        bitCount -= Long.SIZE;
        // Two shifts, since a shift by 64 would do nothing.
        word = values[i] >>> (width - bitCount - 1) >>> 1;
      }
    }
    if (bitCount > 0) {
      output.putLong(word);
    }
  }

  void unpackInts(ByteBuffer input, int[] values, int from, int count, int origin) {
    unpackFrame(input, count);
    for (int i = 0; i < count; i++) {
      values[from + i] = origin + (int) frame[i];
    }
  }

  void unpackFrame(ByteBuffer input, int count) {
    int header = input.get();
    readWords(input, count, header & (GAP_FLAG - 1), frame);
    if ((header & GAP_FLAG) != 0) {
      long value = lastValue;
      for (int i = 0; i < count; i++) {
        value += frame[i];
        frame[i] = value;
      }
    }
    lastValue = frame[count - 1];
  }

  private static void readWords(ByteBuffer input, int count, int width, long[] values) {
    long mask = width == 0 ? 0 : -1L >>> (Long.SIZE - width);
    long word = 0;
    int bitCount = 0;
    for (int i = 0; i < count; i++) {
      if (bitCount >= width) {
        values[i] = word & mask;
        word >>>= width;
        bitCount -= width;
      } else {
        long nextWord = input.getLong();
        values[i] = (word | (nextWord << bitCount)) & mask;
        word = nextWord >>> (width - bitCount - 1) >>> 1;
        bitCount += Long.SIZE - width;
      }
    }
  }
}
