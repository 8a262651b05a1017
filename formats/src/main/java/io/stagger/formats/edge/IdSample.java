package io.stagger.formats.edge;

import io.stagger.formats.FileHead;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.StringIdRules;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks that the string ids of a file's first rows are ids, and not lists or literals. */
public final class IdSample {
  /** A list, a string literal, a formula, a call with a string, or an object of Python. */
  private static final Pattern LITERAL =
      Pattern.compile("[\\[{].*[\\]}]|[ub]?'.*'|=\".*\"|[\\w.]++\\('.*'\\)|<.* at 0x\\p{XDigit}+>");

  /** A call such as {@code np.int64(7)}, but no title such as {@code Heat_(1995)}. */
  private static final Pattern NUMERIC_CALL = Pattern.compile("[\\w.]++(?<!_)\\(-?[\\d.]+\\)");

  /** What remains of a line's syntax: an open bracket, or a separator such as {@code ->}. */
  private static final Pattern FRAGMENT = Pattern.compile(".*[(\\[{][^()\\[\\]{}]*+|[-=:;|<>]++");

  /** An id with a value, as in {@code 7:0.5}. Group 1 is the id. */
  private static final Pattern ID_AND_VALUE = Pattern.compile("([^:]++):[-+\\d.eE]++");

  /** It is an id, except in an adjacency list, where a colon usually precedes a weight. */
  private static final Pattern ADDRESS_AND_PORT = Pattern.compile("\\d++(?:\\.\\d++){3}:\\d++");

  private static final Pattern INTEGRAL_FLOAT = Pattern.compile("-?\\d+\\.0");
  private static final Pattern LIST_SEPARATOR = Pattern.compile("[,;| \\x02]+");

  /** Plain words with spaces, or two with a comma, are more often a name than a list. */
  private static final Pattern NAME = Pattern.compile(".* .*|[^,;|]++,[^,;|]++");

  private static final Pattern DIGITS = Pattern.compile("\\d+");
  private static final Pattern MARK = Pattern.compile("[\\p{Punct}&&[^-_]]");

  private IdSample() {}

  /**
   * Throws unless each id column holds plain ids.
   *
   * @param columns the indexes of the id columns in {@code head}
   * @param ids the decoded fields of each of those columns
   */
  public static void checkPlainIds(
      FileHead head, int[] columns, List<List<String>> ids, ReadOptions options) {
    for (int idIndex = 0; idIndex < columns.length; idIndex++) {
      List<String> fields = ids.get(idIndex);
      String column = "column " + (columns[idIndex] + 1);
      List<String> floats = fields.stream().filter(INTEGRAL_FLOAT.asMatchPredicate()).toList();
      Set<String> otherIds = Set.copyOf(ids.get(columns.length - 1 - idIndex));
      List<String> literals = findLiterals(fields, otherIds, options);
      List<String> lists =
          findLists(
              idIndex == 1 ? splitTargets(fields, options) : fields,
              otherIds,
              /* areTargets= */ idIndex == 1);
      if (2 * floats.size() > fields.size()) {
        if (!otherIds.stream().allMatch(StringIdRules.INTEGER.asMatchPredicate())) {
          throw head.createError(describeLiterals(column, floats.getFirst()));
        }
        throw head.createError(
            "%s holds integers that became floats, such as %s; pass --ids integer to read them as integers, or --ids string if those are the ids"
                .formatted(column, StringIdRules.quoteId(floats.getFirst())));
      }
      // A row with many targets may have only one fragment.
      if (2 * literals.size() > Math.min(fields.size(), Math.max(1, ids.getFirst().size()))) {
        throw head.createError(describeLiterals(column, literals.getFirst()));
      }
      if (4 * lists.size() > Math.max(4, fields.size())
          || lists.stream().anyMatch(list -> list.indexOf(2) >= 0)) {
        String list = lists.getFirst();
        throw head.createError(
            idIndex == 1
                ? "%s holds lists such as %s; pass %s if each has several targets, or --ids string if each is one id"
                    .formatted(column, StringIdRules.quoteId(list), TargetList.formatOption(list))
                : describeLiterals(column, list));
      }
    }
  }

