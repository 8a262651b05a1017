package io.stagger.algorithms.kmeans;

import io.stagger.api.exact.RowTable;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;

/** The update of a shard in a round that computes no means: some elements of each of its rows. */
final class ShardUpdate {
  /** Receives the little-endian elements of the row {@code key}. */
  interface RowConsumer {
    void acceptRow(long key, ByteBuffer elements);
  }

  private ShardUpdate() {}

  /** {@code clusterFilter} selects the elements of each row whose key is not negative. */
  static ByteBuffer encodeRows(RowTable total, UnaryOperator<long[]> clusterFilter) {
    long[] keys = total.listKeys();
    long[][] rows = new long[keys.length][];
    long byteCount = 0;
    for (int index = 0; index < keys.length; index++) {
      long[] row = Objects.requireNonNull(total.findRow(keys[index]));
      rows[index] = keys[index] < 0 ? row : clusterFilter.apply(row);
      byteCount += (rows[index].length + 2L) * Long.BYTES;
    }
    ByteBuffer update =
        ByteBuffer.allocate(Math.toIntExact(byteCount)).order(ByteOrder.LITTLE_ENDIAN);
    var elements = update.asLongBuffer();
    for (int index = 0; index < keys.length; index++) {
      elements.put(keys[index]).put(rows[index].length).put(rows[index]);
    }
    return update;
  }

  static void decodeRows(List<ByteBuffer> updates, RowConsumer consumer) {
    for (ByteBuffer update : updates) {
      for (int offset = update.position(); offset < update.limit(); ) {
        int byteCount = (int) update.getLong(offset + Long.BYTES) * Long.BYTES;
        consumer.acceptRow(
            update.getLong(offset),
            update.slice(offset + 2 * Long.BYTES, byteCount).order(ByteOrder.LITTLE_ENDIAN));
        offset += 2 * Long.BYTES + byteCount;
      }
    }
  }
}
