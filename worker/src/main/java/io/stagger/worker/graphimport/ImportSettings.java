package io.stagger.worker.graphimport;

import io.stagger.api.JobParameters;
import java.util.List;

/**
 * What the phases of a graph import know before any row is read. Equal on all workers.
 *
 * @param splits one for each task of the first phase, in input order
 * @param threadCount the compute threads of all workers
 * @param workerMemoryBytes the memory of the smallest worker
 * @param taskMemoryBytes the heap that one task may use, its input pieces included
 * @param maxBlockBytes the limit of a stored block
 * @param minUnitCount a lower bound of the number of units, or 0
 * @param tuning the switches of {@code --tuning}
 */
public record ImportSettings(
    List<Split> splits,
    boolean textIds,
    boolean weighted,
    boolean undirected,
    int workerCount,
    int threadCount,
    long workerMemoryBytes,
    long taskMemoryBytes,
    long maxBlockBytes,
    int minUnitCount,
    JobParameters tuning) {

  /** The rows of a split. */
  public enum SplitKind {
    /** Two ids, and a weight if the graph is weighted. */
    EDGES,
    /** One id, which becomes a vertex. */
    VERTICES,
    /** One id and a value of an earlier result, in its order. The id does not become a vertex. */
    ORDER_HINTS
  }

  /**
   * A part of one input.
   *
   * @param byteCount its size in the files, which may be compressed, and is not bounded
   */
  public record Split(SplitKind kind, long byteCount) {}
}
