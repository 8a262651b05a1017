package io.stagger.worker.fixedpoint.acceleration;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Vectors of little-endian float32 in a message, which are copied at once and not by element. */
public final class FloatVectors {
  private FloatVectors() {}

  static ByteString encodeFloats(float[] values, int from, int to) {
    ByteBuffer output =
        ByteBuffer.allocate(Float.BYTES * (to - from)).order(ByteOrder.LITTLE_ENDIAN);
    output.asFloatBuffer().put(values, from, to - from);
    return ByteString.copyFrom(output);
  }

  static float[] decodeFloats(ByteString content) {
    float[] values = new float[content.size() / Float.BYTES];
    ByteBuffer.wrap(content.toByteArray())
        .order(ByteOrder.LITTLE_ENDIAN)
        .asFloatBuffer()
        .get(values);
    return values;
  }

  /** Returns the sum of two vectors of equal length. */
  public static ByteString addVectors(ByteString left, ByteString right) {
    float[] sums = decodeFloats(left);
    float[] terms = decodeFloats(right);
    for (int index = 0; index < sums.length; index++) {
      sums[index] += terms[index];
    }
    return encodeFloats(sums, 0, sums.length);
  }
}
