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
    return new PartitionMapper<>() {
      private RowTable sums = new RowTable();

      @Override
      public void map(M model) {
        sums = new RowTable();
        mapFunction.accept(model, sums);
      }

      @Override
      public void combine(RowTable target) {
        target.addAll(sums, 1);
      }
    };
  }

  /**
   * Applies {@code model} to the partition. Models may come in any order, since a worker may repeat
   * or miss rounds. With a cache, the cost should fall with the distance between consecutive
   * models.
   */
  void map(M model);

  /**
   * Adds the sums of the last {@link #map} to {@code target}, which several mappers may use at
   * once.
   *
   * <p>A mapper that {@link #hasCache} also subtracts its <em>combined sums</em>: those of its
   * previous call, or zero. It leaves them zero in an initialization round, because the total
   * restarts at zero after each.
   */
  void combine(RowTable target);

  /**
   * Returns whether this mapper keeps state between rounds. If it does not, the runtime creates a
   * new mapper for each round, and calls {@link #map} and {@link #combine} once.
   */
  default boolean hasCache() {
    return false;
  }

  /**
   * Improves the cache for the next {@link #map}, while the worker waits for the next model. The
   * runtime may skip this call. It calls it at most once after {@link #combine}, never in the last
   * round, and only if {@link ShardedRoundJob#preparesNextMap} is true.
   *
   * @param model that of the last map
   */
  default void prepareNextMap(M model) {}

  /**
   * Sets the combined sums to zero and keeps the cache, so that the next {@link #combine} adds
   * absolute sums. The runtime needs those when every copy of a total is lost.
   *
   * @return false if this mapper cannot; the runtime then replaces it
   */
  default boolean clearCombinedSums() {
    return false;
  }

  /**
   * Encodes the combined sums, and any of the cache, for the next owner. If the result is empty,
   * that owner recomputes them from the previous model.
   */
  default ByteBuffer encodeCache() {
    return ByteBuffer.allocate(0);
  }

  /** Returns what the runtime sends: {@link #encodeCache}, less what {@link #map} can recompute. */
  default ByteBuffer encodeMinimalCache() {
    return encodeCache();
  }

  /**
   * Replaces the combined sums, and the parts of the cache that {@code encoded} has. It has the
   * bytes and the byte order of the buffer that the previous owner returned. The mapper may have
   * been used before. The next call is {@link #map}.
   */
  default void restoreCache(ByteBuffer encoded) {}

  /** Returns this partition's parts of the result, after the map of the last round. */
  default List<ResultPart> listResultParts() {
    return List.of();
  }
}
