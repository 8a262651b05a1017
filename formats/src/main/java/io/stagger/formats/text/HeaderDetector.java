package io.stagger.formats.text;

import io.stagger.formats.IdType;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.OpenSplit;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Decides whether the first row of a file holds column names, and refuses to guess when in doubt.
 */
final class HeaderDetector {
  private static final Pattern ID_COLUMN_NAME =
      Pattern.compile(
          "(?i)(?=.)(source|src|from|target|dst|dest|destination|to)?[ _.-]?"
              + "(node|vertex|page|url|host|domain|user)?[ _.-]?(id|name)?");
  private static final Pattern IDENTIFIER = Pattern.compile("[\\p{L}_].*");
  private static final Pattern WORDS = Pattern.compile("[\\p{L}_ ]+");

  private HeaderDetector() {}

  /** {@code idCount} is the number of leading columns that may hold strings. */
  static boolean hasHeader(
      OpenSplit file, TextSample sample, List<Fields> rows, ReadOptions options, int idCount) {
    if (options.hasHeader() != null) {
      return options.hasHeader();
    }
    if (sample.hasNoHeaderComment()) {
      return false;
    }
    Fields first = rows.getFirst();
    List<Fields> others = rows.subList(1, rows.size());
    int columnCount = first.getTrimmedCount();
    if (!others.isEmpty() && NumberedRow.isNumbered(first, 0)) {
      return switch (NumberedRow.classifyRow(first, others, idCount, sample.hasLeadingComment())) {
        case DATA -> false;
        case HEADER -> true;
        case AMBIGUOUS -> throw createAmbiguityError(file, first, "the numbered header of pandas");
      };
    }
    // pandas leaves its index unnamed. With two ids, ",0" is an edge that lacks its source.
    if (first.getLength(0) == 0 && columnCount > idCount && NumberedRow.isNumbered(first, 1)) {
      return true;
    }
    if (IntStream.range(0, columnCount).anyMatch(first::isNumeric)
        || (!others.isEmpty()
            && others.stream()
                .allMatch(
                    row -> row.getTrimmedCount() > columnCount || row.getCount() < columnCount))) {
      return false;
    }
    if (matchesAll(Math.min(2, columnCount), column -> matches(ID_COLUMN_NAME, first, column))
        || IntStream.range(0, columnCount)
            .mapToObj(first::getText)
            .anyMatch(options.columns()::contains)
        || IntStream.range(idCount, columnCount)
            .anyMatch(column ->
                others.isEmpty()
                    ? matches(IDENTIFIER, first, column)
                    : isMostlyNumeric(others, column))) {
      return true;
    }
    boolean hasNumericIds = matchesAll(columnCount, column -> isMostlyNumeric(others, column));
    if (hasNumericIds ? options.idType() == IdType.STRING : hasOnlyUniqueWords(first, others)) {
      throw createAmbiguityError(file, first, "a header");
    }
    return hasNumericIds;
  }

  /** A word that a later row repeats is an id. Without one, a row of words may be a header. */
  private static boolean hasOnlyUniqueWords(Fields first, List<Fields> others) {
    List<String> words =
        IntStream.range(0, first.getTrimmedCount()).mapToObj(first::getText).toList();
    return words.stream().allMatch(WORDS.asMatchPredicate())
        && !others.isEmpty()
        && others.stream()
            .allMatch(
                row -> matchesAll(row.getCount(), column -> !words.contains(row.getText(column))));
  }

  private static boolean isMostlyNumeric(List<Fields> rows, int column) {
    return 2 * rows.stream().filter(row -> column < row.getCount() && row.isNumeric(column)).count()
        > rows.size();
  }

  private static boolean matches(Pattern pattern, Fields row, int column) {
    return pattern.matcher(row.getText(column)).matches();
  }

  private static boolean matchesAll(int columnCount, IntPredicate predicate) {
    for (int column = 0; column < columnCount; column++) {
      if (!predicate.test(column)) {
        return false;
      }
    }
    return true;
  }

  private static RuntimeException createAmbiguityError(
      OpenSplit file, Fields first, String header) {
    return file.createError(
        ("the first row, which starts with %s, may be %s or data; pass --header true or false for --input,"
                + " or in any file put '# ' before a header or the line '%s' before data")
            .formatted(first.quoteField(0), header, TextSample.NO_HEADER_COMMENT));
  }
}
