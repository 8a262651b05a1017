package io.stagger.worker.graphimport.pieces;

import io.stagger.worker.pipeline.Piece;
import io.stagger.worker.pipeline.TaskContext;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.ShortBuffer;
import java.util.Arrays;

/**
 * Encodes columns of unsigned numbers for {@link PieceReader}. A column is a sequence of blocks.
 * Each block has a fixed bit width or a byte length for each value, whichever seems smaller, and
 * neither encoding branches on a value. A column's length is stored only by {@code write...Array}.
 */
public final class PieceWriter {
  static final VarHandle INT64 =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  static final int BLOCK_VALUE_COUNT = 512;

  /** A wider value could span nine bytes, so it is stored in 64 bits. */
  static final int MAX_PACKED_WIDTH = 56;

  /** In the place of a width: four bits of byte length for each value, then the values. */
  static final int VARIABLE_WIDTH = 65;

  private static final int SAMPLED_VALUE_COUNT = 48;
  private static final int MAX_BYTE_COUNT = Integer.MAX_VALUE - 8;

  private final long[] block = new long[BLOCK_VALUE_COUNT];
  private byte[] bytes = new byte[256];
  private int position;

  static long encodeZigzag(long value) {
    return (value << 1) ^ (value >> 63);
  }

  public PieceWriter writeNumber(long value) {
    reserveBytes(10);
    long remainder = value;
    for (; remainder >>> 7 != 0; remainder >>>= 7) {
      bytes[position++] = (byte) (remainder | 0x80);
    }
    bytes[position++] = (byte) remainder;
    return this;
  }

  public PieceWriter writeLongs(long[] values, int from, int to) {
    for (int start = from; start < to; start += BLOCK_VALUE_COUNT) {
      writeBlock(values, start, Math.min(to, start + BLOCK_VALUE_COUNT));
    }
    return this;
  }

  /** Writes non-negative {@code values}. */
  public PieceWriter writeInts(int[] values, int from, int to) {
    for (int start = from; start < to; start += BLOCK_VALUE_COUNT) {
      int count = Math.min(to - start, BLOCK_VALUE_COUNT);
      for (int index = 0; index < count; index++) {
        block[index] = values[start + index];
      }
      writeBlock(block, 0, count);
    }
    return this;
  }

  /** Writes the difference of each value to the previous one. The values may be in any order. */
  public PieceWriter writeDeltas(long[] values, int from, int to) {
    if (from < to) {
      writeNumber(encodeZigzag(values[from]));
    }
    for (int start = from + 1; start < to; start += BLOCK_VALUE_COUNT) {
      int count = Math.min(to - start, BLOCK_VALUE_COUNT);
      for (int index = 0; index < count; index++) {
        block[index] = encodeZigzag(values[start + index] - values[start + index - 1]);
      }
      writeBlock(block, 0, count);
    }
    return this;
  }

  /** Writes the difference of each of the non-negative {@code values} to the previous one. */
  public PieceWriter writeIntDeltas(int[] values) {
    for (int start = 0, previous = 0; start < values.length; start += BLOCK_VALUE_COUNT) {
      int count = Math.min(values.length - start, BLOCK_VALUE_COUNT);
      for (int index = 0; index < count; index++) {
        block[index] = encodeZigzag((long) values[start + index] - previous);
        previous = values[start + index];
      }
      writeBlock(block, 0, count);
    }
    return this;
  }

  public PieceWriter writeDoubles(double[] values, int from, int to) {
    for (int start = from; start < to; start += BLOCK_VALUE_COUNT) {
      int count = Math.min(to - start, BLOCK_VALUE_COUNT);
      for (int index = 0; index < count; index++) {
        // The mantissa of a round number ends with zero bytes, which the reversal makes leading.
        block[index] = Long.reverseBytes(Double.doubleToRawLongBits(values[start + index]));
      }
      writeBlock(block, 0, count);
    }
    return this;
  }

  void writeShorts(short[] values, int count) {
    if (count > 0) {
      reserveBytes(Short.BYTES * count);
      viewShorts(bytes, position, count).put(values, 0, count);
      position += Short.BYTES * count;
    }
  }

