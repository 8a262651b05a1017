package io.stagger.api.fixedpoint;

import io.stagger.api.JobParameters;
import io.stagger.api.graph.GraphMetadata;

/**
 * A fixed-point algorithm whose vertex counts and global indexes are {@code long}, so that its code
 * does not limit a graph to 2^31 vertices.
 */
public interface LargeGraphAlgorithm extends FixedPointAlgorithm {
  /** Has the contract of {@link FixedPointAlgorithm#createJob}. */
  LargeGraphJob createJob(JobParameters parameters, LargeGraphSummary graph);

  @Override
  default FixedPointJob createJob(JobParameters parameters, GraphSummary graph) {
    GraphMetadata metadata = graph.metadata();
    return createJob(
        parameters,
        new LargeGraphSummary(
            metadata.getVertexCount(),
            metadata.edgeCount(),
            metadata.textIds(),
            metadata.weighted(),
            metadata.undirected(),
            graph.vertexValues()));
  }
}