  private static List<String> findLiterals(
      List<String> fields, Set<String> otherIds, ReadOptions options) {
    Set<String> otherForms = listForms(otherIds);
    // The values of a column have one constructor or those of NumPy, whereas ids such as ls(1)
    // differ in their names.
    String commonPrefix =
        fields.stream()
            .filter(NUMERIC_CALL.asMatchPredicate())
            .collect(
                Collectors.groupingBy(
                    call -> call.substring(0, call.indexOf('(') + 1), Collectors.counting()))
            .entrySet()
            .stream()
            .max(Map.Entry.comparingByValue())
            .map(Map.Entry::getKey)
            .orElse("");
    return fields.stream()
        .filter(field -> {
          Matcher pair = ID_AND_VALUE.matcher(field);
          return LITERAL.matcher(field).matches()
              || ((field.startsWith(commonPrefix) || field.startsWith("np."))
                  && NUMERIC_CALL.matcher(field).matches())
              || FRAGMENT.matcher(field).matches()
              || (pair.matches()
                  && (options.hasAdjacencyLists() || !ADDRESS_AND_PORT.matcher(field).matches())
                  && otherForms.contains(maskNumbers(pair.group(1)))
                  && !otherForms.contains(maskNumbers(field)));
        })
        .toList();
  }

  private static String describeLiterals(String column, String example) {
    return "%s holds lists or literals such as %s; write one plain id in each field, or pass --ids string if those are the ids"
        .formatted(column, StringIdRules.quoteId(example));
  }

  /** Returns the targets of {@code fields}, which are lists if an option says so. */
  public static List<String> splitTargets(List<String> fields, ReadOptions options) {
    Character separator = options.targetSeparator();
    return separator == null
        ? fields
        : fields.stream()
            .flatMap(field -> Stream.of(field.split(Pattern.quote(separator.toString()))))
            .map(String::strip)
            .toList();
  }

  /**
   * A field is a list if one of its elements is among {@code otherIds}, or if all are of their
   * kind: the first rows of a large graph rarely link to each other.
   */
  private static List<String> findLists(
      List<String> fields, Set<String> otherIds, boolean areTargets) {
    boolean mayHoldLists = otherIds.stream().noneMatch(LIST_SEPARATOR.asPredicate());
    Set<String> otherForms = listForms(otherIds);
    Set<String> otherMarks =
        otherIds.stream().map(IdSample::findFirstMark).collect(Collectors.toSet());
    return fields.stream()
        .filter(field -> {
          List<String> elements = List.of(LIST_SEPARATOR.split(field.strip()));
          List<String> marks = elements.stream().map(IdSample::findFirstMark).toList();
          boolean mayBeName = marks.contains("") && NAME.matcher(field.strip()).matches();
          return field.indexOf(2) >= 0
              || (mayHoldLists
                  && !elements.isEmpty()
                  && !elements.getFirst().equals(field.strip())
                  && (elements.stream().anyMatch(otherIds::contains)
                      || elements.stream().map(IdSample::maskNumbers).allMatch(otherForms::contains)
                      || (areTargets && otherMarks.containsAll(marks) && !mayBeName)));
        })
        .toList();
  }

  /** Returns the first punctuation, such as a host's {@code .} or a URL's {@code :}, or "". */
  private static String findFirstMark(String id) {
    Matcher mark = MARK.matcher(id);
    return mark.find() ? mark.group() : "";
  }

  private static Set<String> listForms(Set<String> ids) {
    return ids.stream().map(IdSample::maskNumbers).collect(Collectors.toSet());
  }

  private static String maskNumbers(String id) {
    return DIGITS.matcher(id).replaceAll("0");
  }
}
