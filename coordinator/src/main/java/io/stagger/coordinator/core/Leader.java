package io.stagger.coordinator.core;

import io.stagger.coordinator.core.cuts.CutDetector;
import io.stagger.coordinator.core.health.DegradedWorkerPolicy;
import io.stagger.coordinator.core.membership.AddressProbe;
import io.stagger.coordinator.core.membership.DirectiveSender;
import io.stagger.coordinator.core.membership.FailureDomainProbe;
import io.stagger.coordinator.core.membership.RollbackDetector;
import io.stagger.coordinator.core.membership.WorkerDepartures;
import io.stagger.coordinator.core.membership.WorkerDowntimes;
import io.stagger.coordinator.core.membership.WorkerExpiry;
import io.stagger.coordinator.core.membership.WorkerListSender;
import io.stagger.coordinator.core.membership.WorkerSessions;
import io.stagger.coordinator.core.repair.RepairScheduler;
import io.stagger.coordinator.core.repair.SurplusCopyPolicy;
import io.stagger.coordinator.core.scheduling.Admission;
import io.stagger.coordinator.core.scheduling.CommitQueue;
import io.stagger.coordinator.core.scheduling.DeferredFailures;
import io.stagger.coordinator.core.scheduling.JobAborter;
import io.stagger.coordinator.core.scheduling.JobMonitor;
import io.stagger.coordinator.core.scheduling.JobScheduler;
import io.stagger.coordinator.core.scheduling.ResultConfirmer;
import io.stagger.coordinator.core.term.ConditionWaiters;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.storage.BlockClient;
import io.stagger.transport.Peer;
import io.stagger.transport.proto.AttemptReport;
import io.stagger.transport.proto.BlockList;
import io.stagger.transport.proto.Heartbeat;
import io.stagger.transport.proto.LastCommitRequest;
import io.stagger.transport.proto.LeaderMessage;
import io.stagger.transport.proto.LeaderReply;
import io.stagger.transport.proto.LocateRequest;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.Registration;
import io.stagger.transport.proto.WorkerMessage;
import java.time.Duration;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects the leader's components for one term. They keep only state that heartbeats or the
 * recorded timers rebuild, and they reconcile it with the replicated state after every change and
 * on every tick.
 */
public final class Leader {
  private static final Logger LOG = LoggerFactory.getLogger(Leader.class);

  private final Term term;
  private final WorkerSessions sessions;
  private final WorkerDepartures departures;
  private final WorkerDowntimes downtimes;
  private final WorkerExpiry expiry;
  private final TimerRecorder timers;
  private final DegradedWorkerPolicy degradedWorkers;
  private final AddressProbe addressProbe;
  private final CutDetector cuts;
  private final RollbackDetector rollbacks;
  private final DirectiveSender directives;
  private final WorkerListSender workerLists;
  private final JobMonitor monitor;
  private final FailureDomainProbe domainProbe;
  private final Admission admission;
  private final JobScheduler scheduler;
  private final CommitQueue commits;
  private final RepairScheduler repair;
  private final SurplusCopyPolicy surplusCopies;
  private final LeaseTracker leases;
  private final ReplacementTransfers replacements;
  private final ViewBuilder views;
  private final ConditionWaiters waiters;
  private final OutputDeleter outputDeleter;
  private final LinkChecker linkChecker;
  private final OutputReportRecorder outputReports;
  private boolean reconcileRequested;
  private boolean hasUnreconciledEntry;
  private boolean stopped;

  public Leader(
      Term term, BlockClient blockClient, RandomGenerator random, CoordinatorSettings settings) {
    this.term = term;
    sessions = new WorkerSessions(term, settings.failureTimeout());
    departures = new WorkerDepartures(term, sessions);
    downtimes = new WorkerDowntimes(term, sessions);
    expiry = new WorkerExpiry(term, downtimes);
    degradedWorkers = new DegradedWorkerPolicy(term);
    addressProbe = new AddressProbe(term, sessions, () -> stopped);
    cuts = new CutDetector(term, sessions, random);
    directives = new DirectiveSender(term, sessions);
    workerLists = new WorkerListSender(term);
    monitor = new JobMonitor(term, sessions);
    waiters = new ConditionWaiters(term.getLoop());
    outputDeleter = new OutputDeleter(term, waiters);
    linkChecker = new LinkChecker(term, waiters);
    outputReports = new OutputReportRecorder(term);
    domainProbe = new FailureDomainProbe(term, sessions, directives, waiters);
    admission = new Admission(term, sessions);
    repair = new RepairScheduler(term, sessions, departures, random, settings.copyCount());
    surplusCopies = new SurplusCopyPolicy(term, sessions, repair);
    var deferredFailures = new DeferredFailures(term, sessions, downtimes);
    var aborter = new JobAborter(term, sessions, monitor, deferredFailures);
    rollbacks = new RollbackDetector(term, sessions, () -> stopped);
    var confirmer = new ResultConfirmer(term, sessions, monitor, aborter, repair);
    scheduler =
        new JobScheduler(
            term,
            sessions,
            monitor,
            admission,
            deferredFailures,
            aborter,
            confirmer,
            cuts,
            repair,
            settings.maxRunningJobs());
    timers = new TimerRecorder(term, downtimes, scheduler);
    commits = new CommitQueue(term, sessions, admission, monitor, aborter);
    leases = new LeaseTracker(term, sessions, blockClient, random);
    replacements = new ReplacementTransfers(term, sessions, blockClient, random);
    views = new ViewBuilder(term.getState(), sessions, monitor, scheduler, departures);
  }

