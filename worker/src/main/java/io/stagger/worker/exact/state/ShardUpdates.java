package io.stagger.worker.exact.state;

import static java.util.Objects.requireNonNull;

import io.stagger.worker.exact.proto.Update;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The updates of one round's shards, as they arrive. Two updates of one shard are equivalent. */
public final class ShardUpdates {
  /** {@code payload} must not be modified. */
  public record ShardUpdate(Update header, ByteBuffer payload) {}

  private final int shardCount;
  private final NavigableMap<Integer, ShardUpdate> updatesByShard = new TreeMap<>();

  public ShardUpdates(int shardCount) {
    this.shardCount = shardCount;
  }

  /** Returns whether {@code update} was the last one missing. */
  public boolean addUpdate(int shard, ShardUpdate update) {
    return updatesByShard.putIfAbsent(shard, update) == null && isComplete();
  }

  public boolean isComplete() {
    return updatesByShard.size() == shardCount;
  }

  /** Lists the updates that have arrived, in shard order. */
  public List<ShardUpdate> listUpdates() {
    return List.copyOf(updatesByShard.values());
  }

  /** Returns the header with the facts that concern all shards. */
  Update getFirstHeader() {
    return requireNonNull(updatesByShard.get(0)).header();
  }

  /** Lists the result of each call of {@link ShardedRoundJob#reduceShard}. */
  List<ByteBuffer> listRootUpdates() {
    List<ByteBuffer> rootUpdates = new ArrayList<>();
    for (ShardUpdate update : updatesByShard.values()) {
      int position = update.payload().position();
      for (int byteCount : update.header().getByteCountsList()) {
        rootUpdates.add(update.payload().slice(position, byteCount).order(ByteOrder.LITTLE_ENDIAN));
        position += byteCount;
      }
    }
    return rootUpdates;
  }
}
