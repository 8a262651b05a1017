package io.stagger.worker.exact.catchup;

import io.stagger.api.exact.ModelPart;
import io.stagger.worker.exact.proto.CatchUpMessage;
import io.stagger.worker.exact.proto.CatchUpRequest;
import io.stagger.worker.exact.proto.SnapshotPart;
import io.stagger.worker.exact.state.ModelSequence;
import io.stagger.worker.exact.state.RoundState;
import io.stagger.worker.exact.state.ShardUpdates.ShardUpdate;
import io.stagger.worker.runtime.Channel;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.TaskExecutor.Priority;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;

/**
 * Sends a worker that is behind the updates that it lacks, or else a snapshot of the current state.
 * The updates of the rounds that end meanwhile follow, so that a transfer may outlast a round.
 */
final class CatchUpServer<M> {
  /** Bounds the updates that are kept for a requester that has paused. */
  private static final int MAX_APPENDED_ROUND_COUNT = 3;

  /** The next message is encoded while this many are undelivered. */
  private static final int MAX_UNDELIVERED_COUNT = 4;

  private record Reply(CatchUpMessage.Builder header, Callable<ByteBuffer> encoder) {}

  private static final class Transfer {
    final int worker;
    final int requestId;
    final Queue<Reply> replies = new ArrayDeque<>();
    int appendedRoundCount;
    int undeliveredCount;
    boolean isEncoding;

    Transfer(int worker, int requestId) {
      this.worker = worker;
      this.requestId = requestId;
    }
  }

  private final TaskExecutor executor;
  private final Channel<CatchUpMessage> channel;
  private final ModelSequence<M> models;
  private final Map<Integer, Transfer> transfersByWorker = new TreeMap<>();

  CatchUpServer(TaskExecutor executor, Channel<CatchUpMessage> channel, ModelSequence<M> models) {
    this.executor = executor;
    this.channel = channel;
    this.models = models;
  }

  void onRequest(int worker, int requestId, CatchUpRequest request) {
    cancelTransfer(worker);
    Transfer transfer = new Transfer(worker, requestId);
    transfersByWorker.put(worker, transfer);
    RoundState<M> state = models.findState();
    if (state != null && state.round() > request.getRound()) {
      if (state.round() == request.getRound() + 1 && models.hasAllUpdates(request.getRound())) {
        appendUpdates(transfer, request.getRound(), Set.copyOf(request.getReceivedShardsList()));
      } else {
        appendSnapshot(transfer, state);
      }
    }
    continueTransfer(transfer);
  }

  /** This worker has the model of {@code round}. */
  void startRound(int round) {
    for (Transfer transfer : transfersByWorker.values()) {
      if (++transfer.appendedRoundCount <= MAX_APPENDED_ROUND_COUNT) {
        appendUpdates(transfer, round - 1, Set.of());
      }
    }
  }

  void cancelTransfer(int worker) {
    transfersByWorker.remove(worker);
  }

  private void appendUpdates(Transfer transfer, int round, Set<Integer> receivedShards) {
    for (ShardUpdate update : models.listUpdates(round)) {
      if (!receivedShards.contains(update.header().getRole())) {
        transfer.replies.add(
            new Reply(CatchUpMessage.newBuilder().setUpdate(update.header()), update::payload));
      }
    }
  }

  private void appendSnapshot(Transfer transfer, RoundState<M> state) {
    List<ModelPart> parts = new ArrayList<>(state.job().listModelParts(state.model()));
    SnapshotPart.Builder header =
        SnapshotPart.newBuilder()
            .setRound(state.round())
            .setModelPartCount(parts.size())
            .setRoleHints(state.roleHints());
    M previousModel = state.previousModel();
    if (previousModel != null) {
      parts.addAll(state.job().listModelParts(previousModel));
    }
    header.setPreviousModelPartCount(parts.size() - header.getModelPartCount());
    for (ModelPart part : parts) {
      transfer.replies.add(
          new Reply(CatchUpMessage.newBuilder().setSnapshotPart(header), part::encode));
    }
  }

  private void continueTransfer(Transfer transfer) {
    if (!isCurrent(transfer)
        || transfer.isEncoding
        || transfer.undeliveredCount >= MAX_UNDELIVERED_COUNT) {
      return;
    }
    Reply reply = transfer.replies.poll();
    if (reply == null) {
      cancelTransfer(transfer.worker);
      channel.send(
          transfer.worker,
          CatchUpMessage.newBuilder()
              .setRequestId(transfer.requestId)
              .setEndRound(models.getRound())
              .build());
      return;
    }
    transfer.isEncoding = true;
    executor.submitTask(
        Priority.URGENT,
        "encode snapshot",
        reply.encoder(),
        payload -> {
          transfer.isEncoding = false;
          if (isCurrent(transfer)) {
            sendReply(transfer, reply.header(), payload);
          }
        });
  }

  private void sendReply(Transfer transfer, CatchUpMessage.Builder header, ByteBuffer payload) {
    transfer.undeliveredCount++;
    channel.send(
        transfer.worker,
        header.setRequestId(transfer.requestId).build(),
        payload,
        () -> {
          transfer.undeliveredCount--;
          continueTransfer(transfer);
        });
    continueTransfer(transfer);
  }

  private boolean isCurrent(Transfer transfer) {
    return transfer.equals(transfersByWorker.get(transfer.worker));
  }
}
