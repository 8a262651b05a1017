package io.stagger.worker.node;

import io.stagger.storage.BlockContent;
import io.stagger.storage.BlockStore;
import io.stagger.transport.proto.BlockId;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * What the stages of one job share on one worker.
 *
 * @param cache includes each mapping that a stage keeps, under the id of its block
 * @param damageCount the failed verifications of the job's mapped blocks, which any thread counts
 * @param faultCount the attempts that a read fault in a mapping without damage has ended
 */
record SharedJobState(
    Map<BlockId, Object> cache, AtomicInteger damageCount, AtomicInteger faultCount) {
  /** A fault in a file that the job's own code maps can recur in every attempt. */
  private static final int MAX_FAULT_COUNT = 100;

  SharedJobState() {
    this(new LinkedHashMap<>(), new AtomicInteger(), new AtomicInteger());
  }

  /** Counts a read fault, and returns whether the stage may restart. */
  boolean tryRecordFault() {
    return faultCount.incrementAndGet() <= MAX_FAULT_COUNT;
  }

  /** Returns the length of the mapped blocks that {@code store} has deleted. */
  long sumDeletedMappingBytes(BlockStore store) {
    return cache.entrySet().stream()
        .mapToLong(entry ->
            entry.getValue() instanceof BlockContent content
                    && content.isMapped()
                    && !store.hasBlock(entry.getKey())
                ? content.getSegment().byteSize()
                : 0)
        .sum();
  }

  /** Returns the damage count from before the eviction. */
  int evictDamagedMappings() {
    int count = damageCount.get();
    cache
        .values()
        .removeIf(cached -> cached instanceof BlockContent content && content.isDamaged());
    return count;
  }
}
