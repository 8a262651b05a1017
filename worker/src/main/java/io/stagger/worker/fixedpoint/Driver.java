package io.stagger.worker.fixedpoint;

import io.stagger.api.JobParameters;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.fixedpoint.proto.Directive;
import io.stagger.worker.fixedpoint.proto.Epoch;
import io.stagger.worker.fixedpoint.proto.Message;
import io.stagger.worker.fixedpoint.proto.Report;
import io.stagger.worker.fixedpoint.proto.WorkerStatus;
import io.stagger.worker.fixedpoint.unit.ExchangeMode;
import io.stagger.worker.fixedpoint.unit.UnitJob;
import io.stagger.worker.fixedpoint.unit.UnitTotals;
import io.stagger.worker.runtime.Channel;
import io.stagger.worker.runtime.Checkpointer;
import io.stagger.worker.runtime.FailureDetector;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.Topology;
import io.stagger.worker.stage.Placement;
import io.stagger.worker.stage.StageContext;
import io.stagger.worker.stage.StageLinks;
import io.stagger.worker.stage.TuningSwitches;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One worker of a fixed-point job. It creates the state machines, and passes events to them. */
final class Driver
    implements UnitRunner.Listener,
        EagerTasks.Listener,
        ReportTree.Listener,
        FailureDetector.Listener {
  /** With fewer edges for each other worker, the messages cost more than a relay's second copy. */
  private static final long MIN_BLOCK_BYTES_PER_DIRECT_LINK = 1 << 19;

  private final StageContext context;
  private final UnitJob job;

  private final Grid grid;
  private final StatusBoard board;
  private final Links links;
  private final Inboxes inboxes;
  private final UnitTable table;
  private final SpeedMeter meter;
  private final WorkerMemory memory;
  private final BlockCopyStore copies;
  private final UnitLoader loader;
  private final Exchange exchange;
  private final ReportTree tree;
  private final SnapshotWriter writer;
  private final Backups backups;
  private final UnitRunner runner;
  private final Balancer balancer;
  private final EpochPlanner planner;
  private final Recovery recovery;

  private final Solver solver;
  private final EpochRoot root;
  private final Departures departures;
  private final Scheduler scheduler;

  private boolean isScheduling;
  private boolean needsScheduling;

  private boolean hasHandedOver;

  private final long startNanos;

  /** The time until the first round of this attempt, or 0 before it and on a worker that joined. */
  private long startupNanos;

  Driver(
      StageContext context,
      Topology topology,
      Channel<Message> channel,
      FailureDetector detector,
      TaskExecutor executor,
      Checkpointer checkpointer,
      UnitJob job,
      Path spillDirectory) {
    this.context = context;

    this.job = job;
    StageAssignment assignment = context.getAssignment();
    EventLoop loop = context.getEventLoop();
    startNanos = loop.nanoTime();
    JobParameters switches = TuningSwitches.parse(assignment.getSpec());

    boolean reassigns =
        TuningSwitches.allowsReassignment(assignment.getSpec()) && !hasFixedRoundCount();
    Runnable onEvent = this::onEvent;

    long blockBytesPerWorker = sumBlockBytes(assignment.getSource()) / topology.getWorkerCount();
    boolean hasLargeShares =
        blockBytesPerWorker / topology.getWorkerCount() >= MIN_BLOCK_BYTES_PER_DIRECT_LINK;
    grid = new Grid(topology, switches.getBoolean("direct-routes", hasLargeShares));
    boolean hasFewWorkers = grid.getSlotCount() < StageLinks.MIN_RELAYING_WORKER_COUNT;
    if (!switches.getBoolean("direct-routes", hasLargeShares || hasFewWorkers)) {
      context.enableRelayFailover();
    }
    board = new StatusBoard(grid, job);
    links = new Links(grid, loop, channel, board, job.getMode() == ExchangeMode.MINIMA, onEvent);
    long memoryBytes = topology.getWorker(grid.getLocalSlot()).getMemoryBytes();
    inboxes = new Inboxes(grid.getUnitCount(), memoryBytes);
    table = new UnitTable(grid, links, board, context, assignment.getSource());
    meter = new SpeedMeter(grid, board, executor.getThreadCount());
    memory = new WorkerMemory(assignment, memoryBytes, table, job);
    copies =
        new BlockCopyStore(
            spillDirectory, memory.getMaxCopyBytes(), context.getBlocks()::reportDamagedMapping);
    CheckpointReader checkpoints =
        new CheckpointReader(
            job, context.getBlocks(), executor, checkpointer.computeMaxPendingBytes(), onEvent);
    loader =
        new UnitLoader(
            context,
            grid,
            job,
            executor,
            links,
            board,
            table,
            meter,
            memory,
            copies,
            checkpoints,
            onEvent);
    int groupRounds = TuningSwitches.parseRepeatCount(switches, "group-rounds", 1);
    exchange =
        new Exchange(grid, job, loop, executor, links, board, inboxes, table, groupRounds, onEvent);
    tree = new ReportTree(grid, job, executor, links, this);
    writer = new SnapshotWriter(checkpointer, tree, onEvent);
    backups =
        new Backups(
            grid, job, executor, links, board, table, memory, this::countRecentLosses, onEvent);
    runner =
        new UnitRunner(
            context, grid, job, executor, links, board, inboxes, table, exchange, tree, writer,
            backups, meter, this);
    balancer =
        new Balancer(
            context, grid, executor, links, board, inboxes, table, loader, meter, reassigns,
            onEvent);
    SolveTimer solveTimer = new SolveTimer(loop, job, memoryBytes, this::estimateStepNanos);
    planner = new EpochPlanner(grid, job, links, board, exchange, solveTimer);
    CheckpointTimer timer =
        new CheckpointTimer(loop, switches, job.getMode(), assignment, this::estimateStepNanos);
    recovery =
        new Recovery(grid, detector, links, board, planner, timer, reassigns, this::startEpoch);
    solver = new Solver(grid, job, executor, links, onEvent);
    root =
        new EpochRoot(
            context,
            grid,
            job,
            executor,
            tree,
            board,
            planner,
            timer,
            solver,
            solveTimer,
            this::startEpoch);
    departures =
        new Departures(grid, links, board, exchange, planner, root, this::isSettled, onEvent);
    EagerTasks tasks =
        new EagerTasks(grid, job, loop, executor, links, board, inboxes, table, runner, this);
    scheduler =
        new Scheduler(
            loop,
            switches,
            blockBytesPerWorker / board.getRoutes().listNeighbors().length,
            executor,
            links,
            table,
            meter,
            loader,
            exchange,
            runner,
            tasks,
            balancer,
            () -> runAndSchedule(() -> {}));
    board.setStatusSource(this::createStatus);
  }

  private static long sumBlockBytes(Manifest dataset) {
    return dataset.getEntriesList().stream().mapToLong(entry -> entry.getBlock().getLength()).sum();
  }

  private long estimateStepNanos() {
    return meter.estimateStepNanos(table.countOwnedUnits());
  }

  private boolean hasFixedRoundCount() {
    return job.getJob().getFixedRoundCount() > 0;
  }

  void start(Placement placement, boolean hasStartValues) {
    loader.fetchMissingBlocks();
    startEpoch(planner.planFirstEpoch(context.getAssignment(), placement, hasStartValues));
  }

  void close() {
    copies.close(context::closeAfterAttempt);
  }

  private WorkerStatus createStatus() {
    WorkerStatus.Builder status =
        WorkerStatus.newBuilder()
            .setResidual(runner.estimateResidual())
            .setBalance(departures.getBalance())
            .setIsCongested(inboxes.isCongested())
            .setHopNanos(scheduler.getHopNanos());
    balancer.addLoad(status);
    meter.addRates(status);
    return status.build();
  }

  private void startEpoch(Epoch epoch) {
    boolean keepsChanges = epoch.getGeneration() == links.getEpoch().getGeneration();
    planner.setProgress(epoch.getProgress());
    links.startEpoch(epoch);
    board.startEpoch(epoch);
    board.setResidual(epoch.getResidual());
    exchange.startEpoch(keepsChanges);
    balancer.startEpoch();
    tree.startEpoch(epoch);
    writer.startEpoch(epoch);
    solver.startEpoch();
    root.startEpoch(epoch);
    recovery.startEpoch(epoch);
    departures.startEpoch(epoch);
    backups.startEpoch(epoch);
    table.startEpoch(epoch);
    backups.recordClaims(grid.getLocalSlot());
    if (table.hasUndecidableUnit()) {
      recovery.recordUndecidableOwner();
    }
    memory.updateCacheBudget();
    runner.startEpoch(epoch);

    if (epoch.getId() > 0 && grid.isInLocalGroup(epoch.getRoot())) {
      links.announceEpoch();
    }
    reportProgress();
    onEvent();
  }

  private void reportProgress() {
    // A new attempt would open and index every unit again, and exchange totals.
    if (startupNanos == 0
        && grid.getPlacement().getBindingEpoch(grid.getLocalSlot()) == 0
        && planner.countRounds()
            > context.getAssignment().getCheckpoint().getSummary().getRounds()) {
      startupNanos = context.getEventLoop().nanoTime() - startNanos;
    }
    context.reportProgress(
        Convergence.describeProgress(
                job.getJob(),
                planner.getProgress(),
                planner.countRounds(),
                planner.countExchanges())
            .toBuilder()
            .setCacheRebuildNanos(startupNanos)
            .build());
    context.reportSlowdown(meter.getSlowdown());
  }

  void onMessage(int sender, Message message, ByteBuffer payload) {
    links.recordArrival(sender, message);
    // The message must be handled before any task or transition of the epoch that it starts.
    handleEvent(() -> {
      if (message.hasEpoch() && message.getEpochId() > links.getEpoch().getId()) {
        startEpoch(message.getEpoch());
      }
      boolean isCurrent = message.getEpochId() == links.getEpoch().getId();
      if (isCurrent) {
        board.applyStatus(sender, message);
      }
      switch (message.getBodyCase()) {
        case HAS_LISTS -> inboxes.addLists(payload);
        case REPORT -> tree.onReport(message.getReport());
        case UNIT_STATE -> balancer.onState(message.getUnitState(), payload, isCurrent);
        case BACKUP -> backups.storeBackup(sender, message.getBackup(), payload);
        case CLAIMS, FRAME, DIRECTIVE, MOVE, GATHERED_UNIT, CORRECTED_UNIT, DEPARTURE -> {
          if (isCurrent) {
            onCurrentMessage(sender, message, payload);
          } else if (hasChangesOfEarlierStep(message)) {
            inboxes.addFrame(message.getFrame(), payload, false);
          }
        }
        case BODY_NOT_SET -> {}
      }
    });
  }

  /** Hops continue across the steps of a barrier, which share their additive state. */
  private boolean hasChangesOfEarlierStep(Message message) {
    return message.hasFrame()
        && message.getFrame().getCoveragesCount() == 0
        && message.getEpochId() >= links.getEpoch().getGeneration();
  }

  private void onCurrentMessage(int sender, Message message, ByteBuffer payload) {
    if (message.hasClaims()) {
      table.applyClaims(sender, message.getClaims());
      backups.recordClaims(sender);
    } else if (message.hasFrame()) {
      links.addToBalance(
          -1,
          inboxes.addFrame(
              message.getFrame(), payload, links.getEpoch().getContent() == Epoch.Content.TOTALS));
    } else if (message.hasDirective()) {
      tree.onDirective(message.getDirective());
    } else if (message.hasGatheredUnit()) {
      solver.onPart(sender, message.getGatheredUnit(), payload);
    } else if (message.hasCorrectedUnit()) {
      solver.onCorrection(table.getUnit(message.getCorrectedUnit()), payload);
    } else if (message.hasDeparture()) {
      departures.onDeparture(sender, message.getDeparture());
    } else {
      balancer.onMove(message.getMove());
    }
  }

  void applyPlacement(Placement previous, Placement current) {
    int[] lostSlots = current.listLostSlots(previous);
    if (lostSlots.length > 0 && hasFixedRoundCount()) {
      context.restartStage("a fixed round count needs every unit in the same round");
      return;
    }
    handleEvent(() -> {
      for (int slot : lostSlots) {
        recovery.recordLoss(slot, current.getEpoch(), previous.isLeaving(slot));
        resetSlot(slot);
      }

      IntStream.of(current.listBoundSlots(previous)).forEach(this::resetSlot);
      if (current.getReplacementEpoch() == current.getEpoch()) {
        updateHolders();
      }
      board.markChanged();
      recovery.recoverIfResponsible();
    });
  }

  /** If the epoch can continue without the replaced slot, the unit's other holder owns it. */
  private void updateHolders() {
    grid.updateHolders();
    List<HeldUnit> addedUnits = table.updateUnits();
    if (!recovery.isOutdated()) {
      addedUnits.forEach(table::releaseUnit);
    }
    if (table.hasUndecidableUnit()) {
      recovery.recordUndecidableOwner();
    }
    loader.fetchMissingBlocks();
  }

  private void resetSlot(int slot) {
    board.resetSlot(slot);
    links.resetSlot(slot);
    exchange.resetSlot(slot);
    departures.resetSlot(slot);
    backups.resetSlot(slot);
  }

  @Override
  public void onGlobalReport(Report report, @Nullable UnitTotals totals) {
    root.onGlobalReport(report, totals);
  }

  @Override
  public void onDirective(Directive directive) {
    if (directive.hasPublished()) {
      backups.discardForwardedBackups();
      runner.setPublishedTotals(TotalsCodec.decodeTotals(directive.getPublished()));
      return;
    }
    if (directive.hasIsCommitted()) {
      planner.setHasUnconfirmedSnapshot(false);
      return;
    }
    if (directive.hasConstantTotals()) {
      board.setConstantTotals(TotalsCodec.decodeTotals(directive.getConstantTotals()));
      return;
    }
    if (!root.isRoot()) {
      planner.setProgress(directive.getProgress());
    }
    runner.resumeTasks();
  }

  @Override
  public void onTotalsApplied(HeldUnit unit) {
    if (Solver.hasSolve(links.getEpoch())) {
      solver.gatherUnit(unit);
    }
  }

  private double countRecentLosses() {
    return planner.countRecentLosses();
  }

  @Override
  public void onDenseTask() {
    scheduler.recordDenseTask();
  }

  @Override
  public void onSparseTask(long nanos) {
    scheduler.recordSparseTask(nanos);
  }

  @Override
  public StatusBoard.Snapshot takeSnapshot() {
    return board.takeSnapshot(Convergence.computeResidualFactor(planner.getProgress()));
  }

  @Override
  public void onReduction(StatusBoard.Reduction reduction) {
    if (board.applyReduction(reduction)) {
      root.onEstimate(reduction);
    }
  }

  @Override
  public void onInvalidState(boolean needsExactEpochs) {
    Epoch.Builder epoch = recovery.planRecovery(planner.chooseExcludedSlots());
    if (needsExactEpochs) {
      epoch.setSchedule(Epoch.Schedule.EXACT);
    }
    startEpoch(epoch.build());
  }

  @Override
  public void onTick() {
    handleEvent(() -> {
      balancer.onTick();
      loader.fetchMissingBlocks();
      if (!balancer.isSendingState()) {
        backups.releaseUnneededBackups();
      }
      memory.updateCacheBudget();
      if (meter.isSlow() && balancer.isEmpty()) {
        meter.resetSlowdown();
        board.markChanged();
      }
      if (root.isRoot()) {
        // The root looks at the estimate again, even if no status has changed.
        board.markChanged();
      }
      recovery.onTick(estimateStepNanos());
      reportProgress();
    });
  }

  @Override
  public void onSuspicionChanged(int worker) {}

  @Override
  public void onEvent() {
    handleEvent(() -> {});
  }

  /** Runs {@code action}, and then starts whatever has become possible. Calls may nest. */
  private void handleEvent(Runnable action) {
    scheduler.recordEvent();
    runAndSchedule(action);
  }

  private void runAndSchedule(Runnable action) {
    needsScheduling = true;
    if (isScheduling) {
      action.run();
      return;
    }
    isScheduling = true;
    try {
      action.run();
      while (needsScheduling) {
        needsScheduling = false;
        scheduleWork();
      }
    } finally {
      isScheduling = false;
    }
  }

  private void scheduleWork() {
    root.startCheckpointIfDue();
    if (!hasFixedRoundCount() && !links.getEpoch().getForbidsMoves()) {
      balancer.planMoves(runner.isAwaitingCertificate());
      balancer.sendUnstartedUnits();
    }
    runner.advanceUnits();
    departures.confirmRequests();
    reportHandoverIfDone();
    backups.replaceBackups();
    scheduler.startTasks();
    if (!exchange.hasUnsentBatches()) {
      while (writer.startWrite()) {
        // The blocks follow the counted exchange, for which all other workers wait.
      }
    }
  }

  private boolean isSettled() {
    return table.hasReached(HeldUnit.Phase.READY)
        && !balancer.expectsUnits()
        && runner.hasSentReports()
        && !exchange.hasQueuedBatches()
        && root.isIdle();
  }

  private void reportHandoverIfDone() {
    if (!hasHandedOver
        && grid.getPlacement().isLeaving(grid.getLocalSlot())
        && !hasFixedRoundCount()
        && balancer.isEmpty()
        && departures.advanceLocalDeparture()
        && runner.hasSentReports()
        && writer.isIdle()
        && !runner.isAwaitingCertificate()
        && !root.isCommitting()) {
      hasHandedOver = true;
      balancer.stopAcceptingUnits();
      context.reportHandedOver();
    }
  }
}
