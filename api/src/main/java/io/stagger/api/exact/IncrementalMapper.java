package io.stagger.api.exact;

import io.stagger.api.exact.ModelStatus.Phase;
import io.stagger.api.points.PointPartition;
import io.stagger.api.result.ResultPart;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/** Calls the mappers of one partition as the runtime does. Job authors do not need it. */
public final class IncrementalMapper<M> {
  private static final List<ByteOrder> BYTE_ORDERS =
      List.of(ByteOrder.BIG_ENDIAN, ByteOrder.LITTLE_ENDIAN);

  private final ExactRoundJob<M> job;
  private final PointPartition partition;
  private PartitionMapper<M> mapper;
  private boolean isUsed;
  private boolean isChecked;

  public IncrementalMapper(ExactRoundJob<M> job, PointPartition partition) {
    this.job = job;
    this.partition = partition;
    mapper = job.createMapper(partition);
  }

  public boolean hasCache() {
    return mapper.hasCache();
  }

  /**
   * Adds the sums for {@code model}. With a cache, it subtracts those of the previous call after
   * initialization.
   */
  public void addChanges(M model, RowTable changes) {
    boolean isInitialization = job.getStatus(model).phase() == Phase.INITIALIZATION;
    if (mapper.hasCache()) {
      mapper.map(model);
      mapper.combine(changes);
      if (!isInitialization && !isChecked) {
        checkRepeatedCombine();
      }
      return;
    }
    if (isUsed) {
      mapper = job.createMapper(partition);
    }
    isUsed = true;
    RowTable sums = new RowTable();
    mapper.map(model);
    mapper.combine(sums);
    changes.addAll(sums, 1);
  }

  /** {@code model} must be that of the last call of {@link #addChanges}. */
  public void prepareNextMap(M model) {
    mapper.prepareNextMap(model);
  }

  /** Makes the next call of {@link #addChanges} add absolute sums. */
  public void clearCombinedSums() {
    if (mapper.hasCache() && !mapper.clearCombinedSums()) {
      mapper = job.createMapper(partition);
    }
  }

  /** Returns the state for the next owner. If it is empty, that owner repeats the last round. */
  public ByteBuffer encodeState() {
    ByteBuffer cache = mapper.hasCache() ? mapper.encodeMinimalCache() : ByteBuffer.allocate(0);
    if (!cache.hasRemaining()) {
      return cache;
    }
    // The last byte carries the buffer's byte order, which a transfer would lose.
    return ByteBuffer.allocate(cache.remaining() + 1)
        .put(cache.duplicate())
        .put((byte) BYTE_ORDERS.indexOf(cache.order()))
        .flip();
  }

  /** Continues from a non-empty result of {@link #encodeState}. */
  public void restoreState(ByteBuffer state) {
    ByteOrder order = BYTE_ORDERS.get(state.get(state.limit() - 1));
    mapper.restoreCache(state.slice(state.position(), state.remaining() - 1).order(order));
  }

  public List<ResultPart> listResultParts() {
    return mapper.listResultParts();
  }

  private void checkRepeatedCombine() {
    isChecked = true;
    RowTable repeated = new RowTable();
    mapper.combine(repeated);
    repeated.removeZeroRows();
    if (repeated.listKeys().length > 0) {
      throw new IllegalStateException(
          mapper.getClass().getName()
              + " returns true from hasCache, so combine must add only the change since its previous call, but a repeated call added sums again");
    }
  }
}
