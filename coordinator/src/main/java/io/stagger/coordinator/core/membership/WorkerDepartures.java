package io.stagger.coordinator.core.membership;

import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.coordinator.proto.IncarnationList;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.transport.Peer;
import io.stagger.transport.proto.LeaderMessage;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Handles the workers that announce their stop. An ephemeral one is drained first. Any other is
 * expected back with its disk, so it stops at once, and repair spares its blocks for a short time.
 */
public final class WorkerDepartures {
  private static final long RESTART_TIMEOUT_NANOS = Duration.ofSeconds(15).toNanos();

  private final Term term;
  private final ClusterState state;
  private final WorkerSessions sessions;
  private final Set<Long> unproposedIncarnations = new LinkedHashSet<>();
  private final Map<Long, Long> stopNanosByIncarnation = new HashMap<>();

  public WorkerDepartures(Term term, WorkerSessions sessions) {
    this.term = term;
    this.sessions = sessions;
    state = term.getState();
  }

  /** Answers once the worker may exit. It repeats its notice in every heartbeat. */
  public void handleNotice(Peer sender) {
    WorkerRecord worker = state.getWorkers().findIncarnation(sender.incarnation());
    if (worker == null) {
      return;
    }
    if (!worker.getInfo().getIsEphemeral()) {
      stopNanosByIncarnation.putIfAbsent(sender.incarnation(), term.getLoop().nanoTime());
    } else if (!worker.getDraining()) {
      unproposedIncarnations.add(sender.incarnation());
      return;
    } else if (!isDrained(worker)) {
      return;
    }
    term.sendMessage(sender, LeaderMessage.newBuilder().setStopPermit(true));
  }

  /** Returns whether the loss of the draining {@code worker} with its disk would cost nothing. */
  public boolean isDrained(WorkerRecord worker) {
    long incarnation = worker.getInfo().getIncarnation();
    return sessions.getLastHeartbeat(incarnation).getFirstCollectableScope() == 0
        && !state.getBlocks().hasNeededCopy(worker.getInfo().getNodeId())
        && state.getJobs().listRunningStages().stream()
            .noneMatch(stage -> stage.hasLiveMember(incarnation))
        // After an election, the stored state counts the copies of processes that are gone.
        && state.getWorkers().listSchedulable().stream()
            .allMatch(other -> sessions.hasAnswered(other, 0));
  }

  public boolean isRestarting(WorkerRecord worker) {
    return !worker.getDraining()
        && stopNanosByIncarnation.containsKey(worker.getInfo().getIncarnation());
  }

  /** The notices of a burst share one entry, so that no copy goes to a worker that leaves too. */
  public void onTick() {
    long nowNanos = term.getLoop().nanoTime();
    stopNanosByIncarnation.values().removeIf(nanos -> nowNanos - nanos > RESTART_TIMEOUT_NANOS);
    List<WorkerRecord> workers =
        unproposedIncarnations.stream()
            .filter(state.getWorkers()::isUp)
            .map(state.getWorkers()::findIncarnation)
            .toList();
    if (!workers.isEmpty()) {
      term.proposeDecision(
          "draining %s after a preemption notice"
              .formatted(workers.stream().map(worker -> worker.getInfo().getNodeId()).toList()),
          LogEntry.newBuilder()
              .setRecordNotices(
                  IncarnationList.newBuilder().addAllIncarnations(unproposedIncarnations)));
    }
    unproposedIncarnations.clear();
  }
}
