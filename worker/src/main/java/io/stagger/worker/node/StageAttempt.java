package io.stagger.worker.node;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.stagger.api.Algorithm;
import io.stagger.api.JobParameters;
import io.stagger.api.exact.ModelPart;
import io.stagger.formats.location.FileAccess;
import io.stagger.transport.Peer;
import io.stagger.transport.ReliableLink;
import io.stagger.transport.proto.AttemptReport;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.CommitRequest;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.PlacementChange;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.StageKind;
import io.stagger.transport.proto.StageProgress;
import io.stagger.transport.runtime.Cancellable;
import io.stagger.transport.runtime.EventLoop;
import io.stagger.transport.runtime.TaskPool;
import io.stagger.worker.stage.AbsentHostsException;
import io.stagger.worker.stage.LastCommit;
import io.stagger.worker.stage.PartitionGroups;
import io.stagger.worker.stage.Placement;
import io.stagger.worker.stage.Stage;
import io.stagger.worker.stage.StageBlocks;
import io.stagger.worker.stage.StageContext;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One worker's run of one stage attempt. It loads the algorithm, runs the stage, and closes when
 * the leader ends the attempt or the stage fails.
 */
final class StageAttempt implements StageContext {
  private static final Logger LOG = LoggerFactory.getLogger(StageAttempt.class);

  private final WorkerEnvironment environment;
  private final AttemptHost host;
  private final StageAssignment assignment;
  private final int workerIndex;
  private final SharedJobState jobState;
  private final FinishedModelCache finishedModel;
  private final int initialDamageCount;
  private final PartitionGroups groups;
  private final AttemptLoop loop;
  private final ActivityRecorder activity;
  private final RunningTasks runningTasks;
  private final RunningTasks blockingTasks;
  private final TaskTimer taskTimer;
  private final AttemptLinks links;
  private final AttemptBlocks blocks;
  private final AttemptReport.Builder report = AttemptReport.newBuilder();
  private final List<Runnable> eventsBeforeStart = new ArrayList<>();
  private final List<AutoCloseable> resources = new ArrayList<>();
  private Placement placement;
  private @Nullable LoadedAlgorithm loadedAlgorithm;
  private @Nullable Stage stage;

  StageAttempt(
      WorkerEnvironment environment,
      AttemptHost host,
      ComputeThreads computeThreads,
      StageAssignment assignment,
      SharedJobState jobState,
      FinishedModelCache finishedModel) {
    this.environment = environment;
    runningTasks = new RunningTasks(environment.computePool(), /* interruptsTasks= */ true);
    blockingTasks = new RunningTasks(environment.blockingPool(), /* interruptsTasks= */ false);
    this.host = host;
    this.assignment = assignment;
    this.jobState = jobState;
    this.finishedModel = finishedModel;
    initialDamageCount = jobState.evictDamagedMappings();
    placement = Placement.of(assignment);
    workerIndex = placement.findSlot(environment.network().getLocalPeer().incarnation());
    groups = PartitionGroups.of(assignment);
    loop = new AttemptLoop(environment.loop(), this::failJob);
    activity = new ActivityRecorder(loop, computeThreads);
    taskTimer = new TaskTimer(loop, environment.cpuClock());
    links =
        new AttemptLinks(
            loop,
            groups,
            environment.network(),
            assignment.getAttemptId(),
            workerIndex,
            this::getPlacement,
            activity,
            this::deliver);
    blocks =
        new AttemptBlocks(
            this,
            loop,
            host,
            environment.store(),
            activity,
            jobState.damageCount()::incrementAndGet);
    report.setAttemptId(assignment.getAttemptId()).setBindingEpoch(getBindingEpoch());
  }

  /** Returns the epoch that bound this worker to its slot. */
  int getBindingEpoch() {
    return assignment.getEarlierChangesCount();
  }

  void start() {
    loop.runGuarded(
        assignment.getKind() == StageKind.STAGE_KIND_ITERATE
            ? this::loadAlgorithm
            : this::startStage);
  }

  private void loadAlgorithm() {
    LoadedAlgorithm.loadAlgorithm(
        this,
        host,
        loaded -> {
          loadedAlgorithm = loaded;
          if (loaded.algorithm().getClass().getClassLoader() instanceof JarClassLoader loader) {
            loop.setClassLoader(loader);
            closeAfterAttempt(loader);
            // The job's thread-local values can reference its classes and attachments.
            closeAfterAttempt(environment.computePool()::replaceThreads);
            closeAfterAttempt(environment.blockingPool()::replaceThreads);
          }
          startStage();
        });
  }

  private void startStage() {
    if (assignment.getKind() == StageKind.STAGE_KIND_IMPORT) {
      AlgorithmLoader.checkBuiltInGraphJob(assignment.getSpec());
    }
    stage = host.createStage(this);
    stage.start();
    eventsBeforeStart.forEach(loop::runGuarded);
    eventsBeforeStart.clear();
  }

