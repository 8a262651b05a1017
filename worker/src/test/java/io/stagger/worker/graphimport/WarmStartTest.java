package io.stagger.worker.graphimport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.proto.Manifest;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WarmStartTest {
  private static final int VERTEX_COUNT = 9000;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "range, '', ranks.tsv, 1",
    "cluster, '', ranks.tsv, 5",
    "cluster, page, ranks.tsv, 2",
    "cluster, '', ranks.tsv.gz, 3"
  })
  void passesEachValueToItsVertex(String partitioner, String prefix, String name, int threadCount)
      throws IOException {
    List<String> rows =
        IntStream.rangeClosed(1, VERTEX_COUNT + 19)
            .filter(id -> id % 10 != 0)
            .mapToObj(id -> prefix + id + "\t" + (id + 0.5))
            .toList();
    ImportFixture fixture = createFixture(prefix, name, rows, threadCount);
    fixture.spec.putTuning("partitioner", partitioner);

    Manifest dataset = fixture.importGraph();
    fixture.startJoin(dataset);
    Manifest joined = fixture.harness.awaitFinalCommit();

    assertThat(fixture.readValues(dataset, joined, "warm-start"))
        .isEqualTo(
            IntStream.range(10, 10 + VERTEX_COUNT)
                .filter(id -> id % 10 != 0)
                .boxed()
                .collect(Collectors.toMap(id -> prefix + id, id -> id + 0.5)));
    assertThat(dataset.getSummary().getMetricsMap())
        .containsEntry("vertexCount", (double) VERTEX_COUNT);
    assertThat(joined.getSummary().getMetricsMap())
        .containsEntry("warm-start.matchedCount", 8100.0)
        .containsEntry("warm-start.unmatchedCount", 18.0)
        .containsEntry("warm-start.min", 11.5);
  }

  @Test
  void rejectsRepeatedId() throws IOException {
    ImportFixture fixture =
        createFixture("", "ranks.tsv", List.of("17\t0.5", "18\t0.5", "17\t0.25"), 1);

    fixture.startJoin(fixture.importGraph());

    assertThat(fixture.harness.awaitFailure().getMessage()).contains("2 rows for id 17");
  }

  /** The graph has the ids from 10 on. */
  private ImportFixture createFixture(
      String prefix, String name, List<String> rows, int threadCount) throws IOException {
    List<String> edges =
        IntStream.range(0, VERTEX_COUNT)
            .mapToObj(vertex ->
                prefix + (10 + vertex) + "\t" + prefix + (10 + (vertex * 7 + 3) % VERTEX_COUNT))
            .toList();
    Path ranks = directory.resolve(name);
    try (OutputStream file = Files.newOutputStream(ranks);
        OutputStream output = name.endsWith(".gz") ? new GZIPOutputStream(file) : file) {
      output.write((String.join("\n", rows) + "\n").getBytes(UTF_8));
    }
    ImportFixture fixture =
        new ImportFixture(Files.write(directory.resolve("edges.tsv"), edges), 4, threadCount);
    fixture.spec.getInputBuilder().putOptions("header", "false");
    fixture
        .spec
        .putVertexValues("warm-start", ImportFixture.createInput(ranks))
        .setWarmStartIsHint(true);
    return fixture;
  }
}
