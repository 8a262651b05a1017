package io.stagger.worker.graphimport.ids;

import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;

/** Encodes the XOR of old and new values. An unchanged value takes at most one bit. */
final class SparseRunCodec {
  private SparseRunCodec() {}

  /** Writes the first {@code count} of {@code changes}, and overwrites them. */
  static void writeChanges(int[] changes, int count, ColumnWriter writer) {
    long[] mask = new long[Math.ceilDiv(count, Long.SIZE)];
    int changeCount = 0;
    int usedBits = 0;
    for (int i = 0; i < count; i++) {
      int change = changes[i];
      int isChanged = (change | -change) >>> 31;
      changes[changeCount] = change;
      changeCount += isChanged;
      mask[i >>> 6] |= (long) isChanged << i;
      usedBits |= change;
    }
    int shift = Integer.numberOfTrailingZeros(usedBits);
    for (int i = 0; i < changeCount; i++) {
      changes[i] >>>= shift;
    }
    writer.writeInt(shift).writePackedLongs(mask, 0, mask.length);
    writer.writePackedInts(changes, 0, changeCount);
  }

  /** Applies the changes to {@code values} from index {@code from} on. */
  static void applyChanges(ColumnReader reader, int[] values, int from) {
    int shift = reader.readInt();
    long[] mask = reader.readPackedLongs();
    int[] changes = reader.readPackedInts();
    int change = 0;
    for (int word = 0; word < mask.length; word++) {
      for (long bits = mask[word]; bits != 0; bits &= bits - 1) {
        values[from + Long.SIZE * word + Long.numberOfTrailingZeros(bits)] ^=
            changes[change++] << shift;
      }
    }
  }
}
