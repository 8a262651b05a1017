package io.stagger.formats.text;

import io.stagger.formats.ColumnNames;
import io.stagger.formats.Delimiter;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.OpenSplit;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds the column names among the leading comments of a file. NumPy's savetxt and the SNAP
 * collection write them as the last comment. An earlier comment is the header only if its names
 * cannot be prose.
 */
final class CommentHeader {
  /** Starts a comment such as "Sorted by: dst, src", which lists columns out of their order. */
  private static final Pattern ROW_ORDER =
      Pattern.compile(
          "(?i)[#%][#% ]*+(([\\w-]+ ){0,3}("
              + "(sort|order|group|index|partition)(ed)?[ _-](\\w+ )?(by|on)"
              + "(:|=| [^:]*$)"
              + "|sort([ _-](order|columns|fields|keys?))?(: |=))"
              + "|(index|(primary|unique|partition)[ _-]keys?)(: |=))");

  /** Starts a comment such as "Edge index: dst, src", which may be a header or a note. */
  private static final Pattern AMBIGUOUS_LABEL =
      Pattern.compile(
          "(?i)[#%][\\w #%-]*(?<![a-z])(index|keys?|(sort|group)(ed)?)(?![a-z])[\\w -]*(: |=)");

  private static final Pattern LABEL = Pattern.compile("[#%][\\w #%-]*(: |=)");
  private static final Pattern HEADER_LABEL =
      Pattern.compile("(?i)[^:=]*\\b(cols?|columns?|fields?|format|header|schema)\\b[^:=]*:");

  private final List<String> comments;
  private final Dialect dialect;
  private final int columnCount;
  private final ReadOptions options;

  /** The index in {@link #comments} of the only one that may be the header, or -1. */
  private final int headerIndex;

  private final boolean isAboveOtherComments;

  CommentHeader(
      List<String> leadingComments, Dialect dialect, int columnCount, ReadOptions options) {
    List<String> textComments =
        leadingComments.stream()
            .filter(comment -> comment.chars().anyMatch(Character::isLetterOrDigit))
            .toList();
    comments =
        textComments.stream().filter(comment -> !ROW_ORDER.matcher(comment).lookingAt()).toList();
    this.dialect = dialect;
    this.columnCount = columnCount;
    this.options = options;
    int bestIndex = -1;
    long bestScore = 0;
    for (int index = 0; index < comments.size(); index++) {
      long score = scoreNames(splitComment(dialect, comments.get(index), columnCount), options);
      if (score >= bestScore) {
        bestIndex = index;
        bestScore = score;
      }
    }
    headerIndex = bestIndex;
    isAboveOtherComments =
        bestIndex >= 0 && !comments.get(bestIndex).equals(textComments.getLast());
  }

  /** Returns the number of {@code names} that options select, and at least 1 if recognized. */
  private static long scoreNames(List<String> names, ReadOptions options) {
    return Math.max(
        ColumnNames.areRecognizedNames(names) ? 1 : 0,
        names.stream().filter(name -> HeaderDetector.isNamedByOption(name, options)).count());
  }

  List<String> listNames() {
    return headerIndex < 0
        ? List.of()
        : splitComment(dialect, comments.get(headerIndex), columnCount);
  }

  /** Throws if a comment would reorder the columns, but may be a note. */
  void checkOrderIsCertain(OpenSplit file, RowShape shape) {
    if (!options.columns().isEmpty()
        || !options.columnNames().isEmpty()
        || !reordersColumns(listNames(), shape)) {
      return;
    }
    String header = comments.get(headerIndex);
    boolean hasUnknownLabel =
        LABEL.matcher(header).lookingAt() && !HEADER_LABEL.matcher(header).lookingAt();
    if (AMBIGUOUS_LABEL.matcher(header).lookingAt()
        || (isAboveOtherComments && hasUnknownLabel)
        || comments.stream().skip(headerIndex + 1L).anyMatch(this::hasFormOfRow)) {
      throw file.createError(
          "a comment may name the columns %s or be a note; pass %s with names or 1-based indexes"
              .formatted(listNames(), options.formatOption("columns", "COLUMNS")));
    }
  }

  private static boolean reordersColumns(List<String> names, RowShape shape) {
    return names.size() > 1
        && (ColumnNames.TARGET.matchesName(names.getFirst())
            || ColumnNames.isSourceAndTarget(names.get(1), names.getFirst())
            || (shape.hasValue()
                && names.subList(0, names.size() - 1).stream()
                    .anyMatch(ColumnNames.VALUE::matchesName))
            || (shape.getIdCount() == 1
                && !ColumnNames.ID.matchesName(names.getFirst())
                && ColumnNames.ID.matchesName(names.get(1))));
  }

  /** Spaces also split prose, so only another delimiter of the rows is evidence of a header. */
  private boolean hasFormOfRow(String comment) {
    return dialect.delimiter() != Delimiter.SPACE
        && Fields.splitText(dialect, comment).getTrimmedCount() == columnCount
        && splitComment(dialect, comment, columnCount).stream()
                .filter(name -> !name.contains(" "))
                .count()
            == columnCount;
  }

  /** Returns {@code columnCount} names, which may follow a label such as "Columns:", or none. */
  static List<String> splitComment(Dialect dialect, String comment, int columnCount) {
    if (ROW_ORDER.matcher(comment).lookingAt()) {
      return List.of();
    }
    String words = comment.replaceFirst("^[#%]+([\\w ]+: )?", "");
    boolean isPythonList = words.matches("\\s*[\\[(]'.*'[\\])]\\s*");
    String text = isPythonList ? words.replaceAll("^\\s*.|.\\s*$|'", "") : words;
    // Spaces come last, since they also split "x, y" into as many words.
    return Stream.concat(
            Stream.of(dialect.delimiter()).filter(delimiter -> delimiter != Delimiter.SPACE),
            Stream.of(Delimiter.COMMA, Delimiter.SEMICOLON, Delimiter.PIPE, Delimiter.SPACE))
        .map(delimiter -> Fields.splitText(new Dialect(delimiter, dialect.quoting(), false), text))
        .filter(row ->
            columnCount > 0
                && row.getTrimmedCount() == columnCount
                && FirstRowEvidence.parseNumbers(row).length == 0)
        .map(Fields::listTexts)
        .findFirst()
        .orElse(List.of());
  }
}
