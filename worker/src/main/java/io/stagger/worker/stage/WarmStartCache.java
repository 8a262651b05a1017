package io.stagger.worker.stage;

import io.stagger.transport.proto.BlockId;
import java.util.Map;
import java.util.Optional;

/** The warm-start values that import passes to iteration through the {@code jobCache}. */
public record WarmStartCache(Map<BlockId, Object> jobCache) {
  /** Stores a value for each vertex of the partition in {@code graphBlock}; NaN marks none. */
  public void putValues(BlockId graphBlock, double[] values) {
    jobCache.put(createKey(graphBlock), values);
  }

  /** Returns nothing on a worker that has not imported the partition, and on a second call. */
  public Optional<double[]> removeValues(BlockId graphBlock) {
    return Optional.ofNullable((double[]) jobCache.remove(createKey(graphBlock)));
  }

  /** No block has a negative index. */
  private static BlockId createKey(BlockId graphBlock) {
    return graphBlock.toBuilder().setIndex(~graphBlock.getIndex()).build();
  }
}
