package io.stagger.formats.point;

import io.stagger.api.StaggerException;
import java.util.Comparator;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.IntFunction;

/**
 * Checks that no point of an input follows a row without values. Spreadsheets append such rows, but
 * data frames write them for missing points.
 */
public final class EmptyRows {
  public static final String PROBLEM =
      "the row has no values, and skipping it would shift all later labels; delete it, name an id column, or pass --comments true if it starts with '#' and is a comment";

  private record Position(long fileIndex, long offset) {}

  private static final Comparator<Position> ORDER =
      Comparator.comparingLong(Position::fileIndex).thenComparingLong(Position::offset);

  private Position firstEmptyRow = new Position(Long.MAX_VALUE, 0);
  private Position lastSplitWithPoints = new Position(-1, 0);

  /** Adds the split at {@code start}, which {@code reader} has read to its end. */
  public void addSplit(int fileIndex, long start, PointReader reader) {
    if (reader.getEmptyRowPosition() >= 0) {
      addEmptyRow(new Position(fileIndex, reader.getEmptyRowPosition()));
    }
    if (reader.hasReadRows()) {
      addPoints(new Position(fileIndex, start));
    }
  }

  /** Adds the concatenated results of {@link #encodePositions}. */
  public void addPositions(List<Long> encoded) {
    for (int index = 0; index < encoded.size(); index += 4) {
      addEmptyRow(new Position(encoded.get(index), encoded.get(index + 1)));
      addPoints(new Position(encoded.get(index + 2), encoded.get(index + 3)));
    }
  }

  public List<Long> encodePositions() {
    return List.of(
        firstEmptyRow.fileIndex(),
        firstEmptyRow.offset(),
        lastSplitWithPoints.fileIndex(),
        lastSplitWithPoints.offset());
  }

  /** Throws if a later split has points. A decoder checks the rest of its own split. */
  public void checkOrder(IntFunction<String> fileNames) {
    if (ORDER.compare(firstEmptyRow, lastSplitWithPoints) < 0) {
      throw StaggerException.invalidInput(
          "%s, line at byte offset %d: %s"
              .formatted(
                  fileNames.apply((int) firstEmptyRow.fileIndex()),
                  firstEmptyRow.offset(),
                  PROBLEM));
    }
  }

  private void addEmptyRow(Position position) {
    firstEmptyRow = BinaryOperator.minBy(ORDER).apply(firstEmptyRow, position);
  }

  private void addPoints(Position position) {
    lastSplitWithPoints = BinaryOperator.maxBy(ORDER).apply(lastSplitWithPoints, position);
  }
}
