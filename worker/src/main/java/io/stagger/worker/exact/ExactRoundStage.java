package io.stagger.worker.exact;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stagger.api.ErrorCode;
import io.stagger.api.JobParameters;
import io.stagger.api.StaggerException;
import io.stagger.api.exact.ExactRoundAlgorithm;
import io.stagger.api.exact.ExactRoundJob;
import io.stagger.transport.Network;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.worker.exact.commit.RoundManifest;
import io.stagger.worker.exact.map.PartitionLoader;
import io.stagger.worker.exact.member.StageServices;
import io.stagger.worker.exact.proto.ExactMessage;
import io.stagger.worker.exact.proto.Signal;
import io.stagger.worker.exact.state.RoundState;
import io.stagger.worker.pointimport.PointLayout;
import io.stagger.worker.stage.PayloadFragments;
import io.stagger.worker.stage.Placement;
import io.stagger.worker.stage.Stage;
import io.stagger.worker.stage.StageContext;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The ITERATE stage of an exact-round job. It loads the first model, from the algorithm or from a
 * checkpoint, and passes messages to the {@link RoundDriver} once that can interpret them.
 */
public final class ExactRoundStage implements Stage {
  /** Leaves the rest of a network message for the header. */
  private static final int MAX_FRAGMENT_BYTES = Network.MAX_MESSAGE_BYTES / 2;

  private record Delivery(int sender, ExactMessage message, ByteBuffer payload) {}

  private final StageContext context;
  private final PointLayout points;
  private final List<Delivery> deferredDeliveries = new ArrayList<>();
  private final PayloadFragments fragments;
  private @Nullable RoundDriver<?> driver;

  public ExactRoundStage(StageContext context) {
    this.context = context;
    points = PointLayout.of(context.getAssignment().getSource());
    ExactMessage fragmentHeader =
        ExactMessage.newBuilder().setFragment(Signal.getDefaultInstance()).build();
    fragments = new PayloadFragments(context, fragmentHeader, MAX_FRAGMENT_BYTES);
  }

  @Override
  public void start() {
    ExactRoundAlgorithm algorithm = (ExactRoundAlgorithm) context.getAlgorithm();
    JobParameters parameters = context.getParameters();
    WorkerInfo worker = context.getAssignment().getMembers(context.getMemberIndex());
    context.<ExactRoundJob<?>>compute(
        "create job",
        () -> requireMemory(algorithm.createJob(parameters, points.getDataset()), worker),
        job -> {
          context.reportModelMemory(estimateMemory(job, worker));
          loadFirstState(job);
        });
  }

  @Override
  public void onMessage(int sender, byte[] header, ByteBuffer payload)
      throws InvalidProtocolBufferException {
    ExactMessage message = ExactMessage.parseFrom(header);
    if (message.hasFragment()) {
      fragments.addFragment(sender, payload);
    } else {
      deliverMessage(new Delivery(sender, message, fragments.assemblePayload(sender, payload)));
    }
  }

  @Override
  public void onPlacementChanged(Placement previous, Placement current) {
    if (driver != null) {
      driver.onPlacementChanged(previous, current);
      retryDeferredDeliveries();
    }
  }

  /**
   * Must not depend on the member count, or an outage could fail an accepted job. The coordinator
   * adds the points and other jobs, and waits for more workers.
   */
  private static ExactRoundJob<?> requireMemory(ExactRoundJob<?> job, WorkerInfo worker) {
    long requiredBytes = estimateMemory(job, worker);
    if (requiredBytes > worker.getMemoryBytes()) {
      throw new StaggerException(
          ErrorCode.REFUSED,
          "the model and its sums need up to %d MiB of memory on every worker, but worker %s has %d MiB for jobs; raise --worker-memory or use a smaller model, such as a lower k"
              .formatted(
                  Math.ceilDiv(requiredBytes, 1 << 20),
                  worker.getNodeId(),
                  worker.getMemoryBytes() >> 20));
    }
    return job;
  }

  private static long estimateMemory(ExactRoundJob<?> job, WorkerInfo worker) {
    return job.estimateModelMemoryBytes()
        + worker.getThreadCount() * job.estimateThreadMemoryBytes();
  }

  private <M> void loadFirstState(ExactRoundJob<M> job) {
    if (!context.getAssignment().hasCheckpoint()) {
      context.compute(
          "initial model",
          () -> RoundState.createFirst(job, 0, job.createInitialModel()),
          this::startDriver);
      return;
    }
    Manifest checkpoint = context.getAssignment().getCheckpoint();
    context
        .getBlocks()
        .read(
            RoundManifest.getModelBlock(checkpoint),
            content ->
                context.compute(
                    "restore model",
                    () ->
                        RoundState.createFirst(
                            job,
                            RoundManifest.parseRound(checkpoint),
                            job.decodeModel(content.asByteBuffer())),
                    this::startDriver));
  }

  private <M> void startDriver(RoundState<M> firstState) {
    StageServices services =
        StageServices.create(context, fragments, points.getDataset().pointCount());
    driver = new RoundDriver<>(services, new PartitionLoader(context, points), firstState);
    driver.start();
    retryDeferredDeliveries();
  }

  private void deliverMessage(Delivery delivery) {
    ExactMessage message = delivery.message();
    int epoch = context.getPlacement().getEpoch();
    if (driver == null || message.getEpoch() > epoch) {
      deferredDeliveries.add(delivery);
      return;
    }
    // Only the partials of one epoch are disjoint. Totals and grants stay valid in later epochs.
    boolean isFenced = message.hasPartial() && message.getEpoch() < epoch;
    if (!isFenced && context.getPlacement().isLive(delivery.sender())) {
      driver.onMessage(delivery.sender(), message, delivery.payload());
    }
  }

  private void retryDeferredDeliveries() {
    List<Delivery> deliveries = List.copyOf(deferredDeliveries);
    deferredDeliveries.clear();
    deliveries.forEach(this::deliverMessage);
  }
}
