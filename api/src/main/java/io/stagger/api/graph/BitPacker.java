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

  private final long[] frame = new long[FRAME_VALUE_COUNT];
  private final byte[] bytes = new byte[MAX_FRAME_BYTES];
  private long lastValue;

  void startColumn() {
    lastValue = 0;
  }

  /** Packs the unsigned distance of each value from {@code origin}. */
  void packInts(int[] values, int from, int count, int origin, ByteBuffer output) {
    for (int i = 0; i < count; i++) {
      frame[i] = Integer.toUnsignedLong(values[from + i] - origin);
    }
    packLongs(frame, 0, count, output);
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
    int usedWidth = Long.SIZE - Long.numberOfLeadingZeros(storesGaps ? gapBits : valueBits);
    int width = usedWidth > MAX_PACKED_WIDTH ? Long.SIZE : usedWidth;
    writeBits(values, from, count, width, storesGaps ? -1 : 0);
    output.put((byte) (width | (storesGaps ? GAP_FLAG : 0)));
    output.put(bytes, 0, Math.ceilDiv(count * width, Byte.SIZE));
    lastValue = previous;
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
    unpackLongs(input, frame, 0, count);
    for (int i = 0; i < count; i++) {
      values[from + i] = origin + (int) frame[i];
    }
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
