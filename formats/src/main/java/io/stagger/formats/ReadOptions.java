package io.stagger.formats;

import io.stagger.api.StaggerException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What the user states about an input. Readers detect each null component from the file.
 *
 * @param columns names or 1-based indexes of the columns to read; empty for all columns
 * @param idColumn the name or 1-based index of the column that identifies a point
 */
public record ReadOptions(
    @Nullable IdType idType,
    @Nullable Boolean hasHeader,
    @Nullable Delimiter delimiter,
    List<String> columns,
    boolean weighted,
    @Nullable String idColumn) {
  public static final ReadOptions DEFAULT =
      new ReadOptions(null, null, null, List.of(), false, null);

  private static final Map<String, Boolean> BOOLEANS = Map.of("true", true, "false", false);
  private static final Map<String, IdType> ID_TYPES =
      Map.of("integer", IdType.INTEGER, "string", IdType.STRING);
  private static final Map<String, Delimiter> DELIMITERS =
      Map.of(
          "tab", Delimiter.TAB,
          "space", Delimiter.SPACE,
          "comma", Delimiter.COMMA,
          ",", Delimiter.COMMA,
          "semicolon", Delimiter.SEMICOLON,
          ";", Delimiter.SEMICOLON,
          "pipe", Delimiter.PIPE,
          "|", Delimiter.PIPE);

  public ReadOptions {
    columns = List.copyOf(columns);
  }

  /** Reads options by command-line name. Other keys belong to the importer, and are ignored. */
  public static ReadOptions parse(Map<String, String> options) {
    String columns = options.get("columns");
    return new ReadOptions(
        findChoice(options, "ids", ID_TYPES),
        findChoice(options, "header", BOOLEANS),
        findChoice(options, "delimiter", DELIMITERS),
        columns == null
            ? List.of()
            : Arrays.stream(columns.split(",", -1)).map(String::strip).toList(),
        Boolean.TRUE.equals(findChoice(options, "weighted", BOOLEANS)),
        options.get("id-column"));
  }

  private static <T> @Nullable T findChoice(
      Map<String, String> options, String name, Map<String, T> choices) {
    String value = options.get(name);
    if (value != null && !choices.containsKey(value)) {
      throw StaggerException.invalidInput(
          "--%s must be one of '%s', but is '%s'"
              .formatted(name, String.join("', '", new TreeSet<>(choices.keySet())), value));
    }
    return value == null ? null : choices.get(value);
  }
}
