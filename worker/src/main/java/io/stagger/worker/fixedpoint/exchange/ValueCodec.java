package io.stagger.worker.fixedpoint.exchange;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Encodes a version of a vector against the previous version, which both ends of a stream hold. The
 * receiver always obtains whole values, and both ends compute the same bits.
 *
 * <p>A payload is a format byte and then blocks of 32 entries. An exact block is a bit mask of the
 * entries that changed, and their values. A quantized block is a 16-bit step and, unless that is 0,
 * each entry's difference as a signed byte of steps. Its error enters the next difference, so
 * errors do not accumulate and shrink as the values converge.
 */
final class ValueCodec {
  private static final int BLOCK_LENGTH = Integer.SIZE;
  private static final byte EXACT = 0;
  private static final byte QUANTIZED = 1;

  /** A step is the upper 16 bits of a double. */
  private static final int STEP_SHIFT = Long.SIZE - Short.SIZE;

  /** Adding this rounds a small double to an integer, which the low bits of the sum then hold. */
  private static final double ROUNDING_BIAS = 0x1.8p52;

  private ValueCodec() {}

  /** Encodes {@code values} without loss, and copies them to {@code previous}. */
  static ByteBuffer encodeExact(double[] values, double[] previous) {

    int[] masks = new int[Math.ceilDiv(values.length, BLOCK_LENGTH)];
    double[] changed = new double[values.length];
    int changedCount = 0;
    for (int i = 0; i < values.length; i++) {
      if (Double.doubleToRawLongBits(values[i]) != Double.doubleToRawLongBits(previous[i])) {
        masks[i / BLOCK_LENGTH] |= 1 << (i % BLOCK_LENGTH);
        changed[changedCount++] = values[i];
      }
    }
    System.arraycopy(values, 0, previous, 0, values.length);
    int valuesOffset = 1 + Integer.BYTES * masks.length;
    ByteBuffer payload =
        ByteBuffer.allocate(valuesOffset + Double.BYTES * changedCount)
            .order(ByteOrder.LITTLE_ENDIAN);
    payload.put(EXACT).asIntBuffer().put(masks);
    payload.position(valuesOffset).asDoubleBuffer().put(changed, 0, changedCount);
    return payload.rewind();
  }

  /**
   * Encodes an approximation of {@code values}, and stores that in {@code previous}. Omits a block
   * in which no entry differs by more than {@code negligibleChange}.
   */
  static ByteBuffer encodeQuantized(double[] values, double[] previous, double negligibleChange) {
    byte[] bytes =
        new byte[1 + values.length + Short.BYTES * Math.ceilDiv(values.length, BLOCK_LENGTH)];
    bytes[0] = QUANTIZED;
    int position = 1;
    for (int from = 0; from < values.length; from += BLOCK_LENGTH) {
      position = quantizeBlock(values, previous, from, negligibleChange, bytes, position);
    }
    return ByteBuffer.wrap(bytes, 0, position);
  }

  private static int quantizeBlock(
      double[] values,
      double[] previous,
      int from,
      double negligibleChange,
      byte[] bytes,
      int start) {
    int count = Math.min(BLOCK_LENGTH, values.length - from);
    int maxUpperBits = 0;
    for (int i = from; i < from + count; i++) {
      long magnitudeBits = Double.doubleToRawLongBits(values[i] - previous[i]) & Long.MAX_VALUE;
      maxUpperBits = Math.max(maxUpperBits, (int) (magnitudeBits >>> STEP_SHIFT));
    }
    double maxChange = decodeStep(maxUpperBits + 1);
    double minStep = maxChange / Byte.MAX_VALUE;
    if (maxChange <= negligibleChange || minStep < Double.MIN_NORMAL) {
      return start + Short.BYTES;
    }
    int stepBits = (int) (Double.doubleToRawLongBits(minStep) >>> STEP_SHIFT) + 1;
    bytes[start] = (byte) stepBits;
    bytes[start + 1] = (byte) (stepBits >> Byte.SIZE);
    double step = decodeStep(stepBits);
    double inverseStep = 1 / step;
    for (int i = 0; i < count; i++) {
      double biased = (values[from + i] - previous[from + i]) * inverseStep + ROUNDING_BIAS;
      bytes[start + Short.BYTES + i] = (byte) Double.doubleToRawLongBits(biased);
      previous[from + i] += (biased - ROUNDING_BIAS) * step;
    }
    return start + Short.BYTES + count;
  }

  private static double decodeStep(int stepBits) {
    return Double.longBitsToDouble((long) stepBits << STEP_SHIFT);
  }

  /** Replaces the previous version in {@code values} by the version in {@code payload}. */
  static void decode(ByteBuffer payload, double[] values) {
    ByteBuffer buffer = payload.slice().order(ByteOrder.LITTLE_ENDIAN);
    if (buffer.get() == EXACT) {
      decodeExact(buffer, values);
      return;
    }
    byte[] bytes = new byte[buffer.remaining()];
    buffer.get(bytes);
    int position = 0;
    for (int from = 0; from < values.length; from += BLOCK_LENGTH) {
      position = dequantizeBlock(bytes, position, values, from);
    }
  }

  private static void decodeExact(ByteBuffer buffer, double[] values) {
    int[] masks = new int[Math.ceilDiv(values.length, BLOCK_LENGTH)];
    buffer.asIntBuffer().get(masks);
    double[] changed = RawValues.decode(buffer.position(1 + Integer.BYTES * masks.length));
    int changedIndex = 0;
    for (int block = 0; block < masks.length; block++) {
      for (int mask = masks[block]; mask != 0; mask &= mask - 1) {
        values[block * BLOCK_LENGTH + Integer.numberOfTrailingZeros(mask)] =
            changed[changedIndex++];
      }
    }
  }

  private static int dequantizeBlock(byte[] bytes, int start, double[] values, int from) {
    int stepBits = (bytes[start] & 0xFF) | (bytes[start + 1] & 0xFF) << Byte.SIZE;
    int count = stepBits == 0 ? 0 : Math.min(BLOCK_LENGTH, values.length - from);
    double step = decodeStep(stepBits);
    for (int i = 0; i < count; i++) {
      values[from + i] += bytes[start + Short.BYTES + i] * step;
    }
    return start + Short.BYTES + count;
  }
}
