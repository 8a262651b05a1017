package io.stagger.worker.graphimport;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.api.graph.GraphPartition;
import io.stagger.generator.graph.GraphGenerator;
import io.stagger.generator.graph.GraphShape;
import io.stagger.transport.proto.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartitionerTest {
  private static final int WORKER_COUNT = 8;

  @TempDir Path directory;

  private record Outcome(
      double edgeCutFraction,
      long propagationRoundCount,
      long cutCycleEdgeCount,
      List<String> ids) {}

  @Test
  void findsHostsWhenIdsAreHashed() throws IOException {
    Outcome hostOrder = importShape(GraphShape.WEB);
    Outcome hashed = importShape(GraphShape.HASHED);

    assertThat(hostOrder.propagationRoundCount).isZero();
    assertThat(hostOrder.edgeCutFraction).isBetween(0.05, 0.25);
    assertThat(hashed.edgeCutFraction).isLessThan(1.3 * hostOrder.edgeCutFraction);
    // A partition boundary can fall inside a group of adjacent vertices.
    assertThat(hashed.cutCycleEdgeCount).isLessThan(12);
  }

  @Test
  void cutsNoMoreThanIdRangesWithoutLocality() throws IOException {
    Outcome outcome = importShape(GraphShape.RANDOM);

    assertThat(outcome.edgeCutFraction).isBetween(0.8, 0.89);
  }

  @Test
  void reusesTheOrderOfAWarmStartWithNewAndDeletedVertices() throws IOException {
    Outcome cold = importShape(GraphShape.HASHED);
    List<String> ids = new ArrayList<>(cold.ids);
    for (int row = 0; row < ids.size(); row += 20) {
      ids.set(row, Integer.toString(row));
    }
    writeWarmStart(ids);

    Outcome warm = importShape(GraphShape.HASHED);

    assertThat(warm.propagationRoundCount).isZero();
    assertThat(warm.edgeCutFraction).isLessThan(1.1 * cold.edgeCutFraction);
    assertThat(warm.ids.stream().sorted().toList()).isEqualTo(cold.ids.stream().sorted().toList());
  }

  @Test
  void clustersWhenAWarmStartHasNoLocality() throws IOException {
    Outcome cold = importShape(GraphShape.HASHED);
    writeWarmStart(cold.ids.stream().sorted().toList());

    Outcome warm = importShape(GraphShape.HASHED);

    assertThat(warm.propagationRoundCount).isPositive();
    assertThat(warm.edgeCutFraction).isLessThan(1.1 * cold.edgeCutFraction);
  }

  @Test
  void clustersWhenTasksOfOneWorkerEndOutOfOrder() throws IOException {
    Path input = directory.resolve("edges");
    new GraphGenerator(GraphShape.HASHED, 100_000, 5).writeShard(input, 2, 0, 1);
    ImportFixture fixture = new ImportFixture(input, 2, 5);
    SplittableRandom random = new SplittableRandom(1);
    fixture.harness.setTaskDuration(name ->
        Duration.ofMillis(name.equals("receive values") && random.nextInt(3) == 0 ? 300 : 1));

    assertThat(fixture.readEdgeLines(fixture.importGraph())).hasSize(100_000);
  }

  private void writeWarmStart(List<String> ids) throws IOException {
    Files.write(directory.resolve("ranks.tsv"), ids.stream().map(id -> id + "\t0.5").toList());
  }

  private Outcome importShape(GraphShape shape) throws IOException {
    Path input = Files.createTempDirectory(directory, shape.name());
    new GraphGenerator(shape, 600_000, 5).writeShard(input, WORKER_COUNT, 0, 1);
    ImportFixture fixture = new ImportFixture(input, WORKER_COUNT, 1);
    if (Files.exists(directory.resolve("ranks.tsv"))) {
      fixture.spec.putVertexValues(
          "warm-start", ImportFixture.createInput(directory.resolve("ranks.tsv")));
    }
    List<String> taskNames = new ArrayList<>();
    fixture.harness.setTaskDuration(name -> {
      taskNames.add(name);
      return Duration.ofMillis(1);
    });
    Manifest manifest = fixture.importGraph();
    double cut = manifest.getSummary().getMetricsOrThrow("edgeCutFraction");
    return new Outcome(
        cut,
        taskNames.stream().filter("propagate labels"::equals).count() / WORKER_COUNT,
        countCutCycleEdges(fixture.readPartitions(manifest)),
        fixture.readPartitions(manifest).stream()
            .flatMap(partition ->
                IntStream.range(0, partition.getVertexCount()).mapToObj(partition.ids()::formatId))
            .toList());
  }

  /** Counts the edges between partitions that lie on a closed cycle of two pages. */
  private static long countCutCycleEdges(List<GraphPartition> partitions) {
    int[] outDegrees =
        partitions.stream()
            .flatMapToInt(partition -> Arrays.stream(partition.outDegrees()))
            .toArray();
    Map<Integer, Integer> onlyTargets = new HashMap<>();
    int firstVertex = 0;
    for (GraphPartition partition : partitions) {
      int row = partition.getVertexCount();
      for (int target : partition.remoteTargets()) {
        for (int edge = partition.rowOffsets()[row++]; edge < partition.rowOffsets()[row]; edge++) {
          int source = firstVertex + partition.sources()[edge];
          if (outDegrees[source] == 1) {
            onlyTargets.put(source, target);
          }
        }
      }
      firstVertex += partition.getVertexCount();
    }
    return onlyTargets.keySet().stream()
        .filter(source -> source.equals(onlyTargets.get(onlyTargets.get(source))))
        .count();
  }
}
