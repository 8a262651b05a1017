package io.stagger.worker.exact.map;

import io.stagger.api.points.PointPartition;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.BlockRef;
import io.stagger.worker.pointimport.PointLayout;
import io.stagger.worker.stage.StageContext;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.Objects;
import java.util.stream.IntStream;

/** Provides the points of partitions, from the job cache or else from their blocks. */
public final class PartitionLoader {
  private final StageContext context;
  private final PointLayout points;
  private final BitSet requestedPartitions = new BitSet();

  public PartitionLoader(StageContext context, PointLayout points) {
    this.context = context;
    this.points = points;
  }

  public boolean isLocal(int partition) {
    return context.getBlocks().isLocal(points.getBlock(partition).getId());
  }

  public IntStream streamAssignedPartitions() {
    return context.getBlocks().streamAssignedPartitions(points::getBlock);
  }

  /** Sends {@code partition} to {@code member}, if it is loaded. */
  public void pushPartition(int partition, int member) {
    BlockId id = points.getBlock(partition).getId();
    if (context.getJobCache().get(id) instanceof MemorySegment content) {
      context.getBlocks().pushBlock(id, content, member);
    }
  }

  /** Returns the points of a loaded {@code partition}. */
  PointPartition getPoints(int partition) {
    Object content = context.getJobCache().get(points.getBlock(partition).getId());
    return points.decodePartition(partition, (MemorySegment) Objects.requireNonNull(content));
  }

  /** Returns whether {@code partition} is loaded. If it is not, starts to read it, once. */
  boolean requestPoints(int partition, Runnable onLoaded) {
    BlockRef block = points.getBlock(partition);
    if (context.getJobCache().get(block.getId()) instanceof MemorySegment) {
      return true;
    }
    if (!requestedPartitions.get(partition)) {
      requestedPartitions.set(partition);
      context
          .getBlocks()
          .read(
              block,
              content -> {
                context.getJobCache().put(block.getId(), content);
                onLoaded.run();
              });
    }
    return false;
  }
}
