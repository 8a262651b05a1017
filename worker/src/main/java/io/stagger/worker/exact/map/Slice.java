package io.stagger.worker.exact.map;

import io.stagger.api.exact.IncrementalMapper;
import io.stagger.api.exact.ModelStatus.Phase;
import io.stagger.api.exact.RowTable;
import io.stagger.api.points.PointPartition;
import io.stagger.worker.exact.state.RoundState;
import io.stagger.worker.runtime.RetainedPart;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Yields the change of one slice's sums in any round, whichever rounds it has missed. One task at a
 * time uses the mapper, and the event loop owns all other state.
 */
final class Slice<M> {
  /** {@code resultParts} is empty before the last round. */
  record Output(boolean hasCache, List<RetainedPart> resultParts) {}

  private static final int NO_ROUND = Integer.MIN_VALUE;

  final int id;

  /** Whether a task is using the mapper, perhaps for an earlier round. */
  boolean isBusy;

  private @Nullable IncrementalMapper<M> mapper;
  private @Nullable ByteBuffer receivedState;

  /** The round of the combined sums, once the started task and {@code receivedState} apply. */
  private int combinedRound = NO_ROUND;

  private int mappedRound = NO_ROUND;

  /** Whether the mapper's combined sums may differ from zero, once the started task has run. */
  private boolean hasCombinedSums;

  Slice(int id) {
    this.id = id;
  }

  int getMappedRound() {
    return mappedRound;
  }

  /** Continues from {@code state}, which another worker encoded after {@code round}, if newer. */
  void acceptState(ByteBuffer state, int round) {
    if (round > combinedRound && state.hasRemaining()) {
      receivedState = state;
      combinedRound = round;
    }
  }

  MapKind getMapKind(RoundState<M> state) {
    if (state.isAbsolute() || mappedRound >= state.round() - 1) {
      return MapKind.MAP;
    }
    return combinedRound == state.round() - 1 ? MapKind.RESTORE : MapKind.REBUILD;
  }

  /** Returns the mapper if it is free and has the combined sums of {@code round}. */
  @Nullable IncrementalMapper<M> findMapperOfRound(int round) {
    return !isBusy && combinedRound == round && receivedState == null ? mapper : null;
  }

  /** Returns another worker's state of {@code round}, if no task has used it. */
  @Nullable ByteBuffer findReceivedState(int round) {
    return combinedRound == round && receivedState != null ? receivedState.duplicate() : null;
  }

  /**
   * Returns a task that adds the change of the slice's sums to {@code sums}, and returns the last
   * round's results. The caller must run it before any other task of this slice.
   */
  Callable<Output> createRoundTask(RoundState<M> state, PointPartition points, RowTable sums) {
    ByteBuffer encoded = receivedState;
    int baseRound = combinedRound;
    boolean hadCombinedSums = hasCombinedSums || encoded != null;
    hasCombinedSums = state.getPhase() != Phase.INITIALIZATION;
    receivedState = null;
    combinedRound = state.round();
    mappedRound = state.round();
    return () -> {
      M previousModel = state.previousModel();
      if (mapper == null) {
        mapper = new IncrementalMapper<>(state.job(), points);
      }
      if (encoded != null) {
        mapper.restoreState(encoded);
      }
      if (previousModel == null && hadCombinedSums) {
        mapper.clearCombinedSums();
      }
      boolean hasCache = mapper.hasCache();
      if (previousModel != null && !hasCache) {
        // Other slices of this job have caches.
        RowTable previousSums = new RowTable();
        mapper.addChanges(previousModel, previousSums);
        sums.addAll(previousSums, -1);
      } else if (previousModel != null && baseRound != state.round() - 1) {
        mapper.addChanges(previousModel, createDiscardedTable());
      }
      mapper.addChanges(state.model(), sums);
      List<RetainedPart> resultParts =
          state.getPhase() == Phase.LAST_ROUND
              ? mapper.listResultParts().stream()
                  .map(part -> RetainedPart.of(part, points))
                  .toList()
              : List.of();
      if (!hasCache) {
        // A used mapper holds a table of sums.
        mapper = null;
      }
      return new Output(hasCache, resultParts);
    };
  }

  /** Nothing reads its sums, so all rows of one length share their memory. */
  private static RowTable createDiscardedTable() {
    Map<Integer, long[]> rowsByLength = new ConcurrentHashMap<>();
    return new RowTable(length -> rowsByLength.computeIfAbsent(length, long[]::new));
  }
}
