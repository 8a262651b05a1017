package io.stagger.generator.graph;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.generator.PartFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class LiftedGraphTest {
  private record Edge(long source, long target) {}

  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource
  void writesTheSameLinesForAnyPartAndShardCount(GraphShape shape) throws IOException {
    List<String> lines = new ArrayList<>();
    for (int shard = 0; shard < 3; shard++) {
      PartFiles parts = new LiftedGraph(shape, 140_007, 7, 3).createPartFiles();
      for (Path file : parts.writeShard(directory, 8, shard, 3)) {
        lines.addAll(Files.readAllLines(file));
      }
    }
    assertThat(lines).hasSize(140_007).isEqualTo(listLines(new LiftedGraph(shape, 140_007, 7, 3)));
  }

  @ParameterizedTest
  @EnumSource
  void everyVertexHasAnEdge(GraphShape shape) {
    var graph = new LiftedGraph(shape, 100_000, 5, 4);
    assertThat(
            listEdges(graph).stream()
                .flatMapToLong(edge -> LongStream.of(edge.source, edge.target))
                .distinct()
                .sorted()
                .toArray())
        .isEqualTo(LongStream.range(0, graph.getVertexCount()).toArray());
  }

  @ParameterizedTest
  @CsvSource({"HASHED, false", "URL, true"})
  void otherIdsKeepTheEdgesOfTheWebShape(GraphShape shape, boolean keepsOrder) {
    List<Edge> expected = listEdges(new LiftedGraph(GraphShape.WEB, 60_000, 6, 5));
    List<Edge> edges = listEdges(new LiftedGraph(shape, 60_000, 6, 5));
    assertThat(edges.stream().collect(groupingBy(edge -> edge, counting())))
        .isEqualTo(expected.stream().collect(groupingBy(edge -> edge, counting())));
    assertThat(edges.equals(expected)).isEqualTo(keepsOrder);
  }

  @Test
  void hostsAreContiguousAndKeepTheirLinks() {
    var graph = new LiftedGraph(GraphShape.URL, 1_200_000, 2, 6);
    List<String> hosts =
        LongStream.range(0, graph.getVertexCount())
            .mapToObj(vertex -> graph.formatId(vertex).split("/", -1)[2])
            .toList();
    List<Edge> edges = listEdges(graph);

    assertThat(
            IntStream.range(1, hosts.size())
                .filter(index -> !hosts.get(index).equals(hosts.get(index - 1)))
                .count())
        .isEqualTo(hosts.stream().distinct().count() - 1);
    double internalCount =
        (double)
            edges.stream()
                .filter(edge -> hosts.get((int) edge.source).equals(hosts.get((int) edge.target)))
                .count();
    assertThat(internalCount / edges.size()).isBetween(0.8, 0.9);
    assertThat((double) edges.stream().map(Edge::source).distinct().count() / hosts.size())
        .isBetween(0.75, 0.85);
    assertThat((double) edges.size() / hosts.size()).isBetween(25.4, 25.8);
  }

  @Test
  void linksBetweenHostsReachAllRangesOfIdsEqually() {
    var graph = new LiftedGraph(GraphShape.WEB, 1_600_000, 16, 7);
    int[] cellSizes = graph.listCellSizes();
    long rangeSize = Math.ceilDiv(graph.getVertexCount(), 8);
    double[] linkCounts = new double[8];
    for (Edge edge : listEdges(graph)) {
      if (cellSizes[graph.findCell(edge.target)] > 1) {
        linkCounts[Math.floorMod(edge.target / rangeSize - edge.source / rangeSize, 8)]++;
      }
    }
    for (int distance = 1; distance < 8; distance++) {
      assertThat(linkCounts[distance] / graph.getEdgeCount()).isBetween(0.01, 0.025);
    }
  }

  @Test
  void theCopiesOfAPageHaveNoRegularStride() {
    var graph = new LiftedGraph(GraphShape.WEB, 3_200_000, 32, 8);
    long[] copies =
        LongStream.range(0, graph.getVertexCount())
            .filter(vertex -> graph.findCell(vertex) == 0)
            .toArray();
    assertThat(copies).hasSize(32);
    assertThat(
            IntStream.range(1, 32)
                .mapToLong(index -> copies[index] - copies[index - 1])
                .distinct()
                .count())
        .isGreaterThan(28);
  }

  @Test
  void theLargestInDegreeGrowsWithTheCopyCount() {
    var graph = new LiftedGraph(GraphShape.WEB, 1_000_000, 50, 9);
    long maxInDegree =
        Collections.max(
            listEdges(graph).stream().collect(groupingBy(Edge::target, counting())).values());
    assertThat(maxInDegree).isGreaterThan(graph.getEdgeCount() / 500);
  }

  @ParameterizedTest
  @EnumSource(names = {"WEB", "HASHED", "URL"})
  void numbersMoreThan2To32Vertices(GraphShape shape) {
    var graph = new LiftedGraph(shape, 200_000_000_000L, 1_000_000, 10);
    assertThat(graph.getVertexCount()).isGreaterThan(7_000_000_000L);
    new SplittableRandom(1)
        .longs(1000, 0, graph.getVertexCount())
        .forEach(
            vertex -> assertThat(parseVertex(graph, graph.formatId(vertex))).isEqualTo(vertex));

    PartFiles parts = graph.createPartFiles();
    List<Edge> edges = parseEdges(graph, encodeLines(parts, parts.rowCount() - 1000));
    assertThat(edges).anyMatch(edge -> edge.source > 1L << 32 && edge.target > 1L << 32);
    List<Edge> baseEdges =
        IntStream.range(0, 200_000)
            .mapToObj(edge ->
                new Edge(graph.getBaseSources().get(edge), graph.getBaseTargets().get(edge)))
            .toList();
    assertThat(
            edges.stream()
                .map(edge -> new Edge(graph.findCell(edge.source), graph.findCell(edge.target))))
        .allMatch(new HashSet<>(baseEdges)::contains);
  }

  @ParameterizedTest
  @CsvSource({
    "1000, 0, must be from 1 to 1048576",
    "1000, 3, divide the edge count 1000",
    "2000000000, 2000000, but is 2000000",
    "1000, 20, 1000 edges in 20 copies give 50",
    "4000000000, 2, give 2000000000"
  })
  void rejectsACopyCountThatDoesNotFitTheEdgeCount(long edgeCount, int copyCount, String message) {
    assertThatThrownBy(() -> new LiftedGraph(GraphShape.WEB, edgeCount, copyCount, 1))
        .hasMessageContaining(message);
  }

  private static List<String> listLines(LiftedGraph graph) {
    return encodeLines(graph.createPartFiles(), 0);
  }

  private static List<String> encodeLines(PartFiles parts, long firstRow) {
    return new String(parts.chunkEncoder().encodeRows(firstRow, parts.rowCount()), ISO_8859_1)
        .lines()
        .toList();
  }

  private static List<Edge> listEdges(LiftedGraph graph) {
    return parseEdges(graph, listLines(graph));
  }

  private static List<Edge> parseEdges(LiftedGraph graph, List<String> lines) {
    return lines.stream()
        .map(line -> line.split("\t", -1))
        .map(ids -> new Edge(parseVertex(graph, ids[0]), parseVertex(graph, ids[1])))
        .toList();
  }

  private static long parseVertex(LiftedGraph graph, String id) {
    return graph.hasUrlIds() ? graph.findVertex(id) : graph.findVertex(Long.parseLong(id));
  }
}
