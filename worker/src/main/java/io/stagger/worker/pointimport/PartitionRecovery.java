package io.stagger.worker.pointimport;

import io.stagger.storage.BlockContent;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.BlockRef;
import io.stagger.worker.pointimport.proto.ImportedPartition;
import io.stagger.worker.runtime.Topology;
import io.stagger.worker.stage.StageBlocks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * The partitions of which this worker is the intended second holder. If an owner is lost before the
 * import ends, this worker becomes the owner: from a replica, or else by reading the rows again.
 * The block keeps its id, so the iteration that runs on the layout continues.
 */
final class PartitionRecovery {
  private final Topology topology;
  private final StageBlocks blocks;
  private final ReplicationQueue replication;
  private final Map<Integer, List<ImportedPartition>> partitionsByOwner = new TreeMap<>();
  private final Map<BlockId, BlockRef> redirectedBlocks = new HashMap<>();
  private int loadingCount;

  PartitionRecovery(Topology topology, StageBlocks blocks, ReplicationQueue replication) {
    this.topology = topology;
    this.blocks = blocks;
    this.replication = replication;
  }

  void addPartition(int owner, ImportedPartition partition) {
    partitionsByOwner.computeIfAbsent(owner, _ -> new ArrayList<>()).add(partition);
  }

  void addRedirectedBlock(BlockRef block) {
    redirectedBlocks.put(block.getId(), block);
  }

  Set<Integer> listOwners() {
    return partitionsByOwner.keySet();
  }

  /** Returns whether every partition of a lost owner has been passed on to replication. */
  boolean isComplete() {
    return loadingCount == 0;
  }

  void recoverPartitionsOfLostOwners(PartitionRereader rereader) {
    rereader.repeatRequestsToLostReaders();
    for (int owner : List.copyOf(listOwners())) {
      if (!topology.isLive(owner)) {
        Objects.requireNonNull(partitionsByOwner.remove(owner))
            .forEach(partition -> recoverPartition(partition, rereader));
      }
    }
  }

  private void recoverPartition(ImportedPartition partition, PartitionRereader rereader) {
    loadingCount++;
    BlockId id = partition.getBlock().getId();
    if (blocks.isLocal(id) || redirectedBlocks.containsKey(id)) {
      blocks.mapBlock(
          redirectedBlocks.getOrDefault(id, partition.getBlock()),
          content -> addLoadedPartition(partition, content, () -> {}));
    } else {
      rereader.requestPartition(
          partition,
          content ->
              addLoadedPartition(
                  partition, BlockContent.ofMemory(content), rereader::releasePermit));
    }
  }

  private void addLoadedPartition(
      ImportedPartition partition, BlockContent content, Runnable onAccepted) {
    loadingCount--;
    replication.addPartition(partition, content, onAccepted);
  }
}
