package io.stagger.formats.text;

import io.stagger.formats.Column;
import io.stagger.formats.ColumnNames;
import io.stagger.formats.Delimiter;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the first row of a file with the rows below. A row of data is like any other, so the
 * chance that it alone has some property is at most one in the number of rows.
 */
final class FirstRowEvidence {
  /** The number of other rows from which a property of the first row alone is significant. */
  private static final int SIGNIFICANT_ROW_COUNT = 16;

  /** The same for a property that data rarely has. */
  private static final int MIN_ROW_COUNT = 3;

  /** A sample of integers that has fewer rows is the whole file. */
  private static final int LARGE_ROW_COUNT = 4000;

  private static final double MAX_EDGE_COUNT = 1e11;

  private static final Pattern LABEL = Pattern.compile("\\d{1,8}");
  private static final Pattern NUMBER = Pattern.compile("\\d+");
  private static final Pattern CODE = Pattern.compile("\\d\\D*\\d");

  private final Fields first;
  private final List<Fields> nextRows;
  private final Supplier<List<Fields>> sampleReader;
  private @Nullable List<Fields> sampleRows;
  private final Map<String, Integer> textCounts = new HashMap<>();

  /** {@code sampleReader} returns {@code nextRows} and many more, and runs only on demand. */
  FirstRowEvidence(Fields first, List<Fields> nextRows, Supplier<List<Fields>> sampleReader) {
    this.first = first;
    this.nextRows = nextRows;
    this.sampleReader = sampleReader;
  }

  /** Returns whether one of the next rows has a word of the first, or the sample has them all. */
  boolean hasRecurringWords() {
    return recursInNextRows(
            listWords(first).stream().filter(word -> !ColumnNames.USUAL.matchesName(word)).toList())
        || hasOnlyRecurringWords();
  }

  boolean recursInNextRows() {
    return recursInNextRows(first.listTexts());
  }

  private boolean recursInNextRows(List<String> texts) {
    return omitCopies(nextRows).stream()
        .anyMatch(row -> !Collections.disjoint(row.listTexts(), texts));
  }

  boolean hasRecurringField() {
    return recursInNextRows() || findMaxCount(first) > 1;
  }

  boolean hasOnlyRecurringWords() {
    List<String> words = listWords(first);
    return !words.isEmpty() && words.stream().allMatch(word -> countText(word) > 1);
  }

  /** Returns whether every other row has an id that is more frequent than those of the first. */
  boolean hasRarestIds() {
    int maxCount = findMaxCount(first);
    return listSampleRows().size() >= SIGNIFICANT_ROW_COUNT
        && listSampleRows().stream().allMatch(row -> findMaxCount(row) > maxCount);
  }

  /** Returns whether the first row is the only one whose ids occur in no other row. */
  boolean isIsolated() {
    return findMaxCount(first) == 1 && hasRarestIds();
  }

  /** Returns whether a row of integers may name the columns of the edges below it. */
  boolean hasLabelsOfIds() {
    if (first.listTexts().equals(List.of("1", "0"))
        && first.getDelimiter() != Delimiter.SPACE
        && !isOrdered()) {
      return true;
    }
    int maxLength = findMaxLength(first);
    return first.listTexts().stream().allMatch(LABEL.asMatchPredicate())
        && !recursInNextRows()
        && (isOnlyRow(row -> findMaxLength(row) <= 2 * maxLength, SIGNIFICANT_ROW_COUNT)
            ? findMaxCount(first) == 1
            : isIsolated());
  }

  /** Returns whether the numbers of the first row may name the columns of the points below it. */
  boolean hasLabelsOfCoordinates() {
    return hasOnlyIntegers() || isOnlyRow(FirstRowEvidence::hasProgression, SIGNIFICANT_ROW_COUNT);
  }

  /** Returns whether all numbers of the first row are integers, and none of the next rows' are. */
  boolean hasOnlyIntegers() {
    int minRowCount = parseNumbers(first).length > 2 ? MIN_ROW_COUNT : SIGNIFICANT_ROW_COUNT;
    return isOnlyRow(FirstRowEvidence::hasIntegers, minRowCount)
        && !hasField(first, Column.Kind.REAL);
  }

  /** Returns whether the row may state the number of vertices and the number of rows. */
  boolean hasGraphSize() {
    double[] counts = parseNumbers(first);
    Predicate<Fields> isInRange =
        row ->
            DoubleStream.of(parseNumbers(row)).limit(2).allMatch(id -> id >= 0 && id <= counts[0]);
    double rowCount = counts.length < 2 ? 0 : counts[counts.length - 1];
    if (rowCount < MIN_ROW_COUNT
        || rowCount <= counts[0]
        || rowCount > MAX_EDGE_COUNT
        || !nextRows.stream().allMatch(isInRange)) {
      return false;
    }
    List<Fields> rows = sampleReader.get();
    boolean exceedsSample = rows.size() > LARGE_ROW_COUNT && rowCount > counts[0] + rows.size();
    return (rowCount == rows.size() || exceedsSample) && rows.stream().allMatch(isInRange);
  }

  boolean hasYears() {
    return first.getTrimmedCount() > 1
        && DoubleStream.of(parseNumbers(first)).allMatch(FirstRowEvidence::isYear)
        && isOnlyRow(
            row -> DoubleStream.of(parseNumbers(row)).anyMatch(FirstRowEvidence::isYear), 1);
  }

