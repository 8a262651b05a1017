package io.stagger.formats.parquet;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.stagger.formats.Column;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * The row labels of a pandas data frame.
 *
 * @param columnNames the columns that store them
 * @param range named labels that only the metadata holds
 */
public record PandasIndex(List<String> columnNames, @Nullable Range range) {
  /** The names that PyArrow, Dask and a CSV round trip give an unnamed index. */
  private static final Pattern GENERATED_NAME =
      Pattern.compile("__index_level_\\d+__|__null_dask_index__|Unnamed: 0");

  /** The labels of a named {@code RangeIndex}. */
  public record Range(String name, long start, long stop, long step) {
    ParquetLeaf createLeaf() {
      return new ParquetLeaf(-1, new SchemaElement(name).setType(Type.INT64), 0, 0);
    }

    /** Returns a reader of the labels from {@code rowIndex} on. */
    Consumer<ValueBatch> createReader(long rowIndex) {
      var labels = LongStream.iterate(start + rowIndex * step, label -> label + step).iterator();
      return batch -> {
        Arrays.setAll(batch.numbers, _ -> labels.nextLong());
        batch.count = ValueBatch.CAPACITY;
      };
    }
  }

  static PandasIndex parse(FileMetaData metadata, long rowCount) throws IOException {
    String json = "{}";
    for (KeyValue entry :
        Objects.requireNonNullElse(metadata.getKey_value_metadata(), List.<KeyValue>of())) {
      json = entry.getKey().equals("pandas") ? entry.getValue() : json;
    }
    return parse(json, () -> rowCount);
  }

  /**
   * Uses the streaming parser, because an object mapper takes far longer to load than a shard to
   * read.
   */
  public static PandasIndex parse(String json, LongSupplier rowCount) throws IOException {
    if (json.equals("{}")) {
      return new PandasIndex(List.of(), null);
    }
    List<String> columnNames = new ArrayList<>();
    Map<String, String> values = new HashMap<>();
    try (JsonParser parser = new JsonFactory().createParser(json)) {
      parser.nextToken();
      while (parser.nextValue() != null && !"index_columns".equals(parser.currentName())) {
        parser.skipChildren();
      }
      for (JsonToken token = parser.nextValue();
          token != null && token != JsonToken.END_ARRAY;
          token = parser.nextValue()) {
        if (token == JsonToken.VALUE_STRING && parser.currentName() == null) {
          columnNames.add(parser.getText());
        } else if (token.isScalarValue() && token != JsonToken.VALUE_NULL) {
          values.put(parser.currentName(), parser.getText());
        }
      }
    }
    String name = values.get("name");
    Range range =
        name == null
            ? null
            : new Range(
                name,
                Long.parseLong(values.getOrDefault("start", "0")),
                Long.parseLong(values.getOrDefault("stop", "0")),
                Long.parseLong(values.getOrDefault("step", "1")));
    // pandas ignores the range too if the file has only a part of the frame.
    return new PandasIndex(
        columnNames,
        range != null && Math.ceilDiv(range.stop - range.start, range.step) == rowCount.getAsLong()
            ? range
            : null);
  }

  /** fastparquet calls an unnamed index {@code index}. */
  public Column.Role getRole(String name) {
    if (GENERATED_NAME.matcher(name).matches()
        || (name.equals("index") && columnNames.contains(name))) {
      return Column.Role.ROW_INDEX;
    }
    return columnNames.contains(name) ? Column.Role.KEY : Column.Role.DATA;
  }
}
