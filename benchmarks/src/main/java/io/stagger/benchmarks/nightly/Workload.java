package io.stagger.benchmarks.nightly;

import io.stagger.api.StaggerException;
import io.stagger.benchmarks.page.PageWorkload;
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
import picocli.CommandLine.ParseResult;

/** The inputs and parameters of a nightly run. Generated inputs are kept in the cache directory. */
public final class Workload {
  private static final long EDGES_PER_PAGE_PART = 32_000_000;
  private static final long POINTS_PER_PAGE_PART = 25_000;

  /** The named sizes. */
  enum Name {
    PEER(100_000_000, 2_000_000),
    BOX(90_000_000, 15_000_000),
    GRAPH(600_000_000, 0),
    PAGE_32(4_000_000_000L, 3_125_000);

    private final long edgeCount;
    private final long pointCount;

    Name(long edgeCount, long pointCount) {
      this.edgeCount = edgeCount;
      this.pointCount = pointCount;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  private interface InputWriter {
    void writeShard(Path directory, int partCount, int shardIndex, int shardCount)
        throws IOException;
  }

  @Option(
      names = "--workload",
      description = "peer (with --local), box, graph or page-32. Default: peer.")
  Name name = Name.PEER;

  @Option(
      names = "--scale",
      paramLabel = "FRACTION",
      description =
          "Multiplies the workload's edges and points, and the cores of page-32. Default: 1.")
  double scale = 1;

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
      description =
          "topics, unstructured, duplicates or far_from_origin. Default: topics, or embeddings on page-32.")
  public PointShape pointShape = PointShape.TOPICS;

  @Option(
      names = "--graph-input",
      description = "An existing edge list, instead of a generated one.")
  @Nullable Path graphInput;

  @Option(names = "--point-input", description = "Existing points, instead of generated ones.")
  @Nullable Path pointInput;

  @Option(names = "--dimensions", description = "Default: 128, or 768 on page-32.")
  public int dimensionCount = 128;

  @Option(names = "--k", description = "Default: 2000, or 50000 on page-32.")
  public int clusterCount = 2000;

  @Option(names = "--max-rounds", description = "Default: 30, or 20 on page-32.")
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

  boolean isPage() {
    return name == Name.PAGE_32;
  }

  /** Gives the options that {@code arguments} lack the defaults of {@code page-32}. */
  void applyPageDefaults(ParseResult arguments) {
    if (graphInput != null || pointInput != null || arguments.hasMatchedOption("--verify")) {
      throw StaggerException.invalidInput(
          "--graph-input, --point-input and --verify do not apply to --workload page-32, whose checks need the generators");
    }
    pointShape = arguments.matchedOptionValue("--point-shape", PointShape.EMBEDDINGS);
    dimensionCount = arguments.matchedOptionValue("--dimensions", PageWorkload.DIMENSION_COUNT);
    clusterCount = arguments.matchedOptionValue("--k", PageWorkload.CLUSTER_COUNT);
    maxRounds = arguments.matchedOptionValue("--max-rounds", PageWorkload.MAX_ROUNDS);
  }

  /**
   * Generates what the cache lacks. Returns the input of each algorithm, in the order of the run.
   */
  public SequencedMap<String, Path> prepareInputs() throws IOException {
    SequencedMap<String, Path> inputs = new LinkedHashMap<>();
    long edges = getEdgeCount();
    long points = getPointCount();
    if (graphInput != null) {
      inputs.put("pagerank", graphInput.toAbsolutePath());
    } else if (edges > 0 && isPage()) {
      inputs.put(
          "pagerank",
          generateInput(
              "lift-%s-%d".formatted(graphShape, edges),
              countParts(edges, EDGES_PER_PAGE_PART),
              (directory, partCount, shardIndex, shardCount) ->
                  PageWorkload.createGraphFiles(graphShape, edges, seed)
                      .writeShard(directory, partCount, shardIndex, shardCount)));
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
              isPage() ? countParts(points, POINTS_PER_PAGE_PART) : 16,
              new PointGenerator(pointShape, points, dimensionCount, seed)::writeShard));
    }
    if (inputs.isEmpty()) {
      throw StaggerException.invalidInput("--edges and --points are both 0");
    }
    return inputs;
  }

  public long getEdgeCount() {
    return Objects.requireNonNullElse(edgeCount, scaleCount(name.edgeCount));
  }

  public long getPointCount() {
    return Objects.requireNonNullElse(pointCount, scaleCount(name.pointCount));
  }

  private long scaleCount(long count) {
    if (!(scale > 0 && scale <= 32)) {
      throw StaggerException.invalidInput(
          "--scale must be above 0 and at most 32, but is " + scale);
    }
    return Math.round(count * scale);
  }

  private static int countParts(long rowCount, long rowsPerPart) {
    return (int) Math.max(16, Math.ceilDiv(rowCount, rowsPerPart));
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
