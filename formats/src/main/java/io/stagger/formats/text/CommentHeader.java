package io.stagger.formats.text;

import static io.stagger.formats.text.StatedOrder.hasSourceAndTarget;
import static io.stagger.formats.text.StatedOrder.isPermutation;
import static io.stagger.formats.text.StatedOrder.reordersColumns;
import static io.stagger.formats.text.StatedOrder.statesOrder;
import static io.stagger.formats.text.StatedOrder.toLowerCase;

import io.stagger.formats.ColumnNames;
import io.stagger.formats.Delimiter;
import io.stagger.formats.FileHead;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.OpenSplit;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

  private static final Pattern LABEL = Pattern.compile("[^,;|\\t]*(:\\s|=)");

  private static final Pattern PROSE_WORD = Pattern.compile("(?i)\\b(then|(asc|desc)ending)\\b");

  private static final Pattern ARROW = Pattern.compile("\\s(<?[-=]+>|<[-=]+|--|\\p{InArrows})\\s");

  /** The only labels that are known to declare the columns, such as "Columns:" or "Each line:". */
  private static final Pattern HEADER_LABEL =
      Pattern.compile(
          "(?i)[#%\\s]*+(the )?((file|data|line|row|edge|edge list|[ct]sv) )?"
              + "((col|column|field|header)(s|[ _](names|order)| ?[01])?|format|schema|each (line|row))"
              + "( is| are)? ?[:=]");

  private final List<String> comments;
  private final Dialect dialect;
  private final int columnCount;
  private final ReadOptions options;

  /** The index in {@link #comments} of the only one that may be the header, or -1. */
  private final int headerIndex;

  CommentHeader(
      List<String> leadingComments, Dialect dialect, int columnCount, ReadOptions options) {
    // Beside a header, a comment such as "src -> dst" describes an edge, and not its columns.
    boolean ignoresArrows =
        leadingComments.stream()
            .filter(ARROW.asPredicate().negate())
            .anyMatch(
                comment -> scoreNames(splitComment(dialect, comment, columnCount), options) > 1);
    comments =
        leadingComments.stream()
            .filter(comment -> !ignoresArrows || !ARROW.matcher(comment).find())
            .filter(comment -> comment.chars().anyMatch(Character::isLetterOrDigit))
            .filter(comment -> !ROW_ORDER.matcher(comment).lookingAt())
            .toList();
    this.dialect = dialect;
    this.columnCount = columnCount;
    this.options = options;
    int bestIndex = -1;
    long bestScore = 0;
    for (int index = 0; index < comments.size(); index++) {
      List<String> names = splitComment(dialect, comments.get(index), columnCount);
      boolean declaresEdge =
          HEADER_LABEL.matcher(comments.get(index)).lookingAt() && hasSourceAndTarget(names);
      long score = Math.max(declaresEdge ? 1 : 0, scoreNames(names, options));
      if (score >= bestScore) {
        bestIndex = index;
        bestScore = score;
      }
    }
    headerIndex = bestIndex;
  }

  /** Returns the number of {@code names} that options select, and at least 1 if recognized. */
  private static long scoreNames(List<String> names, ReadOptions options) {
    return Math.max(
        ColumnNames.areRecognizedNames(names) ? 1 : 0,
        names.stream().filter(name -> HeaderDetector.isNamedByOption(name, options)).count());
  }

  List<String> listNames() {
    return headerIndex < 0 ? List.of() : listNames(comments.get(headerIndex));
  }

  private List<String> listNames(String comment) {
    return splitComment(dialect, comment, columnCount);
  }

  /**
   * Throws if the order of the columns depends on a comment that may be a note, or on the choice
   * between two comments. {@code shape} is null for points.
   */
  void checkOrderIsCertain(OpenSplit file, @Nullable RowShape shape) {
    List<String> names = listNames();
    if (names.isEmpty()) {
      return;
    }
    boolean mayBeNote = streamHeaders().allMatch(this::mayBeNote);
    if ((mayBeNote
            && (reordersColumns(names, shape, options)
                || isPermutation(names, options.columnNames())))
        || (reordersColumns(names, shape, options)
            && comments.stream().skip(headerIndex + 1L).anyMatch(this::hasFormOfRow))) {
      throw file.createError(FileHead.describeAmbiguousNote(names, options));
    }
    for (String comment : comments) {
      if (hasOtherOrder(listNames(comment), names, shape) && (mayBeNote || !mayBeNote(comment))) {
        throw file.createError(
            "two comments list the columns in different orders, %s and %s; remove one, or pass %s and select the columns by 1-based index"
                .formatted(
                    listNames(comment).stream().limit(20).toList(),
                    names.stream().limit(20).toList(),
                    options.formatOption("header", "false")));
      }
    }
  }

  /**
   * Throws if a comment reorders the columns, and the row of {@code headerNames}, which takes
   * precedence, may be a title with as many words as there are columns.
   */
  void checkHeaderHidesNoOrder(OpenSplit file, @Nullable RowShape shape, List<String> headerNames) {
    List<String> names = listNames();
    if ((reordersColumns(names, shape, options) || isPermutation(names, options.columnNames()))
        && options.columns().isEmpty()
        && (ColumnNames.areRecognizedNames(names)
            || hasSourceAndTarget(names)
            || streamHeaders().anyMatch(comment -> HEADER_LABEL.matcher(comment).lookingAt()))
        && !statesOrder(headerNames)
        && !toLowerCase(headerNames).containsAll(toLowerCase(names))) {
      throw file.createError(
          "the first row, %s, may be a header or a title, since a comment names the columns %s; remove one of them, or pass %s with 1-based indexes"
              .formatted(
                  headerNames.stream().limit(20).toList(),
                  names.stream().limit(20).toList(),
                  options.formatOption("columns", "COLUMNS")));
    }
  }

  /** Returns whether every comment that lists the names has a label that may not declare them. */
  boolean hasUnknownLabel() {
    return streamHeaders().allMatch(CommentHeader::startsWithUnknownLabel);
  }

  static boolean startsWithUnknownLabel(String comment) {
    return LABEL.matcher(comment).lookingAt() && !HEADER_LABEL.matcher(comment).lookingAt();
  }

  private Stream<String> streamHeaders() {
    List<String> names = listNames();
    return comments.stream().filter(comment -> listNames(comment).equals(names));
  }

  /** Without a colon, as in "Joined on dst, src", a label shows as further words of one name. */
  private boolean mayBeNote(String comment) {
    return !HEADER_LABEL.matcher(comment).lookingAt()
        && (LABEL.matcher(comment).lookingAt()
            || PROSE_WORD.matcher(comment).find()
            || listNames(comment).stream()
                    .filter(name -> !ColumnNames.VALUE.matchesName(name))
                    .mapToInt(name -> name.split("[\\s:]+", -1).length)
                    .distinct()
                    .count()
                > 1);
  }

  /** Returns whether {@code otherNames} as the header would select other columns. */
  private boolean hasOtherOrder(
      List<String> otherNames, List<String> names, @Nullable RowShape shape) {
    List<Integer> indexes = findSelectedIndexes(names);
    List<Integer> otherIndexes = findSelectedIndexes(otherNames);
    return (otherIndexes.size() == indexes.size() && !otherIndexes.equals(indexes))
        || (ColumnNames.areRecognizedNames(otherNames)
            && reordersColumns(otherNames, shape, options)
                != reordersColumns(names, shape, options))
        || (reordersColumns(names, shape, options) && isPermutation(otherNames, names));
  }

  /** Returns the index in {@code names} of each name that an option selects. */
  private List<Integer> findSelectedIndexes(List<String> names) {
    List<String> selection =
        Stream.concat(options.columns().stream(), Stream.ofNullable(options.idColumn())).toList();
    return toLowerCase(selection).stream()
        .map(toLowerCase(names)::indexOf)
        .filter(index -> index >= 0)
        .toList();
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
    Matcher label = HEADER_LABEL.matcher(comment);
    String words =
        label.lookingAt()
            ? comment.substring(label.end()).stripLeading()
            : comment.replaceFirst("^[#%]+([\\w ()/.-]+: )?", "");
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
