package io.stagger.worker.exact.state;

import static java.util.Objects.requireNonNull;

import io.stagger.api.exact.RowTable;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The wire format of sums. Rows of zeros are omitted, and the concatenation of two encodings
 * encodes their sum.
 *
 * <p>A row is its key, its length and runs of 32 values. A run is a shift, a width in bits, and
 * each value without its {@code shift} trailing zero bits in that width.
 */
public final class RowCodec {
  private static final int RUN_LENGTH = 32;
  private static final int ROW_HEADER_BYTES = Long.BYTES + Integer.BYTES;
  private static final int RUN_HEADER_BYTES = 2;

  /** A wider value could span nine bytes, so it takes all 64 bits and starts on a byte. */
  private static final int MAX_PACKED_BITS = 56;

  private RowCodec() {}

  /** Encodes the rows of {@code table} that {@code keys} name. */
  public static ByteBuffer encodeRows(RowTable table, long[] keys) {
    return encodeShards(table, List.of(keys), false).getFirst();
  }

  /** Encodes the rows of each of {@code shardKeys}, and sets them to zero for the next round. */
  public static List<ByteBuffer> drainShards(RowTable table, List<long[]> shardKeys) {
    return encodeShards(table, shardKeys, true);
  }

  private static List<ByteBuffer> encodeShards(
      RowTable table, List<long[]> shardKeys, boolean clearsRows) {
    // One buffer serves all shards, because a garbage collection here delays every worker.
    ByteBuffer output =
        allocateBuffer(
            shardKeys.stream().mapToInt(keys -> computeCapacity(table, keys)).max().orElse(0));
    List<ByteBuffer> shards = new ArrayList<>();
    for (long[] keys : shardKeys) {
      int position = 0;
      for (long key : keys) {
        long[] row = requireNonNull(table.findRow(key));
        int rowPosition = position;
        position = encodeRow(key, row, output, position);
        if (clearsRows && position > rowPosition) {
          Arrays.fill(row, 0);
        }
      }
      shards.add(allocateBuffer(position).put(0, output, 0, position));
    }
    return shards;
  }

  private static int computeCapacity(RowTable table, long[] keys) {
    long capacity = 0;
    for (long key : keys) {
      int length = requireNonNull(table.findRow(key)).length;
      capacity +=
          ROW_HEADER_BYTES
              + (long) Math.ceilDiv(length, RUN_LENGTH) * RUN_HEADER_BYTES
              + (long) length * Long.BYTES;
    }
    return Math.toIntExact(capacity);
  }

  /** Adds the rows of {@code encodings} to {@code sum}. Several threads may add at once. */
  public static void addEncodings(List<ByteBuffer> encodings, RowTable sum) {
    for (ByteBuffer encoding : encodings) {
      ByteBuffer input = encoding.slice().order(ByteOrder.LITTLE_ENDIAN);
      for (int position = 0; position < input.limit(); ) {
        long key = input.getLong(position);
        int length = input.getInt(position + Long.BYTES);
        long[] row = sum.getOrCreateRow(key, length);
        if (row.length != length) {
          throw new IllegalArgumentException(
              "the sums of key %d have the lengths %d and %d".formatted(key, row.length, length));
        }
        synchronized (row) {
          position = addRow(input, position + ROW_HEADER_BYTES, row);
        }
      }
    }
  }

  private static ByteBuffer allocateBuffer(int capacity) {
    return ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static int encodeRow(long key, long[] row, ByteBuffer output, int rowPosition) {
    output.putLong(rowPosition, key).putInt(rowPosition + Long.BYTES, row.length);
    int position = rowPosition + ROW_HEADER_BYTES;
    long rowBits = 0;
    for (int start = 0; start < row.length; start += RUN_LENGTH) {
      int end = Math.min(row.length, start + RUN_LENGTH);
      long setBits = 0;
      long magnitudeBits = 0;
      for (int index = start; index < end; index++) {
        setBits |= row[index];
        magnitudeBits |= row[index] ^ (row[index] >> 63);
      }
      rowBits |= setBits;
      int shift = Long.numberOfTrailingZeros(setBits);
      int signedBitCount = Long.SIZE + 1 - Long.numberOfLeadingZeros(magnitudeBits >> shift);
      int width = setBits == 0 ? 0 : signedBitCount > MAX_PACKED_BITS ? Long.SIZE : signedBitCount;
      output.put(position, (byte) shift).put(position + 1, (byte) width);
      position += RUN_HEADER_BYTES;
      if (width > 0) {
        packValues(row, start, end, shift, width, output, position);
        position += Math.ceilDiv((end - start) * width, Byte.SIZE);
      }
    }
    return rowBits == 0 ? rowPosition : position;
  }

  private static void packValues(
      long[] row, int start, int end, int shift, int width, ByteBuffer output, int runPosition) {
    int position = runPosition;
    long mask = -1L >>> (Long.SIZE - width);
    long word = 0;
    int bitCount = 0;
    // Each store repeats the incomplete last byte of the previous one.
    for (int index = start; index < end; index++) {
      word |= ((row[index] >> shift) & mask) << bitCount;
      output.putLong(position, word);
      int byteCount = (bitCount + width) >> 3;
      bitCount = (bitCount + width) & 7;
      position += byteCount;
      word = (word >>> (byteCount * Byte.SIZE)) & ((1L << bitCount) - 1);
    }
  }

  private static int addRow(ByteBuffer input, int firstRunPosition, long[] row) {
    int position = firstRunPosition;
    for (int start = 0; start < row.length; start += RUN_LENGTH) {
      int shift = input.get(position);
      int width = input.get(position + 1);
      position += RUN_HEADER_BYTES;
      int end = width == 0 ? start : Math.min(row.length, start + RUN_LENGTH);
      int bitCount = 0;
      // Each load ends at the value's last byte, so the right shift extends its sign. The row
      // header keeps the first load within the buffer.
      for (int index = start; index < end; index++) {
        bitCount += width;
        long word = input.getLong(position + ((bitCount + 7) >> 3) - Long.BYTES) << (-bitCount & 7);
        row[index] += (word >> (Long.SIZE - width)) << shift;
      }
      position += Math.ceilDiv(bitCount, Byte.SIZE);
    }
    return position;
  }
}
