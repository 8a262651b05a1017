package io.stagger.worker.exact.commit;

import io.stagger.api.exact.ModelStatus.Phase;
import io.stagger.api.result.ResultCodec;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.exact.state.RoundState;
import io.stagger.worker.runtime.Checkpointer;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Commits rounds in the background. While a commit is in flight, newer rounds supersede each other,
 * and the newest commits next. No task waits for it.
 */
public final class CheckpointCommitter<M> {
  /** Bounds the share of the committer's link and core that checkpoints use. */
  private static final Duration MIN_COMMIT_INTERVAL = Duration.ofMillis(500);

  /** The first commit also waits for the replication of the input. */
  private static final Duration MAX_COMMIT_INTERVAL = Duration.ofSeconds(5);

  private static final int INTERVAL_PER_COMMIT_DURATION = 10;

  private final EventLoop loop;
  private final Checkpointer checkpointer;
  private final BooleanSupplier isResponsible;
  private @Nullable RoundState<M> uncommittedState;
  private boolean isBusy;
  private long startNanos;

  public CheckpointCommitter(
      EventLoop loop, Checkpointer checkpointer, BooleanSupplier isResponsible) {
    this.loop = loop;
    this.checkpointer = checkpointer;
    this.isResponsible = isResponsible;
  }

  public void offerRound(RoundState<M> state) {
    if (state.getPhase() != Phase.INITIALIZATION) {
      uncommittedState = state;
      commitIfResponsible();
    }
  }

  public void commitIfResponsible() {
    RoundState<M> state = uncommittedState;
    if (isBusy || state == null || !isResponsible.getAsBoolean()) {
      return;
    }
    isBusy = true;
    startNanos = loop.nanoTime();
    uncommittedState = null;
    checkpointer.writeBlock(
        state.round(),
        () -> ResultCodec.encode(state.job().listResultParts(state.model())),
        resultBlock ->
            checkpointer.writeBlock(
                state.round(),
                () -> MemorySegment.ofBuffer(state.job().encodeModel(state.model())),
                modelBlock -> commitBlocks(state, resultBlock, modelBlock)));
  }

  /** A rejected checkpoint needs no retry, because the next round replaces it. */
  private void commitBlocks(RoundState<M> state, BlockRef resultBlock, BlockRef modelBlock) {
    checkpointer.commitRound(
        RoundManifest.createCheckpoint(state, resultBlock, modelBlock),
        false,
        _ -> {
          long intervalNanos = INTERVAL_PER_COMMIT_DURATION * (loop.nanoTime() - startNanos);
          loop.schedule(
              Duration.ofNanos(
                  Math.clamp(
                      intervalNanos, MIN_COMMIT_INTERVAL.toNanos(), MAX_COMMIT_INTERVAL.toNanos())),
              this::endCommit);
        });
  }

  private void endCommit() {
    isBusy = false;
    commitIfResponsible();
  }
}
