package io.stagger.formats.arrow;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The values of a dictionary and of its deltas, which stay in their stored form. */
final class ArrowDictionary {
  private final NavigableMap<Long, ArrowColumn> columnsByFirstIndex = new TreeMap<>();
  private long length;

  void appendValues(ArrowColumn column) {
    columnsByFirstIndex.put(length, column);
    length += column.length();
  }

  @Nullable Object getValue(long index) {
    Map.Entry<Long, ArrowColumn> entry =
        Objects.requireNonNull(columnsByFirstIndex.floorEntry(Objects.checkIndex(index, length)));
    return entry.getValue().getValue((int) (index - entry.getKey()));
  }
}
