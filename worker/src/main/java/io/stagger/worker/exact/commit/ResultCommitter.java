package io.stagger.worker.exact.commit;

import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.exact.state.ResultBlocks;
import io.stagger.worker.exact.state.RoundState;
import io.stagger.worker.runtime.Topology;
import io.stagger.worker.stage.StageControl;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Commits the final result, on the worker that has both the finished model and the last round's
 * result blocks: the first root. All workers stay in the last round until the attempt ends, so if
 * that root fails, its substitute gets both too.
 */
public final class ResultCommitter<M> {
  /** A rejection normally comes with the loss of a worker, after which the commit is repeated. */
  private static final Duration WORKER_LOSS_TIMEOUT = Duration.ofSeconds(10);

  private final EventLoop loop;
  private final Topology topology;
  private final ModelWriter<M> writer;
  private final StageControl control;
  private @Nullable RoundState<M> finishedState;
  private @Nullable List<BlockRef> sliceBlocks;
  private boolean isCommitting;
  private int lossCount;

  public ResultCommitter(
      EventLoop loop, Topology topology, ModelWriter<M> writer, StageControl control) {
    this.loop = loop;
    this.topology = topology;
    this.writer = writer;
    this.control = control;
  }

  public void onFinishedState(RoundState<M> state) {
    finishedState = state;
    commitIfReady();
  }

  public void onSliceBlocks(List<BlockRef> blocks) {
    sliceBlocks = blocks;
    commitIfReady();
  }

  public void onWorkersLost() {
    lossCount++;
    commitIfReady();
  }

  private void commitIfReady() {
    RoundState<M> state = finishedState;
    List<BlockRef> blocks = sliceBlocks;
    if (isCommitting
        || state == null
        || blocks == null
        || !ResultBlocks.areAvailable(topology, blocks)) {
      return;
    }
    isCommitting = true;
    int previousLossCount = lossCount;
    writer.writeModel(
        state,
        parts ->
            control.commit(
                CommitKind.COMMIT_KIND_FINAL,
                RoundManifest.createManifest(state, parts, blocks),
                isCommitted -> {
                  if (!isCommitted) {
                    onRejection(previousLossCount);
                  }
                }));
  }

  private void onRejection(int previousLossCount) {
    isCommitting = false;
    if (lossCount > previousLossCount) {
      commitIfReady();
    } else {
      loop.schedule(WORKER_LOSS_TIMEOUT, () -> restartUnlessWorkerLost(previousLossCount));
    }
  }

  private void restartUnlessWorkerLost(int previousLossCount) {
    if (lossCount == previousLossCount) {
      control.restartStage("the final commit was rejected, and no worker was lost");
    }
  }
}
