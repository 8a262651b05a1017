package io.stagger.cli;

import static io.stagger.cli.RandomJob.chooseOne;
import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** A graph job on a skewed shape. Every vertex has an out-edge. */
final class RandomGraphJob implements RandomJob {
  private static final long MAX_ID_TEXT_BYTES = 200 << 20;
  private static final int NEAR_DISTANCE = 200;

  /** Below the out-degree limit of the smallest worker. */
  private static final int MAX_HUB_DEGREE = 400_000;

  private enum Shape {
    UNIFORM,
    LOCAL,
    /** A quarter of the vertices have far targets, and the others near ones. */
    PARTLY_LOCAL,
    OUT_HUB,
    IN_HUB
  }

  private enum Ids {
    DENSE,
    HASHED,
    TEXT
  }

  private enum Weights {
    NONE,
    UNIFORM,
    /** One in a hundred is below the range of float32. */
    TINY
  }

  private final String algorithm;
  private final RandomGenerator random;
  private final Shape shape;
  private final Ids ids;
  private final Weights weights;
  private final String idPrefix;
  private final boolean hasTeleport;
  private final boolean hasVertexList;
  private final boolean hasTop;
  private final int vertexCount;
  private final int[] sources;
  private final int[] targets;
  private final double[] edgeWeights;

  RandomGraphJob(String algorithm, RandomGenerator random, double scale) {
    this.algorithm = algorithm;
    this.random = random;
    shape = chooseOne(random, List.of(Shape.values()));
    ids = chooseOne(random, List.of(Ids.values()));
    weights =
        switch (algorithm) {
          case "pagerank" -> chooseOne(random, List.of(Weights.values()));
          case "sssp" -> chooseOne(random, List.of(Weights.UNIFORM, Weights.TINY));
          default -> Weights.NONE;
        };
    idPrefix = ids == Ids.TEXT ? "p".repeat(chooseOne(random, List.of(1, 60, 1000))) + "/" : "";
    hasTeleport = algorithm.equals("pagerank") && random.nextBoolean();
    hasTop = algorithm.equals("pagerank") && random.nextBoolean();
    hasVertexList = random.nextInt(4) == 0;
    int degree = random.nextInt(2, 5);
    long maxVertexCount = MAX_ID_TEXT_BYTES / (2L * degree * (idPrefix.length() + 1));
    vertexCount =
        (int) (scale * (double) Math.min(maxVertexCount, random.nextInt(1_200_000, 2_400_000)));
    int hubDegree = shape == Shape.OUT_HUB ? Math.min(vertexCount, MAX_HUB_DEGREE) : 0;
    sources = new int[degree * vertexCount + hubDegree];
    Arrays.setAll(sources, edge -> Math.max(0, edge - hubDegree) / degree);
    targets = new int[sources.length];
    Arrays.setAll(targets, edge -> edge < hubDegree ? edge : drawTarget(sources[edge]));
    edgeWeights = new double[sources.length];
    Arrays.setAll(edgeWeights, _ -> drawWeight());
  }

  @Override
  public String writeInputs(Path directory) throws IOException {
    try (var writer = Files.newBufferedWriter(directory.resolve("edges.tsv"))) {
      writer.write(weights == Weights.NONE ? "src\tdst\n" : "src\tdst\tweight\n");
      for (int edge = 0; edge < sources.length; edge++) {
        writer.write(formatId(sources[edge]) + "\t" + formatId(targets[edge]));
        writer.write(weights == Weights.NONE ? "\n" : "\t" + edgeWeights[edge] + "\n");
      }
    }
    try (var vertices = Files.newBufferedWriter(directory.resolve("vertices.tsv"));
        var teleport = Files.newBufferedWriter(directory.resolve("teleport.tsv"))) {
      vertices.write("id\n");
      teleport.write("id\tweight\n");
      for (int vertex = 0; vertex < vertexCount; vertex++) {
        vertices.write(hasVertexList ? formatId(targets[vertex]) + "\n" : "");
        teleport.write(hasTeleport ? formatId(vertex) + "\t" + (1 + vertex % 3) + "\n" : "");
      }
    }
    boolean hasSource = algorithm.equals("bfs") || algorithm.equals("sssp");
    return algorithm + formatInputOptions() + (hasSource ? " --source=" + formatId(0) : "");
  }

  @Override
  public String getResultOptions() {
    return hasTop ? " --top 1000000" : "";
  }

