package io.stagger.worker.exact.reduce;

import io.stagger.api.exact.RowTable;
import io.stagger.worker.exact.state.RowCodec;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/**
 * One level of a reduce-scatter: it splits rows into shards, each of which has a role.
 *
 * @param firstRole the role that reduces shard 0; the other shards have the following roles
 * @param keyDivisor the shard count of the level before, whose rows this level splits further
 * @param candidates the default worker of each shard, followed by spare workers
 */
public record Fanout(int firstRole, int shardCount, int keyDivisor, IntList candidates) {
  /** Encodes each shard of {@code sums}, and sets the rows to zero. */
  public List<ByteBuffer> drainShards(RowTable sums) {
    // A reused table would otherwise keep the row of every key that it has ever had.
    sums.removeZeroRows();
    List<LongArrayList> shardKeys = Stream.generate(LongArrayList::new).limit(shardCount).toList();
    for (long key : sums.listKeys()) {
      shardKeys.get(Math.floorMod(Math.floorDiv(key, keyDivisor), shardCount)).add(key);
    }
    return RowCodec.drainShards(sums, shardKeys.stream().map(LongArrayList::toLongArray).toList());
  }
}
