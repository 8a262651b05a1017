package io.stagger.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.formats.Column;
import io.stagger.formats.Delimiter;
import io.stagger.formats.Quoting;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.OpenSplit;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The first lines of a text file that are neither blank nor comments, and the comments above them.
 */
final class TextSample {
  private static final int MAX_BYTES = 128 * 1024;
  private static final int MAX_COMMENT_COUNT = 1000;
  private static final int UTF8_BOM = 0xEFBBBF;

  /**
   * A comment of Matrix Market or KONECT, or Excel's {@code sep=;}. A percent-encoded id has no
   * such start.
   */
  private static final Pattern PREAMBLE =
      Pattern.compile("%(\\s|$|%MatrixMarket |a?sym |bip )|sep=.?$");

  private static final Pattern KONECT_COUNTS = Pattern.compile("%\\s*(\\d{1,18})\\s+\\d+\\s+\\d+");
  private static final Pattern SNAP_COUNTS =
      Pattern.compile("#\\s*Nodes:\\s*\\d+\\s+Edges:\\s*(\\d{1,18})");

  /** The line below the header in the output of SQL clients. */
  private static final Pattern UNDERLINE = Pattern.compile("(?=.*---)[-+|,;\\s]+");

  private static final Pattern EMPTY_TUPLE = Pattern.compile("\\s*(\\(\\)|\\[])\\s*");
  private static final Pattern TUPLE = Pattern.compile("\\s*[(\\[][^,]*,.*[)\\]]\\s*");

  /** A line with its terminator and padding. {@code end} is the file position of the next line. */
  private record Line(long end, byte[] bytes) {
    String getText() {
      return new String(bytes, 0, bytes.length - Long.BYTES, UTF_8).strip();
    }
  }

  private final OpenSplit file;
  private final ReadOptions options;
  private final List<Line> lines = new ArrayList<>();
  private final List<String> leadingComments = new ArrayList<>();
  private final List<String> commentsBelowFirstLine = new ArrayList<>();
  private long textStart;
  private boolean isUnderlined;

  TextSample(OpenSplit file, ReadOptions options, int maxLineCount) {
    this.file = file;
    this.options = options;
    ByteBuffer head = ByteBuffer.allocate(Integer.BYTES);
    file.read(0, head);
    if (head.getChar(0) == 0xFEFF || head.getChar(0) == 0xFFFE) {
      throw file.createError("the text is encoded as UTF-16 or UTF-32; convert it to UTF-8");
    }
    textStart = head.getInt(0) >>> 8 == UTF8_BOM ? 3 : 0;
    LineBuffer buffer = new LineBuffer(file, textStart, 0, Long.MAX_VALUE);
    int byteCount = 0;
    int percentLineCount = 0;
    boolean startsWithTuple = false;
    boolean startsWithEmptyTuple = false;
    while (lines.size() < (byteCount < MAX_BYTES ? maxLineCount : 3) && buffer.hasLine()) {
      int start = buffer.getPosition();
      int length = buffer.findNextLine(start) - start;
      String text = new String(buffer.getBytes(), start, length, UTF_8);
      buffer.setPosition(start + length);
      // A title ends the preamble, so these lines are rows, although they may name the columns.
      if (lines.size() == percentLineCount + 1 && text.stripLeading().startsWith("%")) {
        percentLineCount++;
        commentsBelowFirstLine.add(text.strip());
      }
      if (lines.isEmpty() && isPreamble(text.strip())) {
        leadingComments.add(text.strip());
        textStart = buffer.getFilePosition();
      } else if (text.stripLeading().startsWith("#")
          && !Boolean.FALSE.equals(options.hasComments())) {
        if (lines.isEmpty()) {
          leadingComments.add(text.strip());
        } else if (lines.size() == percentLineCount + 1
            && commentsBelowFirstLine.size() < MAX_COMMENT_COUNT) {
          commentsBelowFirstLine.add(text.strip());
        }
      } else if (!text.chars().allMatch(character -> " \t,;\r\n".indexOf(character) >= 0)) {
        if (lines.size() == 1 && UNDERLINE.matcher(text).matches()) {
          lines.set(0, new Line(buffer.getFilePosition(), lines.getFirst().bytes()));
          isUnderlined = true;
          continue;
        }
        // An empty tuple shows no columns, so one stays in the sample only until a tuple follows.
        if ((startsWithEmptyTuple || (startsWithTuple && byteCount < MAX_BYTES))
            && EMPTY_TUPLE.matcher(text).matches()) {
          byteCount += startsWithTuple ? length : 0;
          continue;
        }
        if (lines.size() == 1 && startsWithEmptyTuple && TUPLE.matcher(text).matches()) {
          lines.clear();
        }
        if (lines.isEmpty()) {
          startsWithTuple = TUPLE.matcher(text).matches();
          startsWithEmptyTuple = EMPTY_TUPLE.matcher(text).matches();
        }
        lines.add(
            new Line(
                buffer.getFilePosition(),
                Arrays.copyOfRange(buffer.getBytes(), start, start + length + Long.BYTES)));
        byteCount += length;
      }
    }
  }

