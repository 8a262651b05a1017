package io.stagger.worker.exact;

import io.stagger.storage.BlockContent;
import io.stagger.transport.proto.BlockId;
import io.stagger.worker.pointimport.PointLayout;
import io.stagger.worker.stage.StageContext;
import java.time.Duration;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * Divides the job memory that the model leaves on this worker. The state of the points comes first.
 * The blocks that the import has cached, without knowing the model, keep only the rest, and the
 * others are mapped from the disk. After an {@link OutOfMemoryError}, all are.
 */
final class PointMemory {
  /** A worker is the standby of as many points as it owns, and may compute those too. */
  private static final int STATE_COPY_COUNT = 2;

  /** The heap grows beyond its live size, and cached blocks are outside of it. */
  private static final int LIVE_BYTES_PER_GARBAGE_BYTE = 4;

  private static final Duration WRITE_POLL_INTERVAL = Duration.ofMillis(10);

  /** A streaming import queues its writes, but a block whose local write failed never arrives. */
  private static final Duration LOCAL_COPY_TIMEOUT = Duration.ofSeconds(5);

  private final StageContext context;
  private final PointLayout points;
  private final long modelBytes;
  private final long availableBytes;
  private boolean hasEvictedBlocks;
  private long lastCachedBytes;
  private long progressNanos;

  PointMemory(StageContext context, PointLayout points, long memoryBytes, long modelBytes) {
    this.context = context;
    this.points = points;
    this.modelBytes = modelBytes;
    availableBytes = memoryBytes - modelBytes;
  }

  /**
   * Frees the cached blocks that do not fit, which may have to wait for their writes. It must
   * precede the first map, since a mapper retains its block. {@code onTrimmed} gets the number of
   * points whose state fits.
   */
  void trimCache(LongConsumer onTrimmed) {
    long ownedRowCount =
        IntStream.of(context.getPlacement().listPartitions(context.getWorkerIndex()))
            .mapToLong(points::getRowCount)
            .sum();
    long stateBytes = STATE_COPY_COUNT * ownedRowCount * PointLayout.MIN_STATE_BYTES_PER_POINT;
    long garbageBytes = (modelBytes + stateBytes) / LIVE_BYTES_PER_GARBAGE_BYTE;
    boolean hasRunOutOfMemory = context.getAssignment().getOutOfMemoryCount() > 0;
    long maxCachedBytes =
        hasRunOutOfMemory ? 0 : Math.max(0, availableBytes - stateBytes - garbageBytes);
    long cachedBytes =
        IntStream.range(0, points.getPartitionCount()).mapToLong(this::getCachedBytes).sum();
    long nowNanos = context.getEventLoop().nanoTime();
    if (cachedBytes != lastCachedBytes) {
      lastCachedBytes = cachedBytes;
      progressNanos = nowNanos;
    }
    boolean isWriting = false;
    for (int partition = 0;
        partition < points.getPartitionCount() && cachedBytes > maxCachedBytes;
        partition++) {
      BlockId id = points.getBlock(partition).getId();
      long byteCount = getCachedBytes(partition);
      if (byteCount > 0 && context.getBlocks().isAwaitingReplica(id)) {
        isWriting = true;
      } else if (byteCount > 0 && context.getBlocks().isLocal(id)) {
        context.getJobCache().remove(id);
        cachedBytes -= byteCount;
        hasEvictedBlocks = true;
      } else if (byteCount > 0) {
        isWriting |= nowNanos - progressNanos < LOCAL_COPY_TIMEOUT.toNanos();
      }
    }
    if (isWriting && cachedBytes > maxCachedBytes) {
      context.getEventLoop().schedule(WRITE_POLL_INTERVAL, () -> trimCache(onTrimmed));
      return;
    }
    if (hasEvictedBlocks) {
      context.releaseNativeMemory();
    }
    onTrimmed.accept(
        (availableBytes - Math.min(cachedBytes, maxCachedBytes))
            / PointLayout.MIN_STATE_BYTES_PER_POINT);
  }

  private long getCachedBytes(int partition) {
    return context.getJobCache().get(points.getBlock(partition).getId())
                instanceof BlockContent content
            && !content.isMapped()
        ? content.getSegment().byteSize()
        : 0;
  }
}
