package io.stagger.formats.parquet;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * The columns in which pandas stored the row labels of a data frame, in the order of their levels.
 */
record PandasIndex(List<String> columnNames) {
  static PandasIndex parse(Map<String, String> footerMetadata) {
    String json = footerMetadata.get("pandas");
    if (json == null) {
      return new PandasIndex(List.of());
    }
    try {
      // A range index is a JSON object in this list, and has no column.
      return new PandasIndex(
          new ObjectMapper()
              .readTree(json)
              .path("index_columns")
              .valueStream()
              .filter(JsonNode::isTextual)
              .map(JsonNode::textValue)
              .toList());
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns {@code storedNames} without an unnamed index. A named one, which is stored last, comes
   * first as in the data frame.
   */
  List<String> listDataColumnNames(List<String> storedNames) {
    return storedNames.stream()
        .filter(name -> !isUnnamedIndex(name))
        .sorted(
            Comparator.comparingInt(name ->
                columnNames.contains(name) ? columnNames.indexOf(name) : columnNames.size()))
        .toList();
  }

  /** The first name is that of PyArrow, and the second that of fastparquet. */
  private boolean isUnnamedIndex(String name) {
    return name.matches("__index_level_\\d+__")
        || (name.equals("index") && columnNames.contains(name));
  }
}
