package io.stagger.formats.output;

import io.stagger.api.StaggerException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The rows of the table {@code ranks} with the highest values. The order is total and a repeated
 * row counts once, so the result does not depend on how the rows are divided or repeated.
 * Thread-safe.
 */
public final class TopRows {
  public static final String FILE_NAME = "top.tsv";

  /** One process merges the rows of all others, and holds this many. */
  public static final int MAX_COUNT = 1_000_000;

  static final String TABLE_NAME = "ranks";

  /** A line of {@link #FILE_NAME}, with its terminator, and the value in it. */
  public record Row(double value, byte[] line) {}

  private static final Comparator<Row> ORDER =
      Comparator.comparingDouble(Row::value)
          .reversed()
          .thenComparing(Row::line, Arrays::compareUnsigned);

  private final int maxCount;
  private final TreeSet<Row> rows = new TreeSet<>(ORDER);

  /** No row with a lower value can enter. */
  private volatile double minValue = Double.NEGATIVE_INFINITY;

  /** Keeps as many rows as the option {@link ExportOptions#TOP} states, or none without it. */
  public TopRows(Map<String, String> exportOptions) {
    maxCount = parseCount(exportOptions);
  }

  /** Returns the option {@link ExportOptions#TOP}, or 0. */
  public static int parseCount(Map<String, String> exportOptions) {
    String text = exportOptions.get(ExportOptions.TOP);
    if (text == null) {
      return 0;
    }
    if (!text.matches("[1-9]\\d{0,8}") || Integer.parseInt(text) > MAX_COUNT) {
      throw StaggerException.invalidInput(
          "--top must be from 1 to %d, but is '%s'".formatted(MAX_COUNT, text));
    }
    return Integer.parseInt(text);
  }

  public boolean isEnabled() {
    return maxCount > 0;
  }

  /** Offers the rows of a table, and returns those that have entered. */
  List<Row> addTable(TableRows table) {
    double[] values =
        LongStream.of(table.values())
            .mapToDouble(bits -> table.isFloat() ? Double.longBitsToDouble(bits) : (double) bits)
            .toArray();
    double[] candidates =
        Arrays.stream(values).filter(value -> value >= minValue).sorted().toArray();
    double threshold =
        candidates.length > maxCount ? candidates[candidates.length - maxCount] : minValue;
    int[] indexes =
        IntStream.range(0, values.length).filter(index -> values[index] >= threshold).toArray();
    IntFunction<byte[]> encoder = TsvWriter.createLineEncoder(table);
    return addRows(
        IntStream.of(indexes)
            .mapToObj(index -> new Row(values[index], encoder.apply(index)))
            .toList());
  }

  /** Offers {@code candidates}, and returns those that have entered. */
  public List<Row> addRows(List<Row> candidates) {
    return addSortedRows(candidates.stream().sorted(ORDER).toList());
  }

  private synchronized List<Row> addSortedRows(List<Row> candidates) {
    List<Row> added = new ArrayList<>();
    for (Row row : candidates) {
      if (isEnabled()
          && (rows.size() < maxCount || ORDER.compare(row, rows.last()) < 0)
          && rows.add(row)) {
        added.add(row);
        if (rows.size() > maxCount) {
          rows.removeLast();
        }
      }
    }
    if (isEnabled() && rows.size() == maxCount) {
      minValue = rows.last().value;
    }
    return added;
  }

  /** Returns the rows, the highest first. */
  public synchronized List<Row> listRows() {
    return List.copyOf(rows);
  }
}
