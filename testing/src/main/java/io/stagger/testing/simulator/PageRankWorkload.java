package io.stagger.testing.simulator;

import static io.stagger.testing.simulator.LogInvariants.require;

import io.stagger.api.result.ResultPart;
import io.stagger.testing.simulator.SimulatedClient.Round;
import io.stagger.transport.proto.DatasetKind;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/** PageRank on a random graph with locality, dangling vertices, self-loops and duplicate edges. */
final class PageRankWorkload implements Workload {
  private static final double TOLERANCE = 1e-6;
  private static final double DAMPING = 0.85;

  private final Path file;
  private final double[] expectedRanks;

  PageRankWorkload(Path directory, RandomGenerator random, int extraVertexCount)
      throws IOException {
    int vertexCount = extraVertexCount + random.nextInt(20, 300);
    int[] sources = new int[6 * vertexCount];
    StringBuilder text = new StringBuilder();
    for (int edge = 0; edge < sources.length; edge++) {
      int target = edge % vertexCount;
      int source =
          (target + random.nextInt(random.nextInt(5) == 0 ? vertexCount : 9) + vertexCount - 4)
              % vertexCount;
      sources[edge] = source % 6 == 5 ? source - 1 : source;
      text.append(sources[edge]).append(' ').append(target).append('\n');
    }
    file = Files.writeString(directory.resolve("edges.txt"), text);
    expectedRanks = iteratePower(sources, vertexCount);
  }

  private static double[] iteratePower(int[] sources, int vertexCount) {
    int[] degrees = new int[vertexCount];
    Arrays.stream(sources).forEach(source -> degrees[source]++);
    double[] ranks = new double[vertexCount];
    for (int round = 0; round < 220; round++) {
      double[] linked = new double[vertexCount];
      for (int edge = 0; edge < sources.length; edge++) {
        linked[edge % vertexCount] += DAMPING * ranks[sources[edge]] / degrees[sources[edge]];
      }
      double teleport = (1 - Arrays.stream(linked).sum()) / vertexCount;
      ranks = Arrays.stream(linked).map(rank -> rank + teleport).toArray();
    }
    return ranks;
  }

  @Override
  public JobSpec.Builder createSpec() {
    return JobSpec.newBuilder()
        .setAlgorithm("pagerank")
        .setDatasetKind(DatasetKind.DATASET_KIND_GRAPH)
        .setInput(InputSpec.newBuilder().setLocation(file.toString()));
  }

  @Override
  public void checkCommittedRound(Round round) {
    double scale = round.manifest().getResultScale() == 0 ? 1 : round.manifest().getResultScale();
    int[] rowCounts = new int[expectedRanks.length];
    double error = 0;
    for (ResultPart part : round.parts()) {
      double[] values = part.values().toDoubleArray();
      for (int row = 0; row < values.length; row++) {
        int vertex = Integer.parseInt(((ResultPart.Table) part).ids().formatId(row));
        rowCounts[vertex]++;
        error += Math.abs(scale * values[row] - expectedRanks[vertex]);
      }
    }
    require(
        Arrays.stream(rowCounts).allMatch(count -> count == 1),
        "EachVertexCoveredOnce",
        Arrays.toString(rowCounts));
    require(
        error <= getErrorBound(round) + 1e-14,
        "BoundCoversError",
        error + " > " + getErrorBound(round));
  }

  @Override
  public void checkFinalResult(Round round) {
    checkCommittedRound(round);
    require(
        getErrorBound(round) < TOLERANCE,
        "BoundMeetsTolerance",
        Double.toString(getErrorBound(round)));
  }

  private static double getErrorBound(Round round) {
    return round.manifest().getSummary().getMetricsOrThrow("errorBound");
  }
}
