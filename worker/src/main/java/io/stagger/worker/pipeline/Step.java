package io.stagger.worker.pipeline;

import java.util.Map;

/** The next step of a pipeline. Immutable, and derived in the same way on every worker. */
public sealed interface Step permits Phase, Step.Completion {
  /** Returns the totals that the earlier phases have counted, such as {@code edgeCount}. */
  Map<String, Double> getMetrics();

  /** The end of a pipeline, with the {@code metadata} of the blocks that its last phase stored. */
  record Completion(byte[] metadata, Map<String, Double> metrics) implements Step {
    @Override
    public Map<String, Double> getMetrics() {
      return metrics;
    }
  }
}
