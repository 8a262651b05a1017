package io.stagger.worker.pipeline;

import java.util.List;
import java.util.Map;

/**
 * Tasks that start when all earlier phases are complete. Every method may run on any thread of any
 * worker, concurrently and repeatedly, and must give the same bytes each time: the runtime mixes
 * the outputs of different runs of one task.
 */
public non-sealed interface Phase extends Step {
  /** Returns a name that is unique in the pipeline, by which later phases read the outputs. */
  String getName();

  int getTaskCount();

  /** Returns what {@code task} reads through {@link TaskContext#getPieces}. */
  List<InputRange> listInputs(int task);

  /**
   * Returns the outputs of earlier phases that are deleted once this phase is complete. Their
   * producers run again whenever a task that reads them does, so few tasks should read each.
   */
  default List<OutputId> listReleasedOutputs() {
    return List.of();
  }

  /**
   * Returns the relative work of iteration for each partition of {@link TaskContext#storeBlock}, or
   * nothing if this phase stores no blocks. Consecutive tasks should store consecutive partitions.
   */
  default long[] listPartitionWeights() {
    return new long[0];
  }

  /**
   * Returns whether later phases will probably exchange data between all pairs of workers. Only the
   * first phase is asked, whose idle workers then open those connections.
   */
  default boolean expectsAllPairs() {
    return false;
  }

  /** Runs {@code task}, and returns its summary. All summaries go to one worker. */
  byte[] runTask(int task, TaskContext context);

  /** Returns the result of the phase from its {@code summaries}. Every worker gets a copy. */
  byte[] reduceSummaries(List<byte[]> summaries);

  /** Returns the step after this phase, given the {@code result} of {@link #reduceSummaries}. */
  Step planNextStep(byte[] result);

  @Override
  default Map<String, Double> getMetrics() {
    return Map.of();
  }
}
