package io.stagger.benchmarks.labels;

import io.stagger.cli.console.CountConverter;
import io.stagger.generator.points.PointSampler;
import io.stagger.generator.points.PointShape;
import io.stagger.reference.kmeans.LabelChecker;
import io.stagger.reference.kmeans.ReferenceMetric;
import io.stagger.reference.kmeans.SamplePlan;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The options that must be equal for check-labels and merge-label-reports. */
final class LabelCheckOptions {
  @Option(
      names = "--points",
      required = true,
      paramLabel = "COUNT",
      converter = CountConverter.class,
      description = "As for 'stagger generate points'.")
  long pointCount;

  @Option(names = "--dimensions", paramLabel = "D", description = "Default: 768.")
  int dimensionCount = 768;

  @Option(names = "--shape", paramLabel = "SHAPE", description = "Default: embeddings.")
  PointShape shape = PointShape.EMBEDDINGS;

  @Option(names = "--seed", paramLabel = "S", description = "That of the points. Default: 1.")
  long seed = 1;

  @Option(names = "--metric", paramLabel = "euclidean|cosine", description = "Default: euclidean.")
  ReferenceMetric metric = ReferenceMetric.EUCLIDEAN;

  @Option(
      names = "--label-samples",
      paramLabel = "N",
      description = "Rows of the whole input that get an exhaustive search. Default: 10000.")
  int labelCount = 10_000;

  @Option(
      names = "--mean-samples",
      paramLabel = "N",
      description = "Clusters whose exact mean is computed. Default: 256.")
  int meanCount = 256;

  @Option(names = "--sample-seed", paramLabel = "S", description = "Default: 1.")
  long sampleSeed = 1;

  @Option(
      names = "--result",
      required = true,
      paramLabel = "DIR",
      description = "The job's output directory on this machine.")
  Path resultDirectory = Path.of("");

  LabelChecker createChecker() throws IOException {
    return new LabelChecker(
        new PointSampler(shape, dimensionCount, seed)::sampleRow,
        new SamplePlan(pointCount, metric, labelCount, meanCount, sampleSeed),
        resultDirectory.resolve("centroids.npy"));
  }
}
