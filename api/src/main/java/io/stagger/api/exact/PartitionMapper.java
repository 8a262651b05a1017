package io.stagger.api.exact;

import io.stagger.api.result.ResultPart;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Computes the sums of one partition. The sums depend on the partition and the model alone; any
 * other state, such as distance bounds, is a cache. One thread at a time uses a mapper.
 */
public interface PartitionMapper<M> {
  /** Returns a mapper without a cache. {@code mapFunction} adds its sums to an empty table. */
  static <M> PartitionMapper<M> of(BiConsumer<M, RowTable> mapFunction) {
    return new UncachedMapper<>(mapFunction);
  }

  /**
   * Applies {@code model} to the partition. Models may come in any order: speculation is a call
   * with a provisional model, and validation is a later call with the exact one. With a cache, the
   * cost should fall with the distance between consecutive models.
   */
  void map(M model);

  /**
   * Adds to {@code changes} the sums of the last {@link #map}, minus the <em>combined sums</em>,
   * which are those of the previous call, or zero. Only these changes cross the network. Several
   * mappers may use one table at once.
   *
   * <p>The total restarts at zero after each initialization round. A mapper with a cache therefore
   * leaves its combined sums zero in such a round; the runtime replaces any other mapper.
   */
  void combine(RowTable changes);

  /** Returns whether {@link #map} is cheaper after a similar model, so that speculation pays. */
  default boolean hasCache() {
    return false;
  }

  /** Encodes the cache and the combined sums for the next owner, if {@link #hasCache}. */
  default ByteBuffer encodeCache() {
    return ByteBuffer.allocate(0);
  }

  /** Like {@link #encodeCache}, but without the parts that {@link #map} can recompute. */
  default ByteBuffer encodeMinimalCache() {
    return encodeCache();
  }

  /**
   * Replaces the combined sums, and the parts of the cache that {@code encoded} has. The mapper may
   * have been used before. The next call is {@link #map}.
   */
  default void restoreCache(ByteBuffer encoded) {}

  /** Returns this partition's parts of the result, after the map of the last round. */
  default List<ResultPart> listResultParts() {
    return List.of();
  }
}
