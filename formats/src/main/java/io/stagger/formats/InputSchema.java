package io.stagger.formats;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The columns that all files of an input are read with.
 *
 * @param head the file that defines the schema
 * @param selection indexes into the columns of {@code head}: the ids, and then the values
 * @param description the selection in words, for the user
 */
public record InputSchema(
    FileHead head, List<Integer> selection, IdType idType, String description) {
  public InputSchema {
    selection = List.copyOf(selection);
  }

  /**
   * Returns the index in {@code file} of each selected column of the schema in {@code options}.
   *
   * @param resolver resolves a file on its own, if it has nothing in common with the schema's file
   */
  public static List<Integer> matchColumns(
      FileHead file, ReadOptions options, Function<FileHead, InputSchema> resolver) {
    InputSchema schema = options.schema();
    if (schema == null || file.isEmpty()) {
      return resolver.apply(file).selection;
    }
    List<Integer> indexes = schema.findColumns(file, options, resolver);
    IndexColumns.checkSameLayout(schema, file, indexes, options);
    return indexes;
  }

  private List<Integer> findColumns(
      FileHead file, ReadOptions options, Function<FileHead, InputSchema> resolver) {
    if (file.hasNames() && !head.hasNames()) {
      return resolver.apply(file).selection;
    }
    List<String> names = file.listNames();
    List<String> expectedNames = head.listNames();
    if (names.isEmpty() || names.equals(expectedNames)) {
      return file.columns().size() == head.columns().size()
          ? selection
          : resolver.apply(file).selection;
    }
    Map<String, Integer> exactIndexes = new HashMap<>();
    Map<String, Integer> caseInsensitiveIndexes = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (int index = 0; index < names.size(); index++) {
      exactIndexes.merge(names.get(index), index, (_, _) -> -1);
      caseInsensitiveIndexes.merge(names.get(index), index, (_, _) -> -1);
    }
    List<Integer> indexes =
        selection.stream()
            .map(expectedNames::get)
            .map(name ->
                exactIndexes.getOrDefault(name, caseInsensitiveIndexes.getOrDefault(name, -1)))
            .toList();
    boolean hasAllNames = !indexes.contains(-1) && Set.copyOf(indexes).size() == indexes.size();
    // Resolving the file on its own also rejects a further column that no option deselects.
    List<Integer> ownIndexes =
        options.columns().isEmpty() || !hasAllNames ? resolver.apply(file).selection : indexes;
    if (hasAllNames && Set.copyOf(indexes).equals(Set.copyOf(ownIndexes))) {
      if ((file.header() == FileHead.Header.NOTE || head.header() == FileHead.Header.NOTE)
          && !indexes.equals(resolver.apply(file).selection)) {
        file.checkNamesAreOrdered(options);
        head.checkNamesAreOrdered(options);
      }
      return indexes;
    }
    if (!options.columns().isEmpty()) {
      return ownIndexes;
    }
    boolean mayHaveSameOrder =
        ownIndexes.equals(selection)
            && IntStream.range(0, indexes.size())
                .allMatch(position ->
                    indexes.get(position) < 0
                        || indexes.get(position).equals(ownIndexes.get(position)));
    throw file.createError(
        "the columns are %s, but those of %s are %s; rename them%s"
            .formatted(
                names.stream().limit(20).toList(),
                head.fileName(),
                expectedNames.stream().limit(20).toList(),
                mayHaveSameOrder
                    ? ", or pass %s if both have the same order"
                        .formatted(options.formatOption("columns", formatPositions(options)))
                    : ", since their order differs too"));
  }

  /**
   * Throws if {@code file} has a header but the schema's text file has none, so that no names
   * relate their columns.
   */
  public static void checkSchemaHasNames(FileHead file, ReadOptions options) {
    FileHead schemaHead = options.schema() == null ? FileHead.EMPTY : options.schema().head;
    if (file.header() != FileHead.Header.DECLARED
        || file.columns().size() < 2
        || schemaHead.isEmpty()
        || schemaHead.hasNames()
        || schemaHead.delimiter() == null
        || !options.columns().isEmpty()) {
      return;
    }
    String names = String.join(",", file.listNames());
    boolean isExample =
        file.columns().size() == schemaHead.columns().size()
            && names.matches("[\\p{L}\\w.:,-]{1,200}");
    throw file.createError(
        "the columns are %s, but %s has no header; name the columns of the files without one, as in %s"
            .formatted(
                file.listNames().stream().limit(20).toList(),
                schemaHead.fileName(),
                options.formatOption("column-names", isExample ? names : "NAMES")));
  }

  private String formatPositions(ReadOptions options) {
    Column unnamed = Column.of("", Column.Kind.OTHER, Column.Role.DATA);
    return new FileHead(
            "",
            head.evidence(),
            FileHead.Header.NONE,
            Collections.nCopies(head.columns().size(), unnamed))
        .formatSelection(options.listCoordinates(selection));
  }
}
