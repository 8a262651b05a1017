package io.stagger.worker.pipeline.runtime;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.InvalidProtocolBufferException;
import io.stagger.transport.proto.StageProgress;
import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.pipeline.OutputId;
import io.stagger.worker.pipeline.Phase;
import io.stagger.worker.pipeline.Step;
import io.stagger.worker.pipeline.proto.FetchMessage;
import io.stagger.worker.pipeline.proto.Inventory;
import io.stagger.worker.pipeline.proto.Orders;
import io.stagger.worker.pipeline.proto.PipelineMessage;
import io.stagger.worker.pipeline.proto.TaskReport;
import io.stagger.worker.pipeline.spill.OutputStore;
import io.stagger.worker.runtime.Channel;
import io.stagger.worker.runtime.FailureDetector;
import io.stagger.worker.runtime.Messenger;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.Topology;
import io.stagger.worker.runtime.proto.Envelope;
import io.stagger.worker.stage.Placement;
import io.stagger.worker.stage.StageBlocks;
import io.stagger.worker.stage.StageControl;
import io.stagger.worker.stage.StageLinks;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One worker's part in a pipeline. It follows the scheduler of the highest term that it knows, and
 * of those the highest slot. Slot 0 has term 1. A successor starts the next term when the scheduler
 * is lost or leaving, or when the scheduler and all earlier successors are silent.
 */
public final class PipelineNode implements FailureDetector.Listener {
  /** The sequence of the final commit. Checkpoints have lower ones. */
  public static final long FINAL_SEQUENCE = 1 << 20;

  /** The services of the stage's worker. */
  public record Services(
      EventLoop loop,
      Topology topology,
      Messenger messenger,
      FailureDetector detector,
      TaskExecutor executor,
      StageBlocks blocks,
      StageLinks links,
      StageControl control) {}

  private static final int SUCCESSOR_COUNT = 3;
  private static final int NO_SCHEDULER = -1;

  /** Losses within this time have one cause. A later one turns the replication of outputs on. */
  private static final Duration BURST_DURATION = Duration.ofSeconds(2);

  /** The setup usually arrives from the stage, and an announcement from the scheduler. */
  private static final Duration REQUEST_DELAY = Duration.ofSeconds(1);

  /**
   * A suspicion repeats all tasks of a worker, so the silence that causes one grows with the age of
   * the pipeline, by this fraction.
   */
  private static final int AGE_DIVISOR = 16;

  /** A scheduler that starts a phase is silent for a time that grows with its task count. */
  private static final Duration SILENCE_PER_WORKER = Duration.ofMillis(4);

  /** Each further worker that is falsely suspected adds {@link #OVERLOAD_DELAY_STEP}. */
  private static final int MAX_PAUSED_WORKER_COUNT = 2;

  private static final Duration OVERLOAD_DELAY_STEP = Duration.ofMillis(500);

  /** The progress that remains after each phase, since their number is not known. */
  private static final double REMAINING_FRACTION = 0.7;

  private final Services services;
  private final Topology topology;
  private final PipelineHost host;
  private final OutputStore store;
  private final Channel<Empty> channel;
  private final StepChain chain;
  private final OutputServer server;
  private final InputFetcher fetcher;
  private final BlockWriter blockWriter;
  private final ReportBuffer reports;
  private final TaskQueue queue;
  private final OutputCopier copier;
  private final long startNanos;
  private final Set<Integer> lateWorkers = new HashSet<>();
  private long overloadDelayNanos;
  private @Nullable Scheduler scheduler;
  private int[] successors = {};
  private int term;
  private int schedulerSlot;
  private boolean isSchedulerLost;
  private int setupRequestTerm;
  private @Nullable Long firstLossNanos;
  private boolean usesReplicas;
  private boolean usesRelays;

