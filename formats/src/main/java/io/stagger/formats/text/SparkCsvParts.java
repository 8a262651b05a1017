package io.stagger.formats.text;

import io.stagger.formats.FileHead;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Spark's CSV writer puts one header in every part file or in none, so a part without a header
 * shows that the other parts have none. See journal/numbered-header.md.
 */
final class SparkCsvParts {
  /**
   * Other programs also write {@code part-N.csv}, some with a header in the first part only. So a
   * name needs the UUID of Spark's write, or a codec of Hadoop.
   */
  private static final Pattern PART_NAME =
      Pattern.compile(
          "(?<directory>(?:.*/)?)part-\\d+(?:(?<uuid>-\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12})"
              + "(?:[-.]c\\d+)?\\.csv(?:\\.\\w+)?|\\.csv\\.(?:snappy|deflate))");

  private SparkCsvParts() {}

  static boolean isPart(String fileName) {
    return findWriteId(fileName).isPresent();
  }

  /**
   * Returns whether {@code other} is a part of the same write as {@code fileName}, has no header,
   * and starts with another row than the one with {@code firstRowHash}.
   */
  static boolean disprovesHeader(FileHead other, String fileName, long firstRowHash) {
    return isPart(fileName)
        && findWriteId(fileName).equals(findWriteId(other.fileName()))
        && other.evidence() == FileHead.Evidence.ROWS
        && !other.hasNames()
        && !other.rowHashes().isEmpty()
        && other.rowHashes().getFirst() != firstRowHash;
  }

  /** Returns the directory and the UUID, which differs between writes that append to it. */
  private static Optional<String> findWriteId(String fileName) {
    Matcher matcher = PART_NAME.matcher(fileName);
    return matcher.matches()
        ? Optional.of(matcher.group("directory") + matcher.group("uuid"))
        : Optional.empty();
  }
}
