package io.stagger.worker.graphimport.pieces;

import static io.stagger.worker.graphimport.pieces.PieceWriter.BLOCK_VALUE_COUNT;
import static io.stagger.worker.graphimport.pieces.PieceWriter.INT64;

import io.stagger.worker.pipeline.Piece;
import java.util.Arrays;

/** Decodes what {@link PieceWriter} wrote, with the same sequence of calls and the same counts. */
public final class PieceReader {
  /** The mask of a value with as many bytes as the index, which has four bits. */
  private static final long[] BYTE_MASKS = new long[16];

  static {
    Arrays.setAll(BYTE_MASKS, length -> length >= Long.BYTES ? -1 : (1L << (8 * length)) - 1);
  }

  private byte[] bytes;
  private int position;
  private boolean hasPadding;

  public PieceReader(Piece piece) {
    this(piece.bytes(), piece.offset());
  }

  public PieceReader(byte[] bytes) {
    this(bytes, 0);
  }

  private PieceReader(byte[] input, int offset) {
    bytes = input;
    position = offset;
  }

  static long decodeZigzag(long value) {
    return (value >>> 1) ^ -(value & 1);
  }

  public long readNumber() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = bytes[position++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  public int readInt() {
    return Math.toIntExact(readNumber());
  }

  public void readLongs(long[] values, int from, int to) {
    for (int start = from; start < to; start += BLOCK_VALUE_COUNT) {
      readBlock(values, start, Math.min(to - start, BLOCK_VALUE_COUNT));
    }
  }

  public void readInts(int[] values, int from, int to) {
    long[] block = new long[Math.min(to - from, BLOCK_VALUE_COUNT)];
    for (int start = from; start < to; start += BLOCK_VALUE_COUNT) {
      int count = Math.min(to - start, BLOCK_VALUE_COUNT);
      readBlock(block, 0, count);
      for (int index = 0; index < count; index++) {
        values[start + index] = (int) block[index];
      }
    }
  }

  public void readDeltas(long[] values, int from, int to) {
    if (from == to) {
      return;
    }
    long value = decodeZigzag(readNumber());
    values[from] = value;
    readLongs(values, from + 1, to);
    for (int index = from + 1; index < to; index++) {
      value += decodeZigzag(values[index]);
      values[index] = value;
    }
  }

  public int[] readIntDeltas(int count) {
    int[] values = new int[count];
    readInts(values, 0, count);
    for (int index = 0, value = 0; index < count; index++) {
      value += (values[index] >>> 1) ^ -(values[index] & 1);
      values[index] = value;
    }
    return values;
  }

  public void readDoubles(double[] values, int from, int to) {
    long[] block = new long[Math.min(to - from, BLOCK_VALUE_COUNT)];
    for (int start = from; start < to; start += BLOCK_VALUE_COUNT) {
      int count = Math.min(to - start, BLOCK_VALUE_COUNT);
      readBlock(block, 0, count);
      for (int index = 0; index < count; index++) {
        values[start + index] = Double.longBitsToDouble(Long.reverseBytes(block[index]));
      }
    }
  }

  void readShorts(short[] values, int count) {
    if (count > 0) {
      PieceWriter.viewShorts(bytes, position, count).get(values, 0, count);
      position += Short.BYTES * count;
    }
  }

  public int[] readIntArray() {
    int[] values = new int[readInt()];
    readInts(values, 0, values.length);
    return values;
  }

  public long[] readLongArray() {
    long[] values = new long[readInt()];
    readLongs(values, 0, values.length);
    return values;
  }

  public byte[] readByteArray() {
    byte[] values = new byte[readInt()];
    readBytes(values, 0, values.length);
    return values;
  }

  void readBytes(byte[] output, int offset, int length) {
    System.arraycopy(bytes, position, output, offset, length);
    position += length;
  }

  private void readBlock(long[] values, int from, int count) {
    if (!hasPadding && bytes.length - position < 9 * count + 2 * Long.BYTES) {
      // Every value is loaded as eight bytes, which could extend beyond the array.
      bytes = Arrays.copyOfRange(bytes, position, bytes.length + Long.BYTES);
      position = 0;
      hasPadding = true;
    }
    int width = bytes[position++];
    if (width == PieceWriter.VARIABLE_WIDTH) {
      readVariableWidth(values, from, count);
      return;
    }
    byte[] input = bytes;
    int offset = position;
    if (width == Long.SIZE) {
      for (int index = 0; index < count; index++) {
        values[from + index] = (long) INT64.get(input, offset + Long.BYTES * index);
      }
    } else {
      long mask = (1L << width) - 1;
      for (int index = 0, bit = 0; index < count; index++, bit += width) {
        values[from + index] = ((long) INT64.get(input, offset + (bit >>> 3)) >>> (bit & 7)) & mask;
      }
    }
    position += (width * count + 7) >>> 3;
  }

  private void readVariableWidth(long[] values, int from, int count) {
    byte[] input = bytes;
    int lengthOffset = position;
    int offset = lengthOffset + (count + 1) / 2;
    for (int index = 0; index < count; index++) {
      int length = (input[lengthOffset + (index >>> 1)] >>> ((index & 1) << 2)) & 15;
      values[from + index] = (long) INT64.get(input, offset) & BYTE_MASKS[length];
      offset += length;
    }
    position = offset;
  }
}
