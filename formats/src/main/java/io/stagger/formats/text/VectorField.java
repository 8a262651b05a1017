package io.stagger.formats.text;

import ch.randelshofer.fastdoubleparser.JavaDoubleParser;
import java.util.Arrays;
import java.util.List;

/**
 * Parses a field such as {@code [1.5, 2]}, NumPy's {@code [1.5 2. ]} or PostgreSQL's {@code
 * {1.5,2}}.
 */
final class VectorField {
  private double[] values = new double[16];

  /** Returns the median length of the vectors in {@code field}, or 0 unless most rows have one. */
  static int findLength(List<Fields> rows, int field) {
    var vector = new VectorField();
    int[] lengths =
        rows.stream()
            .mapToInt(row -> field < row.getCount() ? vector.parseField(row, field) : 0)
            .sorted()
            .toArray();
    return lengths.length == 0 ? 0 : lengths[lengths.length / 2];
  }

  /** Returns the number of elements, or 0 unless the field is a list of numbers in brackets. */
  int parseField(Fields row, int field) {
    byte[] bytes = row.getBytes();
    int position = row.getStart(field);
    int end = position + row.getLength(field) - 1;
    if (end <= position
        || !((bytes[position] == '[' && bytes[end] == ']')
            || (bytes[position] == '{' && bytes[end] == '}'))) {
      return 0;
    }
    int count = 0;
    int commaCount = 0;
    for (position++; position < end; ) {
      int start = position;
      while (position < end && bytes[position] != ',' && bytes[position] != ' ') {
        position++;
      }
      if (position > start) {
        values = count == values.length ? Arrays.copyOf(values, 2 * count) : values;
        values[count] = parseNumber(bytes, start, position);
        if (Double.isNaN(values[count++])) {
          return 0;
        }
      } else if (bytes[position++] == ',' && ++commaCount != count) {
        return 0;
      }
    }
    return commaCount == 0 || commaCount == count - 1 ? count : 0;
  }

  /** Returns an element of the last parsed field. */
  double getValue(int index) {
    return values[index];
  }

  private static double parseNumber(byte[] bytes, int start, int end) {
    try {
      // Java's syntax also allows a suffix, as in "12f".
      return bytes[end - 1] > '9'
          ? Double.NaN
          : JavaDoubleParser.parseDouble(bytes, start, end - start);
    } catch (NumberFormatException e) {
      return Double.NaN;
    }
  }
}
