package io.stagger.worker.pointimport;

import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.worker.pointimport.proto.ImportedPartition;
import io.stagger.worker.runtime.Topology;
import io.stagger.worker.stage.StageBlocks;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the partitions that this worker owns to two failure domains, and keeps them in the job
 * cache while they fit in memory.
 *
 * <p>All workers wait for the slowest reader, so a transfer starts when both of its ends have read
 * their input. Replication then fills that wait without lengthening it. See
 * journal/point-replication.md.
 */
final class ReplicationQueue {
  /** {@code onStarted} lets the source of {@code content} produce more. */
  private record Write(ImportedPartition partition, MemorySegment content, Runnable onStarted) {}

  private final Topology topology;
  private final StageBlocks blocks;
  private final Map<BlockId, Object> jobCache;
  private final long maxCachedBytes;
  private final int maxRunningCount;
  private final Runnable onProgress;
  private final List<Write> pendingWrites = new ArrayList<>();
  private final Map<BlockId, ImportedPartition> durablePartitions = new LinkedHashMap<>();
  private final BitSet readyWorkers = new BitSet();
  private int runningCount;
  private int partitionCount;
  private long addedBytes;

  /** Whether iteration maps the stored blocks, which lets the kernel evict their pages. */
  private boolean isStreaming;

  /** {@code onProgress} runs whenever a partition has become durable. */
  ReplicationQueue(
      Topology topology, StageBlocks blocks, Map<BlockId, Object> jobCache, Runnable onProgress) {
    this.topology = topology;
    this.blocks = blocks;
    this.jobCache = jobCache;
    this.onProgress = onProgress;
    WorkerInfo worker = topology.getWorker(topology.getLocalWorker());
    maxCachedBytes = PointLayout.computeMaxPointBytes(worker.getMemoryBytes());
    maxRunningCount = 2 + worker.getThreadCount();
  }

  /** Starts to stream if {@code byteCount} bytes of points would not fit in memory. */
  void expectBytes(long byteCount) {
    if (byteCount > maxCachedBytes) {
      startStreaming();
    }
  }

  /** From now on, writes each partition at once and keeps it in memory only until it is durable. */
  void startStreaming() {
    if (!isStreaming) {
      isStreaming = true;
      durablePartitions.keySet().forEach(jobCache::remove);
      markAllWorkersReady();
    }
  }

  /**
   * Queues {@code content} for the holders that {@code partition} names. {@code onAccepted} runs
   * once there is memory for another partition.
   */
  void addPartition(ImportedPartition partition, MemorySegment content, Runnable onAccepted) {
    jobCache.put(partition.getBlock().getId(), content);
    partitionCount++;
    addedBytes += content.byteSize();
    expectBytes(addedBytes);
    pendingWrites.add(new Write(partition, content, isStreaming ? onAccepted : () -> {}));
    if (!isStreaming) {
      onAccepted.run();
    }
    startWrites();
  }

  /** Allows transfers from or to {@code worker}, which has read its input. */
  void markWorkerReady(int worker) {
    readyWorkers.set(worker);
    startWrites();
  }

  void markAllWorkersReady() {
    readyWorkers.set(0, topology.getWorkerCount());
    startWrites();
  }

  /** Writes the partitions again of which a lost worker held a copy. */
  void replaceLostCopies() {
    for (ImportedPartition partition : List.copyOf(durablePartitions.values())) {
      if (hasLostHolder(partition.getBlock())) {
        durablePartitions.remove(partition.getBlock().getId());
        blocks.read(
            partition.getBlock(),
            content -> {
              pendingWrites.addFirst(new Write(partition, content, () -> {}));
              startWrites();
            });
      }
    }
  }

  boolean isDurable() {
    return durablePartitions.size() == partitionCount;
  }

  /** Returns the partitions with their actual holders. */
  Collection<ImportedPartition> listDurablePartitions() {
    return durablePartitions.values();
  }

  private void startWrites() {
    while (runningCount < maxRunningCount) {
      Write write = removeReadyWrite();
      if (write == null) {
        return;
      }
      BlockRef intended = write.partition().getBlock();
      runningCount++;
      blocks.write(
          intended.getId(),
          write.content(),
          blocks.listHolderMembers(intended),
          written -> onWritten(write, written));
      write.onStarted().run();
    }
  }

  private @Nullable Write removeReadyWrite() {
    for (int index = 0; index < pendingWrites.size(); index++) {
      if (streamHolders(pendingWrites.get(index).partition().getBlock())
          .allMatch(readyWorkers::get)) {
        return pendingWrites.remove(index);
      }
    }
    return null;
  }

  private void onWritten(Write write, BlockRef written) {
    runningCount--;
    if (hasLostHolder(written)) {
      pendingWrites.addFirst(new Write(write.partition(), write.content(), () -> {}));
    } else {
      durablePartitions.put(
          written.getId(), write.partition().toBuilder().setBlock(written).build());
      if (isStreaming) {
        jobCache.remove(written.getId());
      }
    }
    startWrites();
    onProgress.run();
  }

  private boolean hasLostHolder(BlockRef block) {
    return !streamHolders(block).allMatch(topology::isLive);
  }

  private IntStream streamHolders(BlockRef block) {
    return IntStream.of(blocks.listHolderMembers(block));
  }
}
