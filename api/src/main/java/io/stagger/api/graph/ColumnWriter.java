package io.stagger.api.graph;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Appends scalars and compressed arrays to a growing buffer that {@link ColumnReader} decodes.
 *
 * <p>An int array is stored as zigzag deltas of 1 to 4 bytes, in length-prefixed frames that a
 * reader can copy out of a mapped block. A frame starts with the 2-bit lengths of all its deltas,
 * so neither direction has a data-dependent branch.
 */
public final class ColumnWriter {
  static final byte SIGNED_IDS = 0;
  static final byte TEXT_IDS = 1;
  static final byte UNSIGNED_IDS = 2;
  static final int FRAME_VALUE_COUNT = 1024;
  static final int MAX_FRAME_BYTES = FRAME_VALUE_COUNT / 4 * 17;
  static final VarHandle UNALIGNED_INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int MAX_CAPACITY = Integer.MAX_VALUE - 8;

  private final FrameEncoder encoder = new FrameEncoder();
  private final BitPacker packer = new BitPacker();
  private ByteBuffer buffer;

  public ColumnWriter() {
    this(32);
  }

  public ColumnWriter(long expectedBytes) {
    buffer = allocateBuffer(expectedBytes);
  }

  public ColumnWriter writeBoolean(boolean value) {
    reserveBytes(1).put((byte) (value ? 1 : 0));
    return this;
  }

  public ColumnWriter writeInt(int value) {
    reserveBytes(Integer.BYTES).putInt(value);
    return this;
  }

  public ColumnWriter writeLong(long value) {
    reserveBytes(Long.BYTES).putLong(value);
    return this;
  }

  public ColumnWriter writeInts(int[] values) {
    return writeInts(values, 0, values.length);
  }

  /** Writes {@code values} from index {@code from} inclusive to {@code to} exclusive. */
  @SuppressWarnings("ByteBufferBackingArray") // allocateBuffer gives an array offset of 0.
  public ColumnWriter writeInts(int[] values, int from, int to) {
    writeInt(to - from);
    int origin = buffer.position();
    for (int start = from; start < to; start += FRAME_VALUE_COUNT) {
      int count = Math.min(FRAME_VALUE_COUNT, to - start);
      long maxFrameBytes = Short.BYTES + 5L * count;
      if (buffer.remaining() < maxFrameBytes) {
        // The frames so far predict the size of the rest, so that the buffer usually grows once.
        double bytesPerValue = (buffer.position() - origin) / Math.max(1.0, start - from);
        reserveBytes(maxFrameBytes + (long) (1.125 * bytesPerValue * (to - start)));
      }
      int frameStart = buffer.position() + Short.BYTES;
      int frameEnd = encoder.encodeFrame(values, start, count, buffer.array(), frameStart);
      buffer.putShort((short) (frameEnd - frameStart)).position(frameEnd);
    }
    return this;
  }

  /** Writes {@code values} as the arrays of their low and, unless all are zero, high halves. */
  public ColumnWriter writeLongs(long[] values) {
    int[] halves = new int[values.length];
    long usedBits = extractHalves(values, 0, halves);
    boolean hasHighHalves = usedBits >>> Integer.SIZE != 0;
    writeInts(halves).writeBoolean(hasHighHalves);
    if (hasHighHalves) {
      extractHalves(values, Integer.SIZE, halves);
      writeInts(halves);
    }
    return this;
  }

  private static long extractHalves(long[] values, int shift, int[] halves) {
    long usedBits = 0;
    for (int i = 0; i < values.length; i++) {
      usedBits |= values[i];
      halves[i] = (int) (values[i] >>> shift);
    }
    return usedBits;
  }

  /** Bit-packs a range of {@code values}. This suits ascending, small and uniformly random ones. */
  public ColumnWriter writePackedInts(int[] values, int from, int to) {
    int origin = Integer.MAX_VALUE;
    for (int i = from; i < to; i++) {
      origin = Math.min(origin, values[i]);
    }
    writeInt(to - from).writeInt(origin);
    packer.startColumn();
    for (int start = from; start < to; start += BitPacker.FRAME_VALUE_COUNT) {
      int count = Math.min(BitPacker.FRAME_VALUE_COUNT, to - start);
      packer.packInts(values, start, count, origin, reserveBytes(BitPacker.MAX_FRAME_BYTES));
    }
    return this;
  }

  /** Like {@link #writePackedInts}. */
  public ColumnWriter writePackedLongs(long[] values, int from, int to) {
    writeInt(to - from);
    packer.startColumn();
    for (int start = from; start < to; start += BitPacker.FRAME_VALUE_COUNT) {
      int count = Math.min(BitPacker.FRAME_VALUE_COUNT, to - start);
      packer.packLongs(values, start, count, reserveBytes(BitPacker.MAX_FRAME_BYTES));
    }
    return this;
  }

  /** Returns a copy of the bytes written so far, and empties this writer for reuse. */
  public ByteBuffer drainBuffer() {
    ByteBuffer copy = allocateBuffer(buffer.position()).put(buffer.flip()).flip();
    buffer.clear();
    return copy;
  }

  public ColumnWriter writeDoubles(double[] values) {
    writeInt(values.length);
    reserveBytes((long) Double.BYTES * values.length).asDoubleBuffer().put(values);
    buffer.position(buffer.position() + Double.BYTES * values.length);
    return this;
  }

  public ColumnWriter writeIds(VertexIds ids) {
    if (ids instanceof VertexIds.Text text) {
      reserveBytes(1).put(TEXT_IDS);
      writeInts(text.offsets());
      reserveBytes(text.utf8().length).put(text.utf8());
      return this;
    }
    VertexIds.Numeric numeric = (VertexIds.Numeric) ids;
    reserveBytes(1).put(numeric.isUnsigned() ? UNSIGNED_IDS : SIGNED_IDS);
    return writeLongs(numeric.values());
  }

  /** Returns a little-endian view of the bytes written so far. */
  public ByteBuffer toBuffer() {
    return buffer.slice(0, buffer.position()).order(ByteOrder.LITTLE_ENDIAN);
  }

  private ByteBuffer reserveBytes(long byteCount) {
    if (buffer.remaining() < byteCount) {
      buffer = allocateBuffer(buffer.position() * 3L / 2 + byteCount).put(buffer.flip());
    }
    return buffer;
  }

  private static ByteBuffer allocateBuffer(long capacity) {
    return ByteBuffer.allocate((int) Math.min(capacity, MAX_CAPACITY))
        .order(ByteOrder.LITTLE_ENDIAN);
  }
}
