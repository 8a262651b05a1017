package io.stagger.formats.text;

import io.stagger.formats.Delimiter;
import io.stagger.formats.file.OpenSplit;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The first lines of a text file that are neither blank nor comments. */
final class TextSample {
  /** Resolves an ambiguous first row in a file that {@code --header} does not apply to. */
  static final String NO_HEADER_COMMENT = "# no header";

  private static final int MAX_LINE_COUNT = 24;
  private static final int MAX_BYTES = 32 * 1024;
  private static final int UTF8_BOM = 0xEFBBBF;

  /** A line with its terminator. */
  private record Line(long filePosition, byte[] bytes) {}

  /** A line with at least one field. {@code end} is the file position of the next line. */
  record Row(long end, Fields fields) {}

  private final List<Line> lines = new ArrayList<>();
  private final int textStart;
  private boolean hasNoHeaderComment;

  TextSample(OpenSplit file) {
    ByteBuffer head = ByteBuffer.allocate(Integer.BYTES);
    file.read(0, head);
    if (head.getChar(0) == 0xFEFF || head.getChar(0) == 0xFFFE) {
      throw file.createError("the text is encoded as UTF-16 or UTF-32; convert it to UTF-8");
    }
    textStart = head.getInt(0) >>> 8 == UTF8_BOM ? 3 : 0;
    LineBuffer buffer = new LineBuffer(file, textStart, 0, Long.MAX_VALUE);
    int byteCount = 0;
    while (lines.size() < (byteCount < MAX_BYTES ? MAX_LINE_COUNT : 2) && buffer.hasLine()) {
      int next = buffer.findNextLine(buffer.getPosition());
      byte[] bytes = Arrays.copyOfRange(buffer.getBytes(), buffer.getPosition(), next);
      if (hasContent(bytes)) {
        lines.add(new Line(buffer.getFilePosition(), bytes));
        byteCount += bytes.length;
      } else if (lines.isEmpty()) {
        hasNoHeaderComment |=
            new String(bytes, StandardCharsets.UTF_8).strip().equals(NO_HEADER_COMMENT);
      }
      for (byte character : bytes) {
        if (character == 0) {
          throw buffer.createError(
              buffer.getFilePosition(),
              "found a NUL byte; expected UTF-8 text, .npy, .fvecs or Parquet, or gzip or zstd");
        }
      }
      buffer.setPosition(next);
    }
  }

  private static boolean hasContent(byte[] line) {
    for (byte character : line) {
      if (" \t,;\r\n".indexOf(character) < 0) {
        return character != '#';
      }
    }
    return false;
  }

  /** Returns the file position after the byte order mark. */
  int getTextStart() {
    return textStart;
  }

  boolean hasNoHeaderComment() {
    return hasNoHeaderComment;
  }

  /** Returns whether a comment or a blank line precedes the first row. */
  boolean hasLeadingComment() {
    return !lines.isEmpty() && lines.getFirst().filePosition() > textStart;
  }

  /** Returns the lines that are well-formed with {@code delimiter}. */
  List<Row> splitRows(Delimiter delimiter) {
    List<Row> rows = new ArrayList<>();
    for (Line line : lines) {
      Fields fields = new Fields(delimiter);
      if (fields.splitLine(line.bytes().clone(), 0) >= 0 && fields.getCount() > 0) {
        rows.add(new Row(line.filePosition() + line.bytes().length, fields));
      }
    }
    return rows;
  }

  /**
   * Returns the delimiter that splits the most lines. A file that may have one column needs every
   * line to agree, since a URL can contain a comma.
   */
  Delimiter detectDelimiter(int minColumnCount) {
    Delimiter best = Delimiter.TAB;
    int bestCount = minColumnCount > 1 ? 0 : lines.size() - 1;
    for (Delimiter candidate : Delimiter.values()) {
      int splitCount = 0;
      for (Row row : bestCount < lines.size() ? splitRows(candidate) : List.<Row>of()) {
        boolean isInsideUrl = candidate != Delimiter.TAB && hasUrlAndSpace(row.fields());
        int fieldCount =
            minColumnCount > 1 ? row.fields().getTrimmedCount() : row.fields().getCount();
        splitCount += fieldCount > 1 && !isInsideUrl ? 1 : 0;
      }
      if (splitCount > bestCount) {
        best = candidate;
        bestCount = splitCount;
      }
    }
    return best;
  }

  /**
   * A URL has no space, so a space that remains in a field of a row of URLs is the real delimiter.
   */
  private static boolean hasUrlAndSpace(Fields row) {
    return row.getText(0).contains("://")
        && IntStream.range(0, row.getCount())
            .anyMatch(field -> row.getText(field).matches(".* (\\w+://.*|[0-9.eE+-]+)"));
  }
}
