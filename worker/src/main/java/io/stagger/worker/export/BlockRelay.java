package io.stagger.worker.export;

import io.stagger.worker.export.proto.ExportMessage;
import io.stagger.worker.runtime.Channel;
import io.stagger.worker.runtime.Topology;
import io.stagger.worker.stage.StageBlocks;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Reads a task's block through another worker, so that the reader does not connect to its holders.
 * A relay buffers only requested blocks, so the reader's limit on running reads bounds both sides.
 */
final class BlockRelay {
  /** A block may exceed the limit on one message. */
  private static final int MAX_FRAGMENT_BYTES = 1 << 20;

  /** Up to this many workers, a collector reads from the holders, which saves one transfer. */
  private static final int MAX_DIRECT_READ_WORKER_COUNT = 32;

  private record PendingRead(ByteBuffer content, Consumer<MemorySegment> onContent) {}

  private final Topology topology;
  private final Channel<ExportMessage> channel;
  private final StageBlocks blocks;
  private final List<ExportTask> tasks;
  private final Map<Integer, PendingRead> readsByTask = new HashMap<>();

  BlockRelay(
      Topology topology,
      Channel<ExportMessage> channel,
      StageBlocks blocks,
      List<ExportTask> tasks) {
    this.topology = topology;
    this.channel = channel;
    this.blocks = blocks;
    this.tasks = tasks;
  }

  /** Reads the block of {@code task}, which must have no other running read on this worker. */
  void readBlock(ExportTask task, Consumer<MemorySegment> onContent) {
    int worker = topology.getLocalWorker();
    int relayWorker =
        ExportCollector.getRelayWorker(topology, worker, task.candidates().getFirst());
    if (relayWorker == worker || topology.getWorkerCount() <= MAX_DIRECT_READ_WORKER_COUNT) {
      blocks.read(task.block(), onContent);
      return;
    }

    ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(task.block().getLength()));
    readsByTask.put(task.index(), new PendingRead(content, onContent));
    channel.send(relayWorker, createMessage(ExportMessage.Kind.KIND_READ_BLOCK, task.index()));
  }

  void onReadRequest(int reader, int taskIndex) {
    blocks.read(tasks.get(taskIndex).block(), content -> sendFragments(reader, taskIndex, content));
  }

  /** Fragments need no offset, because messages from one worker arrive once and in order. */
  void onFragment(int taskIndex, ByteBuffer fragment) {
    PendingRead read = Objects.requireNonNull(readsByTask.get(taskIndex));
    if (!read.content().put(fragment).hasRemaining()) {
      readsByTask.remove(taskIndex);
      read.onContent().accept(MemorySegment.ofBuffer(read.content().flip()));
    }
  }

  private void sendFragments(int reader, int taskIndex, MemorySegment remaining) {
    long fragmentBytes = Math.min(remaining.byteSize(), MAX_FRAGMENT_BYTES);
    if (fragmentBytes > 0) {
      channel.send(
          reader,
          createMessage(ExportMessage.Kind.KIND_BLOCK_FRAGMENT, taskIndex),
          remaining.asSlice(0, fragmentBytes).asByteBuffer(),
          () -> sendFragments(reader, taskIndex, remaining.asSlice(fragmentBytes)));
    }
  }

  private static ExportMessage createMessage(ExportMessage.Kind kind, int taskIndex) {
    return ExportMessage.newBuilder().setKind(kind).setTask(taskIndex).build();
  }
}
