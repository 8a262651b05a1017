package io.stagger.coordinator.core.membership;

import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.RecordRestore;
import io.stagger.transport.Peer;
import io.stagger.transport.proto.Heartbeat;
import io.stagger.transport.proto.HistoryPosition;
import io.stagger.transport.proto.LeaderMessage;
import io.stagger.transport.proto.Rollback;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records a restore of the metadata, which an operator has declared or a worker reveals, and tells
 * each worker that has seen the lost history.
 */
public final class RollbackDetector {
  private static final Logger LOG = LoggerFactory.getLogger(RollbackDetector.class);

  private final Term term;
  private final WorkerSessions sessions;
  private final BooleanSupplier isStopped;

  public RollbackDetector(Term term, WorkerSessions sessions, BooleanSupplier isStopped) {
    this.term = term;
    this.sessions = sessions;
    this.isStopped = isStopped;
  }

  /** Proposes the entry for the declared restores that lack one. Returns whether there are any. */
  public static boolean proposeDeclaredRestores(Term term) {
    List<Long> restoreIds = term.listUnrecordedRestores();
    if (!restoreIds.isEmpty()) {
      term.proposeDecision(
          "recording a declared restore",
          LogEntry.newBuilder()
              .setRecordRestore(RecordRestore.newBuilder().addAllDeclaredIds(restoreIds)));
    }
    return !restoreIds.isEmpty();
  }

  /** Returns whether this leader knows all that {@code heartbeat} echoes, and may act on it. */
  public boolean verifyHeartbeat(Peer sender, Heartbeat heartbeat) {
    if (isKnown(heartbeat)) {
      return true;
    }
    long lostScope = heartbeat.getSeenPosition().getNextScope();
    term.skipScope(lostScope);
    // A deposed leader is behind its workers too, but no majority confirms it.
    term.awaitCurrentState(() -> {
      if (isStopped.getAsBoolean() || isKnown(heartbeat)) {
        return;
      }
      // The report ends the worker's evidence, so it follows an entry that is newer than that.
      if (lostScope < term.getState().getRestore().getScope()) {
        reportRollback(sender, heartbeat);
      } else {
        term.proposeDecision(
            "recording a restore that a worker has revealed",
            LogEntry.newBuilder()
                .setRecordRestore(RecordRestore.newBuilder().setLostScope(lostScope)));
      }
    });
    return false;
  }

  private boolean isKnown(Heartbeat heartbeat) {
    return term.getState().containsPosition(heartbeat.getSeenPosition())
        && (heartbeat.getTerm() < term.getNumber()
            || (heartbeat.getTerm() == term.getNumber()
                && heartbeat.getProbe() <= sessions.getProbe()));
  }

  private void reportRollback(Peer worker, Heartbeat heartbeat) {
    LOG.warn(
        "Worker {} has seen metadata that the coordinators have lost; see docs/coordinators.md",
        heartbeat.getNodeId());
    Rollback.Builder rollback =
        Rollback.newBuilder()
            .setSeenPosition(heartbeat.getSeenPosition())
            .setCurrentPosition(
                HistoryPosition.newBuilder()
                    .setNextScope(term.getState().getNextScope())
                    .setStateVersion(term.getState().getVersion()));
    term.sendMessage(worker, LeaderMessage.newBuilder().setRollback(rollback));
  }
}
