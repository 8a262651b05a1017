package io.stagger.worker.exact.commit;

import io.stagger.api.result.ResultCodec;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.CommitKind;
import io.stagger.worker.exact.member.StageServices;
import io.stagger.worker.exact.state.RoundState;
import io.stagger.worker.stage.StageContext;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Commits the final result, on the member that has both the last round's total and its result
 * blocks: the first root. All members stay in the last round until the attempt ends, so if that
 * root fails, its substitute gets both too.
 */
public final class ResultCommitter<M> {
  /** A rejection normally comes with a placement change, after which the last round repeats. */
  private static final Duration PLACEMENT_CHANGE_TIMEOUT = Duration.ofSeconds(10);

  private final StageContext context;
  private final BlockWriter writer;
  private @Nullable RoundState<M> finishedState;
  private List<BlockRef> sliceBlocks = List.of();
  private boolean hasSliceBlocks;

  public ResultCommitter(StageServices services) {
    context = services.context();
    writer = new BlockWriter(services);
  }

  public void onFinishedState(RoundState<M> state) {
    finishedState = state;
    commitIfReady();
  }

  public void onSliceBlocks(List<BlockRef> blocks) {
    sliceBlocks = blocks;
    hasSliceBlocks = true;
    commitIfReady();
  }

  private void commitIfReady() {
    RoundState<M> state = finishedState;
    if (state == null || !hasSliceBlocks) {
      return;
    }
    hasSliceBlocks = false;
    List<BlockRef> blocks = sliceBlocks;
    int epoch = context.getPlacement().getEpoch();
    writer.writeBlock(
        state.round(),
        () -> ResultCodec.encode(state.job().listResultParts(state.model())),
        modelBlock ->
            context.commit(
                CommitKind.COMMIT_KIND_FINAL,
                RoundManifest.createResult(
                    state, Stream.concat(Stream.of(modelBlock), blocks.stream()).toList()),
                isCommitted -> {
                  if (!isCommitted) {
                    context
                        .getEventLoop()
                        .schedule(PLACEMENT_CHANGE_TIMEOUT, () -> restartIfStillAtEpoch(epoch));
                  }
                }));
  }

  /** Forgets blocks of which a lost member may have held a copy. */
  public void discardSliceBlocks() {
    hasSliceBlocks = false;
  }

  private void restartIfStillAtEpoch(int epoch) {
    if (context.getPlacement().getEpoch() == epoch) {
      context.restartStage("the final commit was rejected, and no member was lost");
    }
  }
}
