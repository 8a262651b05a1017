package io.stagger.api.exact;

import io.stagger.api.result.ResultPart;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/**
 * An exact-round job whose sums and model are too large to pass through one thread or one block.
 *
 * <p>The runtime divides the keys of the sums into <em>shards</em>. The owner of a shard holds its
 * total and calls {@link #reduceShard}. Every worker receives the resulting <em>updates</em> and
 * calls {@link #assembleModel}. The next model must not depend on how the keys are divided.
 *
 * <p>{@link #estimateModelMemoryBytes} must count {@link #RETAINED_MODEL_COUNT} models, and for the
 * sums and messages the greater of five encoded models and of one plus {@link #estimateSumBytes}.
 */
public interface ShardedRoundJob<M> extends ExactRoundJob<M> {
  /** The most models that one worker holds at once: the previous, the current and the next. */
  int RETAINED_MODEL_COUNT = 3;

  /** Returns the size of a table that has the row of every key. It determines the shard count. */
  long estimateSumBytes();

  /** Returns the fewest rows with which a mapper is efficient. Small inputs give mappers fewer. */
  default int getPreferredMapperRowCount() {
    return 1;
  }

  /**
   * Returns whether a map after {@link PartitionMapper#restoreCache} is about as fast as any other.
   * The runtime then moves rows for a smaller gain.
   */
  default boolean transfersWholeCache() {
    return true;
  }

  /** Returns whether the round of {@code model} should start with {@link #prepareModel}. */
  default boolean preparesModel(M model) {
    return false;
  }

  /**
   * Computes what all maps of {@code model} share on this worker, such as an index. Other workers
   * can take this worker's rows meanwhile. The runtime calls it on all free compute threads at
   * once, and each call must return only when the work is complete. It may also skip the calls.
   */
  default void prepareModel(M model) {}

  /** Returns whether idle threads should call {@link PartitionMapper#prepareNextMap}. */
  default boolean preparesNextMap() {
    return false;
  }

  /**
   * Returns whether one shard has all keys in the round of {@code model}, and the others none. It
   * is only called for initialization rounds.
   */
  default boolean hasSingleShard(M model) {
    return false;
  }

  /**
   * Returns the update of one shard, which names the keys that it concerns.
   *
   * @param total the non-zero rows of some keys, summed over all partitions for {@code model}; may
   *     be empty, and must not be kept or modified
   * @param loop runs on all compute threads of this worker
   */
  ByteBuffer reduceShard(M model, RowTable total, ParallelLoop loop);

  /**
   * Returns the model of the next round.
   *
   * @param updates the little-endian updates of all shards, in any order; must not be modified
   * @param loop runs on all compute threads of this worker
   */
  M assembleModel(M model, List<ByteBuffer> updates, ParallelLoop loop);

  /** Divides {@code model} into one or more parts of a few megabytes, without encoding them. */
  List<ModelPart> listModelParts(M model);

  /**
   * Decodes a model from the encodings of its parts, in order, whatever their byte order is set to.
   * Consecutive encodings may be concatenated.
   */
  M decodeModelParts(List<ByteBuffer> encodings);

  @Override
  default M reduceGlobal(M model, RowTable total) {
    ByteBuffer update =
        reduceShard(model, total, ParallelLoop.SEQUENTIAL).slice().order(ByteOrder.LITTLE_ENDIAN);
    return assembleModel(model, List.of(update), ParallelLoop.SEQUENTIAL);
  }

  @Override
  default ByteBuffer encodeModel(M model) {
    List<ByteBuffer> encodings = listModelParts(model).stream().map(ModelPart::encode).toList();
    ByteBuffer output =
        ByteBuffer.allocate(
            Math.toIntExact(encodings.stream().mapToLong(ByteBuffer::remaining).sum()));
    encodings.forEach(encoding -> output.put(encoding.duplicate()));
    return output.flip();
  }

  @Override
  default M decodeModel(ByteBuffer encoded) {
    return decodeModelParts(List.of(encoded));
  }

  @Override
  default List<ResultPart> listResultParts(M model) {
    return listModelParts(model).stream().flatMap(part -> part.listResultParts().stream()).toList();
  }
}
