package io.stagger.worker.exact.reduce;

import io.stagger.api.exact.ParallelLoop;
import io.stagger.api.exact.RowTable;
import io.stagger.worker.exact.state.RowCodec;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One level of a reduce-scatter: it splits rows into shards, each of which has a role.
 *
 * @param firstRole the role that reduces shard 0; the other shards have the following roles
 * @param keyDivisor the shard count of the level before, whose rows this level splits further
 * @param candidates the default worker of each shard, followed by spare workers
 */
public record Fanout(int firstRole, int shardCount, int keyDivisor, IntList candidates) {
  /** A smaller table is encoded sooner than another thread starts. */
  private static final int MIN_VALUES_PER_TASK = 1 << 17;

  /** Each task allocates a buffer for its largest shard. */
  private static final int MAX_TASK_COUNT = 16;

  /**
   * Encodes each shard of {@code sums}, and passes its rows to {@code onZeroRow}, on any thread.
   */
  public List<ByteBuffer> drainShards(
      RowTable sums, boolean hasSingleShard, ParallelLoop loop, Consumer<long[]> onZeroRow) {
    List<LongArrayList> shardKeys = Stream.generate(LongArrayList::new).limit(shardCount).toList();
    for (long key : sums.listKeys()) {
      shardKeys
          .get(hasSingleShard ? 0 : Math.floorMod(Math.floorDiv(key, keyDivisor), shardCount))
          .add(key);
    }
    List<long[]> keys = shardKeys.stream().map(LongArrayList::toLongArray).toList();
    int taskCount =
        Math.clamp(
            sums.countValues() / MIN_VALUES_PER_TASK, 1, Math.min(shardCount, MAX_TASK_COUNT));
    List<ByteBuffer> shards =
        new ArrayList<>(Collections.nCopies(shardCount, ByteBuffer.allocate(0)));
    loop.forEachIndex(
        taskCount,
        task -> {
          int from = task * shardCount / taskCount;
          int to = (task + 1) * shardCount / taskCount;
          Collections.copy(
              shards.subList(from, to), RowCodec.drainShards(sums, keys.subList(from, to)));
          keys.subList(from, to).stream()
              .flatMapToLong(Arrays::stream)
              .forEach(key -> {
                long[] row = Objects.requireNonNull(sums.findRow(key));
                sums.removeRow(key);
                onZeroRow.accept(row);
              });
        });
    return shards;
  }
}
