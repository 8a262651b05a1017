package io.stagger.api.graph;

import io.stagger.api.StaggerException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Reads what a {@link ColumnWriter} wrote, in the same order. */
public final class ColumnReader {
  private static final int[] MASKS_BY_EXTRA_BYTES = {0xFF, 0xFFFF, 0xFF_FFFF, 0xFFFF_FFFF};

  private final ByteBuffer buffer;

  /** Reads the remaining bytes of {@code content} without changing its position. */
  public ColumnReader(ByteBuffer content) {
    buffer = content.slice().order(ByteOrder.LITTLE_ENDIAN);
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
    // Decoding reads up to three values past the last one, and four bytes for each value.
    byte[] frame =
        new byte[Math.min(buffer.remaining(), ColumnWriter.MAX_FRAME_BYTES) + 3 + Integer.BYTES];
    int to = from + readInt();
    for (int start = from; start < to; start += ColumnWriter.FRAME_VALUE_COUNT) {
      buffer.get(frame, 0, buffer.getShort());
      int count = Math.min(ColumnWriter.FRAME_VALUE_COUNT, to - start);
      int groupCount = Math.ceilDiv(count, 4);
      if (count == 4 * groupCount) {
        decodeGroups(frame, groupCount, values, start);
      } else {
        int[] padded = new int[4 * groupCount];
        decodeGroups(frame, groupCount, padded, 0);
        System.arraycopy(padded, 0, values, start, count);
      }
    }
  }

  /** Decodes a frame in groups of four values, whose lengths share a byte. */
  private static void decodeGroups(byte[] bytes, int groupCount, int[] values, int from) {
    int position = groupCount;
    int value = 0;
    for (int group = 0; group < groupCount; group++) {
      int lengths = bytes[group];
      // The constant count lets the JIT compiler unroll the loop completely.
      for (int i = 0; i < 4; i++) {
        int extraBytes = (lengths >> (2 * i)) & 3;
        int word = (int) ColumnWriter.UNALIGNED_INT.get(bytes, position);
        int zigzag = word & MASKS_BY_EXTRA_BYTES[extraBytes];
        position += extraBytes + 1;
        value += (zigzag >>> 1) ^ -(zigzag & 1);
        values[from + 4 * group + i] = value;
      }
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

  public int[] readPackedInts() {
    int[] values = new int[buffer.getInt(buffer.position())];
    readPackedInts(values, 0);
    return values;
  }

  /** Reads packed ints into {@code values} from index {@code from} on. */
  public void readPackedInts(int[] values, int from) {
    int to = from + readInt();
    int origin = readInt();
    BitPacker packer = new BitPacker();
    for (int start = from; start < to; start += BitPacker.FRAME_VALUE_COUNT) {
      packer.unpackInts(
          buffer, values, start, Math.min(BitPacker.FRAME_VALUE_COUNT, to - start), origin);
    }
  }

  public long[] readPackedLongs() {
    PackedLongs column = new PackedLongs();
    long[] values = new long[column.getRemainingCount()];
    column.readValues(values, values.length);
    return values;
  }

  /** Reads the next column, of packed longs, in pieces. */
  public final class PackedLongs {
    private final BitPacker packer = new BitPacker();
    private int remainingCount = readInt();

    public int getRemainingCount() {
      return remainingCount;
    }

    /**
     * Returns the smallest valid size of the next piece that is at least {@code count}, or the
     * rest.
     */
    public int roundCount(int count) {
      return Math.min(
          remainingCount,
          Math.ceilDiv(count, BitPacker.FRAME_VALUE_COUNT) * BitPacker.FRAME_VALUE_COUNT);
    }

    /** Fills the start of {@code values} with a piece whose size is from {@link #roundCount}. */
    public void readValues(long[] values, int count) {
      for (int start = 0; start < count; start += BitPacker.FRAME_VALUE_COUNT) {
        packer.unpackLongs(
            buffer, values, start, Math.min(BitPacker.FRAME_VALUE_COUNT, count - start));
      }
      remainingCount -= count;
    }
  }

  public double[] readDoubles() {
    double[] values = new double[readInt()];
    buffer.asDoubleBuffer().get(values);
    buffer.position(buffer.position() + Double.BYTES * values.length);
    return values;
  }

  public VertexIds readIds() {
    byte kind = buffer.get();
    if (kind != ColumnWriter.TEXT_IDS) {
      return new VertexIds.Numeric(readLongs(), kind == ColumnWriter.UNSIGNED_IDS);
    }
    int[] offsets = readInts();
    byte[] utf8 = new byte[offsets[offsets.length - 1]];
    buffer.get(utf8);
    return new VertexIds.Text(utf8, offsets);
  }
}
