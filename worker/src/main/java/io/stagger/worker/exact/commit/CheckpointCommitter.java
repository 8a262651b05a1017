package io.stagger.worker.exact.commit;

import io.stagger.api.exact.ModelStatus.Phase;
import io.stagger.api.result.ResultCodec;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.CommitKind;
import io.stagger.worker.exact.member.StageServices;
import io.stagger.worker.exact.state.RoundState;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Commits rounds in the background. While a commit is in flight, newer rounds supersede each other,
 * and the newest commits next. No task waits for it.
 */
public final class CheckpointCommitter<M> {
  /** Bounds the share of the committer's link and core that checkpoints use. */
  private static final Duration MIN_COMMIT_INTERVAL = Duration.ofMillis(500);

  private final StageServices services;
  private final BlockWriter writer;
  private @Nullable RoundState<M> uncommittedState;
  private boolean isBusy;

  public CheckpointCommitter(StageServices services) {
    this.services = services;
    writer = new BlockWriter(services);
  }

  public void offerRound(RoundState<M> state) {
    if (state.getPhase() != Phase.INITIALIZATION) {
      uncommittedState = state;
      commitIfResponsible();
    }
  }

  public void commitIfResponsible() {
    RoundState<M> state = uncommittedState;
    if (isBusy || state == null || !services.router().isCheckpointCommitter()) {
      return;
    }
    isBusy = true;
    uncommittedState = null;
    writer.writeBlock(
        state.round(),
        () -> ResultCodec.encode(state.job().listResultParts(state.model())),
        resultBlock ->
            writer.writeBlock(
                state.round(),
                () -> MemorySegment.ofBuffer(state.job().encodeModel(state.model())),
                modelBlock -> commitBlocks(state, resultBlock, modelBlock)));
  }

  /** A rejected checkpoint needs no retry, because the next round replaces it. */
  private void commitBlocks(RoundState<M> state, BlockRef resultBlock, BlockRef modelBlock) {
    services
        .context()
        .commit(
            CommitKind.COMMIT_KIND_CHECKPOINT,
            RoundManifest.createCheckpoint(state, resultBlock, modelBlock),
            _ -> services.context().getEventLoop().schedule(MIN_COMMIT_INTERVAL, this::endCommit));
  }

  private void endCommit() {
    isBusy = false;
    commitIfResponsible();
  }
}
