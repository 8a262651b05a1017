package io.stagger.worker.fixedpoint.unit;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Little-endian arrays of the upper bytes of float64 values. They are accessed eight bytes at a
 * time, so a header of at least three bytes must precede them.
 */
enum FloatFormat {
  EXACT(8),

  /** Has the range of a float64, and a relative error of at most 2^-29. */
  COMPACT(5);

  private static final VarHandle INT64 =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final int byteCount;

  FloatFormat(int byteCount) {
    this.byteCount = byteCount;
  }

  int getByteCount() {
    return byteCount;
  }

  /** Writes the first {@code count} values, and returns the L1 norm of their rounding errors. */
  double writeValues(double[] values, int count, byte[] output, int offset) {
    int spareBytes = Long.BYTES - byteCount;
    long mask = -1L << (Byte.SIZE * spareBytes);
    long half = (~mask + 1) >>> 1;
    double error = 0;
    // Each store covers the end of the previous value, so that value is stored afterwards.
    for (int index = count - 1; index >= 0; index--) {
      int address = offset + byteCount * index - spareBytes;
      long bits = (Double.doubleToRawLongBits(values[index]) + half) & mask;
      INT64.set(
          output, address, index > 0 ? bits : bits | ((long) INT64.get(output, address) & ~mask));
      error += Math.abs(Double.longBitsToDouble(bits) - values[index]);
    }
    return this == EXACT ? 0 : error;
  }

  void readValues(byte[] input, int offset, double[] values, int count) {
    int spareBytes = Long.BYTES - byteCount;
    long mask = -1L << (Byte.SIZE * spareBytes);
    for (int index = 0; index < count; index++) {
      long bits = (long) INT64.get(input, offset + byteCount * index - spareBytes);
      values[index] = Double.longBitsToDouble(bits & mask);
    }
  }
}
