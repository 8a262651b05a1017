package io.stagger.benchmarks.nightly;

import io.stagger.api.StaggerException;
import io.stagger.cli.console.CountConverter;
import io.stagger.client.JobInput;
import io.stagger.client.JobRequest;
import io.stagger.client.model.InputKind;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.FileAccess;
import io.stagger.generator.graph.GraphGenerator;
import io.stagger.generator.graph.GraphShape;
import io.stagger.generator.points.PointGenerator;
import io.stagger.generator.points.PointShape;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The inputs and parameters of a nightly run. Generated inputs are kept in the cache directory. */
public final class Workload {
  /** The named sizes. */
  enum Name {
    PEER(100_000_000, 2_000_000),
    BOX(90_000_000, 15_000_000),
    GRAPH(600_000_000, 0);

    private final long edgeCount;
    private final long pointCount;

    Name(long edgeCount, long pointCount) {
      this.edgeCount = edgeCount;
      this.pointCount = pointCount;
    }
  }

  private interface InputWriter {
    void writeShard(Path directory, int partCount, int shardIndex, int shardCount)
        throws IOException;
  }

  @Option(names = "--workload", description = "peer (with --local), box or graph. Default: peer.")
  Name name = Name.PEER;

  @Option(
      names = "--edges",
      converter = CountConverter.class,
      description = "The edge count, such as 20m. 0 omits PageRank.")
  public @Nullable Long edgeCount;

  @Option(
      names = "--points",
      converter = CountConverter.class,
      description = "The point count. 0 omits k-means.")
  public @Nullable Long pointCount;

  @Option(names = "--graph-shape", description = "web, hashed, sparse or random. Default: web.")
  public GraphShape graphShape = GraphShape.WEB;

  @Option(
      names = "--point-shape",
      description = "topics, unstructured, duplicates or far_from_origin. Default: topics.")
  public PointShape pointShape = PointShape.TOPICS;

  @Option(
      names = "--graph-input",
      description = "An existing edge list, instead of a generated one.")
  @Nullable Path graphInput;

  @Option(names = "--point-input", description = "Existing points, instead of generated ones.")
  @Nullable Path pointInput;

  @Option(names = "--dimensions", description = "Default: 128.")
  public int dimensionCount = 128;

  @Option(names = "--k", description = "Default: 2000.")
  public int clusterCount = 2000;

  @Option(names = "--max-rounds", description = "Default: 30.")
  public int maxRounds = 30;

  @Option(
      names = "--seed",
      description = "Seeds the inputs and the straggler schedules. Default: 1.")
  long seed = 1;

  @Option(
      names = "--verify",
      description =
          "k-means check: 'full' repeats every round in the reference; 'labels' checks the final labels, and that all runs are identical. Default: full.")
  public ResultChecker.Mode verifyMode = ResultChecker.Mode.FULL;

  @Option(
      names = "--cache",
      description = "Keeps inputs and verified answers. Default: target/benchmark.")
  public Path cacheDirectory = Path.of(System.getProperty("stagger.home"), "target", "benchmark");

  /**
   * Generates what the cache lacks. Returns the input of each algorithm, in the order of the run.
   */
  public SequencedMap<String, Path> prepareInputs() throws IOException {
    SequencedMap<String, Path> inputs = new LinkedHashMap<>();
    long edges = getEdgeCount();
    long points = getPointCount();
    if (graphInput != null) {
      inputs.put("pagerank", graphInput.toAbsolutePath());
    } else if (edges > 0) {
      inputs.put(
          "pagerank",
          generateInput(
              "graph-%s-%d".formatted(graphShape, edges),
              graphShape == GraphShape.RANDOM ? 1 : 16,
              new GraphGenerator(graphShape, edges, seed)::writeShard));
    }
    if (pointInput != null) {
      inputs.put("kmeans", pointInput.toAbsolutePath());
    } else if (points > 0) {
      inputs.put(
          "kmeans",
          generateInput(
              "points-%s-%dx%d".formatted(pointShape, points, dimensionCount),
              16,
              new PointGenerator(pointShape, points, dimensionCount, seed)::writeShard));
    }
    if (inputs.isEmpty()) {
      throw StaggerException.invalidInput("--edges and --points are both 0");
    }
    return inputs;
  }

  public long getEdgeCount() {
    return Objects.requireNonNullElse(edgeCount, name.edgeCount);
  }

  public long getPointCount() {
    return Objects.requireNonNullElse(pointCount, name.pointCount);
  }

  static List<InputFile> listFiles(Path location) {
    return FileAccess.createUnrestricted().listFiles(location.toString());
  }

  public JobRequest createRequest(String algorithm, Path input) {
    InputKind kind = algorithm.equals("kmeans") ? InputKind.POINTS : InputKind.GRAPH;
    JobRequest request =
        JobRequest.forAlgorithm(algorithm, kind).setInput(JobInput.of(input.toString()));
    getParameters(algorithm).forEach(request::putParameter);
    return request;
  }

  /** Returns the parameters of {@code algorithm}, by option name without the dashes. */
  Map<String, Integer> getParameters(String algorithm) {
    return algorithm.equals("kmeans")
        ? Map.of("k", clusterCount, "max-rounds", maxRounds)
        : Map.of();
  }

  private Path generateInput(String label, int partCount, InputWriter writer) throws IOException {
    Path directory =
        cacheDirectory.resolve(label.toLowerCase(Locale.ROOT) + "-seed" + seed).toAbsolutePath();
    Path marker = directory.resolve("_SUCCESS");
    if (!Files.exists(marker)) {
      System.err.println("Generating " + directory);
      writer.writeShard(directory, partCount, 0, 1);
      // Otherwise the write-back of the input would compete with the first run's fsync calls.
      for (InputFile file : listFiles(directory)) {
        try (FileChannel channel = FileChannel.open(Path.of(file.name()))) {
          channel.force(false);
        }
      }
      Files.writeString(marker, "");
    }
    return directory;
  }
}