  /** Fetched inputs, served chunks and unwritten blocks each take up to {@code bufferBytes}. */
  public PipelineNode(Services services, PipelineHost host, OutputStore store, long bufferBytes) {
    this.services = services;
    this.host = host;
    this.store = store;
    topology = services.topology;
    startNanos = services.loop.nanoTime();
    channel = services.messenger.getChannel(Envelope.Channel.CONTROL);
    Channel<FetchMessage> fetches = services.messenger.getChannel(Envelope.Channel.EXCHANGE);
    chain = new StepChain(services.executor, this::onStep);
    server = new OutputServer(store, topology, services.executor, fetches, bufferBytes);
    reports = new ReportBuffer(services.loop, topology.getWorkerCount(), this::sendToScheduler);
    fetcher =
        new InputFetcher(
            services.loop,
            topology,
            fetches,
            lost -> sendToScheduler(PipelineMessage.newBuilder().setLostOutputs(lost)));
    blockWriter = new BlockWriter(topology, services.blocks, host, bufferBytes);
    queue =
        new TaskQueue(
            topology,
            services.executor,
            host,
            chain,
            store,
            fetcher,
            blockWriter,
            bufferBytes,
            reports);
    copier =
        new OutputCopier(
            services.executor, chain, store, fetcher, this::onCopied, this::onCopyDropped);
  }

  /** Starts to handle messages. Tasks wait for {@link #startPipeline}. */
  public void start() {
    if (topology.getPlacement().getBindingEpoch(topology.getLocalWorker()) > 0) {
      schedulerSlot = NO_SCHEDULER;
      isSchedulerLost = true;
      services.loop.schedule(REQUEST_DELAY, this::replaceScheduler);
    } else {
      term = 1;
      while (topology.getPlacement().isRestricted(schedulerSlot)) {
        schedulerSlot++;
      }
      if (topology.getLocalWorker() == schedulerSlot) {
        scheduler = createScheduler(/* collectsInventories= */ false);
      }
    }
    findSuccessors();
    services.detector.start(this);
    services.messenger.setReceiver(Envelope.Channel.EXCHANGE, FetchMessage.parser(), this::onFetch);
    services.messenger.setReceiver(
        Envelope.Channel.CONTROL,
        Empty.parser(),
        (sender, _, payload) -> onMessage(sender, payload));
  }

  /** See {@link StageLinks#setUsesRelays}. */
  public void setUsesRelays(boolean usesRelays) {
    this.usesRelays = usesRelays;
    services.links.setUsesRelays(usesRelays);
  }

  public void startPipeline(Phase firstPhase) {
    if (!isStarted()) {
      chain.addStep(firstPhase);
      replaceScheduler();
    }
  }

  public boolean isStarted() {
    return chain.getStepCount() > 0;
  }

  /** Returns the result of the first phase, which must have ended. */
  public ByteString getFirstResult() {
    return chain.listResults(0).getFirst().getContent();
  }

  public void applyPlacement(Placement previous, Placement current) {
    for (int slot : current.listLostSlots(previous)) {
      if (!previous.isLeaving(slot)) {
        recordUnannouncedLoss();
      }
      fetcher.onSlotLost(slot);
      isSchedulerLost |= slot == schedulerSlot;
      if (scheduler != null) {
        scheduler.onSlotLost(slot);
      }
    }
    if (scheduler != null) {
      IntStream.of(current.listBoundSlots(previous)).forEach(scheduler::onSlotBound);
      scheduler.scheduleReview();
    }
    findSuccessors();
    replaceScheduler();
  }

  public void close() {
    queue.cancelRuns();
  }

  @Override
  public void onTick() {
    // Duration's own products and quotients use BigDecimal, which is too slow for each tick.
    Duration age = Duration.ofNanos(services.loop.nanoTime() - startNanos);
    Duration silence = Duration.ofNanos(SILENCE_PER_WORKER.toNanos() * topology.getWorkerCount());
    // With second copies of the outputs, a suspicion repeats almost nothing.
    long delayNanos = silence.toNanos() + (usesReplicas ? 0 : age.toNanos() / AGE_DIVISOR);
    if (usesRelays) {
      // A paused relay must not make the workers behind it suspects.
      delayNanos = Math.max(delayNanos, StageLinks.RELAY_BYPASS_TIME.toNanos());
    }
    services.detector.setQueueDelay(Duration.ofNanos(delayNanos + overloadDelayNanos));
    // The first phase exchanges nothing, so its end has time for the handshakes.
    if (!usesRelays
        && chain.getStepCount() == 1
        && age.compareTo(REQUEST_DELAY) > 0
        && queue.isIdle()
        && chain.getPhase(0).expectsAllPairs()) {
      fetcher.openConnections();
    }
    if (scheduler != null) {
      scheduler.onTick();
    } else if (isStarted() && term > 0 && findRank() >= 0) {
      int[] predecessors =
          IntStream.concat(
                  isSchedulerLost ? IntStream.empty() : IntStream.of(schedulerSlot),
                  IntStream.of(successors).limit(findRank()))
              .toArray();
      IntStream.of(predecessors).forEach(services.detector::probeIfSilent);
      if (IntStream.of(predecessors).allMatch(services.detector::isSuspected)) {
        startTerm(term + 1);
      }
    }
  }