  private void runOnceStarted(Runnable event) {
    if (stage == null) {
      eventsBeforeStart.add(event);
    } else {
      loop.runGuarded(event);
    }
  }

  void onFrame(Peer sender, byte[] header, ByteBuffer payload) {
    // A worker that cannot read an attachment stays silent, so that the leader replaces it.
    if (stage == null && blocks.getWaitReason().isEmpty()) {
      loop.runGuarded(() -> links.onDeferredFrame(sender, header));
    }
    runOnceStarted(() -> links.onFrame(sender, header, payload));
  }

  private void deliver(int sender, byte[] header, ByteBuffer payload) {
    try {
      if (!loop.isClosed()) {
        Objects.requireNonNull(stage).onMessage(sender, header, payload);
      }
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("malformed message from worker " + sender, e);
    }
  }

  /** Applies the new ones among {@code changes}, the first of which follows {@code baseEpoch}. */
  void applyChanges(int baseEpoch, List<PlacementChange> changes) {
    for (int i = 0; i < changes.size(); i++) {
      int epoch = baseEpoch + i;
      PlacementChange change = changes.get(i);
      runOnceStarted(() -> {
        if (placement.getEpoch() == epoch) {
          Placement previous = placement;
          placement = previous.applyChange(change);
          change.getLostMembersList().forEach(links::closeLink);
          change.getBindingsList().forEach(binding -> links.closeLink(binding.getSlot()));
          if (change.getBindingsCount() > 0) {
            blocks.refreshWorkers();
          }
          Objects.requireNonNull(stage).onPlacementChanged(previous, placement);
          links.replayEarlyFrames();
        }
      });
    }
  }

  /** Returns the current report, with the spans since the previous call. */
  AttemptReport takeReport() {
    AttemptReport taken =
        report
            .setTaskTimes(taskTimer.getTimes())
            .setEpoch(placement.getEpoch())
            .setStatistics(activity.getStatistics())
            .setClosed(loop.isClosed())
            .setWaitReason(blocks.getWaitReason())
            .setUnwritableBlockBytes(blocks.getUnwritableBlockBytes())
            .clearUnreachableMembers()
            .addAllUnreachableMembers(links.listIncarnations(ReliableLink::isPeerUnreachable))
            .clearSilentMembers()
            .addAllSilentMembers(links.listIncarnations(links::isSilent))
            .clearSpans()
            .addAllSpans(activity.takeSpans())
            .build();
    report.clearSlowdown();
    return taken;
  }

  void close() {
    if (loop.isClosed()) {
      return;
    }
    loop.close();
    activity.stop();
    runningTasks.abandonTasks(environment.loop(), assignment.getJobId());
    blockingTasks.abandonTasks(environment.loop(), assignment.getJobId());
    try {
      if (stage != null) {
        stage.close();
      }
    } catch (Exception e) {
      LOG.warn("attempt {} failed while closing", assignment.getAttemptId(), e);
    }
  }

  /** The leader has ended the attempt, so no failure of another worker counts any more. */
  void closeResources() {
    for (AutoCloseable resource : resources) {
      environment
          .blockingPool()
          .submit(
              () -> {
                resource.close();
                return resource;
              },
              _ -> {},
              cause ->
                  LOG.warn(
                      "attempt {} failed to close a resource", assignment.getAttemptId(), cause));
    }
  }

  @Override
  public void releaseNativeMemory() {
    environment.releaseMemory().run();
  }

  @Override
  public void closeAfterAttempt(AutoCloseable resource) {
    resources.add(resource);
  }

  @Override
  public StageAssignment getAssignment() {
    return assignment;
  }

  @Override
  public int getWorkerIndex() {
    return workerIndex;
  }

  @Override
  public Placement getPlacement() {
    return placement;
  }

  @Override
  public PartitionGroups getGroups() {
    return groups;
  }

  @Override
  public Algorithm getAlgorithm() {
    return Objects.requireNonNull(loadedAlgorithm, "only an ITERATE stage has an algorithm")
        .algorithm();
  }

  @Override
  public JobParameters getParameters() {
    return Objects.requireNonNull(loadedAlgorithm, "only an ITERATE stage has parameters")
        .parameters();
  }

  @Override
  public EventLoop getEventLoop() {
    return loop;
  }

  @Override
  public RandomGenerator getRandom() {
    return environment.random();
  }

  @Override
  public FileAccess getFiles() {
    return environment.files();
  }

  @Override
  public StageBlocks getBlocks() {
    return blocks;
  }

  @Override
  public Map<BlockId, Object> getJobCache() {
    return jobState.cache();
  }

  @Override
  public void cacheFinishedModel(Supplier<List<ModelPart>> parts) {
    // The class loader of a jar closes with the attempt.
    if (!(getAlgorithm().getClass().getClassLoader() instanceof JarClassLoader)) {
      finishedModel.putParts(assignment.getAttemptId(), parts.get());
    }
  }

