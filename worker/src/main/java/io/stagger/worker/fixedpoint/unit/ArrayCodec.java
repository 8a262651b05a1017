package io.stagger.worker.fixedpoint.unit;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/** Encodes a sequence of arrays, each after its length. */
final class ArrayCodec {
  private final ByteBuffer input;

  /** Reads the arrays of {@code encoded} in the order in which they were encoded. */
  ArrayCodec(ByteBuffer encoded) {
    input = encoded.duplicate().order(ByteOrder.LITTLE_ENDIAN);
  }

  static ByteBuffer encodeArrays(List<int[]> intArrays, List<double[]> doubleArrays) {
    long byteCount = (long) Integer.BYTES * (intArrays.size() + doubleArrays.size());
    for (int[] array : intArrays) {
      byteCount += (long) Integer.BYTES * array.length;
    }
    for (double[] array : doubleArrays) {
      byteCount += (long) Double.BYTES * array.length;
    }
    ByteBuffer output =
        ByteBuffer.allocate(Math.toIntExact(byteCount)).order(ByteOrder.LITTLE_ENDIAN);
    for (int[] array : intArrays) {
      output.putInt(array.length).asIntBuffer().put(array);
      output.position(output.position() + Integer.BYTES * array.length);
    }
    for (double[] array : doubleArrays) {
      output.putInt(array.length).asDoubleBuffer().put(array);
      output.position(output.position() + Double.BYTES * array.length);
    }
    return output.flip();
  }

  int[] readInts() {
    int[] array = new int[input.getInt()];
    input.asIntBuffer().get(array);
    input.position(input.position() + Integer.BYTES * array.length);
    return array;
  }

  double[] readDoubles() {
    double[] array = new double[input.getInt()];
    input.asDoubleBuffer().get(array);
    input.position(input.position() + Double.BYTES * array.length);
    return array;
  }
}
