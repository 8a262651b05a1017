package io.stagger.coordinator.core.repair;

import io.stagger.coordinator.metadata.BlockTable;
import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.coordinator.metadata.WorkerTable;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.ReplacementRecord.Phase;
import io.stagger.storage.BlockClient;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.Manifest;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** How many safe copies each block should have. Results have three, if there are enough domains. */
final class CopyGoals {
  private static final int RESULT_COPY_COUNT = 3;

  private final ClusterState state;
  private final int copyCount;
  private Map<String, Manifest> resultsByJobId = new LinkedHashMap<>();
  private final Map<BlockId, Integer> resultCountsByBlock = new HashMap<>();
  private int maxCopyCount;
  private long stateVersion = -1;

  CopyGoals(ClusterState state, int copyCount) {
    this.state = state;
    this.copyCount = copyCount;
  }

  int getCopyCount(BlockId block) {
    return Math.min(
        maxCopyCount, resultCountsByBlock.containsKey(block) ? RESULT_COPY_COUNT : copyCount);
  }

  /** Passes each block whose goal may have changed to {@code onChange}; at first, every block. */
  void updateGoals(Consumer<BlockId> onChange) {
    if (stateVersion == state.getVersion()) {
      return;
    }
    stateVersion = state.getVersion();
    int previousMax = maxCopyCount;
    maxCopyCount =
        Math.clamp(
            WorkerTable.countFailureDomains(state.getWorkers().listSchedulable()),
            BlockClient.DURABLE_COPY_COUNT,
            RESULT_COPY_COUNT);
    if (maxCopyCount != previousMax) {
      state.getBlocks().listBlocks().forEach(onChange);
    }
    Map<String, Manifest> releasedResults = resultsByJobId;
    resultsByJobId = new LinkedHashMap<>();
    for (JobRecord job : state.getJobs().listJobs()) {
      if (job.hasLastRound()) {
        resultsByJobId.put(job.getId(), job.getLastRound());
      }
    }
    // A restore finds a recomputed result only through its manifest block.
    state.getReplacements().listRecords().stream()
        .filter(record -> record.getPhase() == Phase.PHASE_STORED)
        .forEach(record -> resultsByJobId.put(record.getJobId() + " manifest", record.getPinned()));
    resultsByJobId.forEach((key, result) -> {
      // A recomputation gives a job another result. An unchanged one is the same object.
      if (!releasedResults.remove(key, result)) {
        addResult(result, 1, onChange);
      }
    });
    releasedResults.values().forEach(result -> addResult(result, -1, onChange));
  }

  private void addResult(Manifest result, int difference, Consumer<BlockId> onChange) {
    for (BlockId block : BlockTable.listBlockIds(result)) {
      resultCountsByBlock.merge(block, difference, Integer::sum);
      resultCountsByBlock.remove(block, 0);
      onChange.accept(block);
    }
  }
}
