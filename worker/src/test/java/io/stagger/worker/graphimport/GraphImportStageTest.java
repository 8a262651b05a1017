package io.stagger.worker.graphimport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.api.graph.GraphPartition;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.Failure;
import io.stagger.transport.proto.FailureKind;
import io.stagger.transport.proto.Manifest;
import io.stagger.worker.node.StageHarness;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GraphImportStageTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "dense, 2, 1, auto",
    "dense, 3, 4, cluster",
    "hashed, 7, 1, range",
    "hashed, 5, 2, auto",
    "hashed, 2, 7, auto",
    "url, 4, 2, auto",
    "url, 11, 1, cluster"
  })
  void storesEveryEdgeOnce(String idKind, int workerCount, int threadCount, String partitioner)
      throws IOException {
    List<String> lines =
        createLines(vertex ->
            switch (idKind) {
              case "dense" -> Integer.toString(vertex);
              case "hashed" -> Long.toString((vertex * 0x9E3779B97F4A7C15L) >>> 1);
              default -> "http://höst%d.example/%d".formatted(vertex / 50, vertex);
            });
    ImportFixture fixture = new ImportFixture(writeLines("edges", lines), workerCount, threadCount);
    fixture.spec.putTuning("partitioner", partitioner);

    Manifest manifest = fixture.importGraph();

    assertThat(fixture.readEdgeLines(manifest)).isEqualTo(lines.stream().sorted().toList());
    assertThat(fixture.harness.listCommits())
        .extracting(StageHarness.Commit::kind)
        .containsExactly(CommitKind.COMMIT_KIND_CHECKPOINT, CommitKind.COMMIT_KIND_FINAL);
  }

  @ParameterizedTest
  @ValueSource(strings = {"range", "cluster"})
  void storesWeightedUndirectedEdgesInBothDirections(String partitioner) throws IOException {
    Path edges = writeLines("edges", List.of("1 2 0.5", "2 2 3.0", "1 2 0.25", "7 1 0.0"));
    ImportFixture fixture = new ImportFixture(edges, 5, 1);
    fixture.spec.putTuning("partitioner", partitioner);
    fixture.spec.getInputBuilder().putOptions("weighted", "true").putOptions("undirected", "true");
    fixture.spec.putTuning("partitions-per-worker", "1");

    assertThat(fixture.readEdgeLines(fixture.importGraph()))
        .containsExactly(
            "1 2 0.25", "1 2 0.5", "1 7 0.0", "2 1 0.25", "2 1 0.5", "2 2 3.0", "7 1 0.0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"range", "cluster"})
  void keepsEachWeightWithItsEdge(String partitioner) throws IOException {
    List<String> edges = createLines(Integer::toString);
    List<String> lines =
        IntStream.range(0, edges.size())
            .mapToObj(edge -> edges.get(edge) + " " + (double) edge)
            .toList();
    ImportFixture fixture = new ImportFixture(writeLines("edges", lines), 2, 3);
    fixture.spec.putTuning("partitioner", partitioner);
    fixture.spec.putTuning("partitions-per-worker", "2");
    fixture.spec.getInputBuilder().putOptions("weighted", "true");

    assertThat(fixture.readEdgeLines(fixture.importGraph()))
        .isEqualTo(lines.stream().sorted().toList());
  }

  @ParameterizedTest
  @ValueSource(strings = {"range", "cluster"})
  void addsIsolatedVerticesOfVertexList(String partitioner) throws IOException {
    ImportFixture fixture = new ImportFixture(writeLines("edges", List.of("1 2")), 3, 1);
    fixture.spec.putTuning("partitioner", partitioner);
    Path vertices = writeLines("vertices", List.of("2", "9223372036854775807", "0", "0"));
    fixture.spec.setVertexList(ImportFixture.createInput(vertices));

    Manifest manifest = fixture.importGraph();

    assertThat(fixture.readEdgeLines(manifest)).containsExactly("1 2");
    assertThat(manifest.getSummary().getMetricsMap())
        .containsEntry("vertexCount", 4.0)
        .containsEntry("edgeCount", 1.0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"range", "cluster"})
  void distributesRowsOfOneCompressedFile(String partitioner) throws IOException {
    List<String> lines = createLines(Integer::toString);
    Path file = directory.resolve("edges.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write(String.join("\n", lines).getBytes(UTF_8));
    }
    ImportFixture fixture = new ImportFixture(file, 6, 2);
    fixture.spec.putTuning("partitioner", partitioner);

    assertThat(fixture.readEdgeLines(fixture.importGraph()))
        .isEqualTo(lines.stream().sorted().toList());
  }

  @ParameterizedTest
  @ValueSource(strings = {"range", "cluster"})
  void spreadsInLinksOfHotPageOverAllPartitions(String partitioner) throws IOException {
    List<String> lines = IntStream.range(0, 60_000).mapToObj(source -> source + " 0").toList();
    ImportFixture fixture = new ImportFixture(writeLines("edges", lines), 4, 1);
    fixture.spec.putTuning("partitioner", partitioner);

    List<GraphPartition> partitions = fixture.readPartitions(fixture.importGraph());

    assertThat(partitions)
        .hasSizeGreaterThan(30)
        .allMatch(partition -> partition.getEdgeCount() < 2000);
  }

  @Test
  void makesPartitionsWithManyRemoteTargetsSmaller() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    List<String> lines =
        IntStream.range(0, 131_072)
            .map(edge -> edge / 4)
            .mapToObj(source -> source + " " + (source < 16_384 ? source : random.nextInt(32_768)))
            .toList();
    ImportFixture fixture = new ImportFixture(writeLines("edges", lines), 2, 1);

    List<GraphPartition> partitions = fixture.readPartitions(fixture.importGraph());

    assertThat(partitions.getFirst().getEdgeCount())
        .isGreaterThan(3 * partitions.getLast().getEdgeCount());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void storesEdgesOfWorkerThatIndexesLate(int threadCount) throws IOException {
    List<String> lines = createLines(vertex -> Long.toString((vertex * 0x9E3779B97F4A7C15L) >>> 1));
    Path edges = Files.createDirectory(directory.resolve("edges"));
    for (int part = 0; part < 40; part++) {
      writeLines("edges/part-" + (10 + part), lines.subList(part * 1000, (part + 1) * 1000));
    }
    ImportFixture fixture = new ImportFixture(edges, 5, threadCount);
    fixture.harness.setTaskDuration(name -> Duration.ofMillis(name.equals("index") ? 900 : 100));
    fixture.harness.getProcess(1).setSlowdown(3);

    assertThat(fixture.readEdgeLines(fixture.importGraph()))
        .isEqualTo(lines.stream().sorted().toList());
  }

  @Test
  void countsEachUndirectedRowOnce() throws IOException {
    ImportFixture fixture =
        new ImportFixture(writeLines("edges", List.of("5 2", "2 2", "3 3")), 2, 1);
    fixture.spec.getInputBuilder().putOptions("undirected", "true");

    assertThat(fixture.importGraph().getSummary().getMetricsMap())
        .containsEntry("inputRowCount", 3.0)
        .containsEntry("edgeCount", 4.0);
  }

  @Test
  void rejectsTruncatedSymmetricMatrix() throws IOException {
    List<String> lines =
        List.of("%%MatrixMarket matrix coordinate pattern symmetric", "4 4 4", "2 1", "4 3");
    ImportFixture fixture = new ImportFixture(writeLines("edges.mtx", lines), 2, 1);
    fixture.spec.getInputBuilder().putOptions("undirected", "true");

    fixture.startImport();

    assertThat(fixture.harness.awaitFailure().getMessage()).contains("4 entries");
  }

  @Test
  void rejectsInputWithoutEdges() throws IOException {
    Path edges = writeLines("edges", List.of("# only a comment"));
    ImportFixture fixture = new ImportFixture(edges, 3, 1);

    fixture.startImport();

    Failure failure = fixture.harness.awaitFailure();
    assertThat(failure.getKind()).isEqualTo(FailureKind.FAILURE_KIND_INVALID_INPUT);
    assertThat(failure.getMessage()).contains(edges.toString(), "no edges");
  }

  @ParameterizedTest
  @CsvSource({
    "partitions-per-worker, -1",
    "partitions-per-worker, 2000000000",
    "remote-target-work, 101"
  })
  void rejectsTuningSwitchOutOfRange(String name, String value) throws IOException {
    ImportFixture fixture = new ImportFixture(writeLines("edges", List.of("1 2")), 2, 1);
    fixture.spec.putTuning(name, value);

    fixture.startImport();

    assertThat(fixture.harness.awaitFailure().getMessage()).contains(name, "from 0 to", value);
  }

  @Test
  void aSmallGraphOnManyWorkersUsesFewPairsOfThem() throws IOException {
    int workerCount = 100;
    List<String> lines = createLines(Integer::toString);
    ImportFixture fixture = new ImportFixture(writeLines("edges", lines), workerCount, 1);
    fixture.harness.setTaskDuration(_ -> Duration.ofSeconds(1));

    assertThat(fixture.readEdgeLines(fixture.importGraph())).hasSameSizeAs(lines);
    assertThat(fixture.harness.getNetwork().countUsedLinks()).isLessThan(20 * workerCount);
  }

  /** Returns 40,000 edges among hosts of 50 pages, with duplicates and self-loops. */
  static List<String> createLines(IntFunction<String> formatId) {
    SplittableRandom random = new SplittableRandom(1);
    return IntStream.range(0, 40_000)
        .map(edge -> edge / 8)
        .mapToObj(source -> {
          boolean internal = random.nextInt(100) < 85;
          int target = internal ? source / 50 * 50 + random.nextInt(50) : random.nextInt(6000);
          return formatId.apply(source) + " " + formatId.apply(target);
        })
        .toList();
  }

  private Path writeLines(String name, List<String> lines) throws IOException {
    return Files.write(directory.resolve(name), lines);
  }
}
