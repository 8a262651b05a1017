package io.stagger.formats.point;

import io.stagger.api.StaggerException;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.InputFile;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The order in which the files of a point input are concatenated. */
public final class FileOrder {
  private static final Pattern NUMBER = Pattern.compile("\\d+");
  private static final Pattern WORD_SEPARATOR = Pattern.compile("\\P{Alnum}");

  private FileOrder() {}

  public static List<InputFile> sortFiles(List<InputFile> files, ReadOptions options) {
    return IntStream.of(sortIndexes(files.stream().map(InputFile::name).toList(), options))
        .mapToObj(files::get)
        .toList();
  }

  /**
   * Returns the indexes of {@code names}, which are in the order of their listing, in the order of
   * reading. Throws if only its position identifies a row, and no option selects one of two orders.
   */
  public static int[] sortIndexes(List<String> names, ReadOptions options) {
    Boolean isNumeric = options.hasNumericFileOrder();
    if (isNumeric == null && options.idColumn() == null) {
      checkOrdersAgree(names, options);
    }
    return Boolean.TRUE.equals(isNumeric)
        ? sortNumerically(names)
        : IntStream.range(0, names.size()).toArray();
  }

  private static void checkOrdersAgree(List<String> names, ReadOptions options) {
    int[] indexes = sortNumerically(names);
    for (int position = 1; position < indexes.length; position++) {
      String first = names.get(indexes[position - 1]);
      String second = names.get(indexes[position]);
      if (indexes[position - 1] > indexes[position]
          && first.compareTo(second) > 0
          && !differInWordsOfEqualLength(first, second)) {
        throw StaggerException.invalidInput(
            "%s comes before %s by name, but after it by number, and the order of the rows decides which label belongs to which row; pass %s to read them by number, or %s to read them by name"
                .formatted(
                    second,
                    first,
                    options.formatOption("file-order", "numeric"),
                    options.formatOption("file-order", "name")));
      }
    }
  }

  /** The digits of a word of fixed length, such as a hash or a UUID, are not a number. */
  private static boolean differInWordsOfEqualLength(String first, String second) {
    String[] firstWords = WORD_SEPARATOR.split(first);
    String[] secondWords = WORD_SEPARATOR.split(second);
    int index = Arrays.mismatch(firstWords, secondWords);
    return index >= 0
        && index < Math.min(firstWords.length, secondWords.length)
        && firstWords[index].length() == secondWords[index].length();
  }

  private static int[] sortNumerically(List<String> names) {
    List<String> keys = names.stream().map(FileOrder::createSortKey).toList();
    return IntStream.range(0, names.size())
        .boxed()
        .sorted(Comparator.comparing(keys::get))
        .mapToInt(Integer::intValue)
        .toArray();
  }

  /** Puts the count of its significant digits before each number. */
  private static String createSortKey(String name) {
    return NUMBER
        .matcher(name)
        .replaceAll(number -> {
          String digits = number.group().replaceFirst("^0+", "");
          return "%03d%s".formatted(digits.length(), digits);
        });
  }
}