  /**
   * Returns whether the rows explain a first row of {@code 0 1}: they number their ids by first
   * appearance, or they are sorted and have 0 or 1 again. In random order, it is rarely the first.
   */
  boolean continuesNumbering() {
    return isOrdered()
        && !isOnlyRepeatedEdge()
        && (nextRows.getFirst().listTexts().contains("2")
            || recursInNextRows(List.of("0", "1"))
            || findMaxCount(first) > 1);
  }

  /** Also true if the rows are too few to tell. */
  private boolean isOrdered() {
    return nextRows.size() < SIGNIFICANT_ROW_COUNT
        || IntStream.rangeClosed(1, MIN_ROW_COUNT)
            .allMatch(row -> Math.abs(nextRows.get(row - 1).parseDouble(0)) <= 2 * row)
        || IntStream.range(0, first.getTrimmedCount()).anyMatch(this::isSorted);
  }

  private boolean isOnlyRepeatedEdge() {
    return nextRows.size() >= SIGNIFICANT_ROW_COUNT
        && first.getTrimmedCount() > 1
        && nextRows.getFirst().listTexts().equals(first.listTexts())
        && nextRows.stream().map(Fields::listTexts).distinct().count() == nextRows.size();
  }

  private boolean isSorted(int column) {
    List<Double> ids =
        nextRows.stream()
            .limit(SIGNIFICANT_ROW_COUNT / 2)
            .filter(row -> column < row.getCount())
            .map(row -> row.parseDouble(column))
            .toList();
    return ids.equals(ids.stream().sorted().toList())
        || ids.equals(ids.stream().sorted(Comparator.comparing(String::valueOf)).toList());
  }

  /** Returns whether each word is a host, a path or a code like one in the next rows. */
  boolean hasFormOfIds() {
    return listWords(first).stream()
        .allMatch(word ->
            nextRows.stream()
                .flatMap(row -> row.listTexts().stream())
                .anyMatch(other -> hasSameForm(word, other)));
  }

  /** Returns whether {@code text} has several digits, as {@code Q42} and hashes do. */
  static boolean isCode(String text) {
    return CODE.matcher(text).find();
  }

  private static boolean hasSameForm(String text, String other) {
    int dot = text.lastIndexOf('.');
    if (text.equals(other) || NUMBER.matcher(other).matches()) {
      return false;
    }
    return (dot > 0 && other.endsWith(text.substring(dot)))
        || (text.contains("/") && other.contains("/"))
        || (isCode(text)
            && NUMBER.matcher(other).find()
            && (text.length() == other.length()
                || NUMBER
                    .matcher(text)
                    .replaceAll("0")
                    .equals(NUMBER.matcher(other).replaceAll("0"))));
  }

  private boolean isOnlyRow(Predicate<Fields> property, int minRowCount) {
    List<Fields> rows = omitCopies(nextRows);
    return rows.size() >= minRowCount && property.test(first) && rows.stream().noneMatch(property);
  }

  /** A copy of the first row is no evidence of data, because concatenated files have one. */
  private List<Fields> omitCopies(List<Fields> rows) {
    List<String> texts = first.listTexts();
    return rows.stream().filter(row -> !row.listTexts().equals(texts)).toList();
  }

  private List<Fields> listSampleRows() {
    if (sampleRows == null) {
      sampleRows = omitCopies(sampleReader.get());
    }
    return sampleRows;
  }

  private int countText(String text) {
    if (textCounts.isEmpty()) {
      first.listTexts().forEach(field -> textCounts.put(field, 1));
      for (Fields row : listSampleRows()) {
        row.listTexts().forEach(field -> textCounts.merge(field, 1, Integer::sum));
      }
    }
    return textCounts.getOrDefault(text, 0);
  }

  private int findMaxCount(Fields row) {
    return row.listTexts().stream().mapToInt(this::countText).max().orElse(0);
  }

  private static int findMaxLength(Fields row) {
    return IntStream.range(0, row.getCount()).map(row::getLength).max().orElse(0);
  }

  private static boolean isYear(double number) {
    return number >= 1900 && number < 2100 && number == Math.rint(number);
  }

  private static boolean hasIntegers(Fields row) {
    return hasField(row, Column.Kind.INTEGER);
  }

  private static boolean hasField(Fields row, Column.Kind kind) {
    return IntStream.range(0, row.getCount())
        .anyMatch(field -> Numbers.classifyField(row, field) == kind);
  }

  /** Returns whether the numbers ascend, as months or wavelengths do: many, or in equal steps. */
  private static boolean hasProgression(Fields row) {
    double[] numbers = parseNumbers(row);
    var steps =
        IntStream.range(1, numbers.length)
            .mapToDouble(index -> numbers[index] - numbers[index - 1])
            .summaryStatistics();
    return steps.getCount() > 1
        && steps.getMin() > 0
        && (steps.getCount() > 3 || steps.getMax() / steps.getMin() < 1 + 1e-6);
  }

  static double[] parseNumbers(Fields row) {
    double[] numbers = new double[row.getCount()];
    int count = 0;
    for (int field = 0; field < numbers.length; field++) {
      // A file of integer ids never loads the floating-point parser.
      numbers[count] =
          row.parseInteger(field) ? (double) row.getParsedInteger() : row.parseDouble(field);
      count += Double.isNaN(numbers[count]) ? 0 : 1;
    }
    return Arrays.copyOf(numbers, count);
  }

  private static List<String> listWords(Fields row) {
    return IntStream.range(0, row.getCount())
        .filter(field -> Numbers.classifyField(row, field) == Column.Kind.TEXT)
        .mapToObj(row::getText)
        .toList();
  }
}
