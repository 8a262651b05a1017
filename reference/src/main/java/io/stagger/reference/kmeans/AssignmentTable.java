package io.stagger.reference.kmeans;

import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.FileAccess;
import io.stagger.reference.result.ResultTables;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjDoubleConsumer;

/** The exported ids and one other column of a job with an id column, in any order. */
final class AssignmentTable {
  static final int LABEL_COLUMN = 2;
  static final int DISTANCE_COLUMN = 3;

  private record Row(String id, double value) {}

  /** Ids may repeat. */
  private final Map<Row, Integer> countsByRow = new HashMap<>();

  private final List<String> inputIds;
  private int rowCount;

  AssignmentTable(Path directory, List<String> inputIds, int column) {
    this.inputIds = inputIds;
    ObjDoubleConsumer<String> consumer =
        (id, value) -> {
          // A distance has the digits of a float32.
          countsByRow.merge(
              new Row(id, column == LABEL_COLUMN ? value : (float) value), 1, Integer::sum);
          rowCount++;
        };
    for (InputFile file : FileAccess.createUnrestricted().listFiles(directory.toString())) {
      if (file.name().endsWith(".parquet")) {
        ResultTables.readColumn(file, column, consumer);
      } else if (!DistanceRows.readColumn(file, column, consumer) && column == LABEL_COLUMN) {
        ResultTables.readRows(file, consumer);
      }
    }
  }

  /** Counts missing, extra and wrong rows. It consumes the table. */
  long countWrongLabels(int[] expectedLabels) {
    return countWrongValues(Arrays.stream(expectedLabels).asDoubleStream().toArray());
  }

  long countWrongValues(double[] expectedValues) {
    long matchCount = 0;
    for (int row = 0; row < expectedValues.length; row++) {
      Row expected = new Row(inputIds.get(row), expectedValues[row]);
      matchCount += countsByRow.merge(expected, -1, Integer::sum) >= 0 ? 1 : 0;
    }
    return Math.max(rowCount, expectedValues.length) - matchCount;
  }
}
