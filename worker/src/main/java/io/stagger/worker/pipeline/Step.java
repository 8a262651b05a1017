package io.stagger.worker.pipeline;

import java.util.Map;

/** The next step of a pipeline. Immutable, and derived in the same way on every worker. */
public sealed interface Step permits Phase, Step.Completion {
  /** Returns the totals that the earlier phases have counted, such as {@code edgeCount}. */
  Map<String, Double> getMetrics();

  /**
   * The end of a pipeline, with the {@code metadata} of the blocks that its last phase stored.
   *
   * @param rowWorkByUnit of a graph: a measure of the far rows that each unit sends and receives
   */
  record Completion(byte[] metadata, Map<String, Double> metrics, long[] rowWorkByUnit)
      implements Step {
    public Completion(byte[] metadata, Map<String, Double> metrics) {
      this(metadata, metrics, new long[0]);
    }

    @Override
    public Map<String, Double> getMetrics() {
      return metrics;
    }
  }
}
