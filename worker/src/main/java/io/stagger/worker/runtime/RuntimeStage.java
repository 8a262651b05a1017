package io.stagger.worker.runtime;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stagger.worker.stage.Placement;
import io.stagger.worker.stage.Stage;
import io.stagger.worker.stage.StageContext;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.stream.IntStream;

/**
 * A stage on the shared core. The subclass creates its state machines, and passes each only the
 * parts of the core that it uses.
 */
public abstract class RuntimeStage implements Stage {
  protected final StageContext context;
  protected final Topology topology;
  protected final Messenger messenger;
  protected final FailureDetector detector;
  protected final TaskExecutor executor;
  protected final Checkpointer checkpointer;
  private final Queue<Placement> pendingPlacements = new ArrayDeque<>();
  private Placement placement;
  private boolean defersPlacementChanges;

  protected RuntimeStage(StageContext context) {
    this.context = context;
    placement = context.getPlacement();
    topology = new Topology(context.getGroups(), context.getWorkerIndex(), () -> placement);
    messenger = new Messenger(context, topology);
    detector = new FailureDetector(context.getEventLoop(), topology, messenger);
    // Each running task has its own buffers.
    int threadCount =
        Math.ceilDiv(
            context.getThreadCount(), context.getAssignment().getOutOfMemoryCount() > 0 ? 2 : 1);
    executor = new TaskExecutor(context.getEventLoop(), context, threadCount);
    checkpointer = new Checkpointer(topology, detector, executor, context.getBlocks());
  }

  @Override
  public final void onMessage(int sender, byte[] header, ByteBuffer payload)
      throws InvalidProtocolBufferException {
    messenger.onMessage(sender, header, payload);
  }

  @Override
  public final void onPlacementChanged(Placement previous, Placement current) {
    IntStream.of(current.listLostSlots(previous)).forEach(messenger::discardFragments);
    pendingPlacements.add(current);
    applyPendingPlacements();
  }

  /** Keeps the placement of {@link #topology} as it is until {@link #resumePlacementChanges}. */
  protected final void deferPlacementChanges() {
    defersPlacementChanges = true;
  }

  protected final void resumePlacementChanges() {
    defersPlacementChanges = false;
    applyPendingPlacements();
  }

  private void applyPendingPlacements() {
    while (!defersPlacementChanges && !pendingPlacements.isEmpty()) {
      Placement previous = placement;
      placement = pendingPlacements.remove();
      IntStream.of(placement.listBoundSlots(previous)).forEach(detector::resetWorker);
      applyPlacement(previous, placement);
      messenger.deliverDeferredMessages();
    }
  }

  /** Runs before any message that was sent under the {@code current} placement is delivered. */
  protected void applyPlacement(Placement previous, Placement current) {
    if (current.listLostSlots(previous).length > 0) {
      onWorkersLost(previous, current);
    }
  }

  /** The part of {@link #applyPlacement} that a stage without a grid needs. */
  protected void onWorkersLost(Placement previous, Placement current) {}
}
