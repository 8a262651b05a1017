package io.stagger.storage.replication;

import io.stagger.storage.BlockClient;
import io.stagger.storage.local.BlockFormat;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.transport.runtime.TaskPool;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.Consumer;

/** Computes a block's checksum and then stores the block in two failure domains. */
final class WriteOperation extends HedgedOperation<BlockRef> {
  /** Creates the write of one copy. */
  interface TransferFactory {
    Transfer<BlockRef> createWrite(
        WorkerInfo worker,
        BlockRef block,
        MemorySegment content,
        Transfer.Listener<BlockRef> listener);
  }

  private final TaskPool ioPool;
  private final TransferFactory transferFactory;
  private final BlockId id;
  private final MemorySegment content;
  private final Consumer<BlockRef> onWritten;
  private BlockRef block = BlockRef.getDefaultInstance();

  WriteOperation(
      OperationQueue queue,
      TaskPool ioPool,
      TransferFactory transferFactory,
      BlockId id,
      MemorySegment content,
      List<WorkerInfo> candidates,
      Consumer<BlockRef> onWritten,
      Consumer<Throwable> onFailure) {
    super(queue, candidates, BlockClient.DURABLE_COPY_COUNT, onFailure);
    this.ioPool = ioPool;
    this.transferFactory = transferFactory;
    this.id = id;
    this.content = content;
    this.onWritten = onWritten;
  }

  /** Saves the pass over the content that computes its checksum. */
  void setDescription(BlockRef description) {
    block = description.toBuilder().clearHolders().build();
  }

  @Override
  void start() {
    if (block.hasId()) {
      startTransfers();
      return;
    }
    ioPool.submit(
        () -> {
          BlockClient.checkBlockLength(content.byteSize());
          return BlockFormat.describeBlock(id, content);
        },
        description -> {
          block = description;
          startTransfers();
        },
        this::failOperation);
  }

  @Override
  Transfer<BlockRef> createTransfer(WorkerInfo worker) {
    return transferFactory.createWrite(worker, block, content, this);
  }

  @Override
  void reportResult(BlockRef result, List<WorkerInfo> workers) {
    BlockRef.Builder writtenBlock = result.toBuilder();
    workers.forEach(worker -> writtenBlock.addHolders(worker.getIncarnation()));
    onWritten.accept(writtenBlock.build());
  }

  @Override
  String describeGoal() {
    return "write block " + BlockFormat.formatId(id);
  }
}