  @Override
  public void onSuspicionChanged(int worker) {
    if (services.detector.isResponsive(worker)) {
      recordFalseSuspicion(worker);
    }
    if (scheduler != null) {
      scheduler.scheduleReview();
    }
  }

  /**
   * Late answers from several workers indicate overload, which recomputing their outputs would
   * increase. Each worker counts once, so that the repeated pauses of one stay cheap.
   */
  private void recordFalseSuspicion(int worker) {
    if (lateWorkers.add(worker) && lateWorkers.size() > MAX_PAUSED_WORKER_COUNT) {
      overloadDelayNanos += OVERLOAD_DELAY_STEP.toNanos();
    }
  }

  private void recordUnannouncedLoss() {
    long nowNanos = services.loop.nanoTime();
    if (firstLossNanos == null) {
      firstLossNanos = nowNanos;
    }
    usesReplicas |= nowNanos - firstLossNanos > BURST_DURATION.toNanos();
    if (usesReplicas && scheduler != null) {
      scheduler.enableReplicas();
    }
  }

  private void onCopied(TaskReport report) {
    queue.addReport(report);
    reports.addMessage(PipelineMessage.newBuilder().setCopied(TaskKey.of(report).toReference()));
  }

  private void onCopyDropped(TaskKey key) {
    reports.addMessage(PipelineMessage.newBuilder().setDroppedCopy(key.toReference()));
  }

  private void advanceWork() {
    queue.advanceTasks();
    copier.advanceCopies();
  }

  private int findRank() {
    return IntStream.range(0, successors.length)
        .filter(rank -> successors[rank] == topology.getLocalWorker())
        .findFirst()
        .orElse(-1);
  }

  /** Those that were bound earlier know more results, and come first. */
  private void findSuccessors() {
    Placement placement = topology.getPlacement();
    int slotCount = topology.getWorkerCount();
    successors =
        IntStream.rangeClosed(1, slotCount)
            .map(distance -> Math.floorMod(schedulerSlot + distance, slotCount))
            .filter(slot -> placement.isLive(slot) && (isSchedulerLost || slot != schedulerSlot))
            .boxed()
            .sorted(
                Comparator.comparing(placement::isLeaving)
                    .thenComparingInt(placement::getBindingEpoch))
            .limit(SUCCESSOR_COUNT)
            .mapToInt(Integer::intValue)
            .toArray();
  }

  /** Every worker asks, because the successor may not have heard of the scheduler's term. */
  private void replaceScheduler() {
    Placement placement = topology.getPlacement();
    if (successors.length > 0
        && (isSchedulerLost
            || (isStarted()
                && placement.isLeaving(schedulerSlot)
                && !placement.isLeaving(successors[0])))) {
      sendMessage(successors[0], PipelineMessage.newBuilder().setTakeoverRequest(true));
    }
  }

  private void startTerm(int newTerm) {
    if (!isStarted()) {
      services.control.restartStage("the scheduler was lost before its successor had the listing");
    }
    followScheduler(newTerm, topology.getLocalWorker());
    scheduler = createScheduler(/* collectsInventories= */ true);
    if (usesReplicas) {
      scheduler.enableReplicas();
    }
  }

  private void followScheduler(int newTerm, int slot) {
    if (scheduler != null) {
      scheduler.close();
      scheduler = null;
    }
    copier.cancelCopies();
    queue.cancelRecomputations();
    reports.discardMessages();
    term = newTerm;
    schedulerSlot = slot;
    isSchedulerLost = false;
    findSuccessors();
  }

  private Scheduler createScheduler(boolean collectsInventories) {
    return new Scheduler(
        new Scheduler.Services(
            services.loop,
            topology,
            services.detector,
            services.executor,
            services.control,
            host,
            chain,
            this::multicastMessage),
        collectsInventories);
  }

