package io.stagger.worker.dataset;

import static io.stagger.worker.dataset.RandomUnits.formatIds;
import static io.stagger.worker.dataset.RandomUnits.listSortedEdges;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.StaggerException;
import io.stagger.api.graph.GraphBlockCodec;
import io.stagger.api.graph.GraphMetadata;
import io.stagger.api.graph.GraphPartition;
import io.stagger.worker.dataset.RandomUnits.Edge;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class Version1ConverterTest {
  static IntStream listSeeds() {
    return IntStream.range(0, 16);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void aVersion1BlockOpensAndGivesTheSamePartition(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    UnitEdges unit =
        RandomUnits.drawUnit(random, 1_000_000, seed % 2 == 0 ? 9 : 40_000, 100 * seed);
    GraphPartition expected = buildPartition(unit);

    GraphBlock block = RandomUnits.openBlock(GraphBlockCodec.encodePartition(expected), unit);
    GraphPartition partition = Version1Converter.toGraphPartition(block);

    assertThat(listSortedEdges(RandomUnits.readUnit(block))).isEqualTo(listSortedEdges(unit));
    assertThat(listSortedEdges(Version1Converter.listEdges(partition)))
        .isEqualTo(listSortedEdges(unit));
    assertThat(partition.index()).isEqualTo(expected.index());
    assertThat(partition.firstVertex()).isEqualTo(expected.firstVertex());
    assertThat(formatIds(partition.ids())).isEqualTo(formatIds(expected.ids()));
    assertThat(partition.outDegrees()).isEqualTo(expected.outDegrees());
    assertThat(partition.remoteTargets()).isEqualTo(expected.remoteTargets());
    assertThat(partition.rowOffsets()).isEqualTo(expected.rowOffsets());
  }

  private static GraphPartition buildPartition(UnitEdges unit) {
    int first = (int) unit.firstVertex();
    int vertexCount = unit.ids().getCount();
    List<Edge> edges = listSortedEdges(unit);
    int[] remoteTargets =
        edges.stream()
            .mapToInt(edge -> (int) edge.target())
            .filter(target -> target < first || target >= first + vertexCount)
            .distinct()
            .sorted()
            .toArray();
    ToIntFunction<Edge> findRow =
        edge -> {
          int remoteIndex = Arrays.binarySearch(remoteTargets, (int) edge.target());
          return remoteIndex < 0 ? (int) edge.target() - first : vertexCount + remoteIndex;
        };
    int[] outDegrees = new int[vertexCount];
    int[] offsets = new int[vertexCount + remoteTargets.length + 1];
    for (Edge edge : edges) {
      outDegrees[edge.source()]++;
      offsets[findRow.applyAsInt(edge) + 1]++;
    }
    Arrays.parallelPrefix(offsets, Integer::sum);
    List<Edge> byRow = edges.stream().sorted(Comparator.comparingInt(findRow)).toList();
    return new GraphPartition(
        1,
        first,
        unit.ids(),
        outDegrees,
        remoteTargets,
        offsets,
        byRow.stream().mapToInt(Edge::source).toArray(),
        unit.weights() == null ? null : byRow.stream().mapToDouble(Edge::weight).toArray());
  }

  @Test
  void version1MetadataOpensAndConvertsBack() {
    for (int flags = 0; flags < 8; flags++) {
      GraphMetadata expected =
          new GraphMetadata(
              new int[] {0, 5, Integer.MAX_VALUE - 8},
              1L << 40,
              (flags & 1) != 0,
              (flags & 2) != 0,
              flags >= 4);

      StoredGraphMetadata graph = StoredGraphMetadata.decode(expected.encode());

      assertThat(graph.firstVertices()).containsExactly(0, 5, Integer.MAX_VALUE - 8);
      assertThat(Version1Converter.toGraphMetadata(graph))
          .usingRecursiveComparison()
          .isEqualTo(expected);
    }
  }

  @Test
  void refusesIntIndexesForALargerGraph() {
    StoredGraphMetadata graph =
        new StoredGraphMetadata(new long[] {0, 1L << 30, 1L << 31}, 1, false, false, false);

    assertThatThrownBy(() -> Version1Converter.toGraphMetadata(graph))
        .isInstanceOf(StaggerException.class)
        .hasMessageContainingAll("2147483648 vertices", "LargeGraphAlgorithm");
  }
}
