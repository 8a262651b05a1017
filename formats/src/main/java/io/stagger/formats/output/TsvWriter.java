package io.stagger.formats.output;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.stagger.api.graph.VertexIds;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Writes {@code id<TAB>value} lines, with the shortest decimal that parses to the same double. */
final class TsvWriter {
  private static final int BUFFER_BYTES = 64 * 1024;

  private TsvWriter() {}

  static void writeTable(Path path, List<TableRows> batches) throws IOException {
    // Each char holds one byte, so string ids pass through without being decoded.
    StringBuilder text = new StringBuilder(2 * BUFFER_BYTES);
    try (OutputStream output = Files.newOutputStream(path)) {
      for (TableRows rows : batches) {
        for (int row = 0; row < rows.values().length; row++) {
          appendRow(rows, row, text);
          if (text.length() >= BUFFER_BYTES) {
            output.write(text.toString().getBytes(ISO_8859_1));
            text.setLength(0);
          }
        }
      }
      output.write(text.toString().getBytes(ISO_8859_1));
    }
  }

  private static void appendRow(TableRows rows, int row, StringBuilder text) {
    if (rows.ids() instanceof VertexIds.Text ids) {
      int start = ids.offsets()[row];
      appendTextId(new String(ids.utf8(), start, ids.offsets()[row + 1] - start, ISO_8859_1), text);
    } else {
      text.append(((VertexIds.Numeric) rows.ids()).values()[row]);
    }
    text.append('\t');
    if (rows.isFloat()) {
      text.append(Double.longBitsToDouble(rows.values()[row]));
    } else {
      text.append(rows.values()[row]);
    }
    text.append('\n');
  }

  /** Quotes only an id that would otherwise read back differently. */
  private static void appendTextId(String id, StringBuilder text) {
    if (id.isEmpty()
        || "\"# ".indexOf(id.charAt(0)) >= 0
        || id.endsWith(" ")
        || id.indexOf('\t') >= 0
        || id.indexOf('\n') >= 0
        || id.indexOf('\r') >= 0) {
      text.append('"').append(id.replace("\"", "\"\"")).append('"');
    } else {
      text.append(id);
    }
  }
}
