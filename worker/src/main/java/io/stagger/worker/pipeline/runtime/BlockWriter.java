package io.stagger.worker.pipeline.runtime;

import io.stagger.transport.proto.ManifestEntry;
import io.stagger.worker.pipeline.proto.PartitionSlots;
import io.stagger.worker.stage.StageBlocks;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Stores the blocks of tasks on the slots of their partitions. */
final class BlockWriter {
  private final StageBlocks store;
  private final PipelineHost host;
  private final long maxPendingBytes;
  private PartitionSlots slots = PartitionSlots.getDefaultInstance();
  private long pendingBytes;

  BlockWriter(StageBlocks store, PipelineHost host, long maxPendingBytes) {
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

  void writeBlocks(List<TaskRun.Block> blocks, Consumer<List<ManifestEntry>> onDurable) {
    List<ManifestEntry> entries = new ArrayList<>();
    int blockCount = blocks.size();
    for (TaskRun.Block block : blocks) {
      long byteCount = block.content().byteSize();
      ManifestEntry.Builder entry =
          ManifestEntry.newBuilder().setRole(block.role()).addPartitions(block.partition());
      int homeSlot = slots.getHomes(block.partition());
      pendingBytes += byteCount;
      store.write(
          store.createBlockId(PipelineNode.FINAL_SEQUENCE),
          block.content(),
          new int[] {homeSlot, slots.getStandbys(block.partition())},
          written -> {
            pendingBytes -= byteCount;
            host.onBlockWritten(written.getId(), block.content(), homeSlot);
            entries.add(entry.setBlock(written).build());
            if (entries.size() == blockCount) {
              onDurable.accept(entries);
            }
          });
    }
  }
}
