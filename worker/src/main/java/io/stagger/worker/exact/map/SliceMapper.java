package io.stagger.worker.exact.map;

import io.stagger.api.exact.IncrementalMapper;
import io.stagger.api.exact.ModelStatus.Phase;
import io.stagger.api.exact.RowTable;
import io.stagger.api.points.PointPartition;
import io.stagger.api.result.ResultPart;
import io.stagger.worker.exact.state.RoundState;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/**
 * Makes the algorithm's mapper yield the change of a slice's sums in any round, whichever rounds it
 * has missed. One task at a time uses that mapper, and the event loop owns all other state.
 */
public final class SliceMapper<M> {
  /** The cache age of a slice that has no cache. */
  public static final int NO_CACHE_AGE = Integer.MAX_VALUE;

  private static final int NO_ROUND = Integer.MIN_VALUE;

  private @Nullable IncrementalMapper<M> mapper;
  private @Nullable ByteBuffer receivedCache;

  /** The round of the combined sums, once the started task and {@code receivedCache} apply. */
  private int combinedRound = NO_ROUND;

  /** The same for the rest of the cache, which a minimal cache does not update. */
  private int mappedRound = NO_ROUND;

  /** Continues from {@code cache}, which another member encoded after {@code round}, if newer. */
  public void acceptCache(ByteBuffer cache, int round, boolean isMinimal) {
    if (round > combinedRound && cache.hasRemaining()) {
      receivedCache = cache;
      combinedRound = round;
      mappedRound = isMinimal ? mappedRound : round;
    }
  }

  /** Returns how many rounds before that of {@code state} the cache has missed. */
  int getCacheAge(RoundState<M> state) {
    if (state.previousModel() == null) {
      return 0;
    }
    return mappedRound == NO_ROUND ? NO_CACHE_AGE : Math.abs(state.round() - 1 - mappedRound);
  }

  /** Must not be called while a task uses the mapper. */
  boolean hasCacheOfRound(int round) {
    return combinedRound == round && receivedCache == null && mapper != null;
  }

  /**
   * Returns a task that adds the change of the slice's sums to {@code sums}, and returns the last
   * round's results. The caller must run it before any other task of this slice.
   */
  Callable<List<ResultPart>> createRoundTask(
      RoundState<M> state, PointPartition points, RowTable sums) {
    ByteBuffer cache = receivedCache;
    int baseRound = combinedRound;
    receivedCache = null;
    combinedRound = state.round();
    mappedRound = state.getPhase() == Phase.INITIALIZATION ? NO_ROUND : state.round();
    return () -> {
      IncrementalMapper<M> prepared = prepareMapper(state, points, cache, baseRound);
      prepared.addChanges(state.model(), sums);
      return state.getPhase() == Phase.LAST_ROUND ? prepared.listResultParts() : List.of();
    };
  }

  void mapProvisionalModel(M model) {
    Objects.requireNonNull(mapper).mapProvisionalModel(model);
  }

  ByteBuffer encodeCache(boolean isMinimal) {
    return Objects.requireNonNull(mapper).encodeState();
  }

  /** Moves the combined sums from {@code baseRound} to the round before that of {@code state}. */
  private IncrementalMapper<M> prepareMapper(
      RoundState<M> state, PointPartition points, @Nullable ByteBuffer cache, int baseRound) {
    M previousModel = state.previousModel();
    // A round of absolute sums needs a mapper whose combined sums are zero.
    if (mapper == null || (previousModel == null && baseRound == state.round())) {
      mapper = new IncrementalMapper<>(state.job(), points);
    }
    if (cache != null) {
      mapper.restoreState(cache);
    }
    if (previousModel != null && baseRound != state.round() - 1) {
      mapper.addChanges(previousModel, new RowTable());
    }
    return mapper;
  }
}
