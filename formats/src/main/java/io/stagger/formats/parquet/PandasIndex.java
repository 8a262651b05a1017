package io.stagger.formats.parquet;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.stagger.formats.Column;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;

/**
 * The row labels of a pandas data frame.
 *
 * @param columnNames the columns that store them, in the order of their levels
 * @param ranges a named range of labels, which only the metadata holds, with a column that stands
 *     for it
 */
record PandasIndex(List<String> columnNames, Map<ColumnDescriptor, Range> ranges) {
  /** The names that PyArrow, Dask and a CSV round trip give an unnamed index. */
  private static final Pattern GENERATED_NAME =
      Pattern.compile("__index_level_\\d+__|__null_dask_index__|Unnamed: 0");

  record Range(long start, long step) {
    /** Returns a reader of the labels from {@code rowIndex} on. */
    Consumer<ValueBatch> createReader(long rowIndex) {
      var labels = LongStream.iterate(start + rowIndex * step, label -> label + step).iterator();
      return batch -> {
        Arrays.setAll(batch.numbers, _ -> labels.nextLong());
        batch.count = ValueBatch.CAPACITY;
      };
    }
  }

  static PandasIndex parse(Map<String, String> footerMetadata, MessageType schema, long rowCount) {
    PandasIndex index = new PandasIndex(new ArrayList<>(), new HashMap<>());
    String json = footerMetadata.get("pandas");
    try {
      for (JsonNode level :
          json == null
              ? List.<JsonNode>of()
              : new ObjectMapper().readTree(json).path("index_columns")) {
        String name = level.path("name").textValue();
        Range range = new Range(level.path("start").asLong(), level.path("step").asLong());
        if (level.isTextual()) {
          index.columnNames.add(level.textValue());
        } else if (name != null
            && !schema.containsField(name)
            && Math.ceilDiv(level.path("stop").asLong() - range.start, range.step) == rowCount) {
          var type = new PrimitiveType(Type.Repetition.REQUIRED, PrimitiveTypeName.INT64, name);
          index.ranges.put(new ColumnDescriptor(new String[] {name}, type, 0, 0), range);
        }
      }
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
    return index;
  }

  /** fastparquet calls an unnamed index {@code index}. */
  Column.Role getRole(String name) {
    if (GENERATED_NAME.matcher(name).matches()
        || (name.equals("index") && columnNames.contains(name))) {
      return Column.Role.ROW_INDEX;
    }
    return columnNames.contains(name) ? Column.Role.KEY : Column.Role.DATA;
  }
}
