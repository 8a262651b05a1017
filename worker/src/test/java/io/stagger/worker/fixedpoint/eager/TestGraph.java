package io.stagger.worker.fixedpoint.eager;

import io.stagger.api.graph.GraphMetadata;
import io.stagger.api.graph.GraphPartition;
import io.stagger.api.graph.VertexIds;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** An edge list over the vertices below {@code vertexCount}. {@code weights} may be null. */
record TestGraph(
    int vertexCount, int[] sources, int[] targets, double[] weights, boolean undirected) {

  /** Returns a graph with local links, dangling vertices, a hot vertex and a closed cycle. */
  static TestGraph generateWeb(long seed, int vertexCount) {
    SplittableRandom random = new SplittableRandom(seed);
    IntStream.Builder sources = IntStream.builder().add(0).add(vertexCount - 1);
    IntStream.Builder targets = IntStream.builder().add(vertexCount - 1).add(0);
    for (int source = 1; source < vertexCount - 1; source++) {
      for (int degree = random.nextInt(7); degree > 0; degree--) {
        sources.add(source);
        targets.add(
            switch (random.nextInt(20)) {
              case 0 -> 0;
              case 1, 2, 3 -> random.nextInt(vertexCount);
              default -> Math.floorMod(source + random.nextInt(-5, 6), vertexCount);
            });
      }
    }
    return new TestGraph(
        vertexCount, sources.build().toArray(), targets.build().toArray(), null, false);
  }

  /** Ids descend and need all 63 bits. */
  static long getId(int vertex) {
    return Long.MAX_VALUE - vertex;
  }

  TestGraph addWeights(long seed) {
    double[] drawn = new SplittableRandom(seed).doubles(sources.length, 0.1, 10).toArray();
    return new TestGraph(vertexCount, sources, targets, drawn, undirected);
  }

  /** Keeps every {@code stride}-th edge, in both directions. */
  TestGraph toUndirected(int stride) {
    int[] kept = IntStream.range(0, sources.length).filter(edge -> edge % stride == 0).toArray();
    return new TestGraph(
        vertexCount,
        Arrays.stream(kept).flatMap(edge -> IntStream.of(sources[edge], targets[edge])).toArray(),
        Arrays.stream(kept).flatMap(edge -> IntStream.of(targets[edge], sources[edge])).toArray(),
        null,
        true);
  }

  GraphMetadata createMetadata(int partitionCount) {
    int[] firstVertices = new int[partitionCount + 1];
    Arrays.setAll(firstVertices, index -> (int) ((long) vertexCount * index / partitionCount));
    return new GraphMetadata(firstVertices, sources.length, false, weights != null, undirected);
  }

  GraphPartition createPartition(GraphMetadata metadata, int index) {
    int first = metadata.firstVertices()[index];
    int end = metadata.firstVertices()[index + 1];
    int localCount = end - first;
    int[] edges =
        IntStream.range(0, sources.length)
            .filter(edge -> sources[edge] >= first && sources[edge] < end)
            .toArray();
    int[] remoteTargets =
        Arrays.stream(edges)
            .map(edge -> targets[edge])
            .filter(target -> target < first || target >= end)
            .sorted()
            .distinct()
            .toArray();
    int[] outDegrees = new int[localCount];
    int[] rowOffsets = new int[localCount + remoteTargets.length + 1];
    long[] rowsAndEdges = new long[edges.length];
    for (int i = 0; i < edges.length; i++) {
      int remoteIndex = Arrays.binarySearch(remoteTargets, targets[edges[i]]);
      int row = remoteIndex >= 0 ? localCount + remoteIndex : targets[edges[i]] - first;
      rowsAndEdges[i] = (long) row << Integer.SIZE | edges[i];
      rowOffsets[row + 1]++;
      outDegrees[sources[edges[i]] - first]++;
    }
    Arrays.parallelPrefix(rowOffsets, Integer::sum);
    int[] sortedEdges = Arrays.stream(rowsAndEdges).sorted().mapToInt(key -> (int) key).toArray();
    return new GraphPartition(
        index,
        first,
        new VertexIds.Numeric(IntStream.range(first, end).mapToLong(TestGraph::getId).toArray()),
        outDegrees,
        remoteTargets,
        rowOffsets,
        Arrays.stream(sortedEdges).map(edge -> sources[edge] - first).toArray(),
        weights == null ? null : Arrays.stream(sortedEdges).mapToDouble(this::getWeight).toArray());
  }

  private double getWeight(int edge) {
    return weights == null ? 1 : weights[edge];
  }

  /** Returns the least id in the component of each vertex of an undirected graph. */
  long[] computeComponents() {
    long[] components = new long[vertexCount];
    Arrays.setAll(components, TestGraph::getId);
    // Ids descend with the vertex index.
    for (int root = vertexCount - 1; root >= 0; root--) {
      if (components[root] == getId(root)) {
        double[] distances = computeDistances(root);
        long rootId = getId(root);
        Arrays.setAll(
            components, vertex -> Double.isFinite(distances[vertex]) ? rootId : components[vertex]);
      }
    }
    return components;
  }

  double[] createUniformVector() {
    double[] vector = new double[vertexCount];
    Arrays.fill(vector, 1.0 / vertexCount);
    return vector;
  }

  /** Runs power iterations with damping 0.85, starting from {@code teleport}. */
  double[] computeRanks(double[] teleport, int roundCount) {
    return computeRanks(teleport, 0.85, roundCount);
  }

  double[] computeRanks(double[] teleport, double damping, int roundCount) {
    double[] outWeights = new double[vertexCount];
    for (int edge = 0; edge < sources.length; edge++) {
      outWeights[sources[edge]] += getWeight(edge);
    }
    double[] ranks = teleport;
    for (int round = 0; round < roundCount; round++) {
      double[] next = new double[vertexCount];
      for (int edge = 0; edge < sources.length; edge++) {
        int source = sources[edge];
        next[targets[edge]] += damping * ranks[source] * getWeight(edge) / outWeights[source];
      }
      double missingRank = 1 - Arrays.stream(next).sum();
      Arrays.setAll(next, vertex -> next[vertex] + missingRank * teleport[vertex]);
      ranks = next;
    }
    return ranks;
  }

  /** Runs the Bellman-Ford algorithm. */
  double[] computeDistances(int source) {
    double[] distances = new double[vertexCount];
    Arrays.fill(distances, Double.POSITIVE_INFINITY);
    distances[source] = 0;
    for (boolean changed = true; changed; ) {
      changed = false;
      for (int edge = 0; edge < sources.length; edge++) {
        double distance = distances[sources[edge]] + getWeight(edge);
        if (distance < distances[targets[edge]]) {
          distances[targets[edge]] = distance;
          changed = true;
        }
      }
    }
    return distances;
  }
}
