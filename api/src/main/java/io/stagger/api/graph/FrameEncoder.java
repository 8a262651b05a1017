package io.stagger.api.graph;

import java.util.Arrays;

/** Encodes the frames of a {@link ColumnWriter}, in buffers that it reuses. */
final class FrameEncoder {
  private int[] deltas = new int[0];

  /** The length of each delta in bytes, minus 1. */
  private int[] extraBytes = deltas;

  /**
   * Encodes {@code count} values at index {@code start} of {@code bytes}, and returns their end.
   */
  int encodeFrame(int[] values, int from, int count, byte[] bytes, int start) {
    if (deltas.length < count) {
      deltas = new int[count];
      extraBytes = new int[count + 3];
    }
    // The JIT compiler vectorizes a loop only if all its arrays have the same index.
    System.arraycopy(values, from, deltas, 0, count);
    System.arraycopy(values, from, extraBytes, 1, count - 1);
    extraBytes[0] = 0;
    computeDeltas(deltas, extraBytes, count);
    Arrays.fill(extraBytes, count, count + 3, 0);
    int groupCount = Math.ceilDiv(count, 4);
    writeLengths(extraBytes, groupCount, bytes, start);
    return writeDeltas(deltas, extraBytes, count, bytes, start + groupCount);
  }

  /** Replaces each value by its zigzag delta, and its predecessor by the delta's extra bytes. */
  private static void computeDeltas(int[] values, int[] predecessors, int count) {
    for (int i = 0; i < count; i++) {
      int delta = values[i] - predecessors[i];
      int zigzag = (delta << 1) ^ (delta >> 31);
      values[i] = zigzag;
      predecessors[i] = (31 - Integer.numberOfLeadingZeros(zigzag | 1)) >> 3;
    }
  }

  private static void writeLengths(int[] extraBytes, int groupCount, byte[] bytes, int start) {
    for (int group = 0; group < groupCount; group++) {
      int i = 4 * group;
      int upperPair = extraBytes[i + 2] + 4 * extraBytes[i + 3];
      bytes[start + group] = (byte) (extraBytes[i] + 4 * (extraBytes[i + 1] + 4 * upperPair));
    }
  }

  private static int writeDeltas(
      int[] deltas, int[] extraBytes, int count, byte[] bytes, int start) {
    int position = start;
    for (int i = 0; i < count; i++) {
      ColumnWriter.UNALIGNED_INT.set(bytes, position, deltas[i]);
      position += extraBytes[i] + 1;
    }
    return position;
  }
}
