package io.stagger.worker.dataset;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.api.graph.VertexIds;
import java.io.ByteArrayOutputStream;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Draws units with hubs, duplicate edges, self-loops and edges at the limits of an int16. */
final class RandomUnits {
  /** Its segments are not zeroed, and have no alignment. */
  static final SegmentAllocator ALLOCATOR =
      (byteCount, _) -> MemorySegment.ofArray(new byte[(int) byteCount]).fill((byte) 0x5A);

  private static final int TRAILING_VERTEX_COUNT = 1_000_000;

  record Edge(int source, long target, double weight) {}

  private RandomUnits() {}

  static UnitEdges drawUnit(
      SplittableRandom random, long firstVertex, int vertexCount, int edgeCount) {
    long graphVertexCount = firstVertex + vertexCount + TRAILING_VERTEX_COUNT;
    long[] hubs = {0, firstVertex, firstVertex + vertexCount, graphVertexCount - 1};
    // The spare entries are invalid, as those of a reused buffer may be.
    int[] sources = new int[edgeCount + 2];
    long[] targets = new long[edgeCount + 2];
    Arrays.fill(targets, -1);
    for (int edge = 0; edge < edgeCount; edge++) {
      sources[edge] = random.nextInt(4) == 0 ? vertexCount - 1 : random.nextInt(vertexCount);
      long source = firstVertex + sources[edge];
      long target =
          switch (random.nextInt(6)) {
            case 0 -> hubs[random.nextInt(hubs.length)];
            case 1 -> source + random.nextInt(-2, 3);
            case 2 -> source + (random.nextBoolean() ? 1L : -1L) * random.nextInt(32_766, 32_770);
            case 3 -> firstVertex + random.nextInt(vertexCount);
            case 4 -> source ^ (1L << 32);
            default -> random.nextLong(graphVertexCount);
          };
      targets[edge] = Math.clamp(target, 0, graphVertexCount - 1);
    }
    // Small integers, so that sums are exact in any order.
    double[] weights = random.ints(edgeCount + 2, -9, 10).asDoubleStream().toArray();
    return new UnitEdges(
        firstVertex,
        drawIds(random, vertexCount),
        edgeCount,
        sources,
        targets,
        random.nextBoolean() ? weights : null);
  }

  private static VertexIds drawIds(SplittableRandom random, int idCount) {
    if (random.nextBoolean()) {
      long[] ids = new long[idCount];
      Arrays.setAll(ids, _ -> random.nextLong() >> random.nextInt(Long.SIZE));
      return new VertexIds.Numeric(ids, random.nextBoolean());
    }
    ByteArrayOutputStream utf8 = new ByteArrayOutputStream();
    int[] offsets = new int[idCount + 1];
    for (int index = 0; index < idCount; index++) {
      String prefix = "https://é.example/a/b".substring(0, random.nextInt(22));
      utf8.writeBytes((random.nextBoolean() ? prefix : prefix + index).getBytes(UTF_8));
      offsets[index + 1] = utf8.size();
    }
    return new VertexIds.Text(utf8.toByteArray(), offsets);
  }

  /** Returns a graph in which other units precede and follow {@code unit}. */
  static StoredGraphMetadata createMetadata(UnitEdges unit) {
    long end = unit.firstVertex() + unit.ids().getCount();
    long[] firstVertices =
        LongStream.concat(
                LongStream.iterate(
                    0, first -> first < unit.firstVertex(), first -> first + (1 << 30)),
                LongStream.of(unit.firstVertex(), end, end + TRAILING_VERTEX_COUNT))
            .toArray();
    return new StoredGraphMetadata(
        firstVertices,
        unit.edgeCount(),
        unit.ids() instanceof VertexIds.Text,
        unit.weights() != null,
        false);
  }

  static GraphBlock openBlock(MemorySegment content, UnitEdges unit) {
    StoredGraphMetadata graph = createMetadata(unit);
    return GraphBlock.openBlock(content, graph, graph.findUnit(unit.firstVertex()), ALLOCATOR);
  }

  static GraphBlock storeUnit(UnitEdges unit) {
    return openBlock(GraphBlockWriter.encodeBlock(unit, ALLOCATOR), unit);
  }

  static UnitEdges readUnit(GraphBlock block) {
    return new UnitEdges(
        block.getFirstVertex(),
        block.readIds(),
        block.getEdgeCount(),
        block.readSources(),
        block.readTargets(),
        block.readWeights());
  }

  /** Returns the edges in an order that does not depend on that of {@code unit}. */
  static List<Edge> listSortedEdges(UnitEdges unit) {
    double[] weights = unit.weights();
    return IntStream.range(0, unit.edgeCount())
        .mapToObj(edge ->
            new Edge(
                unit.sources()[edge], unit.targets()[edge], weights == null ? 1 : weights[edge]))
        .sorted(
            Comparator.comparingInt(Edge::source)
                .thenComparingLong(Edge::target)
                .thenComparingDouble(Edge::weight))
        .toList();
  }

  static List<String> formatIds(VertexIds ids) {
    return IntStream.range(0, ids.getCount()).mapToObj(ids::formatId).toList();
  }
}
