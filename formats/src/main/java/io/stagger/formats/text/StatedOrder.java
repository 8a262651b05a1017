package io.stagger.formats.text;

import io.stagger.formats.ColumnNames;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.edge.RowShape;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Compares the column orders that lists of names state. A null {@code shape} means points. */
final class StatedOrder {
  private StatedOrder() {}

  /**
   * Returns whether {@code words} give the columns other roles than {@code names}, or positions,
   * do.
   */
  static boolean contradictsRoles(
      List<String> words, List<String> names, @Nullable RowShape shape, ReadOptions options) {
    return ColumnNames.areRecognizedNames(words)
        && statesOrder(words)
        && reordersColumns(words, shape, options) != reordersColumns(names, shape, options);
  }

  /** Returns whether {@code names} give the columns their roles, unlike {@code A B}. */
  static boolean statesOrder(List<String> names) {
    return hasSourceAndTarget(names)
        || (ColumnNames.LIKELY_SOURCE.matchesAnyName(names)
            && ColumnNames.LIKELY_TARGET.matchesAnyName(names))
        || (ColumnNames.ID.matchesAnyName(names) && ColumnNames.VALUE.matchesAnyName(names));
  }

  static boolean hasSourceAndTarget(List<String> names) {
    return names.stream()
        .anyMatch(source -> names.stream().anyMatch(target -> isSourceAndTarget(source, target)));
  }

  /** Returns whether the lists have the same names, in any letter case, but in different orders. */
  static boolean isPermutation(List<String> first, List<String> second) {
    return !toLowerCase(first).equals(toLowerCase(second))
        && Set.copyOf(toLowerCase(first)).equals(Set.copyOf(toLowerCase(second)));
  }

  static List<String> toLowerCase(List<String> names) {
    return names.stream().map(name -> name.toLowerCase(Locale.ROOT)).toList();
  }

  /** Returns whether the meaning of {@code names}, and no option, moves an id or the value. */
  static boolean reordersColumns(
      List<String> names, @Nullable RowShape shape, ReadOptions options) {
    return shape != null
        && options.columns().isEmpty()
        && options.columnNames().isEmpty()
        && names.size() > 1
        && (ColumnNames.TARGET.matchesName(names.getFirst())
            || isSourceAndTarget(names.get(1), names.getFirst())
            || (names.size() > 2
                && names.stream()
                    .limit(2)
                    .anyMatch(name ->
                        isSourceAndTarget(name, names.get(2))
                            || isSourceAndTarget(names.get(2), name))
                && !isSourceAndTarget(names.getFirst(), names.get(1)))
            || (shape.hasValue()
                && names.subList(0, names.size() - 1).stream()
                    .anyMatch(ColumnNames.VALUE::matchesName))
            || (shape.getIdCount() == 1
                && !ColumnNames.ID.matchesName(names.getFirst())
                && ColumnNames.ID.matchesName(names.get(1))));
  }

  private static boolean isSourceAndTarget(String source, String target) {
    return ColumnNames.isSourceAndTarget(source, target)
        || (ColumnNames.SOURCE.matchesName(source) && ColumnNames.TARGET.matchesName(target));
  }
}
