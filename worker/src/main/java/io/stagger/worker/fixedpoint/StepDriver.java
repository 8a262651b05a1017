package io.stagger.worker.fixedpoint;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Empty;
import io.stagger.api.JobParameters;
import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.api.fixedpoint.GraphSummary;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.worker.fixedpoint.acceleration.VertexActivity;
import io.stagger.worker.fixedpoint.control.ControlTree;
import io.stagger.worker.fixedpoint.control.Convergence;
import io.stagger.worker.fixedpoint.control.GroupSolver;
import io.stagger.worker.fixedpoint.control.Recovery;
import io.stagger.worker.fixedpoint.control.Roles;
import io.stagger.worker.fixedpoint.control.Step;
import io.stagger.worker.fixedpoint.control.StepRoot;
import io.stagger.worker.fixedpoint.exchange.Routes;
import io.stagger.worker.fixedpoint.kernel.Kernel;
import io.stagger.worker.fixedpoint.proto.PartitionValues;
import io.stagger.worker.fixedpoint.proto.Report;
import io.stagger.worker.fixedpoint.proto.Solution;
import io.stagger.worker.fixedpoint.proto.SolverRound;
import io.stagger.worker.fixedpoint.proto.Versions;
import io.stagger.worker.runtime.Checkpointer;
import io.stagger.worker.runtime.FailureDetector;
import io.stagger.worker.runtime.Messenger;
import io.stagger.worker.runtime.OwnershipTable;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.Topology;
import io.stagger.worker.runtime.WorkStealer;
import io.stagger.worker.runtime.proto.Envelope;
import io.stagger.worker.stage.Placement;
import io.stagger.worker.stage.StageContext;
import io.stagger.worker.stage.TuningSwitches;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** One worker of a fixed-point job. It creates the state machines and connects them. */
final class StepDriver implements ControlTree.Listener {
  /** A third round saved no exchange; see journal/fixed-point-groups.md. */
  private static final int DEFAULT_GROUP_ROUNDS = 2;

  private static final int DEFAULT_CHECKPOINT_INTERVAL_MILLIS = 15_000;

  /**
   * Fewer workers import with less garbage, and rarely pause; see journal/fixed-point-step-cost.md.
   */
  private static final int MIN_COLLECTING_WORKER_COUNT = 256;

  private final StageContext context;
  private final Topology topology;
  private final Messenger messenger;
  private final FailureDetector detector;
  private final TaskExecutor executor;
  private final Checkpointer checkpointer;
  private final FixedPointJob job;
  private final int vertexCount;
  private final OwnershipTable ownership;
  private final MemoryBudget budget;
  private final ControlTree tree;
  private final GroupSolver solver;
  private final StreamLinks links;
  private final ValueTransfers transfers;
  private final PartitionWorkload workload;
  private final WorkStealer stealer;
  private final Recovery recovery;
  private final StepRunner runner;
  private final CheckpointTimer checkpointTimer;
  private Roles roles;
  private @Nullable StepRoot root;
  private @Nullable StepRoot snapshotRoot;
  private boolean hasSnapshotSinceRestart;

  StepDriver(
      StageContext context,
      Topology topology,
      Messenger messenger,
      FailureDetector detector,
      TaskExecutor executor,
      Checkpointer checkpointer,
      GraphSummary graph,
      FixedPointJob job) {
    this.context = context;
    this.topology = topology;
    this.messenger = messenger;
    this.detector = detector;
    this.executor = executor;
    this.checkpointer = checkpointer;
    this.job = job;
    StageAssignment assignment = context.getAssignment();
    vertexCount = graph.metadata().getVertexCount();
    JobParameters switches = TuningSwitches.parse(assignment.getSpec());
    int groupRounds =
        TuningSwitches.parseCount(switches, "group-rounds", DEFAULT_GROUP_ROUNDS, 1, 64);
    Duration checkpointInterval =
        Duration.ofMillis(
            TuningSwitches.parseCount(
                switches,
                "checkpoint-interval-millis",
                DEFAULT_CHECKPOINT_INTERVAL_MILLIS,
                0,
                Integer.MAX_VALUE));
    boolean usesBarrier =
        TuningSwitches.usesBarrier(assignment.getSpec()) || job.getFixedRoundCount() > 0;
    boolean allowsMoves = !usesBarrier && TuningSwitches.allowsReassignment(assignment.getSpec());

    int worker = topology.getLocalWorker();
    Kernel kernel = Kernel.create(job);
    Routes routes =
        new Routes(
            topology,
            graph.metadata().firstVertices(),
            new IntArrayList(assignment.getInitialOwnersList()).toIntArray());
    budget = new MemoryBudget(graph.metadata(), topology.getWorker(worker).getMemoryBytes());
    transfers = new ValueTransfers(messenger.getChannel(Envelope.Channel.SNAPSHOT));
    PartitionStore store =
        new PartitionStore(
            assignment,
            context.getBlocks(),
            context.getJobCache(),
            executor,
            kernel,
            budget,
            transfers);
    StepTasks tasks = new StepTasks(executor);
    ownership = new OwnershipTable(topology, 1);
    tree =
        new ControlTree(
            topology,
            routes,
            messenger.getChannel(Envelope.Channel.CONTROL),
            Convergence.planFirstStep(
                assignment.getCheckpoint().getSummary(), usesBarrier ? 1 : groupRounds),
            this);
    solver = new GroupSolver(worker, routes, tree, executor);
    links =
        new StreamLinks(
            worker,
            kernel,
            routes,
            tasks,
            messenger.getChannel(Envelope.Channel.EXCHANGE),
            assignment.getSpec().getWarmStartIsHint()
                || assignment.getVertexValues().getEntriesCount()
                        + assignment.getCheckpoint().getEntriesCount()
                    > 0);
    workload =
        new PartitionWorkload(
            job,
            context.getEventLoop(),
            topology,
            ownership,
            store,
            tree::getStep,
            this::continueStep,
            allowsMoves);
    stealer =
        new WorkStealer(context.getEventLoop(), topology, messenger, detector, ownership, workload);
    recovery = new Recovery(topology, detector, ownership, tree, store::listHolders, allowsMoves);
    runner =
        new StepRunner(
            job, worker, routes, tasks, links, store, transfers, workload, checkpointer, tree);
    roles = tree.getStep().roles();
    checkpointTimer =
        new CheckpointTimer(
            context.getEventLoop(), checkpointInterval, assignment.getEarlierAttemptCount());
  }

