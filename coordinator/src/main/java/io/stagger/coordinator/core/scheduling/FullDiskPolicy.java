package io.stagger.coordinator.core.scheduling;

import static io.stagger.coordinator.metadata.WorkerTable.computeMemoryCapacity;
import static io.stagger.coordinator.metadata.WorkerTable.countFailureDomains;

import io.stagger.coordinator.core.membership.WorkerSessions;
import io.stagger.coordinator.metadata.BlockTable;
import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.storage.BlockClient;
import io.stagger.transport.grid.SlotShares;
import io.stagger.transport.grid.UnitMemory;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.WorkerInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A worker keeps the blocks of its units on the heap if its disk has no space for them. An
 * iteration therefore runs without the workers that have room in neither, if the others can run it.
 */
final class FullDiskPolicy {
  private final ClusterState state;
  private final WorkerSessions sessions;

  FullDiskPolicy(ClusterState state, WorkerSessions sessions) {
    this.state = state;
    this.sessions = sessions;
  }

  /** Prefers workers with room for their standby units too, which a takeover opens. */
  List<WorkerInfo> selectWorkers(JobSpec spec, Manifest dataset, List<WorkerInfo> workers) {
    long heapBytes = UnitMemory.estimateResources(spec, dataset).getMemoryBytes();
    List<BlockRef> blocks = BlockTable.listUnitBlocks(dataset);
    for (int copyCount = BlockClient.DURABLE_COPY_COUNT; copyCount > 0; copyCount--) {
      List<WorkerInfo> selected = listWorkersWithSpace(workers, blocks, heapBytes, copyCount);
      if (selected.size() == workers.size()
          || (countFailureDomains(selected) >= BlockClient.DURABLE_COPY_COUNT
              && heapBytes <= computeMemoryCapacity(selected)
              && listWorkersWithSpace(selected, blocks, heapBytes, copyCount).equals(selected))) {
        return selected;
      }
    }
    return workers;
  }

  /** Lists those of {@code workers} that can keep {@code copyCount} times their share of blocks. */
  private List<WorkerInfo> listWorkersWithSpace(
      List<WorkerInfo> workers, List<BlockRef> blocks, long heapBytes, int copyCount) {
    double blockBytes = (double) blocks.stream().mapToLong(BlockRef::getLength).sum();
    double[] shares = SlotShares.computeShares(workers, heapBytes);
    List<WorkerInfo> selected = new ArrayList<>();
    Map<Long, Long> heldBytes = null;
    for (int index = 0; index < shares.length; index++) {
      WorkerInfo worker = workers.get(index);
      // The caches of a worker may take the other half.
      double spareHeapBytes =
          ((double) worker.getMemoryBytes() - shares[index] * (double) heapBytes) / 2;
      long freeBytes = sessions.getLastHeartbeat(worker.getIncarnation()).getFreeDiskBytes();
      double missingBytes =
          Math.min(1, copyCount * shares[index]) * blockBytes
              - Math.max(0, spareHeapBytes)
              - (double) Math.max(0, freeBytes);
      if (missingBytes > 0 && sessions.hasAnswered(worker, 0)) {
        // The leader asks ten times a second, and this visits every block.
        heldBytes = heldBytes == null ? sumBytesByHolder(blocks) : heldBytes;
        if (missingBytes > (double) heldBytes.getOrDefault(worker.getIncarnation(), 0L)) {
          continue;
        }
      }
      selected.add(worker);
    }
    return selected;
  }

  private Map<Long, Long> sumBytesByHolder(List<BlockRef> blocks) {
    Map<Long, Long> bytesByIncarnation = new HashMap<>();
    for (BlockRef block : blocks) {
      for (WorkerInfo holder : state.getBlocks().listLiveHolders(block)) {
        bytesByIncarnation.merge(holder.getIncarnation(), block.getLength(), Long::sum);
      }
    }
    return bytesByIncarnation;
  }
}
