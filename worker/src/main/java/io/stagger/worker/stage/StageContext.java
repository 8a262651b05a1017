package io.stagger.worker.stage;

import io.stagger.api.Algorithm;
import io.stagger.api.JobParameters;
import io.stagger.api.exact.ModelPart;
import io.stagger.formats.location.FileAccess;
import io.stagger.transport.grid.UnitSlots;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.DatasetKind;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.runtime.EventLoop;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Everything that a {@link Stage} may use. Only the stage holds it, and gives each of its parts the
 * services that this part needs. Every method and callback runs on the event loop. No callback runs
 * before its method returns, or after the attempt has ended.
 */
public interface StageContext extends StageLinks, StageThreads, StageControl {
  StageAssignment getAssignment();

  /** Returns this worker's slot. */
  int getWorkerIndex();

  Placement getPlacement();

  PartitionGroups getGroups();

  /**
   * Returns where an import should store new units: a contiguous range on each slot that is live
   * and not leaving. Workers at the same epoch get the same result.
   *
   * @param memoryBytes the dataset's memory estimate, or 0 if it is unknown
   */
  default UnitSlots planUnits(long[] unitWeights, long memoryBytes) {
    int[] builders = new int[unitWeights.length];
    Arrays.fill(builders, -1);
    return planUnits(unitWeights, builders, memoryBytes);
  }

  /** As above, but prefers the slot in {@code builders} that will build each unit, or -1. */
  default UnitSlots planUnits(long[] unitWeights, int[] builders, long memoryBytes) {
    boolean isGraph = getAssignment().getSpec().getDatasetKind() == DatasetKind.DATASET_KIND_GRAPH;
    return getPlacement().planUnits(unitWeights, builders, memoryBytes, /* keepsGroups= */ isGraph);
  }

  /** Returns the job's algorithm, built in or from its jar. ITERATE stages only. */
  Algorithm getAlgorithm();

  /** Returns the job's parameters with its attachments. ITERATE stages only. */
  JobParameters getParameters();

  /** Returns the clock and timers. Actions are dropped once the attempt has ended. */
  EventLoop getEventLoop();

  RandomGenerator getRandom();

  StageBlocks getBlocks();

  /** Returns access to input and output files under this worker's allowed roots. */
  FileAccess getFiles();

  /**
   * Returns the decoded blocks that the stages of this job share on this worker. Import puts each
   * partition here, so iteration starts without reading it back.
   */
  Map<BlockId, Object> getJobCache();

  /** Offers the model with which this attempt finishes to {@link #takeFinishedModel}. */
  void cacheFinishedModel(Supplier<List<ModelPart>> parts);

  /** Returns the finished model of {@code attemptId} once, or no parts if this worker lacks it. */
  List<ModelPart> takeFinishedModel(long attemptId);

  /** Pauses the worker for a full garbage collection, which frees unreachable native segments. */
  void releaseNativeMemory();

  /** Closes {@code resource} on an I/O thread, once the leader has ended the attempt. */
  void closeAfterAttempt(AutoCloseable resource);
}
