package io.stagger.coordinator.core.membership;

import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.CatalogRules;
import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.metadata.JobTable;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.transport.AssignmentTree;
import io.stagger.transport.DeflatedMessages;
import io.stagger.transport.Peer;
import io.stagger.transport.grid.SlotTable;
import io.stagger.transport.proto.ActiveAttempt;
import io.stagger.transport.proto.AttemptReport;
import io.stagger.transport.proto.Directive;
import io.stagger.transport.proto.Heartbeat;
import io.stagger.transport.proto.LeaderMessage;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.Membership;
import io.stagger.transport.proto.PlacementChange;
import io.stagger.transport.proto.RelayRoute;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.WorkerInfo;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Tells each worker which attempts it belongs to, and delivers their assignments. */
public final class DirectiveSender {
  private static final long RESEND_DELAY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long RESEND_BYTES_PER_TICK = 4 << 20;

  private record Binding(WorkerInfo worker, int epoch) {}

  /** A running attempt, indexed for lookup by incarnation. */
  private record PublishedAttempt(
      JobStage stage, Map<Long, Binding> liveMembers, ByteBuffer assignment, long startNanos) {}

  private final Term term;
  private final ClusterState state;
  private final WorkerSessions sessions;
  private Map<Long, PublishedAttempt> attempts = new LinkedHashMap<>();
  private Map<Long, List<RelayRoute>> relayRoutes = Map.of();
  private List<String> runningJobIds = List.of();

  /** The directives of this tick. A reply to one needs no equal directive as its answer. */
  private final Map<Long, Directive> recentDirectives = new HashMap<>();

  private long publishedVersion = -1;
  private long resendBudgetBytes;

  public DirectiveSender(Term term, WorkerSessions sessions) {
    this.term = term;
    this.sessions = sessions;
    state = term.getState();
    // The members of an earlier leader's attempts already have their assignments.
    state
        .getJobs()
        .listRunningStages()
        .forEach(stage -> attempts.put(stage.getAttemptId(), indexAttempt(stage)));
  }

  public void onTick() {
    recentDirectives.clear();
    relayRoutes = RelayPlanner.planRoutes(state, sessions);
    resendBudgetBytes = RESEND_BYTES_PER_TICK;
  }

  /** Sends new assignments, and a directive to every worker if attempts or placements changed. */
  public void publishChanges() {
    if (publishedVersion == state.getVersion()) {
      return;
    }
    publishedVersion = state.getVersion();
    List<String> jobIds =
        state.getJobs().listActiveJobs().stream()
            .filter(job -> job.getState() == JobState.JOB_STATE_RUNNING)
            .map(JobRecord::getId)
            .toList();
    // Workers release an ended job's memory at their next heartbeat, unless a job may need it now.
    boolean changed =
        !jobIds.containsAll(runningJobIds)
            && state.getJobs().listActiveJobs().stream()
                .anyMatch(job -> !JobTable.isAuxiliary(job));
    List<Runnable> joinerDeliveries = new ArrayList<>();
    Map<Long, PublishedAttempt> current = new LinkedHashMap<>();
    for (JobStage stage : state.getJobs().listRunningStages()) {
      PublishedAttempt attempt = attempts.get(stage.getAttemptId());
      if (attempt == null) {
        attempt = indexAttempt(stage);
        AssignmentTree.distribute(
            term.getNetwork(), stage.getAssignment().getMembersList(), attempt.assignment());
      } else if (attempt.stage().getAttempt().getChangesCount()
          != stage.getAttempt().getChangesCount()) {
        int publishedEpoch = attempt.stage().getAttempt().getChangesCount();
        PublishedAttempt updated =
            new PublishedAttempt(
                stage, indexLiveMembers(stage), attempt.assignment(), attempt.startNanos());
        updated.liveMembers().values().stream()
            .filter(binding -> binding.epoch() > publishedEpoch)
            .forEach(binding -> joinerDeliveries.add(() -> sendAssignment(updated, binding)));
        attempt = updated;
        changed = true;
      } else if (hasNewPublicationStep(attempt.stage(), stage)) {
        attempt =
            new PublishedAttempt(
                stage, attempt.liveMembers(), attempt.assignment(), attempt.startNanos());
        changed = true;
      }
      current.put(stage.getAttemptId(), attempt);
    }
    changed |= !current.keySet().containsAll(attempts.keySet());
    attempts = current;
    runningJobIds = jobIds;
    if (changed) {
      state
          .getWorkers()
          .listWorkers()
          .forEach(worker -> sendDirective(Peer.of(worker.getInfo()), false));
    }
    // A joiner accepts its assignment only after a directive that lists its binding.
    joinerDeliveries.forEach(Runnable::run);
  }

  /** A worker stores the position of a directive, and so reveals a restore that has lost it. */
  private static boolean hasNewPublicationStep(JobStage published, JobStage stage) {
    Manifest checkpoint = stage.getRecord().getCheckpoint();
    return checkpoint.getChecksOutputOrder()
        && !checkpoint.getIsOutputRenamed()
        && stage.getAttempt().getNextSequence() != published.getAttempt().getNextSequence();
  }

  public void requestReplies(List<WorkerInfo> workers) {
    publishChanges();
    workers.forEach(worker -> sendDirective(Peer.of(worker), true));
  }

