package io.stagger.reference.kmeans;

import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.FileAccess;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The exported {@code id, cluster} rows of a job with an id column, in any order. */
final class AssignmentTable {
  private static final Map<String, String> PARQUET_OPTIONS = Map.of("id-column", "id");
  private static final Map<String, String> TSV_OPTIONS =
      Map.of("id-column", "1", "ids", "string", "header", "false", "delimiter", "tab");

  private record Row(String id, float label) {}

  /** Ids may repeat. */
  private final Map<Row, Integer> countsByRow = new HashMap<>();

  private final List<String> inputIds;
  private int rowCount;

  AssignmentTable(Path directory, List<String> inputIds) {
    this.inputIds = inputIds;
    for (InputFile file : FileAccess.createUnrestricted().listFiles(directory.toString())) {
      Map<String, String> options =
          file.name().endsWith(".parquet") ? PARQUET_OPTIONS : TSV_OPTIONS;
      List<String> ids = new ArrayList<>();
      float[][] labels = KMeansVerifier.readPoints(List.of(file), ReadOptions.parse(options), ids);
      for (int row = 0; row < labels.length; row++) {
        countsByRow.merge(new Row(ids.get(row), labels[row][0]), 1, Integer::sum);
      }
      rowCount += labels.length;
    }
  }

  /** Counts missing, extra and wrong rows. It consumes the table. */
  long countWrongLabels(int[] expectedLabels) {
    long matchCount = 0;
    for (int row = 0; row < expectedLabels.length; row++) {
      Row expected = new Row(inputIds.get(row), (float) expectedLabels[row]);
      matchCount += countsByRow.merge(expected, -1, Integer::sum) >= 0 ? 1 : 0;
    }
    return Math.max(rowCount, expectedLabels.length) - matchCount;
  }
}
