package io.stagger.cli.data;

import io.stagger.api.StaggerException;
import io.stagger.cli.console.BaseCommand;
import io.stagger.cli.console.CountConverter;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.location.ShardManifests;
import io.stagger.generator.PartCompression;
import io.stagger.generator.PartFiles;
import io.stagger.generator.graph.GraphGenerator;
import io.stagger.generator.graph.GraphShape;
import io.stagger.generator.graph.LiftedGraph;
import io.stagger.generator.points.PointGenerator;
import io.stagger.generator.points.PointShape;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code stagger generate}. */
@Command(
    name = "generate",
    description = "Write seeded synthetic inputs.",
    footer = {"%nExample:", "  stagger generate graph --edges 100m --output links"},
    subcommands = {GenerateCommands.Graph.class, GenerateCommands.Points.class})
public final class GenerateCommands {
  abstract static class GenerateCommand extends BaseCommand {
    @Option(
        names = "--output",
        required = true,
        paramLabel = "DIR",
        description = "The directory for the part files.")
    Path output = Path.of("");

    @Option(names = "--seed", paramLabel = "S", description = "Default: 1.")
    long seed = 1;

    @Option(
        names = "--parts",
        paramLabel = "N",
        description = "Part files of the whole set. Default: 16 for each shard.")
    @Nullable Integer partCount;

    @Option(
        names = "--shard",
        paramLabel = "I/N",
        converter = Shard.Converter.class,
        description = "Write only shard I of N, counted from 0, and its manifest.")
    @Nullable Shard statedShard;

    abstract PartFiles createPartFiles();

    @Override
    public Integer call() throws IOException {
      Shard shard = Objects.requireNonNullElse(statedShard, new Shard(0, 1));
      long totalPartCount = partCount == null ? 16L * shard.count() : partCount;
      if (totalPartCount < shard.count() || totalPartCount > 99_999) {
        throw StaggerException.invalidInput(
            "--shard I/N and --parts P need I < N <= P < 100000, but are %s and %d"
                .formatted(shard, totalPartCount));
      }
      // Shards may share a directory. Otherwise, files that are already there would join the set.
      if (shard.count() == 1
          && Files.exists(output)
          && !FileAccess.createUnrestricted().listFiles(output.toString()).isEmpty()) {
        throw StaggerException.invalidInput(
            "--output %s is not an empty directory".formatted(output));
      }
      PartFiles parts = createPartFiles();
      // An earlier manifest would also match a mixture of its parts and new ones of the same size.
      ShardManifests.deleteManifest(output, shard.index(), shard.count());
      List<Path> files =
          parts.writeShard(output, (int) totalPartCount, shard.index(), shard.count());
      if (statedShard != null) {
        ShardManifests.writeManifest(output, shard.index(), shard.count(), files);
      }
      return printResult(
          Map.of("output", output.toString(), "shard", shard.toString()), "Wrote " + output);
    }
  }

  @Command(
      name = "graph",
      description = "Write a web graph as an edge list.",
      footer = {
        "%nExample:",
        "  stagger generate graph --edges 3b --shape sparse --shard 7/100 --output /data/links"
      })
  static final class Graph extends GenerateCommand {
    @Option(
        names = "--edges",
        required = true,
        paramLabel = "COUNT",
        converter = CountConverter.class,
        description = "The edge count, such as 5000, 100m or 3b.")
    long edgeCount;

    @Option(
        names = "--shape",
        paramLabel = "SHAPE",
        description =
            "web (30 edges a vertex), hashed (the same with 63-bit ids, shuffled), url (the same with URL ids), sparse (6 edges a vertex) or random (no locality). Default: web.")
    GraphShape shape = GraphShape.WEB;

    @Option(
        names = "--night",
        paramLabel = "N",
        description =
            "The same crawl N nights later. Each night changes 2%% of the links and replaces 0.2%% of the pages. Default: 0.")
    int night;

    @Option(
        names = "--lift",
        paramLabel = "M",
        description =
            "Join M copies of a smaller graph, so that the exact ranks are known at any size. M must divide --edges. A web graph then has 25.6 edges a vertex.")
    @Nullable Integer copyCount;

    @Option(
        names = "--compression",
        paramLabel = "CODEC",
        description = "none, zstd or gzip. Default: none.")
    PartCompression compression = PartCompression.NONE;

    @Override
    PartFiles createPartFiles() {
      if (copyCount != null && night != 0) {
        throw StaggerException.invalidInput("--lift needs --night 0, but --night is " + night);
      }
      return compression.compressParts(
          copyCount == null
              ? new GraphGenerator(shape, edgeCount, seed, night).createPartFiles()
              : new LiftedGraph(shape, edgeCount, copyCount, seed).createPartFiles());
    }
  }

  @Command(
      name = "points",
      description = "Write vectors as .npy files.",
      footer = {
        "%nExample:",
        "  stagger generate points --points 2m --dimensions 128 --output vectors"
      })
  static final class Points extends GenerateCommand {
    @Option(
        names = "--points",
        required = true,
        paramLabel = "COUNT",
        converter = CountConverter.class,
        description = "The row count, such as 50k or 2m.")
    long pointCount;

    @Option(
        names = "--dimensions",
        paramLabel = "D",
        description = "Default: 128, or 768 for embeddings.")
    @Nullable Integer statedDimensionCount;

    @Option(
        names = "--shape",
        paramLabel = "SHAPE",
        description =
            "topics, unstructured, duplicates, far_from_origin (all float32) or embeddings (float16, like those of text). Default: topics.")
    PointShape shape = PointShape.TOPICS;

    @Override
    PartFiles createPartFiles() {
      int dimensionCount =
          Objects.requireNonNullElse(
              statedDimensionCount, shape == PointShape.EMBEDDINGS ? 768 : 128);
      return new PointGenerator(shape, pointCount, dimensionCount, seed).createPartFiles();
    }
  }
}
