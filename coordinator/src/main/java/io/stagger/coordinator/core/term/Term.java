package io.stagger.coordinator.core.term;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.coordinator.proto.EntryReply;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.transport.Network;
import io.stagger.transport.Peer;
import io.stagger.transport.Service;
import io.stagger.transport.proto.LeaderMessage;
import io.stagger.transport.runtime.EventLoop;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the components of a leader share during one term: the state, the clock and the outputs. */
public final class Term {
  /** The leader reconciles its state at least this often. */
  public static final Duration TICK_INTERVAL = Duration.ofMillis(100);

  private static final Logger LOG = LoggerFactory.getLogger(Term.class);

  /** Far above the rate of allocation, yet a scope stays an exact JSON number for two centuries. */
  private static final long SCOPES_PER_MILLISECOND = 1_000;

  private static final long MAX_SCOPE_OFFSET = 1_000_000;

  private final long number;
  private final ClusterState state;
  private final EventLoop loop;
  private final Network network;
  private final ReplicatedLog log;
  private final Set<String> pendingDecisions = new HashSet<>();
  private long firstScope;

  public Term(long number, ClusterState state, EventLoop loop, Network network, ReplicatedLog log) {
    this.number = number;
    this.state = state;
    this.loop = loop;
    this.network = network;
    this.log = log;
    // The state may be an old backup. The wall clock puts this range after those that it lacks.
    startScopeRange(loop.currentTimeMillis() * SCOPES_PER_MILLISECOND);
  }

  /** Continues after {@code lostScope}, which a lost history with a faster clock has reached. */
  public void skipScope(long lostScope) {
    if (lostScope >= firstScope) {
      startScopeRange(lostScope + 1);
    }
  }

  /** The arbitrary offset keeps two histories apart until a worker reports the other. */
  private void startScopeRange(long minScope) {
    firstScope =
        Math.max(state.getNextScope() + 1, minScope)
            + Math.floorMod(loop.nanoTime(), MAX_SCOPE_OFFSET);
  }

  /**
   * Identifies this term's current range. Unlike the term's number, it does not repeat after a
   * restore.
   */
  public long getFirstScope() {
    return firstScope;
  }

  /** Runs {@code onCurrent} only if a majority confirms this leader. */
  public void awaitCurrentState(Runnable onCurrent) {
    log.awaitCurrentState(onCurrent, _ -> {});
  }

  /** Lists the ids of the declared restores that the state has not recorded. */
  public List<Long> listUnrecordedRestores() {
    return log.listDeclaredRestores().stream()
        .filter(restoreId -> !state.getRestore().containsDeclaredId(restoreId))
        .sorted()
        .toList();
  }

  public long getNumber() {
    return number;
  }

  public ClusterState getState() {
    return state;
  }

  public EventLoop getLoop() {
    return loop;
  }

  public Network getNetwork() {
    return network;
  }

  public void sendMessage(Peer worker, LeaderMessage.Builder message) {
    network.send(worker, Service.CONTROL, message.build().toByteArray());
  }

  public void proposeEntry(
      LogEntry.Builder entry, Consumer<EntryReply> onApplied, Consumer<Throwable> onFailure) {
    entry
        .setFormatVersion(ClusterState.FORMAT_VERSION)
        .setMetadataVersion(ClusterState.METADATA_VERSION)
        .setTimeMillis(loop.currentTimeMillis())
        .setFirstScope(firstScope);
    log.appendEntry(
        entry.build().toByteArray(),
        encoded -> {
          EntryReply reply = parseReply(encoded);
          if (reply.getErrorCode().isEmpty()) {
            onApplied.accept(reply);
          } else {
            onFailure.accept(
                new StaggerException(
                    ErrorCode.valueOf(reply.getErrorCode()), reply.getErrorMessage()));
          }
        },
        onFailure);
  }

  /**
   * Proposes one of the leader's own decisions, unless one with the same description is in flight.
   * A failure needs no handling, because the next reconciliation decides again.
   */
  public void proposeDecision(String description, LogEntry.Builder entry) {
    proposeDecision(description, entry, _ -> {}, _ -> {});
  }

  public void proposeDecision(
      String description,
      LogEntry.Builder entry,
      Consumer<EntryReply> onApplied,
      Consumer<Throwable> onFailure) {
    proposeOnce(description, description, entry, onApplied, onFailure);
  }

  /** Proposes a decision unless one with the same {@code key} is in flight. */
  public void proposeExclusiveDecision(String key, String description, LogEntry.Builder entry) {
    proposeOnce(key, description, entry, _ -> {}, _ -> {});
  }

  private void proposeOnce(
      String key,
      String description,
      LogEntry.Builder entry,
      Consumer<EntryReply> onApplied,
      Consumer<Throwable> onFailure) {
    if (pendingDecisions.add(key)) {
      LOG.info("{}", description);
      proposeEntry(
          entry,
          onApplied.andThen(_ -> pendingDecisions.remove(key)),
          onFailure.andThen(_ -> pendingDecisions.remove(key)));
    }
  }

  private static EntryReply parseReply(byte[] encoded) {
    try {
      return EntryReply.parseFrom(encoded);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("the reply of a log entry is malformed", e);
    }
  }
}
