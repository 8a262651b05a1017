package io.stagger.worker.node;

import io.stagger.api.Algorithm;
import io.stagger.api.JobParameters;
import io.stagger.formats.location.FileAccess;
import io.stagger.simulation.SimulatedNetwork;
import io.stagger.simulation.SimulatedProcess;
import io.stagger.simulation.Simulator;
import io.stagger.transport.Network;
import io.stagger.transport.Peer;
import io.stagger.transport.Service;
import io.stagger.transport.proto.ActiveAttempt;
import io.stagger.transport.proto.AttemptReport;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.Directive;
import io.stagger.transport.proto.Failure;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.PlacementChange;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.StageKind;
import io.stagger.transport.proto.StageStatistics;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.transport.runtime.Cancellable;
import io.stagger.worker.stage.Placement;
import io.stagger.worker.stage.Stage;
import io.stagger.worker.stage.StageContext;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
  private Function<String, Duration> taskDuration;
  private Function<StageContext, Stage> stageFactory;
  private Algorithm algorithm;
  private StageAssignment assignment = StageAssignment.getDefaultInstance();
  private Placement placement;
  private AttemptReport abortReport;
  private int storedBlockCount;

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
    for (int worker = 0; worker < workerCount; worker++) {
      String host = "host-%04d".formatted(worker / workersPerDomain);
      addWorker(
          WorkerInfo.newBuilder()
              .setNodeId("worker-" + worker)
              .setIncarnation(worker + 1L)
              .setHost(host)
              .setPort(worker)
              .setFailureDomain(host)
              .setThreadCount(threadCount)
              .setMemoryBytes(memoryBytes)
              .build());
    }
  }

  private void addWorker(WorkerInfo info) {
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
    AttemptTable table = new AttemptTable(environment, new FakeLeader(info, process));
    endpoint.setReceiver(Service.STAGE, table::onFrame);
    workers.add(info);
    processes.add(process);
    tables.add(table);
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
    if (template.getKind() != StageKind.STAGE_KIND_EXPORT) {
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
      change.addPartitions(partition).addNewOwners(chooseOwner(partition, worker));
    }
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

  private int chooseOwner(int partition, int excludedWorker) {
    List<Long> incarnations = workers.stream().map(WorkerInfo::getIncarnation).toList();
    return assignment.getSource().getEntriesList().stream()
        .filter(entry -> entry.getPartitionsList().contains(partition))
        .flatMap(entry -> entry.getBlock().getHoldersList().stream())
        .mapToInt(incarnations::indexOf)
        .filter(worker -> worker >= 0 && worker != excludedWorker && placement.isLive(worker))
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
    return Duration.ofNanos(random.nextLong(500_000, 5_000_000));
  }

  private final class FakeLeader implements AttemptHost {
    private final WorkerInfo info;
    private final SimulatedProcess process;

    FakeLeader(WorkerInfo info, SimulatedProcess process) {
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
    public Cancellable commit(
        long attemptId, CommitKind kind, Manifest manifest, Consumer<Boolean> onOutcome) {
      simulator.schedule(
          drawDelay(),
          () -> {
            if (attemptId == assignment.getAttemptId() && isLiveWorker(info) && !isFinished()) {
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

    private boolean isDurable(BlockRef block) {
      return storage.listHolders(block.getId()).stream()
                  .filter(holder -> isLiveWorker(holder))
                  .filter(holder -> block.getHoldersList().contains(holder.getIncarnation()))
                  .count()
              >= 2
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
                      .filter(holder -> block.getHoldersList().contains(holder.getIncarnation()))
                      .toList()));
    }

    @Override
    public void sendReportNow() {
      if (isLiveWorker(info) && abortReport == null) {
        tables.get(workers.indexOf(info)).takeReports().stream()
            .filter(
                report -> report.getAttemptId() == assignment.getAttemptId() && report.getClosed())
            .forEach(report -> abortReport = report);
      }
    }
  }
}
