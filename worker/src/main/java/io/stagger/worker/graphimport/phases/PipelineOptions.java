package io.stagger.worker.graphimport.phases;

import io.stagger.api.JobParameters;
import io.stagger.api.StaggerException;
import io.stagger.worker.graphimport.ImportSettings;
import io.stagger.worker.stage.TuningSwitches;

/**
 * The settings with their tuning switches parsed, and the sizes of units that follow from them.
 * <em>Work</em> is the cost of a round of iteration, in units of one local edge.
 *
 * @param requestedUnitCount the number of units to aim for, or 0 to choose it from the graph
 * @param remoteTargetWork the work of a row that a unit sends. A received row has half of it.
 */
record PipelineOptions(
    ImportSettings settings,
    Partitioner partitioner,
    int requestedUnitCount,
    int remoteTargetWork) {

  /** The order of the vertices, whose intervals become the units. */
  enum Partitioner {
    /** {@link #RANGE} if a sample of the edges shows locality, and {@link #CLUSTER} otherwise. */
    AUTO,
    /** The order of the ids. */
    RANGE,
    /** The order of a warm start, or of clusters found by label propagation. */
    CLUSTER
  }

  static final int VERTEX_WORK = 6;

  /** String ids count as work, so that the limit of a unit's work also bounds their size. */
  static final int TEXT_BYTES_PER_WORK = 8;

  private static final int DEFAULT_REMOTE_TARGET_WORK = 8;
  private static final int MAX_REMOTE_TARGET_WORK = 100;
  private static final int MAX_REQUESTED_UNIT_COUNT = 1 << 20;
  private static final int MIN_UNITS_PER_WORKER = 8;
  private static final int MAX_UNITS_PER_WORKER = 16;

  /** The fixed costs of smaller units exceed the gain of finer moves. */
  private static final long PREFERRED_UNIT_WORK = 1 << 20;

  /**
   * A worker with less memory for each unit of that work gets smaller units. So only a share that
   * takes a small part of the memory has fewer units, and their size cannot matter after a loss.
   */
  private static final long MIN_MEMORY_BYTES_PER_UNIT_WORK = 2048;

  private static final int MIN_UNITS_PER_THREAD = 4;
  private static final long MIN_UNIT_WORK = 1 << 13;
  private static final long MAX_MEAN_UNIT_EDGE_COUNT = 1 << 23;
  private static final int BUILD_BYTES_PER_WORK = 20;
  private static final int BUILD_BYTES_PER_WEIGHT = 24;
  private static final int BLOCK_BYTES_PER_WORK = 32;

  static PipelineOptions parse(ImportSettings settings) {
    JobParameters tuning = settings.tuning();
    int workerCount = settings.workerCount();
    int unitsPerWorker =
        TuningSwitches.parseCount(
            tuning, "partitions-per-worker", 0, 0, MAX_REQUESTED_UNIT_COUNT / workerCount);
    return new PipelineOptions(
        settings,
        parsePartitioner(tuning.findString("partitioner").orElse("auto")),
        unitsPerWorker * workerCount,
        TuningSwitches.parseCount(
            tuning, "remote-target-work", DEFAULT_REMOTE_TARGET_WORK, 0, MAX_REMOTE_TARGET_WORK));
  }

  private static Partitioner parsePartitioner(String name) {
    return switch (name) {
      case "auto" -> Partitioner.AUTO;
      case "range" -> Partitioner.RANGE;
      case "cluster" -> Partitioner.CLUSTER;
      default ->
          throw StaggerException.invalidInput(
              "partitioner must be auto, range or cluster, but is '%s'".formatted(name));
    };
  }

  long computeRowWork(long sentRowCount, long receivedRowCount) {
    return remoteTargetWork * sentRowCount + remoteTargetWork / 2 * receivedRowCount;
  }

  int chooseUnitCount(long totalWork, long edgeCount) {
    long buildBytes =
        BUILD_BYTES_PER_WORK * totalWork
            + (settings.weighted() ? BUILD_BYTES_PER_WEIGHT * edgeCount : 0);
    long minCount =
        Math.max(
            Math.ceilDiv(buildBytes, settings.taskMemoryBytes()),
            Math.ceilDiv(BLOCK_BYTES_PER_WORK * totalWork, settings.maxBlockBytes()));
    minCount = Math.max(minCount, settings.minUnitCount());
    if (requestedUnitCount > 0) {
      return Math.toIntExact(Math.max(requestedUnitCount, minCount));
    }
    int threadCount = settings.threadCount();
    long unitWork =
        Math.clamp(
            settings.workerMemoryBytes() / MIN_MEMORY_BYTES_PER_UNIT_WORK, 1, PREFERRED_UNIT_WORK);
    int countPerWorker =
        Math.clamp(
            totalWork / settings.workerCount() / unitWork,
            MIN_UNITS_PER_WORKER,
            MAX_UNITS_PER_WORKER);
    long countPerThread =
        Math.max(
            MIN_UNITS_PER_THREAD,
            Math.ceilDiv(countPerWorker * settings.workerCount(), threadCount));
    long count = Math.min(countPerThread * threadCount, Math.ceilDiv(totalWork, MIN_UNIT_WORK));
    minCount = Math.max(minCount, Math.ceilDiv(edgeCount, MAX_MEAN_UNIT_EDGE_COUNT));
    return roundTaskCount(count, minCount);
  }

  /** Returns at least {@code minCount}, and a multiple of the threads unless it is below that. */
  int roundTaskCount(long preferredCount, long minCount) {
    int threadCount = settings.threadCount();
    long count = Math.max(1, Math.max(preferredCount, minCount));
    return Math.toIntExact(
        count < threadCount
            ? count
            : threadCount * Math.max(count / threadCount, Math.ceilDiv(minCount, threadCount)));
  }
}
