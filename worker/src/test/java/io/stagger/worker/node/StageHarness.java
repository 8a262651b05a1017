package io.stagger.worker.node;

import io.stagger.api.Algorithm;
import io.stagger.api.JobParameters;
import io.stagger.formats.location.FileAccess;
import io.stagger.simulation.SimulatedNetwork;
import io.stagger.simulation.SimulatedProcess;
import io.stagger.simulation.Simulator;
import io.stagger.storage.BlockStore;
import io.stagger.transport.Network;
import io.stagger.transport.Peer;
import io.stagger.transport.Service;
import io.stagger.transport.grid.SlotLayout;
import io.stagger.transport.grid.UnitPlanner;
import io.stagger.transport.grid.UnitSlots;
import io.stagger.transport.proto.ActiveAttempt;
import io.stagger.transport.proto.AttemptReport;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.CommitRequest;
import io.stagger.transport.proto.DatasetKind;
import io.stagger.transport.proto.Directive;
import io.stagger.transport.proto.Failure;
import io.stagger.transport.proto.Grid;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.PlacementChange;
import io.stagger.transport.proto.SlotBinding;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.StageKind;
import io.stagger.transport.proto.StageStatistics;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.transport.runtime.Cancellable;
import io.stagger.worker.stage.LastCommit;
import io.stagger.worker.stage.Placement;
import io.stagger.worker.stage.Stage;
import io.stagger.worker.stage.StageContext;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Runs stages on simulated workers with the production stage context, a fake block store and a fake
 * leader. Consecutive attempts share their blocks and job caches.
 */
public final class StageHarness {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final Duration MAX_DELAY = Duration.ofMillis(5);

  /** One accepted commit. */
  public record Commit(CommitKind kind, Manifest manifest) {}

  private final Simulator simulator;
  private final SimulatedNetwork network;
  private final RandomGenerator random;
  private final FakeStorage storage;
  private final List<WorkerInfo> workers = new ArrayList<>();
  private final List<SimulatedProcess> processes = new ArrayList<>();
  private final List<AttemptTable> tables = new ArrayList<>();
  private final List<Commit> commits = new ArrayList<>();
  private final List<PlacementChange> changes = new ArrayList<>();
  private final int threadCount;
  private final int workersPerDomain;
  private final long memoryBytes;
  private Function<String, Duration> taskDuration;
  private Function<StageContext, Stage> stageFactory;
  private Algorithm algorithm;
  private StageAssignment assignment = StageAssignment.getDefaultInstance();
  private Placement placement;
  private AttemptReport abortReport;
  private int storedBlockCount;
  private int startedWorkerCount;
  private int groupSize;

  public StageHarness(long seed, int workerCount) {
    this(seed, workerCount, 1, 1);
  }

  public StageHarness(long seed, int workerCount, int threadCount, int workersPerDomain) {
    this(seed, workerCount, threadCount, workersPerDomain, 3L << 30);
  }

  public StageHarness(
      long seed, int workerCount, int threadCount, int workersPerDomain, long memoryBytes) {
    simulator = new Simulator(seed);
    network = new SimulatedNetwork(simulator);
    random = simulator.createRandom();
    storage = new FakeStorage(simulator.createRandom());
    taskDuration = _ -> Duration.ofNanos(random.nextLong(900_000, 1_100_000));
    this.threadCount = threadCount;
    this.workersPerDomain = workersPerDomain;
    this.memoryBytes = memoryBytes;
    addWorkers(workerCount);
  }

  /** Starts empty workers, which the next attempt uses. */
  public void addWorkers(int count) {
    for (int index = 0; index < count; index++) {
      workers.add(null);
      processes.add(null);
      tables.add(null);
      startWorker(workers.size() - 1, threadCount);
    }
  }