  @Override
  public List<ModelPart> takeFinishedModel(long attemptId) {
    return finishedModel.takeParts(attemptId);
  }

  @Override
  public void send(int worker, MessageLite header, ByteBuffer payload, Runnable onDelivered) {
    links.send(worker, header.toByteArray(), payload, onDelivered);
  }

  @Override
  public void send(int worker, MessageLite header, ByteBuffer payload) {
    links.send(worker, header.toByteArray(), payload, null);
  }

  @Override
  public void setUsesRelays(boolean usesRelays) {
    links.setUsesRelays(usesRelays);
  }

  @Override
  public void enableRelayFailover() {
    links.enableRelayFailover();
  }

  @Override
  public int getThreadCount() {
    return environment.computePool().getThreadCount();
  }

  @Override
  public <T> void compute(String name, Callable<T> task, Consumer<T> onResult) {
    ComputeThreads.Task recorded = activity.recordSubmission(name);
    submitTask(
        environment.computePool(),
        new AttemptTask<>(name, loop, () -> runningTasks.runTask(() -> taskTimer.runTask(task))),
        result -> {
          activity.recordCompletion(recorded);
          onResult.accept(result);
        });
  }

  @Override
  public <T> void runBlocking(Callable<T> task, Consumer<T> onResult) {
    submitTask(
        environment.blockingPool(),
        new AttemptTask<>("io", loop, () -> blockingTasks.runTask(task)),
        onResult);
  }

  private <T> void submitTask(TaskPool pool, AttemptTask<T> task, Consumer<T> onResult) {
    pool.submit(
        task,
        result -> {
          restartIfMappingDamaged();
          loop.runGuarded(() -> onResult.accept(result));
        },
        this::failJob);
  }

  /** A task may have caught or wrapped the exception of the verification. */
  private void restartIfMappingDamaged() {
    if (jobState.damageCount().get() != initialDamageCount) {
      restartStage("a mapped block is damaged");
    }
  }

  @Override
  public void recordDiscardedWork(long nanos) {
    activity.recordDiscardedWork(nanos);
  }

  @Override
  public void recordReassignment(int partition, int previousWorker) {
    activity.recordReassignment(partition, placement.getWorker(previousWorker).getNodeId());
  }

  @Override
  public void reportSlowdown(double slowdown) {
    report.setSlowdown(
        report.getSlowdown() == 0 ? slowdown : Math.min(report.getSlowdown(), slowdown));
  }

  @Override
  public void reportProgress(StageProgress progress) {
    report.setProgress(progress);
  }

  @Override
  public Cancellable commit(CommitKind kind, Manifest manifest, Consumer<Boolean> onOutcome) {
    AttemptLoop.Operation operation = loop.startOperation();
    CommitRequest request =
        CommitRequest.newBuilder()
            .setAttemptId(assignment.getAttemptId())
            .setBindingEpoch(getBindingEpoch())
            .setKind(kind)
            .setManifest(manifest)
            .build();
    operation.setStep(host.commit(request, committed -> operation.complete(onOutcome, committed)));
    return operation;
  }

  @Override
  public Cancellable fetchLastCommit(Consumer<LastCommit> onCommit) {
    AttemptLoop.Operation operation = loop.startOperation();
    operation.setStep(
        host.fetchLastCommit(
            assignment.getAttemptId(), commit -> operation.complete(onCommit, commit)));
    return operation;
  }

  @Override
  public void reportHandedOver() {
    if (!report.getIsHandedOver()) {
      report.setIsHandedOver(true);
      host.sendReportNow();
    }
  }

  @Override
  public void failJob(Throwable cause) {
    restartIfMappingDamaged();
    // After a transient fault, the verification reads the page again and finds no damage.
    if (!loop.isClosed() && JobFailures.isMappingFault(cause) && jobState.tryRecordFault()) {
      LOG.warn("a read of a mapped file of job {} failed", assignment.getJobId(), cause);
      restartStage("a read of a mapped file failed");
    }
    if (!loop.isClosed()) {
      LOG.warn("job {} failed", assignment.getJobId(), cause);
      report.setFailure(JobFailures.describeFailure(cause));
      report.setNeedsAbsentHosts(cause instanceof AbsentHostsException);
      report.setOutOfMemory(JobFailures.isOutOfMemory(cause));
      close();
      host.sendReportNow();
    }
  }

  @Override
  public void reportModelMemory(long byteCount) {
    report.setModelBytes(byteCount);
    // The job's acceptance waits for this report.
    host.sendReportNow();
  }

  @Override
  public void restartStage(String reason) {
    if (!loop.isClosed()) {
      report.setRestartReason("worker " + workerIndex + ": " + reason);
      close();
      host.sendReportNow();
    }
  }
}
