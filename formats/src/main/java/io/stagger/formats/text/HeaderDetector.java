package io.stagger.formats.text;

import io.stagger.formats.IdType;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.OpenSplit;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Decides whether the first row of a file holds column names, and throws if that is ambiguous. */
final class HeaderDetector {
  private static final Pattern ID_COLUMN_NAME =
      Pattern.compile(
          "(?i)(?=.)(source|src|from|target|dst|dest|destination|to)?[ _.-]?"
              + "(node|vertex|page|url|host|domain|user)?[ _.-]?(id|name)?");
  private static final Pattern IDENTIFIER = Pattern.compile("[\\p{L}_].*");
  private static final Pattern WORDS = Pattern.compile("[\\p{L}_ ()-]+");

  /** A generated name of a first column, such as {@code _c0} of Spark or {@code V1} of R. */
  private static final Pattern FIRST_NUMBERED_NAME = Pattern.compile("([\\p{L}_ ]+)([01])");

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
    if (matchesAll(Math.min(2, columnCount), column -> matchesField(ID_COLUMN_NAME, first, column))
        || (first.getLength(0) == 0 && isMostlyNumeric(others, 0))
        || first.listTexts().stream().anyMatch(options.columns()::contains)
        || IntStream.range(idCount, columnCount)
            .anyMatch(column ->
                others.isEmpty()
                    ? matchesField(IDENTIFIER, first, column)
                    : isMostlyNumeric(others, column))) {
      return true;
    }
    boolean hasNumericIds = matchesAll(columnCount, column -> isMostlyNumeric(others, column));
    if (hasNumericIds ? options.idType() == IdType.STRING : mayNameStringIds(first, others)) {
      throw createAmbiguityError(file, first, "a header");
    }
    return hasNumericIds;
  }

  private static boolean mayNameStringIds(Fields first, List<Fields> others) {
    return !others.isEmpty()
        && (hasOnlyUniqueWords(first, others)
            || hasUniqueNumberedNames(first, others)
            || (others.size() > 1
                && IntStream.range(0, first.getTrimmedCount())
                    .anyMatch(column -> others.stream().allMatch(row -> isNumeric(row, column)))));
  }

  /** A word that a later row repeats is an id. Without one, a row of words may be a header. */
  private static boolean hasOnlyUniqueWords(Fields first, List<Fields> others) {
    List<String> words = first.listTexts();
    return words.stream().allMatch(WORDS.asMatchPredicate())
        && streamTexts(others).noneMatch(words::contains);
  }

  /** A row such as {@code node1,node2} may be a header, unless a later id has the same prefix. */
  private static boolean hasUniqueNumberedNames(Fields first, List<Fields> others) {
    Matcher name = FIRST_NUMBERED_NAME.matcher(first.getText(0));
    if (!name.matches()) {
      return false;
    }
    String prefix = name.group(1);
    int firstNumber = Integer.parseInt(name.group(2));
    return matchesAll(
            first.getTrimmedCount(),
            column -> first.getText(column).equals(prefix + (firstNumber + column)))
        && streamTexts(others).noneMatch(text -> text.startsWith(prefix));
  }

  private static Stream<String> streamTexts(List<Fields> rows) {
    return rows.stream().flatMap(row -> row.listTexts().stream());
  }

  private static boolean isMostlyNumeric(List<Fields> rows, int column) {
    return 2 * rows.stream().filter(row -> isNumeric(row, column)).count() > rows.size();
  }

  private static boolean isNumeric(Fields row, int column) {
    return column < row.getCount() && row.isNumeric(column);
  }

  private static boolean matchesField(Pattern pattern, Fields row, int column) {
    return pattern.matcher(row.getText(column)).matches();
  }

  private static boolean matchesAll(int columnCount, IntPredicate predicate) {
    return IntStream.range(0, columnCount).allMatch(predicate);
  }

  private static RuntimeException createAmbiguityError(
      OpenSplit file, Fields first, String header) {
    return file.createError(
        ("the first row, which starts with %s, may be %s or data; pass --header true or false for --input,"
                + " or in any file put '# ' before a header or the line '%s' before data")
            .formatted(first.quoteField(0), header, TextSample.NO_HEADER_COMMENT));
  }
}
