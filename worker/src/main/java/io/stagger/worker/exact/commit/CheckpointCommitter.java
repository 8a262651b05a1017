package io.stagger.worker.exact.commit;

import io.stagger.api.exact.ModelStatus.Phase;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.exact.state.RoundState;
import io.stagger.worker.runtime.Topology;
import io.stagger.worker.stage.StageControl;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Commits rounds in the background. While a commit is in flight, newer rounds supersede each other,
 * and the newest commits next. No task waits for it. Once the leader requests a handover, the next
 * commit starts without a delay and ends the attempt.
 */
public final class CheckpointCommitter<M> {
  /** Bounds the share of the links, cores and disks that checkpoints use. */
  private static final int INTERVAL_PER_WRITE_DURATION = 10;

  private static final Duration MIN_COMMIT_INTERVAL = Duration.ofMillis(500);

  /** A write that took longer has probably waited for a paused worker. */
  private static final Duration MAX_COMMIT_INTERVAL_PER_PART = Duration.ofSeconds(5);

  private final EventLoop loop;
  private final Topology topology;
  private final ModelWriter<M> writer;
  private final StageControl control;
  private final BooleanSupplier isResponsible;
  private @Nullable RoundState<M> uncommittedState;
  private boolean isBusy;
  private long nextStartNanos;

  public CheckpointCommitter(
      EventLoop loop,
      Topology topology,
      ModelWriter<M> writer,
      StageControl control,
      BooleanSupplier isResponsible) {
    this.loop = loop;
    this.topology = topology;
    this.writer = writer;
    this.control = control;
    this.isResponsible = isResponsible;
    nextStartNanos = loop.nanoTime();
  }

  public void offerRound(RoundState<M> state) {
    if (state.getPhase() != Phase.INITIALIZATION) {
      // Without its previous model, a state that is being written retains less.
      uncommittedState = state.createRepetition();
      commitIfResponsible();
    }
  }

  /** Called on each tick. */
  public void commitIfResponsible() {
    RoundState<M> state = uncommittedState;
    long startNanos = loop.nanoTime();
    boolean isDue =
        startNanos - nextStartNanos >= 0 || topology.getPlacement().isHandoverRequested();
    if (isBusy || !isDue || state == null || !isResponsible.getAsBoolean()) {
      return;
    }
    isBusy = true;
    uncommittedState = null;
    writer.writeModel(
        state,
        parts -> {
          long intervalNanos =
              Math.clamp(
                  INTERVAL_PER_WRITE_DURATION * (loop.nanoTime() - startNanos),
                  MIN_COMMIT_INTERVAL.toNanos(),
                  MAX_COMMIT_INTERVAL_PER_PART.toNanos()
                      * Math.ceilDiv(parts.size(), topology.getWorkerCount()));
          commitManifest(RoundManifest.createManifest(state, parts, List.of()), intervalNanos);
        });
  }

  /** A rejected checkpoint needs no retry, because the next round replaces it. */
  private void commitManifest(Manifest manifest, long intervalNanos) {
    control.commit(
        topology.getPlacement().isHandoverRequested()
            ? CommitKind.COMMIT_KIND_HANDOVER
            : CommitKind.COMMIT_KIND_CHECKPOINT,
        manifest,
        _ -> {
          isBusy = false;
          nextStartNanos = loop.nanoTime() + intervalNanos;
        });
  }
}
