package io.stagger.worker.exact;

import io.stagger.api.exact.ModelStatus.Phase;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.StageProgress;
import io.stagger.worker.exact.commit.CheckpointCommitter;
import io.stagger.worker.exact.commit.ResultCommitter;
import io.stagger.worker.exact.map.PartitionLoader;
import io.stagger.worker.exact.map.SliceScheduler;
import io.stagger.worker.exact.map.SliceTable;
import io.stagger.worker.exact.member.PeerMonitor;
import io.stagger.worker.exact.member.StageServices;
import io.stagger.worker.exact.proto.ExactMessage;
import io.stagger.worker.exact.reassignment.Reassignment;
import io.stagger.worker.exact.reduce.AllReduce;
import io.stagger.worker.exact.state.RoundState;
import io.stagger.worker.exact.state.TotalSums;
import io.stagger.worker.stage.Placement;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;

/** Moves one member from round to round, and connects its state machines to each other. */
final class RoundDriver<M> implements AllReduce.Listener {
  private final StageServices services;
  private final SliceTable<M> table;
  private final AllReduce allReduce;
  private final BatchPublisher publisher;
  private final SliceScheduler<M> scheduler;
  private final Reassignment<M> reassignment;
  private final SnapshotExchange<M> snapshots;
  private final CheckpointCommitter<M> checkpoints;
  private final ResultCommitter<M> result;

  private RoundState<M> state;
  private boolean hasExactTotal;

  RoundDriver(StageServices services, PartitionLoader loader, RoundState<M> firstState) {
    this.services = services;
    state = firstState;
    table = new SliceTable<>(services, loader);
    allReduce = new AllReduce(services, this);
    publisher = new BatchPublisher(services, allReduce, table);
    scheduler =
        new SliceScheduler<>(
            services, table, loader, firstState, publisher::publishBatch, this::onProgress);
    reassignment = new Reassignment<>(services, table, loader, scheduler);
    snapshots = new SnapshotExchange<>(services, firstState, this::onNextState);
    checkpoints = new CheckpointCommitter<>(services);
    result = new ResultCommitter<>(services);
  }

  void start() {
    startRound(state);
    onTick();
  }

  void onMessage(int sender, ExactMessage message, ByteBuffer payload) {
    int round = message.getSenderRound();
    if (services.monitor().recordMessage(sender)) {
      reassignment.onSuspicionEnd(sender, round);
      allReduce.updateRoutes();
    }
    snapshots.recordPeerRound(sender, round);
    switch (message.getBodyCase()) {
      case PARTIAL -> allReduce.onPartial(sender, message.getPartial(), payload);
      case TOTAL -> allReduce.onTotal(message.getTotal(), payload);
      case PROBE -> services.monitor().answerProbe(sender);
      case SNAPSHOT_REQUEST -> snapshots.onRequest(sender, round);
      case SNAPSHOT -> snapshots.onSnapshot(message.getSnapshot(), payload);
      case FORECAST, OFFER, STEAL_REQUEST, CLAIM, GRANT, REPLICA_REQUEST ->
          reassignment.onMessage(sender, message, payload);
      case PROBE_REPLY, FRAGMENT, BODY_NOT_SET -> {}
    }
    advanceWork();
  }

  void onPlacementChanged(Placement previous, Placement current) {
    allReduce.discardPartials();
    result.discardSliceBlocks();
    BitSet revokedSlices = table.applyPlacement(previous, current);
    if (scheduler.hasStartedAny(revokedSlices)) {
      // The sums of a revoked slice cannot be separated from those of the other slices.
      startRound(state);
    } else {
      publisher.republishBatches();
      scheduler.updatePendingSlices();
      advanceWork();
    }
  }

  @Override
  public void onTotal(int round, TotalSums total) {
    RoundState<M> current = state;
    if (round != current.round() || hasExactTotal) {
      return;
    }
    if (!total.isProvisional()) {
      hasExactTotal = true;
      long startNanos = services.getNanoTime();
      services
          .tasks()
          .runUrgent(
              "update model",
              () -> current.applyTotal(total),
              next -> {
                scheduler.getProgress().recordModelUpdate(services.getNanoTime() - startNanos);
                onNextState(next);
              });
    } else if (allowsSpeculation() && scheduler.isWaiting()) {
      services
          .tasks()
          .runMap(
              "provisional model",
              () -> current.applyTotal(total),
              (next, _) -> onProvisionalState(next));
    }
  }

  @Override
  public void onResultBlocks(List<BlockRef> blocks) {
    result.onSliceBlocks(blocks);
  }

  private void onProvisionalState(RoundState<M> next) {
    if (next.round() > state.round()) {
      scheduler.queueSpeculation(next.model());
    }
    advanceWork();
  }

  private void onNextState(RoundState<M> next) {
    if (next.getPhase() == Phase.FINISHED) {
      result.onFinishedState(next);
    } else if (next.round() > state.round()) {
      startRound(next);
      checkpoints.offerRound(next);
    }
  }

  private void startRound(RoundState<M> next) {
    state = next;
    hasExactTotal = false;
    if (next.getPhase() != Phase.INITIALIZATION) {
      services.context().getIterationStart().complete(null);
    }
    services.messenger().setRound(next.round());
    services.monitor().startRound();
    services.router().startRound(next.avoidedMembers());
    allReduce.startRound(next.round(), allowsSpeculation());
    publisher.startRound(next.round(), next.getPhase() == Phase.LAST_ROUND);
    snapshots.startRound(next);
    scheduler.startRound(next);
    reassignment.startRound();
    advanceWork();
    services
        .context()
        .reportProgress(
            StageProgress.newBuilder()
                .setFraction(next.getStatus().progress())
                .setSummary(next.createSummary())
                .build());
  }

  /** In a round of absolute sums, nothing could stand in for the missing slices. */
  private boolean allowsSpeculation() {
    return services.options().speculates()
        && state.getPhase() == Phase.ITERATION
        && state.previousModel() != null;
  }

  private void onProgress() {
    advanceWork();
    reassignment.sendOffers();
  }

  /** Takes every step that the current state allows. Runs after each event. */
  private void advanceWork() {
    scheduler.startTasks();
    reassignment.sendForecastsIfDue();
    if (!reassignment.isExpectingGrant()) {
      scheduler.sealBatchIfWaiting();
    }
  }

  private void onTick() {
    services.context().getEventLoop().schedule(PeerMonitor.TICK_INTERVAL, this::onTick);
    if (services.monitor().advanceTick()) {
      allReduce.updateRoutes();
    }
    reassignment.onTick();
    if (scheduler.isWaiting()) {
      allReduce.onWaitTick();
      reassignment.onWaitTick();
      if (!hasExactTotal) {
        snapshots.onWaitTick();
      }
    }
    checkpoints.commitIfResponsible();
    onProgress();
  }
}
