package io.stagger.worker.graphimport.join;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * A record is an int64 payload, the int32 length of an id, and the id: UTF-8, or an integer's 8
 * bytes. Each method takes the offset of a record's start.
 */
final class IdRecords {
  static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;
  static final VarHandle INT32 =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle INT64 =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private IdRecords() {}

  static long getPayload(byte[] bytes, int offset) {
    return (long) INT64.get(bytes, offset);
  }

  static long getIntegerId(byte[] bytes, int offset) {
    return (long) INT64.get(bytes, offset + HEADER_BYTES);
  }

  static int getEnd(byte[] bytes, int offset) {
    return offset + HEADER_BYTES + (int) INT32.get(bytes, offset + Long.BYTES);
  }

  /** The high half selects the bucket, and the low half the position in its table. */
  static long hashId(byte[] bytes, int offset) {
    int end = getEnd(bytes, offset);
    long hash = (long) end - offset;
    int position = offset + HEADER_BYTES;
    for (; position + Long.BYTES <= end; position += Long.BYTES) {
      hash = mixBits(hash ^ (long) INT64.get(bytes, position));
    }
    long tail = 0;
    for (; position < end; position++) {
      tail = tail << Byte.SIZE | Byte.toUnsignedLong(bytes[position]);
    }
    return mixBits(hash ^ tail);
  }

  private static long mixBits(long value) {
    return HashCommon.murmurHash3(value);
  }
}
