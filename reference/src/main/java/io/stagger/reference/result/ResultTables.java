package io.stagger.reference.result;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.formats.IdSigns;
import io.stagger.formats.IdType;
import io.stagger.formats.InputSchema;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.edge.EdgeBatch;
import io.stagger.formats.edge.EdgeReader;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.FileSplit;
import io.stagger.formats.file.InputFile;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ObjDoubleConsumer;
import java.util.stream.Collectors;

/** Reads the {@code id, value} tables that jobs export as TSV or Parquet. */
public final class ResultTables {
  public static final ReadOptions OPTIONS =
      ReadOptions.parseSideInput("result", ReadOptions.RESULT_TABLE_OPTIONS, Map.of());

  private ResultTables() {}

  /** Passes each id of {@code file}, as text, and its value to {@code consumer}. */
  public static void readRows(InputFile file, ObjDoubleConsumer<String> consumer) {
    readRows(file, OPTIONS, consumer);
  }

  /** Passes each id of {@code file} and its value in {@code column}, which counts from 1. */
  public static void readColumn(InputFile file, int column, ObjDoubleConsumer<String> consumer) {
    Map<String, String> options = new HashMap<>(ReadOptions.RESULT_TABLE_OPTIONS);
    options.put("columns", "1," + column);
    readRows(file, ReadOptions.parseSideInput("result", options, Map.of()), consumer);
  }

  private static void readRows(
      InputFile file, ReadOptions options, ObjDoubleConsumer<String> consumer) {
    EdgeBatch batch = new EdgeBatch();
    try (EdgeReader reader =
        EdgeReader.open(FileSplit.of(file), RowShape.VERTEX_VALUE, IdType.STRING, options)) {
      while (reader.read(batch)) {
        for (int row = 0; row < batch.count; row++) {
          int start = batch.textOffsets[row];
          consumer.accept(
              new String(batch.text, start, batch.textOffsets[row + 1] - start, UTF_8),
              batch.values[row]);
        }
      }
    }
  }

  /**
   * Returns {@code INTEGER} only if one 64-bit type represents every id of {@code files} exactly.
   * TSV declares no type, and string ids may be digits in any number of rows.
   */
  public static IdType detectIdType(List<InputFile> files) {
    Set<Optional<IdSigns>> signs =
        files.parallelStream()
            .flatMap(file -> collectIdSigns(file).stream())
            .collect(Collectors.toSet());
    return signs.contains(Optional.<IdSigns>empty())
            || (signs.contains(Optional.of(IdSigns.NEGATIVE))
                && signs.contains(Optional.of(IdSigns.UNSIGNED)))
        ? IdType.STRING
        : IdType.INTEGER;
  }

  /** An empty element stands for a string id. */
  private static Set<Optional<IdSigns>> collectIdSigns(InputFile file) {
    InputSchema schema =
        EdgeReader.resolveSchema(List.of(file), RowShape.VERTEX_VALUE, null, OPTIONS);
    Set<Optional<IdSigns>> signs = new HashSet<>();
    if (schema.idType() == IdType.STRING) {
      signs.add(Optional.empty());
    } else if (schema.head().delimiter() != null) {
      readRows(file, (id, _) -> signs.add(parseIdSigns(id)));
    }
    return signs;
  }

  /** Returns empty unless {@code id} is the shortest form of a 64-bit integer. */
  private static Optional<IdSigns> parseIdSigns(String id) {
    try {
      boolean isUnsigned = !id.startsWith("-");
      long value = isUnsigned ? Long.parseUnsignedLong(id) : Long.parseLong(id);
      return id.equals(isUnsigned ? Long.toUnsignedString(value) : Long.toString(value))
          ? Optional.of(IdSigns.of(value, isUnsigned))
          : Optional.empty();
    } catch (NumberFormatException _) {
      return Optional.empty();
    }
  }
}
