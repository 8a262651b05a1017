package io.stagger.worker.exact.catchup;

import io.stagger.api.exact.ShardedRoundJob;
import io.stagger.worker.exact.proto.CatchUpMessage;
import io.stagger.worker.exact.proto.CatchUpRequest;
import io.stagger.worker.exact.proto.SnapshotPart;
import io.stagger.worker.exact.state.ModelSequence;
import io.stagger.worker.exact.state.RoundState;
import io.stagger.worker.exact.state.ShardUpdates.ShardUpdate;
import io.stagger.worker.runtime.Channel;
import io.stagger.worker.runtime.FailureDetector;
import io.stagger.worker.runtime.Messenger;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.Topology;
import io.stagger.worker.runtime.proto.Envelope;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Brings this worker up to date from a peer that is ahead, and does the same for others. Updates
 * are missed after a long pause, or when a root fails after replying to only some groups. A worker
 * that joins has no model at all.
 *
 * <p>One request is open at a time. It ends with its last reply, or when its server is suspected.
 */
public final class CatchUp<M> {
  private static final int TIMEOUTS_PER_POLL = 3;
  private static final int NO_WORKER = -1;

  private final ShardedRoundJob<M> job;
  private final Topology topology;
  private final Messenger messenger;
  private final FailureDetector detector;
  private final RandomGenerator random;
  private final ModelSequence<M> models;
  private final Channel<CatchUpMessage> channel;
  private final CatchUpServer<M> server;
  private List<ByteBuffer> snapshotParts = new ArrayList<>();
  private int newestRound;
  private int newestWorker;
  private int requestId;
  private int requestedWorker = NO_WORKER;

  /** The ticks since the last update or request, in which this worker had a reason to ask. */
  private int waitTicks;

  public CatchUp(
      ShardedRoundJob<M> job,
      Topology topology,
      Messenger messenger,
      FailureDetector detector,
      TaskExecutor executor,
      RandomGenerator random,
      ModelSequence<M> models) {
    this.job = job;
    this.topology = topology;
    this.messenger = messenger;
    this.detector = detector;
    this.random = random;
    this.models = models;
    channel = messenger.getChannel(Envelope.Channel.SNAPSHOT);
    server = new CatchUpServer<>(executor, channel, models);
    newestWorker = topology.getLocalWorker();
  }

  public void start() {
    messenger.setReceiver(Envelope.Channel.SNAPSHOT, CatchUpMessage.parser(), this::onMessage);
  }

  public void startRound(int round) {
    waitTicks = 0;
    server.startRound(round);
  }

  public void onWorkerLost(int worker) {
    server.cancelTransfer(worker);
    if (worker == requestedWorker) {
      closeRequest();
    }
    if (worker == newestWorker) {
      newestWorker = topology.getLocalWorker();
      newestRound = models.getRound();
    }
  }

  public void recordPeerRound(int worker, int workerRound) {
    if (workerRound > models.getRound() && newestRound <= models.getRound()) {
      waitTicks = 0;
    }
    if (workerRound >= newestRound || !detector.isResponsive(newestWorker)) {
      newestRound = workerRound;
      newestWorker = worker;
    }
  }

  /** An update has arrived through the reduce, so the others may follow. */
  public void recordUpdate() {
    waitTicks = 0;
  }

  /** Returns whether a responsive worker is known to have completed {@code round}. */
  public boolean isCompletedElsewhere(int round) {
    return newestRound > round && detector.isResponsive(newestWorker);
  }

  /** {@code isWaiting} is whether this worker has no work left in its round. */
  public void onTick(boolean isWaiting) {
    if (requestedWorker != NO_WORKER) {
      detector.probeIfSilent(requestedWorker);
      if (detector.isResponsive(requestedWorker)) {
        return;
      }
      closeRequest();
    }
    int round = models.getRound();
    if (models.hasNextState()) {
      return;
    }
    if (round == ModelSequence.NO_ROUND) {
      sendRequest(chooseRandomWorker());
    } else if (isCompletedElsewhere(round)) {
      detector.probeIfSilent(newestWorker);
      // If a worker is ahead while this one still maps, backups have completed the round.
      boolean mayGetUpdates = isWaiting && newestRound == round + 1;
      if (!mayGetUpdates || ++waitTicks > detector.getTimeoutTicks()) {
        sendRequest(newestWorker);
      }
    } else if (isWaiting && ++waitTicks >= TIMEOUTS_PER_POLL * detector.getTimeoutTicks()) {
      // The only workers that are ahead may be ones with which this worker exchanges nothing.
      sendRequest(chooseRandomWorker());
    }
  }

  private int chooseRandomWorker() {
    return random.nextInt(topology.getWorkerCount());
  }

  private void sendRequest(int worker) {
    if (!detector.isResponsive(worker)) {
      return;
    }
    waitTicks = 0;
    requestedWorker = worker;
    CatchUpRequest.Builder request = CatchUpRequest.newBuilder().setRound(models.getRound());
    for (ShardUpdate update : models.listUpdates(models.getRound())) {
      request.addReceivedShards(update.header().getRole());
    }
    channel.send(
        worker, CatchUpMessage.newBuilder().setRequestId(requestId).setRequest(request).build());
  }

  private void closeRequest() {
    requestId++;
    requestedWorker = NO_WORKER;
    snapshotParts = new ArrayList<>();
  }

  private void onMessage(int sender, CatchUpMessage message, ByteBuffer payload) {
    if (!message.hasRequest() && message.getRequestId() != requestId) {
      return;
    }
    switch (message.getBodyCase()) {
      case REQUEST -> server.onRequest(sender, message.getRequestId(), message.getRequest());
      case SNAPSHOT_PART -> onSnapshotPart(message.getSnapshotPart(), payload);
      case UPDATE -> models.addUpdate(new ShardUpdate(message.getUpdate(), payload));
      case END_ROUND -> {
        closeRequest();
        recordPeerRound(sender, message.getEndRound());
      }
      case BODY_NOT_SET -> {}
    }
  }

  private void onSnapshotPart(SnapshotPart header, ByteBuffer payload) {
    List<ByteBuffer> parts = snapshotParts;
    parts.add(payload.slice());
    if (parts.size() == header.getModelPartCount() + header.getPreviousModelPartCount()) {
      snapshotParts = new ArrayList<>();
      models.addSnapshot(header.getRound(), () -> decodeSnapshot(header, parts));
    }
  }

  private RoundState<M> decodeSnapshot(SnapshotPart header, List<ByteBuffer> parts) {
    List<ByteBuffer> previousParts = parts.subList(header.getModelPartCount(), parts.size());
    M previousModel =
        previousParts.isEmpty() ? null : job.decodeModelParts(List.copyOf(previousParts));
    previousParts.clear();
    M model = job.decodeModelParts(parts);
    return new RoundState<>(
        job, header.getRound(), model, previousModel, header.getRoleHints(), false);
  }
}
