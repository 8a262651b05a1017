package io.stagger.api.graph;

import io.stagger.api.StaggerException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Reads what a {@link ColumnWriter} wrote, in the same order. */
public final class ColumnReader {
  private final ByteBuffer buffer;
  private final byte[] frame;

  /** Reads the remaining bytes of {@code content} without changing its position. */
  public ColumnReader(ByteBuffer content) {
    buffer = content.slice().order(ByteOrder.LITTLE_ENDIAN);
    frame = new byte[Math.min(buffer.remaining(), ColumnWriter.MAX_FRAME_BYTES) + Integer.BYTES];
  }

  /** Reads an int and throws unless it equals {@code expectedVersion}. */
  public void checkVersion(String formatName, int expectedVersion) {
    int version = readInt();
    if (version != expectedVersion) {
      throw StaggerException.invalidInput(
          "%s has format version %d, but this release reads version %d"
              .formatted(formatName, version, expectedVersion));
    }
  }

  public boolean readBoolean() {
    return buffer.get() != 0;
  }

  public int readInt() {
    return buffer.getInt();
  }

  public long readLong() {
    return buffer.getLong();
  }

  public int[] readInts() {
    int[] values = new int[buffer.getInt(buffer.position())];
    readInts(values, 0);
    return values;
  }

  /** Reads an int array into {@code values}, starting at index {@code from}. */
  public void readInts(int[] values, int from) {
    int to = from + readInt();
    for (int start = from; start < to; start += ColumnWriter.FRAME_VALUE_COUNT) {
      buffer.get(frame, 0, buffer.getShort());
      decodeFrame(frame, values, start, Math.min(ColumnWriter.FRAME_VALUE_COUNT, to - start));
    }
  }

  private static void decodeFrame(byte[] bytes, int[] values, int from, int count) {
    int position = (count + 3) / 4;
    int value = 0;
    for (int i = 0; i < count; i++) {
      int extraBytes = (bytes[i >> 2] >> (2 * (i & 3))) & 3;
      int word = (int) ColumnWriter.UNALIGNED_INT.get(bytes, position);
      int zigzag = word & (-1 >>> (24 - 8 * extraBytes));
      position += extraBytes + 1;
      value += (zigzag >>> 1) ^ -(zigzag & 1);
      values[from + i] = value;
    }
  }

  public long[] readLongs() {
    int[] halves = readInts();
    long[] values = new long[halves.length];
    insertHalves(halves, 0, values);
    if (readBoolean()) {
      readInts(halves, 0);
      insertHalves(halves, Integer.SIZE, values);
    }
    return values;
  }

  private static void insertHalves(int[] halves, int shift, long[] values) {
    for (int i = 0; i < values.length; i++) {
      values[i] |= Integer.toUnsignedLong(halves[i]) << shift;
    }
  }

  public double[] readDoubles() {
    double[] values = new double[readInt()];
    buffer.asDoubleBuffer().get(values);
    buffer.position(buffer.position() + Double.BYTES * values.length);
    return values;
  }

  public VertexIds readIds() {
    if (!readBoolean()) {
      return new VertexIds.Numeric(readLongs());
    }
    int[] offsets = readInts();
    byte[] utf8 = new byte[offsets[offsets.length - 1]];
    buffer.get(utf8);
    return new VertexIds.Text(utf8, offsets);
  }
}
