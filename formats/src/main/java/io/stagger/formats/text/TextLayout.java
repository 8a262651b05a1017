package io.stagger.formats.text;

import io.stagger.formats.Delimiter;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.OpenSplit;
import java.util.List;

/**
 * The structure of a delimited file. Every split derives the same one from the file's first lines.
 *
 * @param dataStart the file position after the byte order mark and the header
 * @param columnNames empty if the file has no header
 * @param columnCount the number of columns of the first line; 0 if the file has no line
 * @param sampleRows the first rows after the header
 */
record TextLayout(
    Delimiter delimiter,
    long dataStart,
    List<String> columnNames,
    int columnCount,
    List<Fields> sampleRows) {

  /**
   * Detects each setting that is null in {@code options}, for rows that start with {@code idCount}
   * ids and probably have {@code minColumnCount} or more columns.
   */
  static TextLayout detect(OpenSplit file, ReadOptions options, int idCount, int minColumnCount) {
    TextSample sample = new TextSample(file);
    Delimiter delimiter =
        options.delimiter() != null ? options.delimiter() : sample.detectDelimiter(minColumnCount);
    List<TextSample.Row> rows = sample.splitRows(delimiter);
    List<Fields> fields = rows.stream().map(TextSample.Row::fields).toList();
    int columnCount = rows.isEmpty() ? 0 : fields.getFirst().getTrimmedCount();
    if (rows.isEmpty() || !HeaderDetector.hasHeader(file, sample, fields, options, idCount)) {
      return new TextLayout(delimiter, sample.getTextStart(), List.of(), columnCount, fields);
    }
    return new TextLayout(
        delimiter,
        rows.getFirst().end(),
        fields.getFirst().listTexts(),
        columnCount,
        fields.subList(1, fields.size()));
  }

  /** Returns whether the first column is the unnamed row index that pandas and R write. */
  boolean hasIndexColumn() {
    return columnNames.size() > 1 && columnNames.getFirst().matches("(Unnamed: 0)?");
  }
}
