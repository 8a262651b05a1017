package io.stagger.testing.promises;

import io.stagger.api.ErrorCode;
import io.stagger.client.JobInput;
import io.stagger.client.JobRequest;
import io.stagger.client.StaggerClient;
import io.stagger.client.model.ErrorDetail;
import io.stagger.client.model.InputKind;
import io.stagger.client.model.JobStatus;
import io.stagger.files.FileOperations;
import io.stagger.generator.graph.GraphGenerator;
import io.stagger.generator.graph.GraphShape;
import io.stagger.generator.points.PointGenerator;
import io.stagger.generator.points.PointShape;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Inputs that nearly fill the memory that a cluster admits. */
final class LargeInputs {
  static final int CENTROID_COUNT = 32;

  private static final int DIMENSION_COUNT = 64;
  private static final int INITIAL_BYTES_PER_EDGE = 70;
  private static final Pattern SHORTAGE =
      Pattern.compile("needs about ([\\d,]+) MiB .* have ([\\d,]+) MiB");

  private LargeInputs() {}

  /** Returns about the most rows that the cluster imports, from the refusals of larger inputs. */
  static int findAdmittedRowCount(
      Recorder recorder, Path directory, Workload workload, long clusterMemoryBytes)
      throws IOException {
    StaggerClient client = recorder.getClient();
    // Points beyond the memory are not refused, so their limit is the memory itself.
    double rowCount =
        (double) clusterMemoryBytes
            / (workload.inputKind == InputKind.POINTS
                ? DIMENSION_COUNT * Float.BYTES
                : INITIAL_BYTES_PER_EDGE);
    boolean mayGrow = workload.inputKind == InputKind.GRAPH;
    while (true) {
      writeFiles(directory, workload, (int) rowCount, 1);
      JobStatus job =
          client.runJob(
              JobRequest.forImport("probe", workload.inputKind, JobInput.of(directory.toString())),
              _ -> {});
      FileOperations.deleteTree(directory);
      ErrorDetail error = job.error();
      System.err.printf(
          "%d rows of %s: %s%n",
          (int) rowCount, workload, error == null ? "admitted" : error.message());
      if (error == null) {
        client.deleteDataset("probe");
        if (!mayGrow) {
          return (int) rowCount;
        }
        rowCount *= 2;
        continue;
      }
      mayGrow = false;
      if (error.code() != ErrorCode.REFUSED) {
        recorder
            .getHistory()
            .appendFailure("an oversized import was not refused: " + error.message());
      }
      Matcher shortage = SHORTAGE.matcher(error.message());
      rowCount *=
          shortage.find()
              ? 0.98 * parseNumber(shortage.group(2)) / parseNumber(shortage.group(1))
              : 0.8;
    }
  }

  static void writeFiles(Path directory, Workload workload, int rowCount, long seed)
      throws IOException {
    switch (workload) {
      case LARGE_UNIFORM -> writeUniformGraph(directory, rowCount, 8, seed);
      case LARGE_SPARSE -> writeUniformGraph(directory, rowCount, 4, seed);
      case LARGE_KMEANS ->
          new PointGenerator(PointShape.UNSTRUCTURED, rowCount, DIMENSION_COUNT, seed)
              .writeShard(directory, WorkloadInput.PART_COUNT, 0, 1);
      default ->
          new GraphGenerator(
                  workload == Workload.LARGE_WEB ? GraphShape.WEB : GraphShape.HASHED,
                  rowCount,
                  seed)
              .writeShard(directory, WorkloadInput.PART_COUNT, 0, 1);
    }
  }

  private static void writeUniformGraph(Path directory, int edgeCount, int degree, long seed)
      throws IOException {
    var random = new SplittableRandom(seed);
    try (var writer =
        Files.newBufferedWriter(Files.createDirectories(directory).resolve("edges.tsv"))) {
      for (int edge = 0; edge < edgeCount; edge++) {
        writer.write(edge / degree + "\t" + random.nextInt(edgeCount / degree) + "\n");
      }
    }
  }

  private static double parseNumber(String text) {
    return Double.parseDouble(text.replace(",", ""));
  }
}