  public void answerHeartbeat(Peer worker, Heartbeat heartbeat) {
    if (publishedVersion != state.getVersion()) {
      // The pending reconciliation publishes first; the next heartbeat gets an answer.
      return;
    }
    sendDirective(worker, heartbeat.getTerm() < term.getNumber());
    attempts.forEach((attemptId, attempt) -> {
      Binding member = attempt.liveMembers().get(worker.incarnation());
      if (member != null
          && findReport(heartbeat, attemptId, member).isEmpty()
          && term.getLoop().nanoTime() - attempt.startNanos() > RESEND_DELAY_NANOS
          && resendBudgetBytes > 0) {
        resendBudgetBytes -= attempt.assignment().remaining();
        sendAssignment(attempt, member);
      }
    });
  }

  public void requestRegistration(Peer worker, String nodeId) {
    Directive.Builder directive =
        createDirective()
            .setMembership(Membership.MEMBERSHIP_UNREGISTERED)
            .setRestoreReportRequested(state.getRestore().needsReport(nodeId));
    WorkerRecord registered = state.getWorkers().findWorker(nodeId);
    if (registered != null) {
      directive.setRegisteredIncarnation(registered.getInfo().getIncarnation());
      if (registered.getRetiredIncarnationsList().contains(worker.incarnation())) {
        directive.setMembership(Membership.MEMBERSHIP_SUPERSEDED);
      }
    }
    term.sendMessage(worker, LeaderMessage.newBuilder().setDirective(directive));
  }

  public void announceRemoval(Peer worker) {
    Directive.Builder directive = createDirective().setMembership(Membership.MEMBERSHIP_REMOVED);
    term.sendMessage(worker, LeaderMessage.newBuilder().setDirective(directive));
  }

  private void sendDirective(Peer worker, boolean replyRequested) {
    if (!state.getWorkers().isUp(worker.incarnation())) {
      return;
    }
    Heartbeat heartbeat = sessions.getLastHeartbeat(worker.incarnation());
    Directive.Builder directive =
        createDirective()
            .setNextScope(state.getNextScope())
            .setMountsVersion(state.getWorkers().getMountsVersion(worker.incarnation()))
            .setHistoryVerified(heartbeat.getSequence() > 0)
            .addAllActiveJobIds(runningJobIds)
            .addAllRelayRoutes(relayRoutes.getOrDefault(worker.incarnation(), List.of()))
            .addAllPublishedOutputs(
                heartbeat.getSequence() == 0
                    ? List.of()
                    : new CatalogRules(state)
                        .listApplicableOutputs(worker.host(), heartbeat.getOutputVersion()))
            .setReplyRequested(replyRequested);
    attempts.forEach((attemptId, attempt) -> {
      Binding binding = attempt.liveMembers().get(worker.incarnation());
      if (binding != null) {
        List<PlacementChange> changes = attempt.stage().getAttempt().getChangesList();
        int epoch =
            findReport(heartbeat, attemptId, binding)
                .map(AttemptReport::getEpoch)
                .orElse(binding.epoch());
        directive.addAttempts(
            ActiveAttempt.newBuilder()
                .setAttemptId(attemptId)
                .setBindingEpoch(binding.epoch())
                .setBaseEpoch(epoch)
                .addAllChanges(changes.stream().skip(epoch).toList()));
      }
    });
    Directive built = directive.build();
    if (!built.equals(recentDirectives.put(worker.incarnation(), built))) {
      term.sendMessage(worker, LeaderMessage.newBuilder().setDirective(built));
    }
  }

  private Directive.Builder createDirective() {
    return Directive.newBuilder()
        .setTerm(term.getNumber())
        .setProbe(sessions.getProbe())
        .setStateVersion(state.getVersion());
  }

  /** A worker that joins starts at its binding, and from the latest checkpoint. */
  private void sendAssignment(PublishedAttempt attempt, Binding binding) {
    ByteBuffer encoded = attempt.assignment();
    if (binding.epoch() > 0) {
      JobStage stage =
          Objects.requireNonNull(state.getJobs().findAttempt(attempt.stage().getAttemptId()));
      StageAssignment.Builder assignment =
          stage.getAssignment().toBuilder()
              .addAllEarlierChanges(
                  stage.getAttempt().getChangesList().subList(0, binding.epoch()));
      Manifest checkpoint = stage.findAttemptCheckpoint();
      if (checkpoint != null) {
        assignment.setCheckpoint(checkpoint);
      }
      encoded = DeflatedMessages.encodeMessage(assignment.build());
    }
    AssignmentTree.distribute(term.getNetwork(), List.of(binding.worker()), encoded);
  }

  private PublishedAttempt indexAttempt(JobStage stage) {
    ByteBuffer assignment = DeflatedMessages.encodeMessage(stage.getAssignment());
    return new PublishedAttempt(
        stage, indexLiveMembers(stage), assignment, term.getLoop().nanoTime());
  }

  private static Map<Long, Binding> indexLiveMembers(JobStage stage) {
    SlotTable slots = stage.getSlots();
    Map<Long, Binding> members = new LinkedHashMap<>();
    for (int slot : slots.getLiveSlots().stream().toArray()) {
      WorkerInfo worker = slots.getWorker(slot);
      members.put(worker.getIncarnation(), new Binding(worker, slots.getBindingEpoch(slot)));
    }
    return members;
  }

  private static Optional<AttemptReport> findReport(
      Heartbeat heartbeat, long attemptId, Binding binding) {
    return heartbeat.getAttemptsList().stream()
        .filter(report -> report.getAttemptId() == attemptId)
        .filter(report -> report.getBindingEpoch() == binding.epoch())
        .findAny();
  }
}
