package io.stagger.worker.runtime;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stagger.worker.stage.Placement;
import io.stagger.worker.stage.Stage;
import io.stagger.worker.stage.StageContext;
import java.nio.ByteBuffer;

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

  protected RuntimeStage(StageContext context) {
    this.context = context;
    topology =
        new Topology(
            context.getAssignment().getMembersList(),
            context.getWorkerIndex(),
            context::getPlacement);
    messenger = new Messenger(context, topology);
    detector = new FailureDetector(context.getEventLoop(), topology, messenger);
    executor = new TaskExecutor(context.getEventLoop(), context);
    checkpointer = new Checkpointer(topology, detector, executor, context.getBlocks(), context);
  }

  @Override
  public final void onMessage(int sender, byte[] header, ByteBuffer payload)
      throws InvalidProtocolBufferException {
    messenger.onMessage(sender, header, payload);
  }

  @Override
  public final void onPlacementChanged(Placement previous, Placement current) {
    onWorkersLost(previous, current);
    messenger.deliverDeferredMessages();
  }

  /** Runs before any message that was sent under the {@code current} placement is delivered. */
  protected void onWorkersLost(Placement previous, Placement current) {}
}