  /** The preamble of a Matrix Market file ends with the line that has the matrix's size. */
  private boolean isPreamble(String line) {
    if (getBanner().startsWith("%%matrixmarket")) {
      return !line.isEmpty() && leadingComments.getLast().startsWith("%");
    }
    return PREAMBLE.matcher(line).lookingAt() && !Boolean.FALSE.equals(options.hasComments());
  }

  private String getBanner() {
    return leadingComments.isEmpty() ? "" : leadingComments.getFirst().toLowerCase(Locale.ROOT);
  }

  /**
   * Rejects a file of Matrix Market, KONECT or SNAP whose rows do not mean what {@code options}
   * state.
   */
  void checkBanner(boolean holdsEdges) {
    String banner = getBanner();
    if (holdsEdges
        && !options.undirected()
        && options.hasComments() == null
        && banner.matches("(?s)#\\s*undirected graph\\b.*")) {
      throw file.createError(
          "the first line declares an undirected graph; pass --undirected if the file stores each edge once, or --comments true to read only the stored directions");
    }
    if (!banner.startsWith("%")) {
      return;
    }
    boolean isMatrix = banner.startsWith("%%matrixmarket");
    if (isMatrix && !(holdsEdges && banner.contains(" coordinate "))) {
      throw file.createError("a Matrix Market file must have the coordinate format and hold edges");
    }
    if (isMatrix
        ? !leadingComments.getLast().matches("(\\d{1,18})\\s+\\1\\s+\\d{1,18}")
        : banner.matches("% ?bip .*")) {
      throw file.createError(
          "the preamble declares no square matrix, so equal source and target ids are different vertices; give them distinct ids");
    }
    if (holdsEdges
        && !options.undirected()
        && banner.matches("% ?sym .*|%%.*(symmetric|hermitian)")) {
      throw file.createError(
          "the first line declares a symmetric graph, which stores each edge once; pass --undirected");
    }
  }

  /** Rejects the text formats whose lines are not rows of columns. */
  void checkFormatIsSupported(boolean holdsPoints) {
    UnsupportedText.checkFormat(
        file, lines.stream().map(Line::getText).toList(), holdsPoints, options);
  }

  /** Returns the order and the entry count of a Matrix Market file, or else an empty list. */
  List<Long> listDeclaredSize() {
    return getBanner().startsWith("%%matrixmarket")
        ? Arrays.stream(leadingComments.getLast().split("\\s+", -1))
            .skip(1)
            .map(Long::valueOf)
            .toList()
        : List.of();
  }

  /** Returns the edge count of Matrix Market, KONECT or SNAP, or 0 if the file declares none. */
  long findDeclaredEdgeCount() {
    if (!listDeclaredSize().isEmpty()) {
      return listDeclaredSize().getLast();
    }
    Pattern pattern = getBanner().matches("% ?a?sym .*") ? KONECT_COUNTS : SNAP_COUNTS;
    return leadingComments.stream()
        .filter(_ -> !Boolean.TRUE.equals(options.hasComments()))
        .map(pattern::matcher)
        .filter(Matcher::matches)
        .mapToLong(matcher -> Long.parseLong(matcher.group(1)))
        .findFirst()
        .orElse(0);
  }

  /** Returns the file position after the byte order mark and the preamble. */
  long getTextStart() {
    return textStart;
  }

  boolean isFirstLineUnderlined() {
    return isUnderlined;
  }

  long getFirstLineEnd() {
    return lines.getFirst().end();
  }

  List<String> listLeadingComments() {
    return leadingComments;
  }

  List<String> listCommentsAroundFirstLine() {
    return Stream.concat(leadingComments.stream(), commentsBelowFirstLine.stream()).toList();
  }

  /** Returns the fields of each line. A line with malformed quotes has none. */
  List<Fields> splitRows(Dialect dialect) {
    List<Fields> rows = new ArrayList<>();
    for (Line line : lines) {
      Fields fields = new Fields(dialect);
      fields.splitLine(line.bytes().clone(), 0);
      rows.add(fields);
    }
    return rows;
  }

