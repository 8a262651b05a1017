package io.stagger.formats.edge;

import io.stagger.api.StaggerException;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Compares the rows of each file of an input with the number that the file declares, as in Matrix
 * Market, KONECT, SNAP or word2vec. No reader can do that, since it sees only its split.
 */
public final class DeclaredRowCounts {
  /** The key of all files that declare no count. */
  private static final String OTHER_FILES = "";

  /**
   * The rows of a file, or of a part of it.
   *
   * @param declaredCount 0 if the file declares none
   * @param rowCount includes skipped rows
   * @param maxId the largest integer id that the declaration allows, or without one, that the rows
   *     have
   */
  public record FileRows(long declaredCount, long rowCount, long maxId) {
    /** For rows whose ids are not compared. */
    public FileRows(long declaredCount, long rowCount) {
      this(declaredCount, rowCount, 0);
    }
  }

  private final SortedMap<String, FileRows> rowsByFile = new TreeMap<>();

  /** Adds {@code rows}, which no earlier call has included, to those of {@code fileName}. */
  public void addRows(String fileName, FileRows rows) {
    rowsByFile.merge(
        rows.declaredCount == 0 ? OTHER_FILES : fileName,
        rows,
        (first, second) ->
            new FileRows(
                first.declaredCount,
                first.rowCount + second.rowCount,
                Math.max(first.maxId, second.maxId)));
  }

  /** Returns the arguments with which {@link #addRows} copies these counts. */
  public Map<String, FileRows> getRowsByFile() {
    return Collections.unmodifiableMap(rowsByFile);
  }

  /**
   * Throws if a file lacks rows, unless the files without a count have exactly the missing number
   * and no id above its limit, as after {@code split} has divided one file.
   */
  public void checkComplete() {
    FileRows otherRows = rowsByFile.getOrDefault(OTHER_FILES, new FileRows(0, 0));
    long missingRowCount =
        rowsByFile.values().stream()
            .mapToLong(rows -> Math.max(0, rows.declaredCount - rows.rowCount))
            .sum();
    rowsByFile.forEach((name, rows) -> {
      long otherRowCount = otherRows.maxId <= rows.maxId ? otherRows.rowCount : 0;
      if (rows.rowCount < rows.declaredCount && missingRowCount != otherRowCount) {
        throw StaggerException.invalidInput(
            "%s: the file declares %d entries, but has %d; it may be truncated%s; if it is a sample, correct that count, or pass --comments true if a comment has it"
                .formatted(
                    name,
                    rows.declaredCount,
                    rows.rowCount,
                    otherRows.rowCount == 0
                        ? ""
                        : "; if other files continue it, concatenate them"));
      }
    });
  }
}