  private void startWorker(int slot, int workerThreadCount) {
    int number = startedWorkerCount++;
    String host = "host-%04d".formatted(number / workersPerDomain);
    WorkerInfo info =
        WorkerInfo.newBuilder()
            .setNodeId("worker-" + number)
            .setIncarnation(number + 1L)
            .setHost(host)
            .setPort(number)
            .setFailureDomain(host)
            .setThreadCount(workerThreadCount)
            .setMemoryBytes(memoryBytes)
            .build();
    SimulatedProcess process = new SimulatedProcess(simulator);
    Network endpoint = network.attach(process, Peer.of(info));
    WorkerEnvironment environment =
        new WorkerEnvironment(
            process,
            CpuClock.NONE,
            process.createTaskPool(
                info.getThreadCount(), task -> taskDuration.apply(((AttemptTask<?>) task).name())),
            process.createTaskPool(4),
            endpoint,
            storage.createStore(info, process),
            FileAccess.createUnrestricted(),
            simulator.createRandom(),
            () -> {});
    AttemptTable table =
        new AttemptTable(environment, new FakeLeader(info, process, environment.store()));
    endpoint.setReceiver(Service.STAGE, table::onFrame);
    workers.set(slot, info);
    processes.set(slot, process);
    tables.set(slot, table);
  }

  /** Gives the later attempts a grid, whose groups have at least {@code groupSize} slots. */
  public void useGrid(int groupSize) {
    this.groupSize = groupSize;
  }

  /** Returns the leader's placement. */
  public Placement getPlacement() {
    return placement;
  }

