package io.stagger.worker.graphimport;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.generator.graph.GraphGenerator;
import io.stagger.generator.graph.GraphShape;
import io.stagger.transport.proto.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The import stage passes the rows of a warm start to the phases that order the vertices. */
class WarmStartOrderTest {
  private static final int WORKER_COUNT = 8;

  @TempDir Path directory;

  private record Outcome(double edgeCutFraction, boolean hasClustered, List<String> ids) {}

  @Test
  void reusesTheOrderOfAWarmStartWithNewAndDeletedVertices() throws IOException {
    Path edges = directory.resolve("edges");
    new GraphGenerator(GraphShape.HASHED, 600_000, 5).writeShard(edges, WORKER_COUNT, 0, 1);
    Outcome cold = importGraph(new ImportFixture(edges, WORKER_COUNT, 1));
    Path ranks =
        Files.write(
            directory.resolve("ranks.tsv"),
            IntStream.range(0, cold.ids.size())
                .mapToObj(row -> (row % 20 == 0 ? "" + row : cold.ids.get(row)) + "\t0.5")
                .toList());
    ImportFixture fixture = new ImportFixture(edges, WORKER_COUNT, 1);
    fixture.spec.putVertexValues("warm-start", ImportFixture.createInput(ranks));

    Outcome warm = importGraph(fixture);

    assertThat(cold.hasClustered).isTrue();
    assertThat(warm.hasClustered).isFalse();
    assertThat(warm.edgeCutFraction).isLessThan(1.1 * cold.edgeCutFraction);
    assertThat(warm.ids.stream().sorted().toList()).isEqualTo(cold.ids.stream().sorted().toList());
  }

  private static Outcome importGraph(ImportFixture fixture) {
    List<String> taskNames = new ArrayList<>();
    fixture.harness.setTaskDuration(name -> {
      taskNames.add(name);
      return Duration.ofMillis(1);
    });
    Manifest manifest = fixture.importGraph();
    return new Outcome(
        manifest.getSummary().getMetricsOrThrow("edgeCutFraction"),
        taskNames.contains("last-vote"),
        fixture.readPartitions(manifest).stream()
            .flatMap(partition ->
                IntStream.range(0, partition.getVertexCount()).mapToObj(partition.ids()::formatId))
            .toList());
  }
}
