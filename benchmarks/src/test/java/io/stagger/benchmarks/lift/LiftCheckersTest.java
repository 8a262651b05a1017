package io.stagger.benchmarks.lift;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.client.model.Json;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.FileAccess;
import io.stagger.generator.PartCompression;
import io.stagger.generator.graph.GraphShape;
import io.stagger.generator.graph.LiftedGraph;
import io.stagger.reference.pagerank.ExpectedRanks;
import io.stagger.reference.pagerank.PageRankReference;
import io.stagger.reference.pagerank.RankReport;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LiftCheckersTest {
  private static final double TOLERANCE = 1e-6;
  private static final String CHECKSUM_FAILURE =
      "the checksum of the ids shows a missing or duplicate id";

  private record Row(String id, double rank) {}

  @TempDir Path directory;
  private LiftedGraph graph = new LiftedGraph(GraphShape.WEB, 60_000, 6, 1);

  @ParameterizedTest
  @CsvSource({
    "WEB, 140000, 7, NONE",
    "WEB, 20000, 1, NONE",
    "WEB, 100000, 1000, ZSTD",
    "HASHED, 80000, 4, ZSTD",
    "URL, 60000, 3, GZIP",
    "SPARSE, 100000, 5, NONE",
    "RANDOM, 60000, 6, NONE"
  })
  void agreesWithThePlainReferenceOnTheWrittenFiles(
      GraphShape shape, long edgeCount, int copyCount, PartCompression compression)
      throws IOException {
    graph = new LiftedGraph(shape, edgeCount, copyCount, 2);
    compression
        .compressParts(graph.createPartFiles())
        .writeShard(directory.resolve("links"), 3, 0, 1);
    ExpectedRanks expected =
        PageRankReference.of(listFiles(directory.resolve("links"))).computeRanks();
    List<Row> rows = computeRows();

    assertThat(expected.verifyResult(writePart("ranks.tsv", rows), 1e-11, 1e-11).match()).isTrue();
    assertThat(checkRows(rows).verifyJob(edgeCount, 1e-11, 1e-11).failures()).isEmpty();
  }

  @Test
  void rejectsAChangedRank() throws IOException {
    List<Row> rows = computeRows();
    rows.set(7, new Row("7", rows.get(7).rank + 1.1e-6));
    assertThat(listFailures(rows))
        .containsExactly(
            "the L1 distance 1.100e-06 exceeds the tolerance 1.000e-06",
            "the L1 distance 1.100e-06 exceeds the reported bound 1.000e-06");
  }

  @Test
  void rejectsAReportedBoundBelowTheDistance() throws IOException {
    List<Row> rows = computeRows();
    rows.set(7, new Row("7", rows.get(7).rank - 5e-7));
    assertThat(listFailures(rows)).isEmpty();
    for (double bound : new double[] {4e-7, Double.NaN}) {
      assertThat(checkRows(rows).verifyJob(graph.getEdgeCount(), TOLERANCE, bound).failures())
          .singleElement()
          .asString()
          .contains("5.000e-07 exceeds the reported bound");
    }
  }

  @Test
  void rejectsSwappedRanks() throws IOException {
    List<Row> rows = computeRows();
    Row first = rows.set(0, new Row("0", rows.get(1).rank));
    rows.set(1, new Row("1", first.rank));
    assertThat(listFailures(rows)).hasSize(2).allMatch(failure -> failure.startsWith("the L1"));
  }

  @Test
  void rejectsAMissingId() throws IOException {
    List<Row> rows = computeRows();
    rows.remove(7);
    assertThat(listFailures(rows)).hasSize(2).contains(CHECKSUM_FAILURE);
  }

  @Test
  void rejectsADuplicateId() throws IOException {
    List<Row> rows = computeRows();
    rows.add(rows.get(7));
    assertThat(listFailures(rows)).hasSize(2).contains(CHECKSUM_FAILURE);
  }

  @Test
  void rejectsDuplicatesThatKeepTheRowCountAndTheSumOfTheIds() throws IOException {
    List<Row> rows = computeRows();
    rows.set(7, rows.get(8));
    assertThat(listFailures(rows)).containsExactly(CHECKSUM_FAILURE);
    rows.set(2001, rows.get(2000));
    assertThat(listFailures(rows)).containsExactly(CHECKSUM_FAILURE);
  }

  @ParameterizedTest
  @CsvSource({
    "WEB, ^, -",
    "WEB, .+, 4294967303",
    "HASHED, .+, 7",
    "URL, www, ww",
    "URL, html, htm",
    "URL, pages/., pages/z"
  })
  void rejectsAForeignId(GraphShape shape, String pattern, String replacement) throws IOException {
    graph = new LiftedGraph(shape, 60_000, 6, 1);
    List<Row> rows = computeRows();
    rows.set(7, new Row(rows.get(7).id.replaceFirst(pattern, replacement), 0));
    assertThat(listFailures(rows))
        .containsExactly("1 rows have an id that is not in the graph", CHECKSUM_FAILURE);
  }

  @Test
  void rejectsAWrongEdgeCount() throws IOException {
    assertThat(checkRows(computeRows()).verifyJob(59_999, TOLERANCE, TOLERANCE).failures())
        .containsExactly("the job read 59999 edges, but the graph has 60000");
  }

  @Test
  void countsEqualCopiesOfAPartOnceAndRejectsDifferentCopies() throws IOException {
    List<Row> rows = computeRows();
    RankReport report = checkRows(rows);
    assertThat(listFailures(RankReport.mergeReports(List.of(report, report)))).isEmpty();
    rows.set(7, new Row("7", rows.get(7).rank + 1e-9));
    assertThat(listFailures(RankReport.mergeReports(List.of(report, checkRows(rows)))))
        .contains("the copies of the parts [part-0.tsv] differ");
  }

  @Test
  void refusesToMergeReportsOnDifferentGraphs() {
    List<RankReport> reports =
        List.of(
            LiftCheckers.createChecker(graph).checkParts(List.of()),
            LiftCheckers.createChecker(new LiftedGraph(GraphShape.HASHED, 60_000, 6, 1))
                .checkParts(List.of()));
    assertThatThrownBy(() -> RankReport.mergeReports(reports))
        .hasMessageContaining("--edges 60000 --lift 6 --shape hashed --seed 1");
  }

  @Test
  void checksIdsAbove2To32() throws IOException {
    graph = new LiftedGraph(GraphShape.WEB, 200_000_000_000L, 1_000_000, 3);
    LongFunction<Row> createRow = solveGraph();
    List<Row> rows =
        LongStream.range(graph.getVertexCount() - 1000, graph.getVertexCount())
            .mapToObj(createRow)
            .toList();
    List<Row> truncatedRows =
        rows.stream()
            .map(row -> new Row(Long.toString(Long.parseLong(row.id) - (1L << 32)), row.rank))
            .toList();

    RankReport report = checkRows(rows);
    RankReport truncated = checkRows(truncatedRows);

    assertThat(report.parts())
        .allMatch(part -> part.foreignRowCount() == 0 && part.l1Distance() < 1e-15);
    assertThat(truncated.parts()).allMatch(part -> part.l1Distance() > 1e-9);
    assertThat(truncated.parts().getFirst().checksum())
        .isNotEqualTo(report.parts().getFirst().checksum());
  }

  private List<Row> computeRows() {
    return new ArrayList<>(
        LongStream.range(0, graph.getVertexCount()).mapToObj(solveGraph()).toList());
  }

  /** Iterates on the rank of one vertex of each cell, independently of the reference. */
  private LongFunction<Row> solveGraph() {
    int[] cellSizes = graph.listCellSizes();
    int[] sources = new int[graph.getBaseSources().limit()];
    int[] targets = new int[sources.length];
    graph.getBaseSources().get(sources);
    graph.getBaseTargets().get(targets);
    int[] degrees = new int[cellSizes.length];
    Arrays.stream(sources).forEach(source -> degrees[source]++);
    double[] ranks = new double[cellSizes.length];
    for (int round = 0; round < 220; round++) {
      double[] linked = new double[ranks.length];
      for (int edge = 0; edge < sources.length; edge++) {
        int source = sources[edge];
        linked[targets[edge]] += 0.85 * ranks[source] * cellSizes[source] / degrees[source];
      }
      double teleported = (1 - Arrays.stream(linked).sum()) / graph.getVertexCount();
      Arrays.setAll(ranks, cell -> linked[cell] / cellSizes[cell] + teleported);
    }
    return vertex -> new Row(graph.formatId(vertex), ranks[graph.findCell(vertex)]);
  }

  private List<String> listFailures(List<Row> rows) throws IOException {
    return listFailures(checkRows(rows));
  }

  private List<String> listFailures(RankReport report) {
    return report.verifyJob(graph.getEdgeCount(), TOLERANCE, TOLERANCE).failures();
  }

  /** Checks each half of {@code rows} as on a separate machine, which sends its report as JSON. */
  private RankReport checkRows(List<Row> rows) throws IOException {
    List<RankReport> reports = new ArrayList<>();
    for (int half = 0; half < 2; half++) {
      List<InputFile> files =
          writePart(
              "part-" + half + ".tsv",
              rows.subList(rows.size() * half / 2, rows.size() * (half + 1) / 2));
      String json = Json.format(LiftCheckers.createChecker(graph).checkParts(files));
      reports.add(Json.parse(json.getBytes(StandardCharsets.UTF_8), RankReport.class));
    }
    return RankReport.mergeReports(reports);
  }

  private List<InputFile> writePart(String name, List<Row> rows) throws IOException {
    return listFiles(
        Files.write(
            directory.resolve(name), rows.stream().map(row -> row.id + "\t" + row.rank).toList()));
  }

  private static List<InputFile> listFiles(Path location) {
    return FileAccess.createUnrestricted().listFiles(location.toString());
  }
}
