package io.stagger.formats.output;

import io.stagger.api.graph.VertexIds;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;

/** Writes {@code id<TAB>value} lines, with the third column if the table has one. */
final class TsvWriter {
  private static final byte[] BOM = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
  private static final int FLUSH_BYTES = 64 * 1024;
  private static final int MAX_NUMERIC_ROW_BYTES = 3 * (DecimalEncoder.MAX_BYTES + 1);

  private byte[] buffer = new byte[FLUSH_BYTES + MAX_NUMERIC_ROW_BYTES];
  private int length;

  private TsvWriter() {}

  static void writeTable(Path path, List<TableRows> batches) throws IOException {
    TsvWriter writer = new TsvWriter();
    try (OutputStream output = Files.newOutputStream(path)) {
      for (TableRows rows : batches) {
        for (int row = 0; row < rows.values().length; ) {
          row = writer.fillBuffer(rows, row, FLUSH_BYTES);
          output.write(writer.buffer, 0, writer.length);
        }
      }
    }
  }

  /** Returns a function from a row index to its line. */
  static IntFunction<byte[]> createLineEncoder(TableRows rows) {
    TsvWriter writer = new TsvWriter();
    return row -> {
      writer.fillBuffer(rows, row, 1);
      return Arrays.copyOf(writer.buffer, writer.length);
    };
  }

  /** Orders lines by the bytes of their ids without quoting, and then by their own bytes. */
  static int compareLinesById(byte[] first, byte[] second) {
    int index = Arrays.mismatch(first, second);
    if (index < 0) {
      return 0;
    }
    if (first[0] == '"' || second[0] == '"') {
      int order = Arrays.compareUnsigned(decodeId(first), decodeId(second));
      return order != 0 ? order : Arrays.compareUnsigned(first, second);
    }
    // A tab ends an unquoted id, which then precedes any longer one.
    return Integer.compare(
        first[index] == '\t' ? -1 : Byte.toUnsignedInt(first[index]),
        second[index] == '\t' ? -1 : Byte.toUnsignedInt(second[index]));
  }

  private static byte[] decodeId(byte[] line) {
    boolean isQuoted = line[0] == '"';
    byte[] id = new byte[line.length];
    int idLength = 0;
    for (int index = isQuoted ? 1 : 0; ; index++) {
      if (isQuoted ? line[index] == '"' && line[++index] != '"' : line[index] == '\t') {
        return Arrays.copyOf(id, idLength);
      }
      id[idLength++] = line[index];
    }
  }

  /** Encodes rows from index {@code row} on, and returns the index of the first that is left. */
  private int fillBuffer(TableRows rows, int row, int minBytes) {
    for (length = 0; length < minBytes && row < rows.values().length; row++) {
      if (rows.ids() instanceof VertexIds.Text ids) {
        appendTextId(ids.utf8(), ids.offsets()[row], ids.offsets()[row + 1]);
      } else {
        VertexIds.Numeric ids = (VertexIds.Numeric) rows.ids();
        length =
            ids.isUnsigned()
                ? DecimalEncoder.encodeUnsignedLong(ids.values()[row], buffer, length)
                : DecimalEncoder.encodeLong(ids.values()[row], buffer, length);
      }
      buffer[length++] = '\t';
      long value = rows.values()[row];
      length =
          rows.isFloat()
              ? DecimalEncoder.encodeDouble(Double.longBitsToDouble(value), buffer, length)
              : DecimalEncoder.encodeLong(value, buffer, length);
      if (rows.thirdColumn() != null) {
        buffer[length++] = '\t';
        length = DecimalEncoder.encodeFloat(rows.thirdColumn().values()[row], buffer, length);
      }
      buffer[length++] = '\n';
    }
    return row;
  }

  private void appendTextId(byte[] utf8, int start, int end) {
    int capacity = FLUSH_BYTES + 2 * (end - start) + MAX_NUMERIC_ROW_BYTES;
    if (capacity > buffer.length) {
      buffer = Arrays.copyOf(buffer, 2 * capacity);
    }
    if (!needsQuotes(utf8, start, end)) {
      System.arraycopy(utf8, start, buffer, length, end - start);
      length += end - start;
      return;
    }
    buffer[length++] = '"';
    for (int index = start; index < end; index++) {
      buffer[length++] = utf8[index];
      if (utf8[index] == '"') {
        buffer[length++] = '"';
      }
    }
    buffer[length++] = '"';
  }

  /** Returns whether the id would read back differently without quotes. */
  private static boolean needsQuotes(byte[] utf8, int start, int end) {
    for (int index = start; index < end; index++) {
      byte character = utf8[index];
      // Polars counts rows by the parity of all quotes, including those of an unquoted field.
      if (character == '"'
          || character == '\t'
          || character == '\n'
          || character == '\r'
          || character == 0) {
        return true;
      }
    }
    return start == end
        || "# ".indexOf(utf8[start]) >= 0
        || utf8[end - 1] == ' '
        || Arrays.equals(utf8, start, Math.min(end, start + BOM.length), BOM, 0, BOM.length);
  }
}
