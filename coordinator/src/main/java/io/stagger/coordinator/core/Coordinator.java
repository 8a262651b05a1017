package io.stagger.coordinator.core;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.coordinator.core.membership.IsolationDetector;
import io.stagger.coordinator.core.membership.RollbackDetector;
import io.stagger.coordinator.core.term.ReplicatedLog;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.coordinator.metadata.EntryApplier;
import io.stagger.coordinator.metadata.WorkerTable;
import io.stagger.coordinator.proto.EntryReply;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.Snapshot;
import io.stagger.storage.BlockClient;
import io.stagger.transport.Network;
import io.stagger.transport.Peer;
import io.stagger.transport.Service;
import io.stagger.transport.proto.WorkerMessage;
import io.stagger.transport.runtime.EventLoop;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One coordinator: a replica of the cluster state and, while it leads, a {@link Leader}. */
public final class Coordinator implements ReplicatedLog.StateMachine {
  private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);

  private final EventLoop loop;
  private final Network network;
  private final BlockClient blockClient;
  private final ReplicatedLog log;
  private final RandomGenerator random;
  private final CoordinatorSettings settings;
  private ClusterState state = new ClusterState();
  private @Nullable Term currentTerm;
  private @Nullable Leader leader;
  private @Nullable IsolationDetector isolation;

  public Coordinator(
      EventLoop loop,
      Network network,
      BlockClient blockClient,
      ReplicatedLog log,
      RandomGenerator random,
      CoordinatorSettings settings) {
    this.loop = loop;
    this.network = network;
    this.blockClient = blockClient;
    this.log = log;
    this.random = random;
    this.settings = settings;
    loop.execute(this::listenToWorkers);
  }

  private void listenToWorkers() {
    network.setReceiver(Service.CONTROL, (sender, header, _) -> onControlMessage(sender, header));
    network.setExitListener(peer -> {
      if (leader != null) {
        leader.getSessions().onProcessExit(peer);
      }
    });
  }

  private void onControlMessage(Peer sender, byte[] header) {
    try {
      WorkerMessage message = WorkerMessage.parseFrom(header);
      if (isolation != null) {
        isolation.recordMessage(sender, message);
      }
      if (leader != null) {
        leader.onWorkerMessage(sender, message);
      }
    } catch (InvalidProtocolBufferException e) {
      LOG.warn("ignoring a malformed control message from {}", sender, e);
    }
  }

  /** Runs {@code stepDown} whenever this coordinator leads but is cut off from the workers. */
  public void watchIsolation(List<Peer> otherCoordinators, Runnable stepDown) {
    loop.execute(() -> {
      isolation =
          new IsolationDetector(
              loop, network, otherCoordinators, this::leadsWithoutWorkers, stepDown);
      isolation.scheduleCheck(() -> leader != null);
    });
  }

  private boolean leadsWithoutWorkers() {
    return leader != null
        && WorkerTable.countFailureDomains(leader.getSessions().listResponsive())
            < BlockClient.DURABLE_COPY_COUNT;
  }

  public ClusterService getService() {
    return new LeaderService(loop, log, this::getLeader);
  }

  /** Returns this node's replica, which may lag. Use it on the event loop. */
  public ClusterState getState() {
    return state;
  }

  private Leader getLeader() {
    if (leader == null) {
      throw new StaggerException(ErrorCode.UNAVAILABLE, "this coordinator is not the leader");
    }
    return leader;
  }

  @Override
  public byte[] applyEntry(byte[] entry) {
    EntryReply reply = new EntryApplier(state).applyEntry(parseEntry(entry));
    if (leader != null) {
      leader.onEntryApplied();
    }
    return reply.toByteArray();
  }

  @Override
  public boolean hasRecordedRestore(long restoreId) {
    return state.getRestore().containsDeclaredId(restoreId);
  }

  @Override
  public List<ReplicatedLog.HistorySegment> listHistory(List<byte[]> unappliedEntries) {
    return replayEntries(unappliedEntries).listScopeRanges().stream()
        .map(range ->
            new ReplicatedLog.HistorySegment(range.getFirstScope(), range.getLastVersion()))
        .toList();
  }

  /** Returns the state after {@code entries}, for reading only. */
  private ClusterState replayEntries(List<byte[]> entries) {
    if (entries.isEmpty()) {
      return state;
    }
    ClusterState replayed = ClusterState.fromSnapshot(state.toSnapshot());
    var applier = new EntryApplier(replayed);
    entries.forEach(entry -> applier.applyEntry(parseEntry(entry)));
    return replayed;
  }

  private static LogEntry parseEntry(byte[] entry) {
    try {
      return LogEntry.parseFrom(entry);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a log entry is malformed", e);
    }
  }

  @Override
  public byte[] takeSnapshot() {
    return state.toSnapshot().toByteArray();
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) {
    onLeadershipLost();
    try {
      state = ClusterState.fromSnapshot(Snapshot.parseFrom(snapshot));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("the metadata snapshot is malformed", e);
    }
  }

  @Override
  public void onLeadershipGained(long term) {
    onLeadershipLost();
    currentTerm = new Term(term, state, loop, network, log);
    startLeader(currentTerm);
  }

  /** Serves no worker or client before the state has recorded every declared restore. */
  private void startLeader(Term term) {
    if (!term.equals(currentTerm)) {
      return;
    }
    if (RollbackDetector.proposeDeclaredRestores(term)) {
      loop.schedule(Term.TICK_INTERVAL, () -> startLeader(term));
    } else {
      leader = new Leader(term, blockClient, random, settings);
      leader.start();
    }
  }

  @Override
  public void onLeadershipLost() {
    currentTerm = null;
    if (leader != null) {
      leader.stop();
      leader = null;
    }
  }
}