  public Simulator getSimulator() {
    return simulator;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  /** Returns the process of a worker, to slow, pause or silently kill it. */
  public SimulatedProcess getProcess(int worker) {
    return processes.get(worker);
  }

  public WorkerInfo getWorker(int worker) {
    return workers.get(worker);
  }

  /** Sets the virtual duration of compute tasks by span name. The default is about 1 ms. */
  public void setTaskDuration(Function<String, Duration> durationByName) {
    taskDuration = durationByName;
  }

  /** Replaces the lookup of the algorithm that the job specification names. */
  public void setAlgorithm(Algorithm algorithm) {
    this.algorithm = algorithm;
  }

  /** Sets whether every block read fails with an {@link OutOfMemoryError}. */
  void setOutOfMemory(boolean isOutOfMemory) {
    storage.isOutOfMemory = isOutOfMemory;
  }

  public BlockRef storeBlock(MemorySegment content, int... holderWorkers) {
    BlockId id = BlockId.newBuilder().setIndex(storedBlockCount++).build();
    return storage.putBlock(
        id, content, IntStream.of(holderWorkers).mapToObj(workers::get).toList());
  }

  public MemorySegment readBlock(BlockRef block) {
    return storage.getContent(block.getId());
  }

  /**
   * Ends the previous attempt and starts one on the workers that are alive, which renumbers them.
   * {@code template} needs a kind, a specification and its manifests.
   */
  public void startAttempt(
      StageAssignment.Builder template, Function<StageContext, Stage> factory) {
    for (int worker = workers.size() - 1; worker >= 0; worker--) {
      if (!processes.get(worker).isAlive()) {
        workers.remove(worker);
        processes.remove(worker);
        tables.remove(worker);
      }
    }
    StageAssignment.Builder builder =
        template
            .clone()
            .setAttemptId(assignment.getAttemptId() + 1)
            .setJobId("job")
            .addAllMembers(workers);
    assignment = builder.build();
    placement = Placement.of(assignment);
    if (groupSize > 0) {
      builder.setGrid(planGrid(template));
    } else if (template.getKind() != StageKind.STAGE_KIND_EXPORT) {
      IntStream.range(0, template.getSource().getPartitionCount())
          .forEach(partition -> builder.addInitialOwners(chooseOwner(partition, -1)));
    }
    StageAssignment started = builder.build();
    assignment = started;
    placement = Placement.of(started);
    stageFactory = factory;
    abortReport = null;
    commits.clear();
    changes.clear();
    publishDirective();
    notifyWorkers(table -> table.startAttempt(started));
  }

  /** Keeps the order of the workers, and the first two live holders of each unit if it can. */
  private Grid planGrid(StageAssignment.Builder template) {
    SlotLayout layout =
        new SlotLayout(
            workers, SlotLayout.arrangeWorkers(workers, groupSize, Map.of()).groupSizes());
    int[][] holders =
        IntStream.range(0, template.getSource().getPartitionCount())
            .mapToObj(partition -> streamHolders(partition).distinct().toArray())
            .toArray(int[][]::new);
    long[] weights = new long[holders.length];
    UnitSlots units =
        new UnitPlanner(layout, _ -> true, weights, 0)
            .planUnits(
                holders, template.getSpec().getDatasetKind() != DatasetKind.DATASET_KIND_POINTS);
    return Grid.newBuilder()
        .addAllGroupSizes(layout.groupSizes())
        .addAllHomeSlots(IntStream.of(units.homes()).boxed().toList())
        .addAllStandbySlots(IntStream.of(units.standbys()).boxed().toList())
        .build();
  }

  /** Ends the attempt without starting another, while its job stays active. */
  public void endAttempt() {
    notifyWorkers(table -> table.applyDirective(createDirective().build()));
  }

  /** Kills a worker's process and declares it lost. */
  public void killWorker(int worker) {
    processes.get(worker).kill();
    declareLost(worker);
  }

  /** Moves a worker's partitions as the leader does. Its process, if alive, is not told. */
  public void declareLost(int worker) {
    PlacementChange.Builder change = PlacementChange.newBuilder().addLostMembers(worker);
    for (int partition : placement.listPartitions(worker)) {
      if (!assignment.hasGrid()) {
        change.addPartitions(partition).addNewOwners(chooseOwner(partition, worker));
      } else if (!placement.isLive(placement.getHomeSlot(partition))
          || !placement.isLive(placement.getStandbySlot(partition))) {
        throw new AssertionError("unit " + partition + " lost both slots, which ends the attempt");
      }
    }
    publishChange(change);
  }

  /** Binds the vacant {@code slot} to a new process with an empty disk. */
  public void bindWorker(int slot) {
    bindWorker(slot, threadCount);
  }

  public void bindWorker(int slot, int workerThreadCount) {
    if (placement.isLive(slot)) {
      throw new IllegalArgumentException("slot " + slot + " is not vacant");
    }
    startWorker(slot, workerThreadCount);
    publishChange(
        PlacementChange.newBuilder()
            .addBindings(SlotBinding.newBuilder().setSlot(slot).setWorker(workers.get(slot))));
    StageAssignment.Builder joined = assignment.toBuilder().addAllEarlierChanges(changes);
    Manifest checkpoint = getLastCommit().checkpoint();
    if (checkpoint != null) {
      joined.setCheckpoint(checkpoint);
    }
    AttemptTable table = tables.get(slot);
    processes
        .get(slot)
        .schedule(MAX_DELAY.plus(drawDelay()), () -> table.startAttempt(joined.build()));
  }

  /** Marks {@code slot} as leaving. Its worker is killed once it reports that it has no work. */
  public void markLeaving(int slot) {
    publishChange(PlacementChange.newBuilder().addLeavingSlots(slot));
  }

  public void requestHandover() {
    publishChange(PlacementChange.newBuilder().setRequestsHandover(true));
  }

  /** Returns the manifest of the handover commit, or of the final commit if that comes first. */
  public Manifest awaitHandover() {
    runUntil(this::hasEnded);
    return commits.getLast().manifest();
  }

  private boolean hasEnded() {
    return isFinished()
        || (!commits.isEmpty() && commits.getLast().kind() == CommitKind.COMMIT_KIND_HANDOVER);
  }

  private LastCommit getLastCommit() {
    return new LastCommit(
        commits.isEmpty() ? 0 : commits.getLast().manifest().getSequence() + 1,
        commits.reversed().stream()
            .filter(commit -> commit.kind() == CommitKind.COMMIT_KIND_CHECKPOINT)
            .map(Commit::manifest)
            .findFirst()
            .orElse(assignment.hasCheckpoint() ? assignment.getCheckpoint() : null));
  }

  private void publishChange(PlacementChange.Builder change) {
    changes.add(change.build());
    placement = placement.applyChange(change.build());
    publishDirective();
  }

  /** Runs until {@code condition} holds, and fails if the attempt aborts first. */
  public void runUntil(BooleanSupplier condition) {
    simulator.runUntil(() -> abortReport != null || condition.getAsBoolean(), TIMEOUT);
    if (abortReport != null) {
      Failure failure = abortReport.getFailure();
      throw new AssertionError(
          abortReport.getRestartReason() + failure.getMessage() + "\n" + failure.getStackTrace());
    }
  }

  public Manifest awaitFinalCommit() {
    runUntil(this::isFinished);
    return commits.getLast().manifest();
  }

  public Failure awaitFailure() {
    simulator.runUntil(() -> abortReport != null, TIMEOUT);
    return abortReport.getFailure();
  }

  public boolean isFinished() {
    return !commits.isEmpty() && commits.getLast().kind() == CommitKind.COMMIT_KIND_FINAL;
  }

  /** Lists the commits of the current attempt. */
  public List<Commit> listCommits() {
    return List.copyOf(commits);
  }

  public StageStatistics getStatistics(int worker) {
    return takeReport(worker).getStatistics();
  }

  public AttemptReport takeReport(int worker) {
    return tables.get(worker).takeReports().getLast();
  }

  private IntStream streamHolders(int partition) {
    List<Long> incarnations = workers.stream().map(WorkerInfo::getIncarnation).toList();
    return assignment.getSource().getEntriesList().stream()
        .filter(entry -> entry.getPartitionsList().contains(partition))
        .flatMap(entry -> entry.getBlock().getHoldersList().stream())
        .mapToInt(incarnations::indexOf)
        .filter(worker -> worker >= 0 && placement.isLive(worker));
  }

  private int chooseOwner(int partition, int excludedWorker) {
    return streamHolders(partition)
        .filter(worker -> worker != excludedWorker)
        .findFirst()
        .orElseThrow(() -> new AssertionError("partition " + partition + " lost every holder"));
  }

  private void publishDirective() {
    notifyWorkers(table ->
        table.applyDirective(
            createDirective()
                .addAttempts(
                    ActiveAttempt.newBuilder()
                        .setAttemptId(assignment.getAttemptId())
                        .setBindingEpoch(placement.getBindingEpoch(tables.indexOf(table)))
                        .addAllChanges(changes))
                .build()));
  }

  private Directive.Builder createDirective() {
    return Directive.newBuilder()
        .setNextScope(assignment.getAttemptId() + 1)
        .addActiveJobIds(assignment.getJobId());
  }

  private void notifyWorkers(Consumer<AttemptTable> action) {
    for (int worker : IntStream.range(0, workers.size()).filter(placement::isLive).toArray()) {
      WorkerInfo info = workers.get(worker);
      AttemptTable table = tables.get(worker);
      Runnable notification =
          () -> {
            if (isLiveWorker(info)) {
              action.accept(table);
            }
          };
      processes.get(worker).schedule(drawDelay(), notification);
    }
  }

  private boolean isLiveWorker(WorkerInfo info) {
    return workers.contains(info) && placement.isLive(workers.indexOf(info));
  }

  private Duration drawDelay() {
    return Duration.ofNanos(random.nextLong(500_000, MAX_DELAY.toNanos()));
  }

  private final class FakeLeader implements AttemptHost {
    private final WorkerInfo info;
    private final SimulatedProcess process;
    private final BlockStore store;

    FakeLeader(WorkerInfo info, SimulatedProcess process, BlockStore store) {
      this.store = store;
      this.info = info;
      this.process = process;
    }

    @Override
    public Stage createStage(StageContext context) {
      return stageFactory.apply(context);
    }

    @Override
    public Algorithm loadAlgorithm(String name, JobParameters parameters) {
      return algorithm != null ? algorithm : AlgorithmLoader.loadAlgorithm(name, parameters);
    }

    @Override
    public Cancellable fetchLastCommit(long attemptId, Consumer<LastCommit> onCommit) {
      return process.schedule(drawDelay(), () -> onCommit.accept(getLastCommit()));
    }

    @Override
    public Cancellable copyBlock(BlockRef block, Consumer<BlockFetcher.Outcome> onOutcome) {
      store.copyBlock(
          block,
          List.of(),
          () -> onOutcome.accept(BlockFetcher.Outcome.SYNCED),
          _ -> onOutcome.accept(BlockFetcher.Outcome.FAILED));
      return () -> {};
    }

    @Override
    public Cancellable commit(CommitRequest request, Consumer<Boolean> onOutcome) {
      long attemptId = request.getAttemptId();
      CommitKind kind = request.getKind();
      Manifest manifest = request.getManifest();
      simulator.schedule(
          drawDelay(),
          () -> {
            if (attemptId == assignment.getAttemptId() && isLiveWorker(info) && !hasEnded()) {
              boolean accepted = isAcceptable(kind, manifest);
              if (accepted) {
                commits.add(new Commit(kind, manifest));
              }
              process.schedule(drawDelay(), () -> onOutcome.accept(accepted));
            }
          });
      return () -> {};
    }

    private boolean isAcceptable(CommitKind kind, Manifest manifest) {
      return (commits.isEmpty()
              || manifest.getSequence() > commits.getLast().manifest().getSequence())
          && (kind == CommitKind.COMMIT_KIND_LAYOUT
              || manifest.getEntriesList().stream().allMatch(entry -> isDurable(entry.getBlock())));
    }

    /** With a grid, this leader stands for one that repairs a block with a single live holder. */
    private boolean isDurable(BlockRef block) {
      return storage.listHolders(block.getId()).stream()
                  .filter(holder -> isLiveWorker(holder))
                  .filter(holder -> block.getHoldersList().contains(holder.getIncarnation()))
                  .count()
              >= (assignment.hasGrid() ? 1 : 2)
          || commits.stream()
              .filter(commit -> commit.kind() != CommitKind.COMMIT_KIND_LAYOUT)
              .flatMap(commit -> commit.manifest().getEntriesList().stream())
              .anyMatch(entry -> entry.getBlock().equals(block));
    }

    @Override
    public Cancellable locateBlock(BlockRef block, Consumer<List<WorkerInfo>> onHolders) {
      return process.schedule(
          drawDelay(),
          () ->
              onHolders.accept(
                  workers.stream()
                      .filter(holder ->
                          block.getHoldersList().contains(holder.getIncarnation())
                              || storage.listHolders(block.getId()).contains(holder))
                      .toList()));
    }

    @Override
    public void sendReportNow() {
      if (isLiveWorker(info) && abortReport == null) {
        tables.get(workers.indexOf(info)).takeReports().stream()
            .filter(report -> report.getAttemptId() == assignment.getAttemptId())
            .forEach(this::handleReport);
      }
    }

    private void handleReport(AttemptReport report) {
      if (report.getClosed()) {
        abortReport = report;
      } else if (report.getIsHandedOver()) {
        simulator.schedule(
            drawDelay(),
            () -> {
              if (isLiveWorker(info) && placement.isLeaving(workers.indexOf(info)) && !hasEnded()) {
                killWorker(workers.indexOf(info));
              }
            });
      }
    }
  }
}