  void start() {
    directives.requestReplies(term.getState().getWorkers().listSchedulable());
    onTick();
  }

  void stop() {
    stopped = true;
    repair.stop();
    waiters.releaseAll();
  }

  Term getTerm() {
    return term;
  }

  WorkerSessions getSessions() {
    return sessions;
  }

  JobMonitor getMonitor() {
    return monitor;
  }

  FailureDomainProbe getDomainProbe() {
    return domainProbe;
  }

  Admission getAdmission() {
    return admission;
  }

  LeaseTracker getLeases() {
    return leases;
  }

  LinkChecker getLinkChecker() {
    return linkChecker;
  }

  OutputDeleter getOutputDeleter() {
    return outputDeleter;
  }

  ViewBuilder getViews() {
    return views;
  }

  ConditionWaiters getWaiters() {
    return waiters;
  }

  public void onWorkerMessage(Peer sender, WorkerMessage message) {
    switch (message.getBodyCase()) {
      case HEARTBEAT -> onHeartbeat(sender, message.getHeartbeat());
      case REGISTRATION -> onRegistration(sender, message.getRegistration());
      case COMMIT -> commits.addRequest(sender, message.getCommit());
      case LOCATE -> locateBlock(sender, message.getLocate());
      case LAST_COMMIT -> answerLastCommit(sender, message.getLastCommit());
      case INVENTORY -> collectGarbage(sender, message.getInventory());
      case COPY_RESULT -> {
        repair.onCopyResult(sender, message.getCopyResult());
        commits.onCopyResult(sender, message.getCopyResult());
        cuts.recordCopyResult(sender.incarnation(), message.getCopyResult());
      }
      case LINK_PROBE_RESULT -> cuts.recordProbeResult(message.getLinkProbeResult());
      case DIRECTORY_REPORT -> outputDeleter.recordReport(sender, message.getDirectoryReport());
      case RESOLVED_PATH -> linkChecker.recordAnswer(sender, message.getResolvedPath());
      case OUTPUT_REPORT -> outputReports.recordReport(sender, message.getOutputReport());
      case LINK_TEST_RESULT -> degradedWorkers.recordTestResult(message.getLinkTestResult());
      case IS_BUSY -> sessions.recordBusySignal(sender.incarnation());
      case LEADERLESS_WORKER_COUNT -> {}
      case BODY_NOT_SET -> LOG.warn("ignoring an unknown control message from {}", sender);
    }
  }

  private void onRegistration(Peer sender, Registration registration) {
    if (term.getState().getWorkers().isRemoved(registration.getWorker())) {
      directives.announceRemoval(sender);
    } else {
      addressProbe.verifyAddress(
          registration.getWorker(),
          () -> {
            if (!stopped) {
              sessions.registerWorker(registration, directives::requestReplies);
            }
          });
    }
  }

  private void onHeartbeat(Peer sender, Heartbeat heartbeat) {
    if (!rollbacks.verifyHeartbeat(sender, heartbeat)) {
      return;
    }
    if (!term.getState().getWorkers().isUp(sender.incarnation())) {
      directives.requestRegistration(sender, heartbeat.getNodeId());
      return;
    }
    Heartbeat previous = sessions.getLastHeartbeat(sender.incarnation());
    if (sessions.recordHeartbeat(sender.incarnation(), heartbeat)) {
      monitor.recordReports(sender.incarnation(), heartbeat);
      degradedWorkers.recordReport(sender.incarnation(), heartbeat.getWaitReport());
      if (heartbeat.hasPreviousHalt()) {
        admission
            .getOutOfMemoryPolicy()
            .recordHalt(heartbeat.getNodeId(), sender.incarnation(), heartbeat.getPreviousHalt());
      }
      cuts.recordReports(sender.incarnation(), heartbeat.getAttemptsList());
      scheduler.handleReports(sender.incarnation(), heartbeat.getAttemptsList());
      repair.recordLostBlocks(sender.incarnation(), heartbeat);
      repair.replaceDifferingCopies(sender, heartbeat.getDisputedBlocksList());
      directives.answerHeartbeat(sender, heartbeat);
      if (heartbeat.getIsStopping()) {
        departures.handleNotice(sender);
      }
      if (isAwaited(heartbeat, previous)) {
        requestReconcile();
      }
    }
  }

