package io.stagger.cli.warmup;

import io.stagger.client.JobRequest;
import io.stagger.client.model.InputKind;
import io.stagger.generator.graph.GraphGenerator;
import io.stagger.generator.graph.GraphShape;
import io.stagger.generator.points.PointGenerator;
import io.stagger.generator.points.PointShape;
import java.io.IOException;
import java.nio.file.Path;

/** A small job of the nightly, with a generated input. */
sealed interface SyntheticJob {
  /** Small parts, because cancellation is checked between them. */
  int PART_COUNT = 32;

  long SEED = 1;

  void writeInputPart(Path directory, int part) throws IOException;

  JobRequest createRequest();

  record PageRank(GraphShape shape, int edgeCount) implements SyntheticJob {
    @Override
    public void writeInputPart(Path directory, int part) throws IOException {
      new GraphGenerator(shape, edgeCount, SEED)
          .writeShard(directory, PART_COUNT, part, PART_COUNT);
    }

    @Override
    public JobRequest createRequest() {
      return JobRequest.forAlgorithm("pagerank", InputKind.GRAPH);
    }
  }

  record KMeans(int pointCount, int dimensionCount, int clusterCount) implements SyntheticJob {
    @Override
    public void writeInputPart(Path directory, int part) throws IOException {
      new PointGenerator(PointShape.TOPICS, pointCount, dimensionCount, SEED)
          .writeShard(directory, PART_COUNT, part, PART_COUNT);
    }

    @Override
    public JobRequest createRequest() {
      return JobRequest.forAlgorithm("kmeans", InputKind.POINTS)
          .putParameter("k", clusterCount)
          .putParameter("max-rounds", 8);
    }
  }
}
