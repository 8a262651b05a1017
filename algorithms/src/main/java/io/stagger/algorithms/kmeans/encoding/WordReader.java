package io.stagger.algorithms.kmeans.encoding;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Iterator;
import java.util.List;

/** Reads little-endian values from consecutive buffers. No value spans two of them. */
public final class WordReader {
  private final Iterator<ByteBuffer> nextBuffers;
  private ByteBuffer buffer = ByteBuffer.allocate(0);

  /** Reads the remaining bytes of {@code buffers} without changing their positions. */
  public WordReader(List<ByteBuffer> buffers) {
    nextBuffers = buffers.iterator();
  }

  public int getInt() {
    return getBuffer().getInt();
  }

  public long getLong() {
    return getBuffer().getLong();
  }

  public double getDouble() {
    return getBuffer().getDouble();
  }

  public float[] getFloats(int count) {
    float[] values = new float[count];
    for (int index = 0; index < count; ) {
      int length = Math.clamp(getBuffer().remaining() / Float.BYTES, 1, count - index);
      buffer.asFloatBuffer().get(values, index, length);
      buffer.position(buffer.position() + length * Float.BYTES);
      index += length;
    }
    return values;
  }

  private ByteBuffer getBuffer() {
    while (!buffer.hasRemaining()) {
      buffer = nextBuffers.next().slice().order(ByteOrder.LITTLE_ENDIAN);
    }
    return buffer;
  }
}
