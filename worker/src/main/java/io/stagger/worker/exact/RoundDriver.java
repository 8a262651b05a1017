package io.stagger.worker.exact;

import io.stagger.api.exact.ModelStatus.Phase;
import io.stagger.api.exact.ShardedRoundJob;
import io.stagger.storage.BlockContent;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.StageProgress;
import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.exact.catchup.CatchUp;
import io.stagger.worker.exact.commit.CheckpointCommitter;
import io.stagger.worker.exact.commit.ModelWriter;
import io.stagger.worker.exact.commit.PartWriter;
import io.stagger.worker.exact.commit.ResultCommitter;
import io.stagger.worker.exact.map.JoinerWarmUp;
import io.stagger.worker.exact.map.MapPreparer;
import io.stagger.worker.exact.map.SliceBatch;
import io.stagger.worker.exact.map.SliceLayout;
import io.stagger.worker.exact.map.SliceScheduler;
import io.stagger.worker.exact.map.SliceStore;
import io.stagger.worker.exact.map.SliceWorkload;
import io.stagger.worker.exact.proto.ExactMessage;
import io.stagger.worker.exact.proto.Partial;
import io.stagger.worker.exact.proto.RoleHints;
import io.stagger.worker.exact.reduce.AllReduce;
import io.stagger.worker.exact.reduce.ReduceRouter;
import io.stagger.worker.exact.state.ModelSequence;
import io.stagger.worker.exact.state.RoundState;
import io.stagger.worker.exact.state.RowPool;
import io.stagger.worker.exact.state.ShardUpdates.ShardUpdate;
import io.stagger.worker.exact.state.ThreadedLoop;
import io.stagger.worker.pointimport.PointLayout;
import io.stagger.worker.runtime.Channel;
import io.stagger.worker.runtime.FailureDetector;
import io.stagger.worker.runtime.Messenger;
import io.stagger.worker.runtime.OwnershipTable;
import io.stagger.worker.runtime.PartitionLoader;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.Topology;
import io.stagger.worker.runtime.WorkStealer;
import io.stagger.worker.runtime.proto.Envelope;
import io.stagger.worker.stage.Placement;
import io.stagger.worker.stage.StageContext;
import io.stagger.worker.stage.TuningSwitches;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Moves one worker from round to round, and connects its state machines to each other. */
final class RoundDriver<M>
    implements AllReduce.Listener, BatchPublisher.Listener, SliceScheduler.Listener {
  private final StageContext context;
  private final Topology topology;
  private final Messenger messenger;
  private final FailureDetector detector;
  private final ModelSequence<M> models;
  private final CatchUp<M> catchUp;
  private final boolean reassigns;
  private final Channel<ExactMessage.Builder> channel;
  private final OwnershipTable ownership;
  private final SliceStore<M> store;
  private final SliceScheduler<M> scheduler;
  private final JoinerWarmUp<M> warmUp;
  private final SliceWorkload<M> workload;
  private final MapPreparer<M> preparer;
  private final WorkStealer stealer;
  private final Departure departure;
  private final QueueDelayEstimate queueDelay;
  private final ReduceRouter router;
  private final AllReduce<M> allReduce;
  private final BatchPublisher publisher;
  private final PartWriter<M> partWriter;
  private final ModelWriter<M> modelWriter;
  private final CheckpointCommitter<M> checkpoints;
  private final ResultCommitter<M> result;
  private RoundState<M> state;
  private boolean hasReportedLoad;

  /** The last round that is known to need a second reduce, of absolute sums. */
  private int repeatedRound = ModelSequence.NO_ROUND;

  RoundDriver(
      StageServices services,
      PointLayout points,
      ModelSequence<M> models,
      CatchUp<M> catchUp,
      RoundState<M> firstState) {
    context = services.context();
    topology = services.topology();
    messenger = services.messenger();
    detector = services.detector();
    this.models = models;
    this.catchUp = catchUp;
    state = firstState;
    TaskExecutor executor = services.executor();
    ShardedRoundJob<M> job = firstState.job();
    reassigns = TuningSwitches.allowsReassignment(context.getAssignment().getSpec());
    Channel<ExactMessage> exchange = messenger.getChannel(Envelope.Channel.EXCHANGE);
    channel =
        (worker, message, payload, onDelivered) -> {
          message.setSenderRound(state.round());
          addHints(message);
          exchange.send(worker, message.build(), payload, onDelivered);
        };
    EventLoop loop = context.getEventLoop();
    SliceLayout layout =
        SliceLayout.choose(
            context.getAssignment(),
            topology.getPlacement().getPartitionCount(),
            points.getDataset().pointCount(),
            job.getPreferredMapperRowCount());
    ownership = new OwnershipTable(topology, layout.slicesPerPartition());
    PartitionLoader<BlockContent> loader =
        new PartitionLoader<>(
            context.getBlocks(),
            context.getJobCache(),
            executor,
            points::getBlock,
            BlockContent.class,
            block -> block);
    store = new SliceStore<>(topology, ownership, layout, loader, points, services.maxRowCount());
    IntPredicate needsBackups = reassigns ? detector::isSuspected : _ -> false;
    RowPool rowPool = new RowPool();
    scheduler =
        new SliceScheduler<>(
            loop::nanoTime,
            topology,
            ownership,
            executor,
            context,
            store,
            rowPool,
            needsBackups,
            firstState,
            this);
    warmUp = new JoinerWarmUp<>(topology, ownership, executor, store, scheduler, this::onProgress);
    workload =
        new SliceWorkload<>(
            loop, ownership, executor, context, store, scheduler, warmUp, this::onProgress);
    preparer = new MapPreparer<>(ownership, executor, store, scheduler, this::onProgress);
    stealer = new WorkStealer(loop, topology, messenger, detector, ownership, workload);
    queueDelay = new QueueDelayEstimate(job.estimateSumBytes() > ReduceRouter.TARGET_SHARD_BYTES);
    departure = new Departure(topology, detector, context);
    router =
        new ReduceRouter(
            loop,
            topology,
            detector,
            channel,
            ReduceRouter.countShards(topology, context.getAssignment(), job.estimateSumBytes()));
    allReduce =
        new AllReduce<>(router, topology, executor, layout.getSliceCount(), firstState, this);
    publisher =
        new BatchPublisher(
            loop,
            topology,
            executor,
            services.checkpointer(),
            allReduce,
            router.getGroupFanout(),
            new ThreadedLoop(executor.getThreadCount()),
            rowPool,
            this);
    partWriter =
        new PartWriter<>(job, topology, models, executor, services.checkpointer(), channel);
    modelWriter =
        new ModelWriter<>(
            topology.getLocalWorker(),
            detector,
            channel,
            partWriter,
            () -> router.streamNeighbors().filter(router::isHealthy));
    checkpoints =
        new CheckpointCommitter<>(
            loop, topology, modelWriter, context, router::isCheckpointCommitter);
    result = new ResultCommitter<>(loop, topology, modelWriter, context);
  }

  void start() {
    store.fetchPartitions(context.getBlocks(), this::onProgress);
    startRound(state);
    stealer.start(this::onProgress);
    messenger.setReceiver(Envelope.Channel.EXCHANGE, ExactMessage.parser(), this::onMessage);
    onTick();
  }

  void applyPlacement(Placement previous, Placement current) {
    if (current.getReplacementEpoch() == current.getEpoch()) {
      store.fetchPartitions(context.getBlocks(), this::onProgress);
    }
    int[] lostWorkers = current.listLostSlots(previous);
    if (lostWorkers.length == 0) {
      return;
    }
    result.onWorkersLost();
    allReduce.removeWorkers(lostWorkers);
    ownership.applyPlacement(previous, current);
    store.addHomePartitions();
    IntStream.of(lostWorkers).forEach(stealer::removePeer);
    modelWriter.replaceSilentWriters();
    scheduler.onWorkersLost();
    publisher.onWorkersLost();
    allReduce.updateRoutes();
    onProgress();
  }

  void onNextState(RoundState<M> next) {
    if (next.getPhase() == Phase.FINISHED) {
      result.onFinishedState(next);
    } else {
      departure.startRound(!scheduler.ownsSlices() && router.isExcluded(topology.getLocalWorker()));
      queueDelay.endRound(state.getPhase());
      catchUp.startRound(next.round());
      startRound(next.round() == repeatedRound ? next.createRepetition() : next);
      checkpoints.offerRound(next);
    }
    partWriter.retryRequests();
  }

  @Override
  public void onUpdate(ShardUpdate update) {
    queueDelay.recordUpdate(context.getEventLoop().nanoTime());
    catchUp.recordUpdate();
    models.addUpdate(update);
  }

  @Override
  public void onResultBlocks(List<BlockRef> blocks) {
    result.onSliceBlocks(blocks);
  }

  @Override
  public void onBatch(SliceBatch batch) {
    publisher.publishBatch(batch);
  }

  @Override
  public OptionalLong findRemainingNanos(int worker) {
    return stealer.findRemainingNanos(worker);
  }

  /** Takes every step that the current state allows. Runs after each event. */
  @Override
  public void onProgress() {
    if (!departure.isHoldingSlices()) {
      scheduler.startTasks();
      warmUp.startTaskIfIdle();
    }
    if (!models.hasNextState()) {
      stealer.relieveLeavingWorkers();
      if (reassigns) {
        balanceLoad();
      }
    }
    if (scheduler.canSealBatches() && !stealer.isExpectingGrant()) {
      scheduler.sealBatches();
    }
    // All workers wait for the root of a single shard, which needs all of its threads.
    if (!models.hasNextState() && !(state.hasSingleShard() && router.isFirstRoot())) {
      preparer.startTasks();
    }
  }

  void onTick() {
    store.discoverReplicas();
    workload.onTick();
    stealer.findLeavingVictims();
    hasReportedLoad = false;
    if (scheduler.isWaiting()) {
      allReduce.onWaitTick();
      scheduler.streamRemoteOwners().forEach(detector::probeIfSilent);
    } else {
      queueDelay.recordMapTime(workload.getElapsedNanos());
    }
    detector.setQueueDelay(queueDelay.estimateDelay());
    allReduce.findRoundWithLostTotal().stream()
        .filter(round -> !catchUp.isCompletedElsewhere(round))
        .forEach(this::repeatRound);
    catchUp.onTick(scheduler.isWaiting());
    departure.onTick();
    modelWriter.replaceSilentWriters();
    checkpoints.commitIfResponsible();
    onProgress();
  }

  void onSuspicionChanged(int worker) {
    if (detector.isResponsive(worker)) {
      // The header tells the worker whether it has missed a round.
      channel.send(worker, ExactMessage.newBuilder());
    }
    allReduce.updateRoutes();
    scheduler.updatePendingSlices();
    onProgress();
  }

  @Override
  public void onFirstBatchSent(long nanos) {
    scheduler.recordPublish(nanos);
  }

  @Override
  public RoleHints createRoleHints() {
    context.reportSlowdown(stealer.measureSlowdown());
    int self = topology.getLocalWorker();
    RoleHints.Builder hints = RoleHints.newBuilder();
    IntStream.of(detector.listSuspectedWorkers()).forEach(hints::addAvoidedWorkers);
    if (router.isTooSlowForRoles(stealer.measureSlowdown())
        || topology.getPlacement().isLeaving(self)) {
      hints.addAvoidedWorkers(self);
    }
    if (topology.getPlacement().getBindingEpoch(self) > 0) {
      hints.addJoinedWriters(topology.getPlacement().getBlockWriter(self));
    }
    return hints.build();
  }

  private void onMessage(int sender, ExactMessage message, ByteBuffer payload) {
    catchUp.recordPeerRound(sender, message.getSenderRound());
    if (message.getSenderRound() == state.round()) {
      reconcileHints(sender, message.getSenderHints());
    }
    switch (message.getBodyCase()) {
      case PARTIAL -> onPartial(sender, message, payload);
      case PARTIAL_COPY -> allReduce.onPartialCopy(sender, message.getPartialCopy(), payload);
      case UPDATE -> allReduce.onUpdate(new ShardUpdate(message.getUpdate(), payload));
      case TOTAL_REQUEST -> allReduce.onTotalRequest(sender, message.getTotalRequest());
      case TOTAL_COPY -> allReduce.onTotalCopy(sender, message.getTotalCopy(), payload);
      case REPEATED_ROUND -> repeatRound(message.getRepeatedRound());
      case WRITE_REQUEST -> partWriter.onRequest(sender, message.getWriteRequest());
      case WRITE_REPLY -> modelWriter.onReply(message.getWriteReply());
      case BODY_NOT_SET -> {}
    }
  }

  private void addHints(ExactMessage.Builder message) {
    if (!router.getHints().equals(RoleHints.getDefaultInstance())) {
      message.setSenderHints(router.getHints());
    }
  }

  /**
   * After a failover, two roots may have published different hints. Workers that choose different
   * reducers complete no reduce, so both sides adopt the union.
   */
  private void reconcileHints(int sender, RoleHints senderHints) {
    if (router.mergeHints(senderHints)) {
      allReduce.updateRoutes();
    }
    if (!router.getHints().equals(senderHints)) {
      channel.send(sender, ExactMessage.newBuilder());
    }
  }

  private void onPartial(int sender, ExactMessage message, ByteBuffer payload) {
    Partial partial = message.getPartial();
    if (partial.getRound() == repeatedRound && !partial.getAbsolute()) {
      // The sender may have joined after the announcement.
      channel.send(sender, ExactMessage.newBuilder().setRepeatedRound(repeatedRound));
    }
    allReduce.onPartial(sender, partial, payload);
  }

  /** Starts {@code round} again with absolute sums, here and on the neighbors, which pass it on. */
  private void repeatRound(int round) {
    if (round <= repeatedRound || round < state.round()) {
      return;
    }
    repeatedRound = round;
    router
        .streamNeighbors()
        .forEach(worker -> channel.send(worker, ExactMessage.newBuilder().setRepeatedRound(round)));
    // A worker that has all updates serves the others from the next round, if there is one.
    if (round == state.round()
        && (!models.hasNextState() || state.getPhase() == Phase.LAST_ROUND)) {
      startRound(state.createRepetition());
    }
  }

  /**
   * A load is reported late, when it is accurate, and work is requested just before it is needed.
   */
  private void balanceLoad() {
    long remainingNanos = scheduler.estimateRemainingNanos();
    boolean isMeasured = remainingNanos > 0 || scheduler.isWaiting();
    if (!hasReportedLoad && isMeasured && 3 * remainingNanos <= workload.getElapsedNanos()) {
      hasReportedLoad = true;
      stealer.reportLoad();
    }
    stealer.reportLag();
    if (isMeasured) {
      stealer.requestWork(scheduler.hasIdleThread() ? 0 : remainingNanos);
    }
  }

  private void startRound(RoundState<M> next) {
    state = next;
    hasReportedLoad = false;
    router.startRound(next.roleHints());
    allReduce.startRound(next);
    publisher.startRound(next);
    scheduler.startRound(next);
    preparer.startRound();
    workload.startRound();
    stealer.startRound(next.round());
    onProgress();
    context.reportProgress(
        StageProgress.newBuilder()
            .setFraction(next.getStatus().progress())
            .setSummary(next.createSummary())
            .setCacheRebuildNanos(scheduler.estimateCacheRebuildNanos())
            .build());
  }
}
