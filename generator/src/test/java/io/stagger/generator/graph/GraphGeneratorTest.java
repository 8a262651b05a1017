package io.stagger.generator.graph;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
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
    WebGraph graph = new WebGraph(shape, edgeCount, 5);
    BitSet sources = new BitSet();
    double internalCount = 0;
    for (int edge = 0; edge < edgeCount; edge++) {
      WebGraph.Page page = graph.findPage(edge);
      sources.set((int) page.vertex);
      if (graph.findHost(page.vertex) == graph.findHost(page.computeTarget(edge))) {
        internalCount++;
      }
    }
    assertThat(internalCount / edgeCount).isBetween(minInternalFraction, minInternalFraction + 0.1);
    assertThat(1 - (double) sources.cardinality() / sources.length())
        .isBetween(minDanglingFraction, minDanglingFraction + 0.1);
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
