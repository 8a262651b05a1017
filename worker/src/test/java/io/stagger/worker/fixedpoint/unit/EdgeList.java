package io.stagger.worker.fixedpoint.unit;

import io.stagger.api.graph.VertexIds;
import io.stagger.worker.dataset.GraphBlockWriter;
import io.stagger.worker.dataset.StoredGraphMetadata;
import io.stagger.worker.dataset.UnitEdges;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.DoubleBinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A graph whose ids are its vertex indexes, with plain references. {@code weights} may be null. */
record EdgeList(int vertexCount, int[] sources, int[] targets, double[] weights) {
  /** Has local links, dangling vertices, duplicate edges, a hub, and closed cycles across units. */
  static EdgeList generateWeb(SplittableRandom random, int vertexCount, boolean weighted) {
    IntStream.Builder sources = IntStream.builder();
    IntStream.Builder targets = IntStream.builder();
    int cycleStride = 97;
    int cycleCount = vertexCount / cycleStride / 3;
    for (int source = 0; source < vertexCount; source++) {
      if (source % cycleStride == 1 && source / cycleStride < 3 * cycleCount) {
        sources.add(source);
        targets.add((source / cycleStride + cycleCount) % (3 * cycleCount) * cycleStride + 1);
        continue;
      }
      for (int degree = random.nextInt(12); degree > 1; degree--) {
        sources.add(source);
        targets.add(
            switch (random.nextInt(10)) {
              case 0, 1 -> 0;
              case 2, 3 -> random.nextInt(vertexCount);
              default -> Math.floorMod(source + random.nextInt(-9, 10), vertexCount);
            });
      }
    }
    int[] sourceArray = sources.build().toArray();
    return new EdgeList(
        vertexCount,
        sourceArray,
        targets.build().toArray(),
        weighted ? random.doubles(sourceArray.length, 0.1, 10).toArray() : null);
  }

  /** Keeps every {@code stride}-th edge, in both directions. */
  EdgeList toUndirected(int stride) {
    int[] kept = IntStream.range(0, sources.length).filter(edge -> edge % stride == 0).toArray();
    return new EdgeList(
        vertexCount,
        Arrays.stream(kept).flatMap(edge -> IntStream.of(sources[edge], targets[edge])).toArray(),
        Arrays.stream(kept).flatMap(edge -> IntStream.of(targets[edge], sources[edge])).toArray(),
        null);
  }

  /** Cuts the vertices at random. */
  StoredGraphMetadata cutUnits(SplittableRandom random, int unitCount) {
    long[] firstVertices =
        LongStream.concat(
                LongStream.of(0, vertexCount),
                random.longs(1, vertexCount).distinct().limit(unitCount - 1))
            .sorted()
            .toArray();
    return new StoredGraphMetadata(firstVertices, sources.length, false, weights != null, true);
  }

  MemorySegment encodeUnit(StoredGraphMetadata graph, int unit) {
    long first = graph.firstVertices()[unit];
    long end = graph.firstVertices()[unit + 1];
    int[] edges =
        IntStream.range(0, sources.length)
            .filter(edge -> sources[edge] >= first && sources[edge] < end)
            .toArray();
    return encodeBlock(
        new UnitEdges(
            first,
            new VertexIds.Numeric(LongStream.range(first, end).toArray()),
            edges.length,
            Arrays.stream(edges).map(edge -> (int) (sources[edge] - first)).toArray(),
            Arrays.stream(edges).mapToLong(edge -> targets[edge]).toArray(),
            weights == null ? null : Arrays.stream(edges).mapToDouble(this::getWeight).toArray()));
  }

  static MemorySegment encodeBlock(UnitEdges edges) {
    return GraphBlockWriter.encodeBlock(
        edges, (byteCount, _) -> MemorySegment.ofArray(new byte[(int) byteCount]));
  }

  double getWeight(int edge) {
    return weights == null ? 1 : weights[edge];
  }

  /** Runs power iterations from the uniform vector. */
  double[] computeRanks(double damping, int roundCount) {
    double[] outWeights = new double[vertexCount];
    for (int edge = 0; edge < sources.length; edge++) {
      outWeights[sources[edge]] += getWeight(edge);
    }
    double[] ranks = new double[vertexCount];
    Arrays.fill(ranks, 1.0 / vertexCount);
    for (int round = 0; round < roundCount; round++) {
      double[] next = new double[vertexCount];
      for (int edge = 0; edge < sources.length; edge++) {
        int source = sources[edge];
        next[targets[edge]] += damping * ranks[source] * getWeight(edge) / outWeights[source];
      }
      double missingRank = 1 - Arrays.stream(next).sum();
      Arrays.setAll(ranks, vertex -> next[vertex] + missingRank / vertexCount);
    }
    return ranks;
  }

  /** Lowers {@code values} along the edges until none changes, and returns them. */
  double[] relaxEdges(double[] values, DoubleBinaryOperator applyWeight) {
    for (boolean hasChanged = true; hasChanged; ) {
      hasChanged = false;
      for (int edge = 0; edge < sources.length; edge++) {
        double candidate = applyWeight.applyAsDouble(values[sources[edge]], getWeight(edge));
        hasChanged |= candidate < values[targets[edge]];
        values[targets[edge]] = Math.min(values[targets[edge]], candidate);
      }
    }
    return values;
  }
}