  private void onStep(Step step) {
    int index = chain.getStepCount() - 1;
    if (index > 0 && step instanceof Phase) {
      for (OutputId id : chain.getPhase(index - 1).listReleasedOutputs()) {
        AutoCloseable file = store.releaseOutput(chain.findPhase(id.phase()), id.output());
        services.executor.runBlocking(
            () -> {
              file.close();
              return file;
            },
            _ -> {});
      }
    }
    services.control.reportProgress(
        StageProgress.newBuilder()
            .setFraction(1 - Math.pow(REMAINING_FRACTION, index + 0.5))
            .build());
    if (scheduler != null) {
      scheduler.scheduleReview();
    }
    advanceWork();
  }

  private void onFetch(int sender, FetchMessage message, ByteBuffer payload) {
    if (message.hasRequest()) {
      server.onRequest(sender, message.getRequestId(), payload);
    } else {
      fetcher.onReply(message.getRequestId(), message.getReply(), payload);
      if (message.getReply().getIsLast()) {
        advanceWork();
      }
    }
  }

  private void onMessage(int sender, ByteBuffer payload) {
    PipelineMessage message;
    try {
      message = PipelineMessage.parseFrom(payload);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("malformed pipeline message from slot " + sender, e);
    }
    boolean isCurrent = message.getTerm() == term;
    switch (message.getBodyCase()) {
      case ANNOUNCEMENT -> onAnnouncement(sender, message.getTerm(), message.getAnnouncement());
      case ORDERS -> {
        if (isCurrent && sender == schedulerSlot) {
          applyOrders(message.getOrders());
        }
      }
      case TAKEOVER_REQUEST -> {
        if (message.getTerm() >= term) {
          startTerm(message.getTerm() + 1);
        }
      }
      case SETUP_REQUEST ->
          sendMessage(sender, PipelineMessage.newBuilder().setSetup(host.getSetup()));
      case SETUP -> {
        if (!isStarted()) {
          host.applySetup(message.getSetup());
        }
      }
      case INVENTORY,
          BATCH,
          REPORT,
          STORING,
          COPIED,
          DROPPED_COPY,
          LOST_OUTPUTS,
          SPILL_FAILURE,
          BODY_NOT_SET -> {
        if (isCurrent && scheduler != null) {
          scheduler.onMessage(sender, message);
        }
      }
    }
  }

  private void onAnnouncement(int sender, int newTerm, int knownResultCount) {
    if (newTerm > term || (newTerm == term && sender > schedulerSlot)) {
      followScheduler(newTerm, sender);
    } else if (newTerm != term || sender != schedulerSlot) {
      return;
    }
    sendToScheduler(
        PipelineMessage.newBuilder()
            .setInventory(
                Inventory.newBuilder()
                    .addAllResults(chain.listResults(knownResultCount))
                    .setResultCount(chain.getResultCount())
                    .addAllReports(queue.listReports())
                    .addAllUnfinishedTasks(queue.listUnfinishedTasks())));
    replaceScheduler();
  }

  private void applyOrders(Orders orders) {
    orders.getResultsList().forEach(chain::addResult);
    fetcher.applyLocations(orders.getLocationsList());
    if (orders.hasPartitionSlots()) {
      blockWriter.setSlots(orders.getPartitionSlots());
    }
    queue.applyOrders(orders);
    copier.applyOrders(orders);
    advanceWork();
    if (!isStarted() && setupRequestTerm < term) {
      setupRequestTerm = term;
      boolean isJoiner = topology.getPlacement().getBindingEpoch(topology.getLocalWorker()) > 0;
      services.loop.schedule(isJoiner ? Duration.ZERO : REQUEST_DELAY, this::requestSetup);
    }
  }

  private void requestSetup() {
    if (!isStarted()) {
      sendToScheduler(PipelineMessage.newBuilder().setSetupRequest(true));
    }
  }

  private void sendToScheduler(PipelineMessage.Builder message) {
    if (!isSchedulerLost) {
      sendMessage(schedulerSlot, message);
    }
  }

  private void sendMessage(int slot, PipelineMessage.Builder message) {
    multicastMessage(List.of(slot), message);
  }

  /** The payload of a message may be larger than its header. */
  private void multicastMessage(List<Integer> slots, PipelineMessage.Builder message) {
    byte[] payload = message.setTerm(term).build().toByteArray();
    slots.forEach(slot -> channel.send(slot, Empty.getDefaultInstance(), ByteBuffer.wrap(payload)));
  }
}
