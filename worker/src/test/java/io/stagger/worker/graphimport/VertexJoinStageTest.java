package io.stagger.worker.graphimport;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.proto.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VertexJoinStageTest {
  @TempDir Path directory;
  private ImportFixture fixture;
  private Manifest dataset;

  @ParameterizedTest
  @ValueSource(strings = {"", "page-"})
  void joinsValuesWithMissingAndUnmatchedIds(String prefix) throws IOException {
    importChain(prefix);
    addValues("teleport", List.of(prefix + "0 0.25", prefix + "999 0.5", prefix + "5000 8"));
    fixture.spec.putVertexValues(
        "teleport",
        fixture.spec.getVertexValuesOrThrow("teleport").toBuilder()
            .putOptions("ignore-unmatched", "true")
            .build());
    addValues("warm-start", List.of(prefix + "500 -1e-300", prefix + "5000 1"));

    startJoin();
    Manifest joined = fixture.harness.awaitFinalCommit();

    assertThat(fixture.readValues(dataset, joined, "teleport"))
        .isEqualTo(Map.of(prefix + "0", 0.25, prefix + "999", 0.5));
    assertThat(fixture.readValues(dataset, joined, "warm-start"))
        .isEqualTo(Map.of(prefix + "500", -1e-300));
    assertThat(joined.getSummary().getMetricsMap())
        .containsEntry("teleport.sum", 0.75)
        .containsEntry("teleport.min", 0.25)
        .containsEntry("teleport.matchedCount", 2.0)
        .containsEntry("teleport.unmatchedCount", 1.0);
  }

  @Test
  void rejectsAnIdThatIsNotInTheGraph() throws IOException {
    importChain("page-");
    addValues("teleport", List.of("page-7 0.5", "page-08 0.5"));

    startJoin();

    assertThat(fixture.harness.awaitFailure().getMessage())
        .contains("'page-08'", "--file-option teleport.ignore-unmatched=true");
  }

  @Test
  void rejectsRepeatedId() throws IOException {
    importChain("");
    addValues("teleport", List.of("7 1", "8 1", "7 2"));

    startJoin();

    assertThat(fixture.harness.awaitFailure().getMessage()).contains("teleport", "2 rows for id 7");
  }

  private void importChain(String prefix) throws IOException {
    List<String> lines =
        IntStream.range(0, 999).mapToObj(id -> prefix + id + " " + prefix + (id + 1)).toList();
    fixture = new ImportFixture(Files.write(directory.resolve("edges"), lines), 3, 2);
    fixture.spec.putTuning("partitions-per-worker", "3");
    dataset = fixture.importGraph();
  }

  private void addValues(String name, List<String> lines) throws IOException {
    Path file = Files.write(directory.resolve(name), lines);
    fixture.spec.putVertexValues(name, ImportFixture.createInput(file));
  }

  /** Starts the join without one worker, whose partitions are then read from their replicas. */
  private void startJoin() {
    fixture.harness.getProcess(1).kill();
    fixture.startJoin(dataset);
  }
}