  /**
   * Returns the dialect whose delimiter splits the most lines. A file that may have one column
   * needs every line to agree, since a URL can contain a comma.
   */
  Dialect detectDialect(int minColumnCount) {
    Quoting quoting = Objects.requireNonNullElse(options.quoting(), Quoting.DOUBLE);
    Delimiter schemaDelimiter =
        options.schema() == null ? null : options.schema().head().delimiter();
    // A file of only empty rows, such as ",," or "()", has no evidence of its own.
    if (schemaDelimiter != null && minColumnCount > 1) {
      Dialect plain = new Dialect(schemaDelimiter, quoting, false);
      Dialect tuples = new Dialect(Delimiter.COMMA, quoting, true);
      if (hasOnlyEmptyRows(plain)) {
        return plain;
      }
      if (schemaDelimiter == Delimiter.COMMA && hasOnlyEmptyRows(tuples)) {
        return tuples;
      }
    }
    if (options.delimiter() == null || options.delimiter() == Delimiter.COMMA) {
      List<Fields> rows = splitRows(new Dialect(Delimiter.COMMA, Quoting.NONE, false));
      // A majority decides, so that a truncated tuple is reported as such.
      if (!rows.isEmpty()
          && isRecord(rows.getFirst())
          && 2 * rows.stream().filter(TextSample::isRecord).count() >= rows.size()) {
        if (!rows.getFirst().getText(0).matches("[(\\[].*")) {
          throw file.createError(
              "each line is a record such as %s, not delimited text; name the file .jsonl if it is JSON Lines, or else write the columns as CSV or Parquet"
                  .formatted(rows.getFirst().quoteField(0)));
        }
        return new Dialect(
            Delimiter.COMMA, options.quoting() == null ? Quoting.BACKSLASH : quoting, true);
      }
    }
    if (options.delimiter() != null) {
      return new Dialect(options.delimiter(), quoting, false);
    }
    List<Delimiter> candidates = new ArrayList<>(List.of(Delimiter.values()));
    Delimiter inherited =
        options.sideInput() == null ? null : options.sideInput().mainOptions().delimiter();
    Delimiter preferred = options.schema() == null ? inherited : schemaDelimiter;
    if (preferred != null) {
      // A space also matches a tab, and would split the ids of a file with tabs.
      candidates.add(
          preferred == Delimiter.SPACE ? candidates.indexOf(Delimiter.TAB) + 1 : 0, preferred);
    }
    Dialect best = new Dialect(Delimiter.TAB, quoting, false);
    int bestCount = minColumnCount > 1 ? 0 : lines.size() - 1;
    for (Delimiter candidate :
        preferred != null && minColumnCount == 1 ? List.of(preferred) : candidates) {
      Dialect dialect = new Dialect(candidate, quoting, false);
      int splitCount = 0;
      for (Fields row : bestCount < lines.size() ? splitRows(dialect) : List.<Fields>of()) {
        int fieldCount = minColumnCount > 1 ? row.getTrimmedCount() : row.getCount();
        splitCount +=
            fieldCount > 1 && (candidate == Delimiter.TAB || !hasUrlAndSpace(row)) ? 1 : 0;
      }
      if (splitCount > bestCount) {
        best = dialect;
        bestCount = splitCount;
      }
    }
    if (best.delimiter() != preferred && minColumnCount > 1) {
      checkNoRivalDelimiter(best);
    }
    return best;
  }

  private boolean hasOnlyEmptyRows(Dialect dialect) {
    return splitRows(dialect).stream().allMatch(row -> row.isEmptyRow(1, false));
  }

  /** Throws if two punctuation characters each give all lines one number of fields. */
  private void checkNoRivalDelimiter(Dialect best) {
    List<Delimiter> punctuation = List.of(Delimiter.SEMICOLON, Delimiter.COMMA, Delimiter.PIPE);
    if (lines.size() < 2
        || !punctuation.contains(best.delimiter())
        || Numbers.classifyColumn(splitRows(best), 0) == Column.Kind.OTHER) {
      return;
    }
    List<String> choices = new ArrayList<>();
    for (Delimiter delimiter : punctuation) {
      List<Fields> rows = splitRows(new Dialect(delimiter, best.quoting(), false));
      int fieldCount = rows.getFirst().getTrimmedCount();
      if (fieldCount > 1 && rows.stream().allMatch(row -> row.getTrimmedCount() == fieldCount)) {
        choices.add(options.formatOption("delimiter", delimiter.name().toLowerCase(Locale.ROOT)));
      }
    }
    if (choices.size() > 1) {
      throw file.createError(
          "more than one delimiter splits every row; pass " + String.join(" or ", choices));
    }
  }

  /** Returns whether a bracket opens in the first field and closes after the last, as in JSON. */
  private static boolean isRecord(Fields row) {
    int last = row.getCount() - 1;
    if (last < 1 || row.getLength(last) == 0) {
      return false;
    }
    String first = row.getText(0);
    byte closer = row.getBytes()[row.getStart(last) + row.getLength(last) - 1];
    int bracket = ")]}".indexOf(closer);
    return bracket >= 0
        && !String.join("", row.listTexts()).contains("\t")
        && first.chars().filter(character -> character == "([{".charAt(bracket)).count()
            > first.chars().filter(character -> character == closer).count();
  }

  /**
   * A URL has no space, so a space that remains in a field of a row of URLs is the real delimiter.
   */
  static boolean hasUrlAndSpace(Fields row) {
    return row.getText(0).contains("://")
        && IntStream.range(0, row.getCount())
            .anyMatch(field -> row.getText(field).matches(".* (\\w+://.*|[0-9.eE+-]+)"));
  }
}
