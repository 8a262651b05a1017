package io.stagger.worker.node;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stagger.api.Algorithm;
import io.stagger.api.JobParameters;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.output.ExportOptions;
import io.stagger.formats.output.OutputGenerations;
import io.stagger.transport.AssignmentTree;
import io.stagger.transport.DeflatedMessages;
import io.stagger.transport.Peer;
import io.stagger.transport.RelayingNetwork;
import io.stagger.transport.Service;
import io.stagger.transport.proto.AssignmentDelivery;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.CommitRequest;
import io.stagger.transport.proto.CopyRequest;
import io.stagger.transport.proto.Directive;
import io.stagger.transport.proto.ExportSpec;
import io.stagger.transport.proto.HaltReport;
import io.stagger.transport.proto.Heartbeat;
import io.stagger.transport.proto.LastCommitRequest;
import io.stagger.transport.proto.LeaderMessage;
import io.stagger.transport.proto.LeaderReply;
import io.stagger.transport.proto.LinkProbe;
import io.stagger.transport.proto.LinkProbeResult;
import io.stagger.transport.proto.LocateRequest;
import io.stagger.transport.proto.MountTable;
import io.stagger.transport.proto.PathResolution;
import io.stagger.transport.proto.PublishedOutput;
import io.stagger.transport.proto.Registration;
import io.stagger.transport.proto.Rollback;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.StageKind;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.transport.proto.WorkerMessage;
import io.stagger.transport.runtime.Cancellable;
import io.stagger.worker.export.StaleOutputs;
import io.stagger.worker.health.WaitMeter;
import io.stagger.worker.stage.LastCommit;
import io.stagger.worker.stage.Stage;
import io.stagger.worker.stage.StageContext;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker's side of the control protocol: it registers, sends heartbeats and obeys directives. */
public final class WorkerNode {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerNode.class);
  private static final long HEARTBEAT_INTERVAL_MILLIS = 500;
  private static final long FIRST_HEARTBEAT_INTERVAL_MILLIS = 20;
  private static final Duration OUTPUT_RETRY_INTERVAL = Duration.ofSeconds(5);
  private static final Comparator<Directive> DIRECTIVE_ORDER =
      Comparator.comparingLong(Directive::getTerm)
          .thenComparingLong(Directive::getStateVersion)
          .thenComparingLong(Directive::getProbe);

  private final WorkerEnvironment environment;
  private final WorkerSettings settings;
  private final Consumer<Throwable> onFatalError;
  private final ObservedHistory history;
  private final WaitMeter waitMeter;
  private final RelayingNetwork relays;
  private final LeaderConnection leader;
  private final BlockMaintenance maintenance;
  private final SurplusCopyDeleter surplusCopies;
  private final AttemptTable attempts;
  private final StaleOutputs staleOutputs;
  private final OutputScan outputScan;
  private final DirectoryDeleter directoryDeleter;
  private Directive directive = Directive.getDefaultInstance();
  private long heartbeatCount;
  private long outputVersion;
  private boolean isOutputRetryScheduled;
  private boolean hasUnreportedRollback;
  private @Nullable HaltReport previousHalt;
  private @Nullable MountTable mounts;
  private @Nullable Runnable onStopPermit;

  /**
   * Creates a worker, which does nothing until {@link #start}.
   *
   * @param waitMeter provides the network of {@code environment}
   * @param relays is the network that {@code waitMeter} measures
   * @param onFatalError must end the process: its disk is unusable, another process has replaced
   *     it, or the metadata was rolled back
   */
  public WorkerNode(
      WorkerEnvironment environment,
      WorkerSettings settings,
      ObservedHistory history,
      WaitMeter waitMeter,
      RelayingNetwork relays,
      Function<StageContext, Stage> stageFactory,
      Consumer<Throwable> onFatalError) {
    this.environment = environment;
    this.settings = settings;
    this.history = history;
    this.waitMeter = waitMeter;
    this.relays = relays;
    this.onFatalError = onFatalError;
    leader = new LeaderConnection(environment, settings.coordinators());
    maintenance = new BlockMaintenance(environment.loop(), environment.store(), leader);
    surplusCopies = new SurplusCopyDeleter(environment, maintenance::recordLostBlock);
    staleOutputs = new StaleOutputs(environment.files(), settings.findOutputStateFile());
    outputScan = new OutputScan(environment, staleOutputs, leader);
    directoryDeleter = new DirectoryDeleter(environment, leader);
    attempts = new AttemptTable(environment, new Host(stageFactory));
  }

  /** Starts the block store, and joins the cluster once the stored blocks are verified. */
  public void start() {
    environment
        .loop()
        .execute(() ->
            environment
                .store()
                .start(this::loadHistory, maintenance::recordLostBlock, onFatalError));
  }

  /** Frees the memory of all attempts, so that the worker survives and its blocks stay readable. */
  public void onOutOfMemory(OutOfMemoryError error) {
    attempts.failAttempts(error);
  }

  /** Returns the current {@link HaltReport}. Thread-safe, and allocates nothing. */
  public byte[] getEncodedHaltReport() {
    return attempts.getEncodedHaltReport();
  }

  /** Sets the report of the previous process, if it halted on an exhausted heap. */
  public void setPreviousHalt(@Nullable HaltReport report) {
    previousHalt = report;
  }

  /** Sets the mounts that the leader records, for the time when this worker is down. */
  public void setMounts(MountTable mounts) {
    this.mounts = mounts;
    staleOutputs.setMountPoints(mounts.getIdentitiesByPathMap().keySet());
  }

  /** Announces that this process will exit. {@code onPermit} may run more than once. */
  public void requestStop(Runnable onPermit) {
    onStopPermit = onPermit;
    if (heartbeatCount > 0) {
      sendHeartbeat();
    }
  }

  private void loadHistory() {
    history.loadHistory(environment.store().listBlocks(), this::joinCluster, onFatalError);
  }

  private void joinCluster() {
    environment.network().setReceiver(Service.CONTROL, this::onLeaderMessage);
    environment.network().setReceiver(Service.STAGE, attempts::onFrame);
    sendPeriodicHeartbeat();
  }

  private void sendPeriodicHeartbeat() {
    sendHeartbeat();
    // Until a leader answers, short intervals keep the start of a cluster quick.
    long intervalMillis =
        directive.getTerm() == 0
            ? Math.min(
                HEARTBEAT_INTERVAL_MILLIS, FIRST_HEARTBEAT_INTERVAL_MILLIS + 2 * heartbeatCount)
            : HEARTBEAT_INTERVAL_MILLIS;
    environment.loop().schedule(Duration.ofMillis(intervalMillis), this::sendPeriodicHeartbeat);
  }

  private void sendHeartbeat() {
    Heartbeat.Builder heartbeat =
        Heartbeat.newBuilder()
            .setNodeId(settings.nodeId())
            .setSequence(++heartbeatCount)
            .setTerm(directive.getTerm())
            .setProbe(directive.getProbe())
            .setSeenPosition(history.getPosition())
            .setSendMillis(environment.loop().currentTimeMillis())
            .setMonotonicMillis(Duration.ofNanos(environment.loop().nanoTime()).toMillis())
            .setOutputVersion(outputVersion)
            .setIsStopping(onStopPermit != null)
            .setFreeDiskBytes(environment.store().getFreeBytes())
            .setFirstCollectableScope(history.getFirstCollectableScope())
            .setWaitReport(waitMeter.takeReport())
            .addAllAttempts(attempts.takeReports())
            .addAllUnreadableBlocks(environment.store().listUnreadableBlocks())
            .addAllDisputedBlocks(environment.store().takeDisputedBlocks())
            .addAllLostBlocks(maintenance.listLostBlocks());
    if (previousHalt != null) {
      heartbeat.setPreviousHalt(previousHalt);
    }
    if (mounts != null && mounts.getVersion() != directive.getMountsVersion()) {
      heartbeat.setMounts(mounts);
    }
    leader.send(WorkerMessage.newBuilder().setHeartbeat(heartbeat).build());
  }

  private void onLeaderMessage(Peer sender, byte[] header, ByteBuffer payload) {
    try {
      LeaderMessage message = LeaderMessage.parseFrom(header);
      switch (message.getBodyCase()) {
        case DIRECTIVE -> onDirective(sender, message.getDirective());
        case ASSIGNMENT -> onAssignment(message.getAssignment(), payload);
        case REPLY -> leader.onReply(message.getReply());
        case GARBAGE -> {
          if (maintenance.deleteGarbage(history.selectCollectable(message.getGarbage()))) {
            attempts.onBlocksDeleted();
          }
        }
        case ROLLBACK -> onRollback(message.getRollback());
        case COPY -> {
          surplusCopies.cancelDeletion(message.getCopy().getBlock().getId());
          maintenance.copyBlock(message.getCopy(), _ -> {});
        }
        case SURPLUS_COPY -> {
          if (history.isCollectable(message.getSurplusCopy().getBlock().getId())) {
            surplusCopies.startDeletion(message.getSurplusCopy());
          }
        }
        case DIRECTORY_DELETION ->
            directoryDeleter.handleRequest(
                message.getDirectoryDeletion(), history.getOutputLocations().listLocations());
        case PATH_RESOLUTION -> resolvePath(message.getPathResolution());
        case LINK_PROBE -> probeLink(message.getLinkProbe());
        case LINK_TEST ->
            waitMeter.runLinkTest(
                message.getLinkTest(),
                result ->
                    leader.send(WorkerMessage.newBuilder().setLinkTestResult(result).build()));
        case STOP_PERMIT -> Optional.ofNullable(onStopPermit).ifPresent(Runnable::run);
        case VERIFICATION_REQUEST ->
            surplusCopies.verifyCopy(sender, message.getVerificationRequest());
        case PASSED_VERIFICATION ->
            surplusCopies.recordVerification(sender, message.getPassedVerification());
        case BODY_NOT_SET -> LOG.warn("ignoring an unknown control message from {}", sender);
      }
    } catch (InvalidProtocolBufferException e) {
      LOG.warn("ignoring a malformed control message from {}", sender, e);
    }
  }

  private void onRollback(Rollback rollback) {
    if (!rollback.getSeenPosition().equals(history.getPosition())) {
      return;
    }
    if (directive.getTerm() == 0) {
      history.recordRollback(rollback.getCurrentPosition(), environment.store().listBlocks());
      hasUnreportedRollback = true;
    } else {
      // Its attempts, caches and registration belong to the lost metadata.
      onFatalError.accept(
          new IllegalStateException("the coordinators' metadata was rolled back; start it again"));
    }
  }

  private void onDirective(Peer sender, Directive received) {
    if (DIRECTIVE_ORDER.compare(received, directive) < 0) {
      return;
    }
    directive = received;
    history.recordDirective(received);
    leader.recordContact(sender, received.getTerm());
    switch (received.getMembership()) {
      case MEMBERSHIP_REGISTERED -> {
        hasUnreportedRollback = false;
        relays.setRoutes(received.getRelayRoutesList());
        outputScan.clearOutputs();
        deleteStaleOutputs(received.getPublishedOutputsList().reversed());
        if (attempts.applyDirective(received) || received.getReplyRequested()) {
          sendHeartbeat();
        }
        maintenance.reportInventoryIfDue(received.getStateVersion());
      }
      case MEMBERSHIP_UNREGISTERED -> sendRegistration(received);
      case MEMBERSHIP_REMOVED -> onFatalError.accept(new WorkerRemovedException(settings.nodeId()));
      case MEMBERSHIP_SUPERSEDED, UNRECOGNIZED ->
          onFatalError.accept(
              new IllegalStateException(
                  "another process has registered as worker " + settings.nodeId()));
    }
  }

  private void probeLink(LinkProbe probe) {
    LinkProbeResult.Builder result =
        LinkProbeResult.newBuilder().setRequestId(probe.getRequestId());
    environment
        .network()
        .probeAddress(
            Peer.of(probe.getTarget()),
            isConnected ->
                leader.send(
                    WorkerMessage.newBuilder()
                        .setLinkProbeResult(result.setIsConnected(isConnected))
                        .build()));
  }

  private void resolvePath(PathResolution request) {
    environment
        .blockingPool()
        .submit(
            () ->
                request.toBuilder()
                    .setPathHash(OutputGenerations.computePathHash(request.getLocation()))
                    .setGeneration(
                        OutputGenerations.findGeneration(
                                FileAccess.resolveRealPath(request.getLocation()))
                            .filter(generation -> !generation.isCopy())
                            .map(OutputGenerations.Generation::number)
                            .orElse(0L)),
            answer -> leader.send(WorkerMessage.newBuilder().setResolvedPath(answer).build()),
            cause -> LOG.warn("cannot resolve {}: {}", request.getLocation(), cause.toString()));
  }

  private void deleteStaleOutputs(List<PublishedOutput> outputs) {
    List<PublishedOutput> unseen =
        outputs.stream().filter(output -> output.getVersion() > outputVersion).toList();
    if (!unseen.isEmpty()) {
      outputVersion = unseen.getLast().getVersion();
      submitOutputTask(() -> {
        // A new process gets the whole catalog, whose old records would evict the latest locations.
        List<String> locations =
            staleOutputs.selectUnapplied(unseen).stream()
                .flatMap(output -> Stream.of(output.getRealPath(), output.getLocation()))
                .toList();
        environment.loop().execute(() -> history.getOutputLocations().addLocations(locations));
        return staleOutputs.applyPublications(unseen);
      });
    }
  }

  private void submitOutputTask(Callable<Boolean> task) {
    environment
        .blockingPool()
        .submit(
            task,
            _ -> scheduleOutputRetry(),
            cause -> {
              LOG.warn("cannot record the published outputs", cause);
              scheduleOutputRetry();
            });
  }

  private void scheduleOutputRetry() {
    if (staleOutputs.hasFailedPublications() && !isOutputRetryScheduled) {
      isOutputRetryScheduled = true;
      environment
          .loop()
          .schedule(
              OUTPUT_RETRY_INTERVAL,
              () -> {
                isOutputRetryScheduled = false;
                submitOutputTask(staleOutputs::retryFailedPublications);
              });
    }
  }

  private void sendRegistration(Directive request) {
    boolean reportsRestore = hasUnreportedRollback || request.getRestoreReportRequested();
    if (reportsRestore) {
      outputScan.startScan(history.getOutputLocations(), request.getTerm(), this::sendHeartbeat);
    }
    if (outputScan.isRunning()) {
      return;
    }
    // Registration makes every copy of the inventory count again.
    surplusCopies.cancelAllDeletions();
    Peer self = environment.network().getLocalPeer();
    WorkerInfo.Builder worker =
        WorkerInfo.newBuilder()
            .setNodeId(settings.nodeId())
            .setIncarnation(self.incarnation())
            .setHost(self.host())
            .setPort(self.port())
            .setFailureDomain(settings.failureDomain())
            .setThreadCount(environment.computePool().getThreadCount())
            .setMemoryBytes(settings.memoryBytes())
            .setIsEphemeral(settings.isEphemeral())
            .setDiskId(environment.store().getDiskId());
    Registration.Builder registration =
        Registration.newBuilder()
            .setWorker(worker)
            .setPreviousIncarnation(request.getRegisteredIncarnation())
            .addAllLocalOutputs(outputScan.listOutputs())
            .addAllInventory(environment.store().listBlocks());
    if (reportsRestore) {
      registration.addAllKnownHosts(history.getKnownHosts().listDiskGroups());
    }
    if (mounts != null) {
      registration.setMounts(mounts);
    }
    leader.send(WorkerMessage.newBuilder().setRegistration(registration).build());
  }

  private void onAssignment(AssignmentDelivery delivery, ByteBuffer payload) {
    AssignmentTree.forward(environment.network(), delivery, payload);
    // The event loop must stay free to send those copies.
    environment
        .blockingPool()
        .submit(
            () -> DeflatedMessages.decodeMessage(payload, StageAssignment.parser()),
            this::applyAssignment,
            cause -> LOG.warn("ignoring an assignment that cannot be decoded", cause));
  }

  private void applyAssignment(StageAssignment assignment) {
    waitMeter.setWorkers(assignment.getMembersList());
    history
        .getKnownHosts()
        .recordMembers(assignment.getMembersList(), environment.network().getLocalPeer().host());
    // This host may publish, and stop before a directive names the location.
    ExportSpec export = assignment.getSpec().getExport();
    if (Boolean.parseBoolean(export.getOptionsMap().get(ExportOptions.ON_WORKERS))) {
      history.getOutputLocations().addLocations(List.of(export.getLocation()));
      environment
          .blockingPool()
          .submit(
              () -> FileAccess.resolveRealPath(export.getLocation()).toString(),
              realPath -> history.getOutputLocations().addLocations(List.of(realPath)),
              cause -> LOG.debug("cannot resolve {}: {}", export.getLocation(), cause.toString()));
      history.recordAttempt(assignment.getAttemptId());
    }
    if (assignment.getKind() != StageKind.STAGE_KIND_UNSPECIFIED) {
      attempts.startAttempt(assignment);
      return;
    }
    List<WorkerInfo> workers = assignment.getMembersList();
    int worker = workers.stream().map(WorkerInfo::getNodeId).toList().indexOf(settings.nodeId());
    if (worker >= 0) {
      environment.network().keepConnected(new StandbyPeers(workers, worker).listPeers());
    }
  }

  private final class Host implements AttemptHost {
    private final Function<StageContext, Stage> stageFactory;

    Host(Function<StageContext, Stage> stageFactory) {
      this.stageFactory = stageFactory;
    }

    @Override
    public Stage createStage(StageContext context) {
      return stageFactory.apply(context);
    }

    @Override
    public Algorithm loadAlgorithm(String name, JobParameters parameters) {
      return AlgorithmLoader.loadAlgorithm(name, parameters);
    }

    @Override
    public Cancellable commit(CommitRequest commit, Consumer<Boolean> onOutcome) {
      CommitRequest.Builder request = commit.toBuilder();
      return leader.sendRequest(
          requestId ->
              WorkerMessage.newBuilder().setCommit(request.setRequestId(requestId)).build(),
          reply -> onOutcome.accept(reply.getCommitted()));
    }

    @Override
    public Cancellable fetchLastCommit(long attemptId, Consumer<LastCommit> onCommit) {
      LastCommitRequest.Builder request = LastCommitRequest.newBuilder().setAttemptId(attemptId);
      return leader.sendRequest(
          requestId ->
              WorkerMessage.newBuilder().setLastCommit(request.setRequestId(requestId)).build(),
          reply ->
              onCommit.accept(
                  new LastCommit(
                      reply.getNextSequence(),
                      reply.hasCheckpoint() ? reply.getCheckpoint() : null)));
    }

    @Override
    public Cancellable copyBlock(BlockRef block, Consumer<BlockFetcher.Outcome> onOutcome) {
      return sendLocateRequest(
          block,
          reply -> {
            if (!reply.getCommitted()) {
              onOutcome.accept(BlockFetcher.Outcome.FAILED);
            } else if (reply.getHoldersCount() == 0) {
              onOutcome.accept(BlockFetcher.Outcome.NO_LIVE_HOLDER);
            } else {
              surplusCopies.cancelDeletion(block.getId());
              maintenance.copyBlock(
                  CopyRequest.newBuilder()
                      .setBlock(block)
                      .addAllHolders(reply.getHoldersList())
                      .build(),
                  isSynced ->
                      onOutcome.accept(
                          isSynced ? BlockFetcher.Outcome.SYNCED : BlockFetcher.Outcome.FAILED));
            }
          });
    }

    @Override
    public Cancellable locateBlock(BlockRef block, Consumer<List<WorkerInfo>> onHolders) {
      return sendLocateRequest(block, reply -> onHolders.accept(reply.getHoldersList()));
    }

    private Cancellable sendLocateRequest(BlockRef block, Consumer<LeaderReply> onReply) {
      LocateRequest.Builder request = LocateRequest.newBuilder().setBlock(block);
      return leader.sendRequest(
          requestId ->
              WorkerMessage.newBuilder().setLocate(request.setRequestId(requestId)).build(),
          onReply);
    }

    @Override
    public void sendReportNow() {
      sendHeartbeat();
    }
  }
}