  @Override
  public void verifyResult(Path directory) throws IOException {
    switch (algorithm) {
      case "pagerank" ->
          CommandResult.runCommand(
                  directory, "verify pagerank --result @result" + formatInputOptions())
              .requireSuccess();
      case "wcc" -> verifyComponents(readValues(directory.resolve("result/components")));
      default ->
          verifyDistances(
              readValues(
                  directory.resolve(
                      algorithm.equals("bfs") ? "result/depths" : "result/distances")));
    }
    if (hasTop) {
      try (Stream<String> lines = Files.lines(directory.resolve("result/top.tsv"))) {
        assertThat(lines.count()).isEqualTo(Math.min(vertexCount, 1_000_000));
      }
    }
  }

  @Override
  public String toString() {
    return "%s on %d vertices and %d edges (%s, %s ids after %d bytes, weights %s, teleport %s, vertex list %s, top %s)"
        .formatted(
            algorithm,
            vertexCount,
            sources.length,
            shape,
            ids,
            idPrefix.length(),
            weights,
            hasTeleport,
            hasVertexList,
            hasTop);
  }

  private int drawTarget(int source) {
    int nearTarget =
        Math.floorMod(source + random.nextInt(-NEAR_DISTANCE, NEAR_DISTANCE), vertexCount);
    int farTarget = random.nextInt(vertexCount);
    return switch (shape) {
      case UNIFORM, OUT_HUB -> farTarget;
      case LOCAL -> random.nextInt(10) == 0 ? farTarget : nearTarget;
      case PARTLY_LOCAL -> source < vertexCount / 4 ? farTarget : nearTarget;
      case IN_HUB -> random.nextInt(3) == 0 ? 7 : farTarget;
    };
  }

  /** The sums of these weights do not depend on their order. */
  private double drawWeight() {
    return switch (weights) {
      case NONE -> 1;
      case UNIFORM -> random.nextInt(1, 100) / 4.0;
      case TINY -> random.nextInt(100) == 0 ? 1e-60 : random.nextInt(1, 100) / 4.0;
    };
  }

  private String formatInputOptions() {
    return " --input @edges.tsv"
        + (algorithm.equals("pagerank") && weights != Weights.NONE ? " --weighted" : "")
        + (hasTeleport ? " --teleport @teleport.tsv" : "")
        + (hasVertexList ? " --vertices @vertices.tsv" : "");
  }

  private String formatId(int vertex) {
    return idPrefix + (ids == Ids.HASHED ? HashCommon.mix((long) vertex) : vertex);
  }

  /** Returns the value of each vertex, which must have one row. */
  private String[] readValues(Path table) throws IOException {
    String[] values = new String[vertexCount];
    int rowCount = 0;
    try (Stream<Path> parts = Files.list(table)) {
      for (Path part : parts.toList()) {
        for (String line : Files.readAllLines(part)) {
          int tabIndex = line.indexOf('\t');
          long id = Long.parseLong(line.substring(idPrefix.length(), tabIndex));
          values[(int) (ids == Ids.HASHED ? HashCommon.invMix(id) : id)] =
              line.substring(tabIndex + 1);
          rowCount++;
        }
      }
    }
    assertThat(rowCount).isEqualTo(vertexCount);
    return values;
  }

  private void verifyComponents(String[] labels) {
    double[] leastVertices = new double[vertexCount];
    Arrays.setAll(leastVertices, vertex -> vertex);
    double[] zeros = new double[sources.length];
    while (relaxEdges(sources, targets, zeros, leastVertices)
        || relaxEdges(targets, sources, zeros, leastVertices)) {}
    Map<String, Double> componentsByLabel = new HashMap<>();
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      double component = leastVertices[vertex];
      assertThat(labels[vertex]).isEqualTo(labels[(int) component]);
      assertThat(componentsByLabel.computeIfAbsent(labels[vertex], _ -> component))
          .isEqualTo(component);
    }
  }

  private void verifyDistances(String[] values) {
    double[] expected = new double[vertexCount];
    Arrays.fill(
        expected,
        1,
        vertexCount,
        algorithm.equals("bfs") ? (double) Long.MAX_VALUE : Double.POSITIVE_INFINITY);
    while (relaxEdges(sources, targets, edgeWeights, expected)) {}
    assertThat(
            Arrays.mismatch(Stream.of(values).mapToDouble(Double::parseDouble).toArray(), expected))
        .as("the first vertex with a wrong value")
        .isEqualTo(-1);
  }

  /** Sweeps the edges in both orders, and returns whether a value has changed. */
  private static boolean relaxEdges(int[] tails, int[] heads, double[] lengths, double[] values) {
    boolean hasChanged = false;
    for (int step = 1 - tails.length; step < tails.length; step++) {
      int edge = Math.abs(step);
      if (values[tails[edge]] + lengths[edge] < values[heads[edge]]) {
        values[heads[edge]] = values[tails[edge]] + lengths[edge];
        hasChanged = true;
      }
    }
    return hasChanged;
  }
}
