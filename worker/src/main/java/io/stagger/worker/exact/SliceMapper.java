package io.stagger.worker.exact;

import io.stagger.api.exact.ModelStatus.Phase;
import io.stagger.api.exact.PartitionMapper;
import io.stagger.api.exact.RowTable;
import io.stagger.api.points.PointPartition;
import io.stagger.api.result.ResultPart;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Makes the algorithm's mapper yield the change of a slice's sums in any round, whichever rounds it
 * has missed. One thread at a time uses it.
 */
final class SliceMapper<M> {
  private static final int NO_ROUND = Integer.MIN_VALUE;

  private @Nullable PartitionMapper<M> mapper;
  private @Nullable ByteBuffer receivedCache;
  private int combinedRound = NO_ROUND;

  SliceMapper() {}

  /** Continues from {@code cache}, which another member encoded after {@code combinedRound}. */
  SliceMapper(ByteBuffer cache, int combinedRound) {
    this.receivedCache = cache;
    this.combinedRound = combinedRound;
  }

  /** Returns whether the round of {@code state} must first replay the previous round. */
  boolean needsReplay(RoundState<M> state) {
    return state.previousModel() != null && combinedRound != state.round() - 1;
  }

  boolean hasCacheOfRound(int round) {
    return combinedRound == round && mapper != null && mapper.hasCache();
  }

  /** Adds the change of the slice's sums to {@code sums}, and returns the last round's results. */
  List<ResultPart> computeRound(RoundState<M> state, PointPartition points, RowTable sums) {
    M previousModel = state.previousModel();
    // A round of absolute sums needs a mapper whose combined sums are zero.
    if (mapper == null
        || (previousModel == null && (combinedRound == state.round() || !mapper.hasCache()))) {
      mapper = state.job().createMapper(points);
    }
    if (receivedCache != null) {
      mapper.restoreCache(receivedCache);
      receivedCache = null;
    }
    if (previousModel != null && needsReplay(state)) {
      mapper.map(previousModel);
      mapper.combine(new RowTable());
    }
    mapper.map(state.model());
    mapper.combine(sums);
    combinedRound = state.round();
    return state.getPhase() == Phase.LAST_ROUND ? mapper.listResultParts() : List.of();
  }

  void mapProvisionalModel(M model) {
    Objects.requireNonNull(mapper).map(model);
  }

  ByteBuffer encodeCache() {
    return Objects.requireNonNull(mapper).encodeCache();
  }
}
