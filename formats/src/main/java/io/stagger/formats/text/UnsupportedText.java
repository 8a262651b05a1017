package io.stagger.formats.text;

import io.stagger.formats.Quoting;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.OpenSplit;
import java.util.List;
import java.util.regex.Pattern;

/** Rejects the text formats whose lines are not rows of columns. */
final class UnsupportedText {
  static final String LGL_PROBLEM =
      "the LGL format, which is not supported; write one edge a line, as igraph's write_ncol does";

  private static final Pattern OPEN_ARRAY = Pattern.compile("\"\\[[-+\\d.e ]++$");

  private UnsupportedText() {}

  /** {@code lines} are the first ones of {@code file} that are neither blank nor comments. */
  static void checkFormat(
      OpenSplit file, List<String> lines, boolean holdsPoints, ReadOptions options) {
    if (holdsPoints
        && options.quoting() != Quoting.NONE
        && lines.stream().anyMatch(OPEN_ARRAY.asPredicate())) {
      throw file.createError(
          "an array in quotes spans lines, as pandas writes those of NumPy, which is not supported; convert each array with tolist(), or write Parquet");
    }
    if (lines.isEmpty() || !options.columns().isEmpty()) {
      return;
    }
    if (!holdsPoints) {
      checkGraphFormat(file, lines, options);
    } else if (lines.stream()
        .limit(2)
        .allMatch(text -> text.matches("[-+\\d.,eE]++(?:\\s++(?:\\d++|qid):[-+\\d.eE]++)++"))) {
      throw file.createError(
          "the file is in the LIBSVM format, which is not supported; save the points as a dense .npy array");
    }
  }

  private static void checkGraphFormat(OpenSplit file, List<String> lines, ReadOptions options) {
    if (lines.getFirst().matches("[cp](\\s.*)?")
        && lines.stream()
            .dropWhile(text -> text.matches("c(\\s.*)?"))
            .limit(1)
            .anyMatch(text -> text.matches("p\\s+(sp|edges?|col|max|min|tw)\\s+\\d+\\s+\\d+"))) {
      throw file.createError(
          "the file is in the DIMACS format, which is not supported; keep only the lines of edges, without their leading 'a' or 'e'");
    }
    if (options.hasComments() == null && file.getContentName().endsWith(".lgl")) {
      throw file.createError("the file is in " + LGL_PROBLEM);
    }
    if (matchesAllLines(lines, "\\([^,\\t]+, ?\\[.*]\\)")) {
      throw file.createError(
          "each line is a tuple with a list, which is not supported; write plain ids with one edge a line, as after Spark's flatMapValues");
    }
    if (matchesAllLines(lines, "\\S+ \\S+ \\{('.*': .*)?}") && !matchesAllLines(lines, ".*\\{}")) {
      throw file.createError(
          "the edges have attributes of NetworkX, which are not supported; write them with write_weighted_edgelist for weights, or else with data=False");
    }
  }

  private static boolean matchesAllLines(List<String> lines, String regex) {
    return lines.stream().allMatch(Pattern.compile(regex).asMatchPredicate());
  }
}
