package io.stagger.worker.exact.reduce;

import io.stagger.api.exact.RowTable;
import io.stagger.worker.exact.state.RowCodec;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One level of a reduce-scatter: it splits rows into shards, and gives each shard's role a member.
 *
 * @param firstRole the role that reduces shard 0; the other shards have the following roles
 * @param keyDivisor the shard count of the level before, whose rows this level splits further
 * @param candidates the default member of each shard, followed by spare members
 * @param team the members that may take a role if no candidate answers
 */
public record Fanout(
    int firstRole, int shardCount, int keyDivisor, IntList candidates, IntList team) {
  public List<ByteBuffer> encodeShards(RowTable sums) {
    List<LongArrayList> shardKeys = Stream.generate(LongArrayList::new).limit(shardCount).toList();
    for (long key : sums.listKeys()) {
      shardKeys.get(Math.floorMod(Math.floorDiv(key, keyDivisor), shardCount)).add(key);
    }
    return RowCodec.encodeShards(sums, shardKeys.stream().map(LongArrayList::toLongArray).toList());
  }

  /**
   * Returns the member for each shard. Members that agree on the predicates agree on the result.
   * Avoided members lose their roles only while spare members remain, because a second role would
   * load a link more than a slow reducer delays it.
   *
   * @param isUsable must accept at least one member of the team
   */
  int[] assignMembers(IntPredicate isUsable, IntPredicate isAvoided) {
    IntList pool = candidates.intStream().anyMatch(isUsable) ? candidates : team;
    BitSet selected = new BitSet();
    pool.intStream().filter(isUsable).forEach(selected::set);
    int spareCount = Math.max(0, selected.cardinality() - shardCount);
    pool.intStream().filter(isUsable.and(isAvoided)).limit(spareCount).forEach(selected::clear);
    int[] substitutes =
        IntStream.range(shardCount, shardCount + pool.size())
            .map(index -> pool.getInt(index % pool.size()))
            .filter(selected::get)
            .toArray();
    int[] members = new int[shardCount];
    int substituteCount = 0;
    for (int shard = 0; shard < shardCount; shard++) {
      int member = pool.getInt(shard % pool.size());
      members[shard] =
          selected.get(member) ? member : substitutes[substituteCount++ % substitutes.length];
    }
    return members;
  }
}
