package io.stagger.worker.dataset;

import io.stagger.api.graph.VertexIds;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/** The id section of a graph block. Ids may be in any order, and are smallest when sorted. */
final class IdCodec {
  private static final int SIGNED = 0;
  private static final int TEXT = 1;
  private static final int UNSIGNED = 2;

  private IdCodec() {}

  static MemorySegment encodeIds(VertexIds ids) {
    Varints.Writer output = new Varints.Writer();
    switch (ids) {
      case VertexIds.Numeric numeric -> writeIntegers(output, numeric);
      case VertexIds.Text text -> writeStrings(output, text);
    }
    return output.toSegment();
  }

  private static void writeIntegers(Varints.Writer output, VertexIds.Numeric ids) {
    output.writeVarint(ids.isUnsigned() ? UNSIGNED : SIGNED);
    long previous = 0;
    for (long id : ids.values()) {
      long difference = id - previous;
      output.writeVarint((difference << 1) ^ (difference >> 63));
      previous = id;
    }
  }

  private static void writeStrings(Varints.Writer output, VertexIds.Text ids) {
    byte[] utf8 = ids.utf8();
    int[] offsets = ids.offsets();
    output.writeVarint(TEXT);
    output.writeVarint(offsets[ids.getCount()]);
    for (int index = 0; index < ids.getCount(); index++) {
      int start = offsets[index];
      int end = offsets[index + 1];
      int mismatch =
          Arrays.mismatch(utf8, offsets[Math.max(0, index - 1)], start, utf8, start, end);
      int suffixStart = mismatch < 0 ? end : start + mismatch;
      output.writeVarint(suffixStart - start);
      output.writeVarint(end - suffixStart);
      output.writeBytes(utf8, suffixStart, end - suffixStart);
    }
  }

  /** Returns the size of the arrays that {@link #decodeIds} returns. */
  static long readDecodedBytes(MemorySegment section, int idCount) {
    Varints.Reader reader = new Varints.Reader("vertex ids", section);
    return reader.readVarint() == TEXT
        ? reader.readVarint() + (long) Integer.BYTES * idCount
        : (long) Long.BYTES * idCount;
  }

  static VertexIds decodeIds(MemorySegment section, int idCount) {
    Varints.Reader reader = new Varints.Reader("vertex ids", section);
    long kind = reader.readBounded("the id kind", SIGNED, UNSIGNED);
    VertexIds ids =
        kind == TEXT
            ? readStrings(reader, idCount)
            : new VertexIds.Numeric(readIntegers(reader, idCount), kind == UNSIGNED);
    reader.checkEnd();
    return ids;
  }

  private static long[] readIntegers(Varints.Reader reader, int idCount) {
    long[] ids = new long[idCount];
    reader.readVarints(ids, 0, idCount);
    long id = 0;
    for (int index = 0; index < idCount; index++) {
      long zigzag = ids[index];
      id += (zigzag >>> 1) ^ -(zigzag & 1);
      ids[index] = id;
    }
    return ids;
  }

  private static VertexIds readStrings(Varints.Reader reader, int idCount) {
    byte[] utf8 = new byte[(int) reader.readBounded("the total length", 0, Integer.MAX_VALUE)];
    int[] offsets = new int[idCount + 1];
    for (int index = 0; index < idCount; index++) {
      int start = offsets[index];
      int previousStart = offsets[Math.max(0, index - 1)];
      int maxPrefixLength = Math.min(start - previousStart, utf8.length - start);
      int prefixLength = (int) reader.readBounded("a prefix length", 0, maxPrefixLength);
      int remainingLength = utf8.length - start - prefixLength;
      int minSuffixLength = index == idCount - 1 ? remainingLength : 0;
      int suffixLength =
          (int) reader.readBounded("a suffix length", minSuffixLength, remainingLength);
      System.arraycopy(utf8, previousStart, utf8, start, prefixLength);
      reader.readBytes(utf8, start + prefixLength, suffixLength);
      offsets[index + 1] = start + prefixLength + suffixLength;
    }
    return new VertexIds.Text(utf8, offsets);
  }
}
