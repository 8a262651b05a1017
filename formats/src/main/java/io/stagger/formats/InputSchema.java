package io.stagger.formats;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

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
    if (schema == null || file.isEmpty() || (file.hasNames() && !schema.head.hasNames())) {
      return resolver.apply(file).selection;
    }
    List<String> names = file.listNames();
    List<String> expectedNames = schema.head.listNames();
    if (names.isEmpty() || names.equals(expectedNames)) {
      return file.columns().size() == schema.head.columns().size()
          ? schema.selection
          : resolver.apply(file).selection;
    }
    Map<String, Integer> indexesByName = new HashMap<>();
    for (int index = 0; index < names.size(); index++) {
      indexesByName.merge(names.get(index), index, (_, _) -> -1);
    }
    List<Integer> indexes =
        schema.selection.stream()
            .map(index -> indexesByName.getOrDefault(expectedNames.get(index), -1))
            .toList();
    // Resolving the file on its own also rejects a further column that no option deselects.
    List<Integer> ownIndexes =
        options.columns().isEmpty() || indexes.contains(-1)
            ? resolver.apply(file).selection
            : indexes;
    if (Set.copyOf(indexes).equals(Set.copyOf(ownIndexes))) {
      return indexes;
    }
    if (!options.columns().isEmpty()
        || file.header() == FileHead.Header.COMMENT
        || schema.head.header() == FileHead.Header.COMMENT) {
      return ownIndexes;
    }
    throw file.createError(
        "the columns are %s, but those of %s are %s; rename them, or pass %s to read them by position"
            .formatted(
                names.stream().limit(20).toList(),
                schema.head.fileName(),
                expectedNames.stream().limit(20).toList(),
                options.formatOption("columns", schema.formatPositions(options))));
  }

  private String formatPositions(ReadOptions options) {
    Column unnamed = Column.of("", Column.Kind.OTHER, Column.Role.DATA);
    return new FileHead(
            "",
            head.evidence(),
            FileHead.Header.NONE,
            Collections.nCopies(head.columns().size(), unnamed))
        .formatSelection(selection.subList(options.idColumn() == null ? 0 : 1, selection.size()));
  }
}
