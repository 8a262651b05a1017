package io.stagger.worker.fixedpoint.exchange;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Payloads of little-endian doubles that depend on no earlier message. */
public final class RawValues {
  private RawValues() {}

  public static ByteBuffer encode(double[] values) {
    ByteBuffer payload =
        ByteBuffer.allocate(Math.multiplyExact(Double.BYTES, values.length))
            .order(ByteOrder.LITTLE_ENDIAN);
    payload.asDoubleBuffer().put(values);
    return payload;
  }

  public static double[] decode(ByteBuffer payload) {
    double[] values = new double[payload.remaining() / Double.BYTES];
    payload.slice().order(ByteOrder.LITTLE_ENDIAN).asDoubleBuffer().get(values);
    return values;
  }
}
