package io.stagger.worker.graphimport.ids;

import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;
import io.stagger.api.graph.VertexIds;
import java.util.Arrays;

/** Encodes distinct ascending ids: numbers as gaps, strings without their predecessor's prefix. */
public final class SortedIdCodec {
  private SortedIdCodec() {}

  public static void writeIds(VertexIds ids, int from, int to, ColumnWriter writer) {
    switch (ids) {
      case VertexIds.Numeric numeric -> writer.writePackedLongs(numeric.values(), from, to);
      case VertexIds.Text text -> writeText(text.utf8(), text.offsets(), from, to - from, writer);
    }
  }

  private static void writeText(
      byte[] utf8, int[] offsets, int from, int count, ColumnWriter writer) {
    int[] prefixLengths = new int[count];
    int[] suffixOffsets = new int[count + 1];
    for (int i = 0; i < count; i++) {
      int start = offsets[from + i];
      int end = offsets[from + i + 1];
      prefixLengths[i] =
          i == 0 ? 0 : Arrays.mismatch(utf8, offsets[from + i - 1], start, utf8, start, end);
      suffixOffsets[i + 1] = suffixOffsets[i] + end - start - prefixLengths[i];
    }
    byte[] suffixes = new byte[suffixOffsets[count]];
    for (int i = 0; i < count; i++) {
      int length = suffixOffsets[i + 1] - suffixOffsets[i];
      System.arraycopy(
          utf8, offsets[from + i] + prefixLengths[i], suffixes, suffixOffsets[i], length);
    }
    writer
        .writePackedInts(prefixLengths, 0, count)
        .writeIds(new VertexIds.Text(suffixes, suffixOffsets));
  }

  public static VertexIds readIds(ColumnReader reader, boolean isText) {
    if (!isText) {
      return new VertexIds.Numeric(reader.readPackedLongs());
    }
    int[] prefixLengths = reader.readPackedInts();
    VertexIds.Text suffixes = (VertexIds.Text) reader.readIds();
    int[] suffixOffsets = suffixes.offsets();
    int[] offsets = new int[suffixOffsets.length];
    for (int i = 0; i < prefixLengths.length; i++) {
      offsets[i + 1] = offsets[i] + prefixLengths[i] + suffixOffsets[i + 1] - suffixOffsets[i];
    }
    byte[] utf8 = new byte[offsets[prefixLengths.length]];
    for (int i = 0; i < prefixLengths.length; i++) {
      int length = suffixOffsets[i + 1] - suffixOffsets[i];
      System.arraycopy(utf8, offsets[Math.max(0, i - 1)], utf8, offsets[i], prefixLengths[i]);
      System.arraycopy(
          suffixes.utf8(), suffixOffsets[i], utf8, offsets[i] + prefixLengths[i], length);
    }
    return new VertexIds.Text(utf8, offsets);
  }
}
