package io.stagger.worker.pipeline.runtime;

import io.stagger.transport.proto.ManifestEntry;
import io.stagger.worker.pipeline.proto.PartitionSlots;
import io.stagger.worker.runtime.Topology;
import io.stagger.worker.stage.StageBlocks;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Stores the blocks of tasks on the slots of their partitions. */
final class BlockWriter {
  private final Topology topology;
  private final StageBlocks store;
  private final PipelineHost host;
  private final long maxPendingBytes;
  private PartitionSlots slots = PartitionSlots.getDefaultInstance();
  private long pendingBytes;

  BlockWriter(Topology topology, StageBlocks store, PipelineHost host, long maxPendingBytes) {
    this.topology = topology;
    this.host = host;
    this.store = store;
    this.maxPendingBytes = maxPendingBytes;
  }

  void setSlots(PartitionSlots partitionSlots) {
    slots = partitionSlots;
  }

  /** Returns whether no further task should start until a write ends. */
  boolean isFull() {
    return pendingBytes > maxPendingBytes;
  }

  /** With {@code avoidsHome}, the blocks go to their standbys and to this worker. */
  void writeBlocks(
      List<TaskRun.Block> blocks, boolean avoidsHome, Consumer<List<ManifestEntry>> onDurable) {
    List<ManifestEntry> entries = new ArrayList<>();
    int blockCount = blocks.size();
    for (TaskRun.Block block : blocks) {
      long byteCount = block.content().byteSize();
      ManifestEntry.Builder entry =
          ManifestEntry.newBuilder().setRole(block.role()).addPartitions(block.partition());
      int[] holders = chooseHolders(block.partition(), avoidsHome);
      pendingBytes += byteCount;
      store.write(
          store.createBlockId(PipelineNode.FINAL_SEQUENCE),
          block.content(),
          holders,
          written -> {
            pendingBytes -= byteCount;
            host.onBlockWritten(written.getId(), block.content(), holders[0]);
            entries.add(entry.setBlock(written).build());
            if (entries.size() == blockCount) {
              onDurable.accept(entries);
            }
          });
    }
  }

  /** The first holder becomes the home. Standbys differ, so no worker gets many further units. */
  private int[] chooseHolders(int partition, boolean avoidsHome) {
    int standby = slots.getStandbys(partition);
    if (!avoidsHome) {
      return new int[] {slots.getHomes(partition), standby};
    }
    int self = topology.getLocalWorker();
    String domain = topology.getWorker(self).getFailureDomain();
    return domain.equals(topology.getWorker(standby).getFailureDomain())
        ? new int[] {self}
        : new int[] {standby, self};
  }
}