  /** A reconciliation visits every worker, so a routine heartbeat leaves it to the next tick. */
  private static boolean isAwaited(Heartbeat heartbeat, Heartbeat previous) {
    return heartbeat.getTerm() != previous.getTerm()
        || heartbeat.getProbe() != previous.getProbe()
        || heartbeat.getAttemptsList().stream().anyMatch(AttemptReport::getClosed);
  }

  private void locateBlock(Peer sender, LocateRequest request) {
    LeaderReply.Builder reply =
        LeaderReply.newBuilder()
            .setRequestId(request.getRequestId())
            .setCommitted(term.getState().getBlocks().isReferenced(request.getBlock().getId()))
            .addAllHolders(term.getState().getBlocks().listLiveHolders(request.getBlock()));
    term.sendMessage(sender, LeaderMessage.newBuilder().setReply(reply));
  }

  private void answerLastCommit(Peer sender, LastCommitRequest request) {
    JobStage stage = term.getState().getJobs().findAttempt(request.getAttemptId());
    if (stage != null) {
      LeaderReply.Builder reply =
          LeaderReply.newBuilder()
              .setRequestId(request.getRequestId())
              .setNextSequence(stage.getAttempt().getNextSequence());
      Manifest checkpoint = stage.findAttemptCheckpoint();
      if (checkpoint != null) {
        reply.setCheckpoint(checkpoint);
      }
      term.sendMessage(sender, LeaderMessage.newBuilder().setReply(reply));
    }
  }

  private void collectGarbage(Peer sender, BlockList inventory) {
    // Only a verified heartbeat shows that no newer metadata names the worker's blocks.
    if (sessions.getLastHeartbeat(sender.incarnation()).getSequence() == 0) {
      return;
    }
    ClusterState state = term.getState();
    BlockList.Builder garbage =
        BlockList.newBuilder().addAllBlocks(state.selectGarbage(inventory.getBlocksList()));
    term.sendMessage(sender, LeaderMessage.newBuilder().setGarbage(garbage));
    repair.recoverCopies(sender, inventory.getBlocksList());
  }

  /** Schedules one reconciliation for a burst of events. The delay grows with its cost. */
  private void requestReconcile() {
    if (!reconcileRequested) {
      reconcileRequested = true;
      int workerCount = term.getState().getWorkers().listWorkers().size();
      term.getLoop()
          .schedule(
              Duration.ofNanos(10_000L * workerCount),
              () -> {
                reconcileRequested = false;
                reconcile();
              });
    }
  }

  /** A job's next step waits for each log entry, so this reconciliation has no delay. */
  void onEntryApplied() {
    if (!hasUnreconciledEntry) {
      hasUnreconciledEntry = true;
      term.getLoop().execute(this::reconcile);
    }
  }

  private void reconcile() {
    hasUnreconciledEntry = false;
    if (!stopped) {
      monitor.beginReconciliation();
      replacements.startTransfers();
      scheduler.advanceJobs();
      commits.processRequests();
      directives.publishChanges();
      waiters.releaseSatisfied();
    }
  }

  private void onTick() {
    if (!stopped) {
      RollbackDetector.proposeDeclaredRestores(term);
      sessions.onTick();
      degradedWorkers.onTick();
      departures.onTick();
      downtimes.onTick();
      expiry.onTick();
      timers.onTick();
      cuts.onTick();
      monitor.onTick();
      long requiredFreeBytes =
          Math.max(scheduler.computeRequiredFreeBytes(), leases.computeRequiredFreeBytes());
      repair.onTick(/* hasDiskShortage= */ requiredFreeBytes > 0);
      surplusCopies.onTick(requiredFreeBytes);
      leases.onTick();
      outputDeleter.onTick();
      directives.onTick();
      workerLists.onTick();
      requestReconcile();
      term.getLoop().schedule(Term.TICK_INTERVAL, this::onTick);
    }
  }
}
