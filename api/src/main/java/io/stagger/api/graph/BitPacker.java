package io.stagger.api.graph;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Packs one column after another in frames whose values all have the same number of bits. An
 * ascending frame stores its gaps, so n sorted random ids take about {@code 66.7 - log2(n)} bits
 * each. Other frames store their unsigned values, so small counts take a few bits and zeros none.
 */
final class BitPacker {
  static final int FRAME_VALUE_COUNT = 64;

  /** Includes the word that packing and unpacking access beyond the last value. */
  static final int MAX_FRAME_BYTES = 1 + (FRAME_VALUE_COUNT + 1) * Long.BYTES;

  /** One unaligned word holds a value of this width at any bit offset. Wider ones take 64 bits. */
  private static final int MAX_PACKED_WIDTH = Long.SIZE - Byte.SIZE;

  private static final int GAP_FLAG = 0x80;
  private static final VarHandle UNALIGNED_LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** A frame of an odd number of ints repeats its last one. */
  private final int[] ints = new int[FRAME_VALUE_COUNT + 1];

  private final long[] pairs = new long[FRAME_VALUE_COUNT / 2];
  private final byte[] bytes = new byte[MAX_FRAME_BYTES];
  private long lastValue;

  void startColumn() {
    lastValue = 0;
  }

  /** Packs the unsigned distance of each value from {@code origin}, two values a step. */
  void packInts(int[] values, int from, int count, int origin, ByteBuffer output) {
    int firstPrevious = origin + (int) lastValue;
    int valueBits = 0;
    int gapBits = 0;
    for (int i = from, previous = firstPrevious; i < from + count; previous = values[i++]) {
      gapBits |= values[i] - previous;
      valueBits |= values[i] - origin;
    }
    boolean storesGaps = Integer.compareUnsigned(gapBits, valueBits) < 0;
    int pairWidth =
        roundWidth(
            2 * (Integer.SIZE - Integer.numberOfLeadingZeros(storesGaps ? gapBits : valueBits)));
    int pairCount = Math.ceilDiv(count, 2);
    System.arraycopy(values, from, ints, 0, count);
    ints[count] = ints[count - 1];
    joinPairs(pairCount, pairWidth / 2, storesGaps ? firstPrevious : origin, storesGaps ? -1 : 0);
    writeBits(pairs, 0, pairCount, pairWidth, 0);
    writeFrame(pairCount, pairWidth, storesGaps, output);
    lastValue = (long) ints[count] - origin;
  }

  private void joinPairs(int pairCount, int width, int firstBase, int gapMask) {
    int base = firstBase;
    for (int pair = 0; pair < pairCount; pair++) {
      int low = ints[2 * pair] - base;
      int high = ints[2 * pair + 1] - base - (low & gapMask);
      pairs[pair] = Integer.toUnsignedLong(low) | (Integer.toUnsignedLong(high) << width);
      base = firstBase + ((ints[2 * pair + 1] - firstBase) & gapMask);
    }
  }

  void packLongs(long[] values, int from, int count, ByteBuffer output) {
    long valueBits = 0;
    long gapBits = 0;
    long previous = lastValue;
    for (int i = from; i < from + count; i++) {
      gapBits |= values[i] - previous;
      valueBits |= values[i];
      previous = values[i];
    }
    boolean storesGaps = Long.compareUnsigned(gapBits, valueBits) < 0;
    int width = roundWidth(Long.SIZE - Long.numberOfLeadingZeros(storesGaps ? gapBits : valueBits));
    writeBits(values, from, count, width, storesGaps ? -1 : 0);
    writeFrame(count, width, storesGaps, output);
    lastValue = previous;
  }

  private static int roundWidth(int usedWidth) {
    return usedWidth > MAX_PACKED_WIDTH ? Long.SIZE : usedWidth;
  }

  private void writeFrame(int count, int width, boolean storesGaps, ByteBuffer output) {
    output.put((byte) (width | (storesGaps ? GAP_FLAG : 0)));
    output.put(bytes, 0, Math.ceilDiv(count * width, Byte.SIZE));
  }

  private void writeBits(long[] values, int from, int count, int width, long gapMask) {
    // A shift by 64 does nothing, so this mask drops a word that was written whole.
    long carryMask = width == Long.SIZE ? 0 : -1;
    long previous = lastValue;
    long word = 0;
    for (int i = from, bit = 0; i < from + count; i++, bit += width) {
      long value = values[i];
      word |= (value - (previous & gapMask)) << (bit & 7);
      UNALIGNED_LONG.set(bytes, bit >>> 3, word);
      word = (word >>> (((bit & 7) + width) & -8)) & carryMask;
      previous = value;
    }
  }

  void unpackInts(ByteBuffer input, int[] values, int from, int count, int origin) {
    int header = input.get();
    int pairWidth = header & (GAP_FLAG - 1);
    int pairCount = Math.ceilDiv(count, 2);
    input.get(bytes, 0, Math.ceilDiv(pairCount * pairWidth, Byte.SIZE));
    int width = pairWidth / 2;
    int mask = (int) ((1L << width) - 1);
    int gapMask = (header & GAP_FLAG) == 0 ? 0 : -1;
    int value = (int) lastValue;
    for (int pair = 0, bit = 0; pair < pairCount; pair++, bit += pairWidth) {
      long word = (long) UNALIGNED_LONG.get(bytes, bit >>> 3) >>> (bit & 7);
      value = (value & gapMask) + ((int) word & mask);
      ints[2 * pair] = origin + value;
      value = (value & gapMask) + ((int) (word >>> width) & mask);
      ints[2 * pair + 1] = origin + value;
    }
    lastValue = value;
    System.arraycopy(ints, 0, values, from, count);
  }

  void unpackLongs(ByteBuffer input, long[] values, int from, int count) {
    int header = input.get();
    int width = header & (GAP_FLAG - 1);
    input.get(bytes, 0, Math.ceilDiv(count * width, Byte.SIZE));
    long mask = width == 0 ? 0 : -1L >>> (Long.SIZE - width);
    long gapMask = (header & GAP_FLAG) == 0 ? 0 : -1;
    long value = lastValue;
    for (int i = from, bit = 0; i < from + count; i++, bit += width) {
      long word = (long) UNALIGNED_LONG.get(bytes, bit >>> 3);
      value = (value & gapMask) + ((word >>> (bit & 7)) & mask);
      values[i] = value;
    }
    lastValue = value;
  }
}