  void start() {
    collectGarbageIfDue();
    onStep(tree.getStep());
    messenger.setReceiver(
        Envelope.Channel.CONTROL, Empty.parser(), (_, _, payload) -> tree.onMessage(payload));
    messenger.setReceiver(
        Envelope.Channel.EXCHANGE,
        Versions.parser(),
        (_, versions, payload) -> {
          links.addMessage(versions, payload);
          continueStep();
        });
    messenger.setReceiver(
        Envelope.Channel.SNAPSHOT,
        PartitionValues.parser(),
        (_, message, payload) -> {
          transfers.onValues(message, payload);
          continueStep();
        });
    stealer.start(stealer::requestWork);
    detector.start(recovery);
  }

  /**
   * A heap that import has nearly filled needs a full collection during iteration. At the start,
   * the pauses of all workers overlap. Later, each of them would delay a phase of a step.
   */
  private void collectGarbageIfDue() {
    Runtime runtime = Runtime.getRuntime();
    if (topology.getWorkerCount() >= MIN_COLLECTING_WORKER_COUNT
        && runtime.freeMemory() < runtime.totalMemory() / 2) {
      context.releaseNativeMemory();
    }
  }

  private void continueStep() {
    runner.continueStep();
  }

  void onWorkersLost(Placement previous, Placement current) {
    if (job.getFixedRoundCount() > 0) {
      context.restartStage("a fixed round count needs every partition in the same round");
    } else {
      checkpointTimer.onWorkersLost();
      ownership.applyPlacement(previous, current);
      recovery.onWorkersLost();
    }
  }

  @Override
  public void onStep(Step step) {
    int worker = topology.getLocalWorker();
    for (int partition : step.roles().listPartitions(worker)) {
      if (roles.getOwner(partition) != worker) {
        context.recordReassignment(partition, roles.getOwner(partition));
      }
    }
    roles = step.roles();
    root =
        roles.getRoot() == worker
            ? new StepRoot(
                job,
                tree,
                executor,
                checkpointer,
                context,
                this::isCheckpointDue,
                () ->
                    VertexActivity.computeMaxSize(
                        vertexCount, budget.computeFreeBytes() * topology.getGroupCount()))
            : null;
    if (step.hasSnapshot()) {
      checkpointTimer.onSnapshotStarted();
      hasSnapshotSinceRestart = true;
      snapshotRoot = root;
    } else if (step.isRestart()) {
      // Only the snapshot's root knows whether it has committed.
      if (hasSnapshotSinceRestart && (snapshotRoot == null || !snapshotRoot.hasCommitOutcome())) {
        checkpointTimer.onSnapshotAbandoned();
      }
      hasSnapshotSinceRestart = false;
      snapshotRoot = null;
    }
    context.reportProgress(Convergence.describeProgress(job, step.directive().getProgress()));
    solver.discardEarlierSteps();
    workload.startStep();
    context.reportSlowdown(workload.getSlowdown());
    runner.startStep(step);
    stealer.startRound((int) step.directive().getProgress().getExchanges());
    stealer.reportLoad();
    stealer.reportLag();
  }

  private boolean isCheckpointDue() {
    return (snapshotRoot == null || snapshotRoot.hasCommitOutcome()) && checkpointTimer.isDue();
  }

  @Override
  public void onTotal(Report total) {
    switch (total.getKind()) {
      case GATHER -> solver.startSolve(total.getSubgraphsMap());
      case BLOCKS -> requireNonNull(snapshotRoot).onTotal(total);
      default -> requireNonNull(root).onTotal(total);
    }
  }

  @Override
  public void onSolverRound(SolverRound message) {
    solver.onMessage(message);
  }

  @Override
  public void onSolution(Solution solution) {
    runner.onSolution(solution);
  }
}