  static ShortBuffer viewShorts(byte[] bytes, int offset, int count) {
    return ByteBuffer.wrap(bytes, offset, Short.BYTES * count)
        .order(ByteOrder.LITTLE_ENDIAN)
        .asShortBuffer();
  }

  public PieceWriter writeIntArray(int[] values) {
    return writeNumber(values.length).writeInts(values, 0, values.length);
  }

  public PieceWriter writeLongArray(long[] values) {
    return writeNumber(values.length).writeLongs(values, 0, values.length);
  }

  public PieceWriter writeByteArray(byte[] values) {
    return writeNumber(values.length).writeBytes(values, 0, values.length);
  }

  PieceWriter writeBytes(byte[] input, int offset, int length) {
    reserveBytes(length);
    System.arraycopy(input, offset, bytes, position, length);
    position += length;
    return this;
  }

  /** Emits the written bytes as one piece, and empties this writer. */
  public void flushPiece(TaskContext context, int output, int partition) {
    context.writePiece(output, partition, bytes, 0, position);
    position = 0;
  }

  /** Returns a copy of the written bytes as a piece of no task, and empties this writer. */
  Piece takePiece() {
    Piece piece = new Piece(-1, 0, Arrays.copyOf(bytes, position + Long.BYTES), 0, position);
    position = 0;
    return piece;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, position);
  }

  private void writeBlock(long[] values, int from, int to) {
    int count = to - from;
    reserveBytes(9 * count + 2 * Long.BYTES);
    long allBits = 0;
    for (int index = from; index < to; index++) {
      allBits |= values[index];
    }
    // A few values suffice to choose the encoding, since either is correct.
    int sampleCount = Math.min(count, SAMPLED_VALUE_COUNT);
    int variableBits = 4 * sampleCount;
    for (int index = 0; index < sampleCount; index++) {
      variableBits += Byte.SIZE * countBytes(values[from + index]);
    }
    int width = Long.SIZE - Long.numberOfLeadingZeros(allBits);
    width = width > MAX_PACKED_WIDTH ? Long.SIZE : width;
    if (variableBits < width * sampleCount) {
      bytes[position++] = VARIABLE_WIDTH;
      writeVariableWidth(values, from, count);
    } else {
      bytes[position++] = (byte) width;
      writeFixedWidth(values, from, count, width);
    }
  }

  private static int countBytes(long value) {
    return (Long.SIZE + 7 - Long.numberOfLeadingZeros(value)) >>> 3;
  }

  private void writeVariableWidth(long[] values, int from, int count) {
    byte[] output = bytes;
    int lengthOffset = position;
    int offset = lengthOffset + (count + 1) / 2;
    for (int index = 0; index < count; index += 2) {
      long first = values[from + index];
      long second = index + 1 < count ? values[from + index + 1] : 0;
      int firstLength = countBytes(first);
      int secondLength = countBytes(second);
      output[lengthOffset++] = (byte) (firstLength | secondLength << 4);
      INT64.set(output, offset, first);
      INT64.set(output, offset + firstLength, second);
      offset += firstLength + secondLength;
    }
    position = offset;
  }

  private void writeFixedWidth(long[] values, int from, int count, int width) {
    byte[] output = bytes;
    if (width == Long.SIZE) {
      for (int index = 0; index < count; index++) {
        INT64.set(output, position + Long.BYTES * index, values[from + index]);
      }
    } else if (width > 0) {
      int offset = position;
      long pendingBits = 0;
      int pendingCount = 0;
      for (int index = 0; index < count; index++) {
        pendingBits |= values[from + index] << pendingCount;
        INT64.set(output, offset, pendingBits);
        pendingCount += width;
        offset += pendingCount >>> 3;
        pendingBits >>>= pendingCount & ~7;
        pendingCount &= 7;
      }
    }
    position += (width * count + 7) >>> 3;
  }

  private void reserveBytes(int byteCount) {
    int requiredCount = Math.addExact(position, byteCount);
    if (requiredCount > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.clamp(2L * bytes.length, requiredCount, MAX_BYTE_COUNT));
    }
  }
}
