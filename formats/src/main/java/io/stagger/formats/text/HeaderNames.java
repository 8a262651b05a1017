package io.stagger.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.formats.BadRowException;
import io.stagger.formats.FileHead;
import io.stagger.formats.RowText;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Recognizes a header among the rows, where concatenating or sorting files leaves one. */
final class HeaderNames {
  private final byte[][] names;
  private final int maxLength;

  HeaderNames(List<String> names) {
    this.names = names.stream().map(name -> name.getBytes(UTF_8)).toArray(byte[][]::new);
    maxLength = Arrays.stream(this.names).mapToInt(name -> name.length).max().orElse(-1);
  }

  /** Returns the names of {@code columns}, or an empty list unless a header declares them. */
  static List<String> listNames(FileHead head, int[] columns) {
    return head.header() == FileHead.Header.DECLARED
        ? IntStream.of(columns).mapToObj(column -> head.columns().get(column).name()).toList()
        : List.of();
  }

  /** Returns whether {@code columns} hold all names, in any order and ASCII letter case. */
  boolean matchesRow(RowText row, int[] columns) {
    return row.getLength(columns[0]) <= maxLength && hasAllNames(row, columns);
  }

  private boolean hasAllNames(RowText row, int[] columns) {
    for (byte[] name : names) {
      int index = 0;
      while (index < columns.length && !equalsIgnoreCase(row, columns[index], name)) {
        index++;
      }
      if (index == columns.length) {
        return false;
      }
    }
    return true;
  }

  private static boolean equalsIgnoreCase(RowText row, int field, byte[] expected) {
    if (row.getLength(field) != expected.length) {
      return false;
    }
    byte[] bytes = row.getBytes();
    int start = row.getStart(field);
    int index = 0;
    while (index < expected.length
        && toLowerCase(bytes[start + index]) == toLowerCase(expected[index])) {
      index++;
    }
    return index == expected.length;
  }

  private static int toLowerCase(byte character) {
    return character >= 'A' && character <= 'Z' ? character + ('a' - 'A') : character;
  }

  void checkNotRepeated(RowText row, int[] columns) {
    if (matchesRow(row, columns)) {
      throw new BadRowException(
          "the row repeats the header; remove it, or put '# ' before the header if the row is data");
    }
  }
}
