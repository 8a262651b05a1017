package io.stagger.formats;

import io.stagger.api.JobParameters;
import io.stagger.api.StaggerException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * How to read the files of one input. Readers detect each null option from the content.
 *
 * @param trimsIds whether to drop the blanks around an unquoted string id
 * @param columnNames the names of all columns of a text file without a header; may be empty
 * @param columns names or 1-based indexes of the columns to read; empty for all columns
 * @param idColumn the name or 1-based index of the column that identifies a point
 * @param targetSeparator the character between the targets that one field of an edge lists
 * @param hasAdjacencyLists whether a line of text is a source and all of its targets
 * @param hasNumericFileOrder whether files of points are read by the numbers in their names
 * @param allowsRounding whether a coordinate may lose significant digits as a float32
 * @param rejectsZeroVectors whether a point whose coordinates are all 0 is a bad row
 * @param ignoresUnmatchedIds whether to skip the value of an id that is not in the graph
 * @param sideInput null for the main input of a job
 * @param schema null if each file is read on its own
 */
public record ReadOptions(
    @Nullable IdType idType,
    @Nullable Boolean hasHeader,
    @Nullable Delimiter delimiter,
    @Nullable Quoting quoting,
    @Nullable Boolean hasComments,
    @Nullable Boolean trimsIds,
    List<String> columnNames,
    List<String> columns,
    @Nullable String idColumn,
    @Nullable Character targetSeparator,
    boolean hasAdjacencyLists,
    @Nullable Boolean hasNumericFileOrder,
    boolean weighted,
    boolean undirected,
    boolean allowsRounding,
    long maxBadRowCount,
    boolean rejectsZeroVectors,
    boolean ignoresUnmatchedIds,
    @Nullable SideInput sideInput,
    @Nullable InputSchema schema) {

  /**
   * An input such as {@code teleport}, with the options of the job's main input.
   *
   * @param inheritsQuotes whether the input has no {@code quotes} option of its own
   */
  public record SideInput(String name, ReadOptions mainOptions, boolean inheritsQuotes) {}

  private static final Map<String, Boolean> BOOLEANS = Map.of("true", true, "false", false);
  private static final Map<String, IdType> ID_TYPES =
      Map.of("integer", IdType.INTEGER, "string", IdType.STRING);
  private static final Map<String, Quoting> QUOTINGS =
      Map.of("double", Quoting.DOUBLE, "backslash", Quoting.BACKSLASH, "none", Quoting.NONE);
  private static final Map<String, Delimiter> DELIMITERS =
      Map.of(
          "tab", Delimiter.TAB,
          "ctrl-a", Delimiter.CTRL_A,
          "space", Delimiter.SPACE,
          "comma", Delimiter.COMMA,
          ",", Delimiter.COMMA,
          "semicolon", Delimiter.SEMICOLON,
          ";", Delimiter.SEMICOLON,
          "pipe", Delimiter.PIPE,
          "|", Delimiter.PIPE);

  /**
   * The values of {@code --target-separator}. Hive separates the elements of an array by ctrl-b.
   */
  public static final Map<String, Character> TARGET_SEPARATORS =
      Map.of("space", ' ', "comma", ',', "semicolon", ';', "pipe", '|', "ctrl-b", '\2');

  /** Reads a table of a job's output, whose ids may look like a header or a comment. */
  public static final Map<String, String> RESULT_TABLE_OPTIONS =
      Map.of("header", "false", "delimiter", "tab", "quotes", "double", "comments", "false");

  /** The name of the side input with the first values of the vertices. */
  public static final String WARM_START = "warm-start";

  public static final ReadOptions DEFAULT = parse(Map.of());

  public ReadOptions {
    columnNames = List.copyOf(columnNames);
    columns = List.copyOf(columns);
    if (hasAdjacencyLists
        && (weighted || idColumn != null || !columns.isEmpty() || !columnNames.isEmpty())) {
      throw StaggerException.invalidInput(
          "--adjacency-list reads every field as a vertex id, so it excludes --weighted, --columns, --column-names and --id-column");
    }
    if (maxBadRowCount < 0) {
      throw StaggerException.invalidInput(
          "--max-bad-rows must not be negative, but is " + maxBadRowCount);
    }
  }

  /** Reads options by command-line name. Other keys belong to the importer, and are ignored. */
  public static ReadOptions parse(Map<String, String> options) {
    return parse(options, null);
  }

  private static ReadOptions parse(Map<String, String> options, @Nullable SideInput sideInput) {
    return new ReadOptions(
        findChoice(options, "ids", ID_TYPES),
        findChoice(options, "header", BOOLEANS),
        findChoice(options, "delimiter", DELIMITERS),
        findChoice(options, "quotes", QUOTINGS),
        findChoice(options, "comments", BOOLEANS),
        findChoice(options, "trim", BOOLEANS),
        splitList(options.get("column-names")),
        splitList(options.get("columns")),
        options.get("id-column"),
        findChoice(options, "target-separator", TARGET_SEPARATORS),
        isSet(options, "adjacency-list"),
        findChoice(options, "file-order", Map.of("name", false, "numeric", true)),
        isSet(options, "weighted"),
        isSet(options, "undirected"),
        isSet(options, "allow-rounding"),
        new JobParameters(options, Map.of()).getLong("max-bad-rows", 0),
        false,
        isSet(options, "ignore-unmatched"),
        sideInput,
        null);
  }

  /**
   * Reads the options of the side input {@code name}. It inherits from {@code mainOptions} those
   * that decide the text of an id. It takes their delimiter only where its own content allows that,
   * and never their header, which would remove the first row of a file without one.
   */
  public static ReadOptions parseSideInput(
      String name, Map<String, String> options, Map<String, String> mainOptions) {
    Map<String, String> merged = new HashMap<>(mainOptions);
    merged.keySet().retainAll(Set.of("ids", "quotes", "comments", "trim"));
    merged.putAll(options);
    return parse(merged, new SideInput(name, parse(mainOptions), !options.containsKey("quotes")));
  }

  public ReadOptions withSchema(InputSchema inputSchema) {
    return copyWith(sideInput, inputSchema, rejectsZeroVectors);
  }

  /** Returns the options of an input whose points need a direction if {@code isCosine}. */
  public ReadOptions withCosineMetric(boolean isCosine) {
    return copyWith(sideInput, schema, isCosine);
  }

  /** Returns the options of a side input with {@code mainOptions}, which have a schema. */
  public ReadOptions withMainOptions(ReadOptions mainOptions) {
    SideInput input = Objects.requireNonNull(sideInput);
    return copyWith(
        new SideInput(input.name(), mainOptions, input.inheritsQuotes()),
        schema,
        rejectsZeroVectors);
  }

  /** Returns the length to which the main input pads its numeric ids with zeros, or 0. */
  public int getPaddedIdLength() {
    if (sideInput != null) {
      return sideInput.mainOptions().getPaddedIdLength();
    }
    return schema == null
        ? 0
        : schema.selection().stream()
            .limit(2)
            .map(schema.head().columns()::get)
            .mapToInt(Column::paddedLength)
            .max()
            .orElse(0);
  }

  private ReadOptions copyWith(
      @Nullable SideInput newSideInput,
      @Nullable InputSchema newSchema,
      boolean newRejectsZeroVectors) {
    return new ReadOptions(
        idType,
        hasHeader,
        delimiter,
        quoting,
        hasComments,
        trimsIds,
        columnNames,
        columns,
        idColumn,
        targetSeparator,
        hasAdjacencyLists,
        hasNumericFileOrder,
        weighted,
        undirected,
        allowsRounding,
        maxBadRowCount,
        newRejectsZeroVectors,
        ignoresUnmatchedIds,
        newSideInput,
        newSchema);
  }

  /**
   * Returns whether to reject a string id that looks like a missing value or other syntax. {@code
   * --ids string} accepts every text, and so does a table of a job's output.
   */
  public boolean checksTextIds() {
    boolean isResultTable =
        sideInput != null && Boolean.FALSE.equals(hasHeader) && Boolean.FALSE.equals(hasComments);
    return idType == null && !isResultTable;
  }

  /**
   * Returns whether a side input has the {@link #RESULT_TABLE_OPTIONS}, and selects no rows or
   * columns.
   */
  public boolean isResultTable() {
    return sideInput != null
        && Boolean.FALSE.equals(hasHeader)
        && delimiter == Delimiter.TAB
        && quoting == Quoting.DOUBLE
        && Boolean.FALSE.equals(hasComments)
        && columns.isEmpty()
        && columnNames.isEmpty()
        && maxBadRowCount == 0;
  }

  /** Returns whether the input is a warm start, whose ids need not be in the graph. */
  public boolean isWarmStart() {
    return sideInput != null && sideInput.name().equals(WARM_START);
  }

  /** Returns whether to reject coordinates that float32 distorts. Centroids are always rounded. */
  public boolean rejectsRounding() {
    return !allowsRounding && sideInput == null;
  }

  /** Returns the {@code selection} of a point input without its id column. */
  public List<Integer> listCoordinates(List<Integer> selection) {
    return selection.stream().skip(idColumn == null ? 0 : 1).toList();
  }

  /** Throws if {@code badRowCount}, the sum over all readers of the input, exceeds the limit. */
  public void checkBadRowCount(long badRowCount) {
    if (badRowCount > maxBadRowCount) {
      throw StaggerException.invalidInput(
          "the input has %d bad rows, but --max-bad-rows is %d; omit that option to see one of them"
              .formatted(badRowCount, maxBadRowCount));
    }
  }

  /** Returns the command-line arguments that set the option {@code name} for this input. */
  public String formatOption(String name, String value) {
    return sideInput == null
        ? "--%s %s".formatted(name, value)
        : "--file-option %s.%s=%s".formatted(sideInput.name(), name, value);
  }

  /** Returns the advice to set {@code name} to {@code value} if {@code condition} holds. */
  public String formatChoice(String name, String value, String condition, String otherValue) {
    return "pass %s if %s, or else %s"
        .formatted(formatOption(name, value), condition, formatOption(name, otherValue));
  }

  private static List<String> splitList(@Nullable String value) {
    return value == null
        ? List.of()
        : Arrays.stream(value.split(",", -1)).map(String::strip).toList();
  }

  private static boolean isSet(Map<String, String> options, String name) {
    return Boolean.TRUE.equals(findChoice(options, name, BOOLEANS));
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
