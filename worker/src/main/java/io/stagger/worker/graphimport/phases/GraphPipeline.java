package io.stagger.worker.graphimport.phases;

import io.stagger.worker.graphimport.ImportSettings;
import io.stagger.worker.pipeline.Phase;

/** The entry point of the import's phases. */
public final class GraphPipeline {
  /** The role of the blocks that the last phase stores. */
  public static final String GRAPH_ROLE = "graph";

  private GraphPipeline() {}

  /** Throws if a switch of {@code settings.tuning()} is invalid. */
  public static Phase createFirstPhase(ImportSettings settings) {
    return new ParsePhase(PipelineOptions.parse(settings));
  }
}
