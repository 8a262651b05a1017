package io.stagger.reference.kmeans;

import static io.stagger.api.StaggerException.invalidInput;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.formats.file.FileSplit;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.file.OpenSplit;
import io.stagger.formats.file.SourceInputStream;
import java.io.IOException;
import java.util.function.ObjDoubleConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a TSV part with the columns id, label and distance. A quoted id may have any bytes. */
final class DistanceRows {
  private static final Pattern ROW =
      Pattern.compile(
          "\\G(?:\"((?:[^\"]++|\"\")*+)\"|([^\"\t\n]++))\t(\\d++)\t(\\d++\\.\\d++(?:E-?\\d++)?|Infinity)\n");

  private DistanceRows() {}

  /**
   * Passes each id and its value in {@code column}, which is 2 or 3. Returns false, and passes
   * nothing, unless the first row has these three columns.
   */
  static boolean readColumn(InputFile file, int column, ObjDoubleConsumer<String> consumer) {
    String text;
    try (OpenSplit content = OpenSplit.openReader(FileSplit.of(file), split -> split)) {
      text = new String(new SourceInputStream(content).readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw InputFile.createReadError(file.name(), e);
    }
    Matcher row = ROW.matcher(text);
    int end = 0;
    for (; row.find(); end = row.end()) {
      String id = row.group(1) == null ? row.group(2) : row.group(1).replace("\"\"", "\"");
      consumer.accept(id, Double.parseDouble(row.group(column + 1)));
    }
    if (end > 0 && end < text.length()) {
      throw invalidInput(
          "%s, character %d: expected an id, a label, a distance and a line break"
              .formatted(file.name(), end));
    }
    return end > 0;
  }
}
