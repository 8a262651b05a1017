package io.stagger.testing.simulator;

import static io.stagger.testing.simulator.LogInvariants.require;

import io.stagger.api.result.ResultPart;
import io.stagger.testing.simulator.SimulatedClient.Round;
import io.stagger.transport.proto.DatasetKind;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Breadth-first search on a deep graph. Unlike PageRank, it never makes up for a lost update. */
final class BreadthFirstWorkload implements Workload {
  private final Path file;
  private final long[] expectedDepths;

  BreadthFirstWorkload(Path directory, RandomGenerator random) throws IOException {
    int vertexCount = random.nextInt(20, 200);
    expectedDepths = new long[vertexCount];
    int[] ids =
        IntStream.concat(
                IntStream.of(0), random.ints(1, vertexCount).distinct().limit(vertexCount - 1))
            .toArray();
    StringBuilder text = new StringBuilder();
    // Edges follow the order of ids, so one pass finds the depths.
    for (int index = 1; index < vertexCount; index++) {
      int target = ids[index];
      expectedDepths[target] = Long.MAX_VALUE;
      for (int edge = 0; edge < 2; edge++) {
        int source = ids[random.nextInt(Math.max(0, index - 8), index)];
        expectedDepths[target] = Math.min(expectedDepths[target], expectedDepths[source] + 1);
        text.append(source).append(' ').append(target).append('\n');
      }
    }
    file = Files.writeString(directory.resolve("deep-edges.txt"), text);
  }

  @Override
  public JobSpec.Builder createSpec() {
    return JobSpec.newBuilder()
        .setAlgorithm("bfs")
        .putParameters("source", "0")
        .setDatasetKind(DatasetKind.DATASET_KIND_GRAPH)
        // A repeated first edge "0 1" is indistinguishable from a pandas header above that edge.
        .setInput(
            InputSpec.newBuilder().setLocation(file.toString()).putOptions("header", "false"));
  }

  @Override
  public void checkCommittedRound(Round round) {
    checkRows(formatRows(round), false);
  }

  @Override
  public void checkFinalResult(Round round) {
    checkRows(formatRows(round), true);
  }

  void checkExportedResult(Path directory) throws IOException {
    List<String> rows = new ArrayList<>();
    try (DirectoryStream<Path> parts = Files.newDirectoryStream(directory.resolve("depths"))) {
      for (Path part : parts) {
        rows.addAll(Files.readAllLines(part));
      }
    }
    checkRows(rows, true);
  }

  private void checkRows(List<String> rows, boolean isFinal) {
    int[] rowCounts = new int[expectedDepths.length];
    for (String row : rows) {
      String[] fields = row.split("\t", -1);
      int vertex = Integer.parseInt(fields[0]);
      long excess = Long.parseLong(fields[1]) - expectedDepths[vertex];
      rowCounts[vertex]++;
      require(isFinal ? excess == 0 : excess >= 0, "DepthsMatchReference", row);
    }
    require(
        IntStream.of(rowCounts).allMatch(count -> count == 1),
        "EachVertexCoveredOnce",
        rows.size() + " depths");
  }

  private static List<String> formatRows(Round round) {
    List<String> rows = new ArrayList<>();
    for (ResultPart part : round.parts()) {
      long[] depths = part.values().toLongArray();
      for (int row = 0; row < depths.length; row++) {
        rows.add(((ResultPart.Table) part).ids().formatId(row) + "\t" + depths[row]);
      }
    }
    return rows;
  }
}
