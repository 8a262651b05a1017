package io.stagger.generator.graph;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class GraphGeneratorTest {
  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource
  void writesTheSameLinesForAnyPartAndShardCount(GraphShape shape) throws IOException {
    for (int edgeCount : new int[] {1, 61, 150_001}) {
      assertThat(generateLines(shape, edgeCount, 7, 3))
          .hasSize(edgeCount)
          .isEqualTo(generateLines(shape, edgeCount, 1, 1));
    }
  }

  @Test
  void hashedShapeKeepsTheDegreesOfTheWebShape() throws IOException {
    List<String> web = generateLines(GraphShape.WEB, 100_000, 1, 1);
    List<String> hashed = generateLines(GraphShape.HASHED, 100_000, 1, 1);
    assertThat(hashed.getFirst()).hasSizeGreaterThan(30);
    assertThat(sortDegrees(hashed, 0)).isEqualTo(sortDegrees(web, 0));
    assertThat(sortDegrees(hashed, 1)).isEqualTo(sortDegrees(web, 1));
  }

  @ParameterizedTest
  @CsvSource({"WEB, 0.8, 0.15", "SPARSE, 0.8, 0.65", "RANDOM, 0, 0.15"})
  void hasTheStatedLocalityAndDanglingFraction(
      GraphShape shape, double minInternalFraction, double minDanglingFraction) {
    int edgeCount = 3_000_000;
    WebGraph graph = new WebGraph(shape, edgeCount, 5, 0);
    BitSet sources = new BitSet();
    double internalCount = 0;
    for (int edge = 0; edge < edgeCount; edge++) {
      WebGraph.Page page = graph.findPage(edge);
      sources.set((int) page.id);
      if (graph.findHost(page.id) == graph.findHost(page.computeTargetId(edge))) {
        internalCount++;
      }
    }
    assertThat(internalCount / edgeCount).isBetween(minInternalFraction, minInternalFraction + 0.1);
    assertThat(1 - (double) sources.cardinality() / sources.length())
        .isBetween(minDanglingFraction, minDanglingFraction + 0.1);
  }

  @Test
  void eachNightChangesTwoPercentOfTheLinksAndReplacesSomePages() {
    for (int night = 0; night < 2; night++) {
      Set<Edge> before = collectEdges(night);
      Set<Edge> after = collectEdges(night + 1);
      assertThat(computeMissingFraction(before, after)).isBetween(0.015, 0.025);
      Set<Long> sourcesBefore = before.stream().map(Edge::source).collect(toSet());
      Set<Long> sourcesAfter = after.stream().map(Edge::source).collect(toSet());
      assertThat(computeMissingFraction(sourcesBefore, sourcesAfter)).isBetween(0.001, 0.004);
      assertThat(computeMissingFraction(sourcesAfter, sourcesBefore)).isBetween(0.001, 0.004);
    }
  }

  @Test
  void powerIterationNeedsAsManyRoundsAsOnARealCrawl() {
    List<Edge> edges = new ArrayList<>();
    new GraphGenerator(GraphShape.WEB, 1_200_000, 3)
        .visitEdges(0, 1_200_000, (source, target) -> edges.add(new Edge(source, target)));
    int[] degrees = new int[40_000];
    edges.forEach(edge -> degrees[(int) edge.source()]++);
    double[][] ranks = new double[130][degrees.length];
    Arrays.fill(ranks[0], 1.0 / degrees.length);
    for (int round = 1; round < ranks.length; round++) {
      double[] next = ranks[round];
      for (Edge edge : edges) {
        int source = (int) edge.source();
        next[(int) edge.target()] += 0.85 * ranks[round - 1][source] / degrees[source];
      }
      double teleport = (1 - Arrays.stream(next).sum()) / next.length;
      Arrays.setAll(next, vertex -> next[vertex] + teleport);
    }
    double[] expected = ranks[ranks.length - 1];
    assertThat(
            Arrays.stream(ranks)
                .filter(actual -> computeL1Distance(actual, expected) > 1e-6)
                .count())
        .isBetween(60L, 70L);
  }

  private record Edge(long source, long target) {}

  private static double computeL1Distance(double[] left, double[] right) {
    return IntStream.range(0, left.length)
        .mapToDouble(index -> Math.abs(left[index] - right[index]))
        .sum();
  }

  private static Set<Edge> collectEdges(int night) {
    Set<Edge> edges = new HashSet<>();
    new GraphGenerator(GraphShape.HASHED, 600_000, 9, night)
        .visitEdges(0, 600_000, (source, target) -> edges.add(new Edge(source, target)));
    return edges;
  }

  private static <T> double computeMissingFraction(Set<T> items, Set<T> others) {
    return (double) items.stream().filter(item -> !others.contains(item)).count() / items.size();
  }

  private static List<Long> sortDegrees(List<String> lines, int column) {
    var degrees =
        lines.stream().collect(groupingBy(line -> line.split("\t", 2)[column], counting()));
    return degrees.values().stream().sorted().toList();
  }

  private List<String> generateLines(GraphShape shape, int edgeCount, int partCount, int shardCount)
      throws IOException {
    Path output = Files.createTempDirectory(directory, "graph");
    for (int shard = 0; shard < shardCount; shard++) {
      new GraphGenerator(shape, edgeCount, 9).writeShard(output, partCount, shard, shardCount);
    }
    List<String> lines = new ArrayList<>();
    for (int part = 0; part < partCount; part++) {
      lines.addAll(Files.readAllLines(output.resolve("part-%05d.tsv".formatted(part))));
    }
    return lines;
  }
}
