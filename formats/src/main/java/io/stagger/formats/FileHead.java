package io.stagger.formats;

import io.stagger.api.StaggerException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The columns of one file. Hosts exchange it, to resolve one {@link InputSchema} from the same
 * file.
 *
 * @param delimiter null unless the file is text
 * @param rowHashes the hashes of the first two rows of text, including a header
 * @param declaredSize the vertex count and the row count of a Matrix Market file; or else empty
 */
public record FileHead(
    String fileName,
    Evidence evidence,
    Header header,
    List<Column> columns,
    @Nullable Delimiter delimiter,
    List<Long> rowHashes,
    List<Long> declaredSize) {
  /** The head of an input without files. */
  public static final FileHead EMPTY = new FileHead("", Evidence.NO_ROWS, Header.NONE, List.of());

  public FileHead(String fileName, Evidence evidence, Header header, List<Column> columns) {
    this(fileName, evidence, header, columns, null, List.of(), List.of());
  }

  /** What the description rests on, from the most to the least reliable. */
  public enum Evidence {
    ROWS,
    /**
     * A line of text that only another file can show to be a row or a header, such as a file's only
     * line; or a column without a type.
     */
    ONE_LINE,
    NO_ROWS
  }

  /** The origin of the column names. */
  public enum Header {
    NONE,
    /** A comment above the rows, whose words need not be names. */
    COMMENT,
    /** Such a comment with an unknown label, so its names need not be in the columns' order. */
    NOTE,
    DECLARED
  }

  /** Returns the head of the first of {@code files} that has the most reliable evidence. */
  public static <T> FileHead selectFirst(List<T> files, Function<T, FileHead> headReader) {
    FileHead best = EMPTY;
    for (int index = 0; index < files.size() && best.evidence != Evidence.ROWS; index++) {
      best = best.merge(headReader.apply(files.get(index)));
    }
    return best;
  }

  /** Returns the head that defines the schema of both files. Commutative and associative. */
  public FileHead merge(FileHead other) {
    int order =
        Comparator.comparing(FileHead::evidence)
            .thenComparingLong(FileHead::countUntypedColumns)
            .thenComparing(FileHead::fileName)
            .compare(this, other);
    return order <= 0 ? this : other;
  }

  /** Counts the columns without a type that keep a binary file from defining the schema. */
  private long countUntypedColumns() {
    return evidence == Evidence.ONE_LINE && delimiter == null
        ? columns.stream().filter(column -> column.kind() == Column.Kind.EMPTY).count()
        : 0;
  }

  public boolean isEmpty() {
    return evidence == Evidence.NO_ROWS;
  }

  public boolean hasNames() {
    return header != Header.NONE;
  }

  /** Throws if the names may be those of a note. Call it before they reorder any columns. */
  public void checkNamesAreOrdered(ReadOptions options) {
    if (header == Header.NOTE) {
      throw createError(describeAmbiguousNote(listNames(), options));
    }
  }

  /** Returns the error message for a comment with {@code names} that would reorder columns. */
  public static String describeAmbiguousNote(List<String> names, ReadOptions options) {
    return "a comment may name the columns %s or be a note; label it 'Columns:' or pass %s if it names them, or else pass %s"
        .formatted(
            names.stream().limit(20).toList(),
            options.formatOption("columns", "NAMES"),
            options.formatOption("header", "false"));
  }

  /** Returns the name of each column, or an empty list. */
  public List<String> listNames() {
    return hasNames() ? columns.stream().map(Column::name).toList() : List.of();
  }

  /**
   * Returns the indexes of the columns with each of {@code roles}, in the order of {@code roles}.
   */
  public List<Integer> listIndexes(Column.Role... roles) {
    List<Integer> indexes = new ArrayList<>();
    for (Column.Role role : roles) {
      for (int index = 0; index < columns.size(); index++) {
        if (columns.get(index).role() == role) {
          indexes.add(index);
        }
      }
    }
    return indexes;
  }

  /**
   * Returns a value of {@code --columns} that selects {@code indexes}: a few names, or else ranges.
   */
  public String formatSelection(List<Integer> indexes) {
    List<String> names = listNames();
    List<String> parts = new ArrayList<>();
    for (int start = 0, end = 1; start < indexes.size(); start = end++) {
      int first = indexes.get(start);
      String name = columns.get(first).name();
      if (indexes.size() <= 8
          && name.matches("[\\p{L}_:][\\p{L}\\w.:-]*")
          && names.indexOf(name) == names.lastIndexOf(name)) {
        parts.add(name);
        continue;
      }
      while (end < indexes.size() && indexes.get(end) == first + end - start) {
        end++;
      }
      String number = Integer.toString(first + 1);
      parts.add(
          end - start > 1 || names.contains(number)
              ? number + "-" + (first + end - start)
              : number);
    }
    return String.join(",", parts);
  }

  /** Returns the name in quotes, or else the 1-based index, for a message. */
  public String describeColumn(int index) {
    String name = columns.get(index).name();
    return name.isEmpty()
        ? Integer.toString(index + 1)
        : "'%.60s'".formatted(name.replaceAll("\\p{Cc}", "?"));
  }

  /** Throws if the imported graph has fewer vertices than the file declares. */
  public void checkDeclaredSize(long vertexCount, boolean hasVertexList) {
    if (!declaredSize.isEmpty() && vertexCount < declaredSize.getFirst() && !hasVertexList) {
      throw createError(
          "the file declares %d vertices, but only %d have an edge; pass --vertices with the output of 'seq %1$d' to include the others, or with an empty file to omit them"
              .formatted(declaredSize.getFirst(), vertexCount));
    }
  }

  /** Returns an input error whose message starts with the file's name. */
  public StaggerException createError(String problem) {
    return StaggerException.invalidInput(fileName + ": " + problem);
  }
}
