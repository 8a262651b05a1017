package io.stagger.worker.fixedpoint.exchange;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Encodes a version of a vector against the one that its receiver holds, in blocks of 32 values.
 * Both sides update the held vector alike, so the next version repairs the error of a lossy one.
 *
 * <p>A lossless block is a mask of the changed values, a byte count, and in so many bytes each, the
 * differences of their bits as integers. A lossy block is the upper 16 bits of a float64 step, then
 * one byte for each value: its change in steps. An unchanged block has the step 0 and no bytes.
 * Each further lossy pass divides the error by about 250.
 */
final class VersionCodec {
  private static final int BLOCK_LENGTH = Integer.SIZE;
  private static final int STEP_SHIFT = Long.SIZE - Short.SIZE;

  /** In place of a step: a lossless block follows, because a change is not finite. */
  private static final short LOSSLESS_BLOCK = -1;

  /** A sum with this constant has the nearest integer in its lowest bits. */
  private static final double ROUNDING_OFFSET = 0x1.8p52;

  private static final VarHandle UNALIGNED_LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private VersionCodec() {}

  /** Appends {@code values}, and updates {@code held}. A {@code passCount} of 0 is lossless. */
  static void encodeVersion(double[] values, double[] held, int passCount, ByteBuffer output) {
    for (int from = 0; from < held.length; from += BLOCK_LENGTH) {
      int to = Math.min(held.length, from + BLOCK_LENGTH);
      if (passCount == 0) {
        encodeLosslessBlock(values, held, from, to, output);
      }
      for (int pass = 0; pass < passCount; pass++) {
        encodeLossyBlock(values, held, from, to, output);
      }
    }
  }

  /** {@code input} must have an accessible array. */
  static void decodeVersion(ByteBuffer input, int passCount, double[] held) {
    for (int from = 0; from < held.length; from += BLOCK_LENGTH) {
      if (passCount == 0) {
        decodeLosslessBlock(input, from, held);
      }
      for (int pass = 0; pass < passCount; pass++) {
        decodeLossyBlock(input, from, Math.min(held.length, from + BLOCK_LENGTH), held);
      }
    }
  }

  /** Hashes the bits of the first {@code count} values. */
  static long computeChecksum(double[] values, int count) {
    long checksum = 0;
    for (int index = 0; index < count; index++) {
      checksum += HashCommon.murmurHash3(Double.doubleToRawLongBits(values[index]) + index);
    }
    return checksum;
  }

  static int computeMaxBytes(int valueCount, int passCount) {
    int losslessBytes = Integer.BYTES + 1 + Double.BYTES * BLOCK_LENGTH;
    return Math.multiplyExact(
        Math.ceilDiv(valueCount, BLOCK_LENGTH),
        losslessBytes + passCount * (Short.BYTES + BLOCK_LENGTH));
  }

  private static void encodeLosslessBlock(
      double[] values, double[] held, int from, int to, ByteBuffer output) {
    int mask = 0;
    long usedBits = 0;
    for (int index = from; index < to; index++) {
      long difference = subtractBits(values[index], held[index]);
      mask |= (difference == 0 ? 0 : 1) << (index - from);
      usedBits |= difference ^ (difference << 1);
    }
    output.putInt(mask);
    if (mask == 0) {
      return;
    }
    int byteCount = Long.BYTES - Long.numberOfLeadingZeros(usedBits) / Byte.SIZE;
    byte[] bytes = output.put((byte) byteCount).array();
    int offset = output.arrayOffset() + output.position();
    for (; mask != 0; mask &= mask - 1, offset += byteCount) {
      int index = from + Integer.numberOfTrailingZeros(mask);
      UNALIGNED_LONG.set(bytes, offset, subtractBits(values[index], held[index]));
      held[index] = values[index];
    }
    // The last difference has all of its bytes, so that the decoder can read whole longs.
    output.position(offset - output.arrayOffset() + Long.BYTES - byteCount);
  }

  private static long subtractBits(double left, double right) {
    return Double.doubleToRawLongBits(left) - Double.doubleToRawLongBits(right);
  }

  private static void decodeLosslessBlock(ByteBuffer input, int from, double[] held) {
    int mask = input.getInt();
    if (mask == 0) {
      return;
    }
    int byteCount = input.get();
    int shift = Long.SIZE - Byte.SIZE * byteCount;
    byte[] bytes = input.array();
    int offset = input.arrayOffset() + input.position();
    for (; mask != 0; mask &= mask - 1, offset += byteCount) {
      int index = from + Integer.numberOfTrailingZeros(mask);
      long difference = ((long) UNALIGNED_LONG.get(bytes, offset) << shift) >> shift;
      held[index] = Double.longBitsToDouble(Double.doubleToRawLongBits(held[index]) + difference);
    }
    input.position(offset - input.arrayOffset() + Long.BYTES - byteCount);
  }

  private static void encodeLossyBlock(
      double[] values, double[] held, int from, int to, ByteBuffer output) {
    // Magnitudes are ordered as their upper bits are, and an integer maximum has no branch.
    int maxBits = 0;
    for (int index = from; index < to; index++) {
      long bits = Double.doubleToRawLongBits(values[index] - held[index]);
      maxBits = Math.max(maxBits, (int) (bits >>> Integer.SIZE) & Integer.MAX_VALUE);
    }
    double maxChange = Double.longBitsToDouble((long) maxBits << Integer.SIZE);
    if (maxChange == 0) {
      output.putShort((short) 0);
    } else if (!Double.isFinite(maxChange)) {
      encodeLosslessBlock(values, held, from, to, output.putShort(LOSSLESS_BLOCK));
    } else {
      double minStep = Math.max(Double.MIN_NORMAL, maxChange / Byte.MAX_VALUE);
      long stepBits = (Double.doubleToRawLongBits(minStep) >>> STEP_SHIFT) + 1;
      double step = Double.longBitsToDouble(stepBits << STEP_SHIFT);
      double inverseStep = 1 / step;
      byte[] bytes = output.putShort((short) stepBits).array();
      int offset = output.arrayOffset() + output.position() - from;
      for (int index = from; index < to; index++) {
        double rounded = (values[index] - held[index]) * inverseStep + ROUNDING_OFFSET;
        bytes[offset + index] = (byte) Double.doubleToRawLongBits(rounded);
        held[index] += (rounded - ROUNDING_OFFSET) * step;
      }
      output.position(output.position() + to - from);
    }
  }

  private static void decodeLossyBlock(ByteBuffer input, int from, int to, double[] held) {
    long stepBits = input.getShort();
    if (stepBits == LOSSLESS_BLOCK) {
      decodeLosslessBlock(input, from, held);
    } else if (stepBits != 0) {
      double step = Double.longBitsToDouble(stepBits << STEP_SHIFT);
      byte[] bytes = input.array();
      int offset = input.arrayOffset() + input.position() - from;
      for (int index = from; index < to; index++) {
        held[index] += bytes[offset + index] * step;
      }
      input.position(input.position() + to - from);
    }
  }
}
