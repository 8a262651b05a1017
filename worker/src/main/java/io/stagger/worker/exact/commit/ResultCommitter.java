package io.stagger.worker.exact.commit;

import io.stagger.api.result.ResultCodec;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.exact.state.RoundState;
import io.stagger.worker.runtime.Checkpointer;
import io.stagger.worker.runtime.Topology;
import io.stagger.worker.stage.StageControl;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Commits the final result, on the worker that has both the last round's total and its result
 * blocks: the first root. All workers stay in the last round until the attempt ends, so if that
 * root fails, its substitute gets both too.
 */
public final class ResultCommitter<M> {
  /** A rejection normally comes with a placement change, after which the last round repeats. */
  private static final Duration PLACEMENT_CHANGE_TIMEOUT = Duration.ofSeconds(10);

  private final EventLoop loop;
  private final Topology topology;
  private final Checkpointer checkpointer;
  private final StageControl control;
  private @Nullable RoundState<M> finishedState;
  private List<BlockRef> sliceBlocks = List.of();
  private boolean hasSliceBlocks;

  public ResultCommitter(
      EventLoop loop, Topology topology, Checkpointer checkpointer, StageControl control) {
    this.loop = loop;
    this.topology = topology;
    this.checkpointer = checkpointer;
    this.control = control;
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
    int epoch = topology.getPlacement().getEpoch();
    checkpointer.writeBlock(
        state.round(),
        () -> ResultCodec.encode(state.job().listResultParts(state.model())),
        modelBlock ->
            checkpointer.commitRound(
                RoundManifest.createResult(
                    state, Stream.concat(Stream.of(modelBlock), blocks.stream()).toList()),
                true,
                isCommitted -> {
                  if (!isCommitted) {
                    loop.schedule(PLACEMENT_CHANGE_TIMEOUT, () -> restartIfStillAtEpoch(epoch));
                  }
                }));
  }

  /** Forgets blocks of which a lost worker may have held a copy. */
  public void discardSliceBlocks() {
    hasSliceBlocks = false;
  }

  private void restartIfStillAtEpoch(int epoch) {
    if (topology.getPlacement().getEpoch() == epoch) {
      control.restartStage("the final commit was rejected, and no worker was lost");
    }
  }
}
