package io.stagger.coordinator.raft;

import io.stagger.coordinator.raft.proto.PeerStatus;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** One Ratis server under one identity. Thread-safe. */
final class RaftMember implements StateMachineAdapter.Listener, Closeable {
  private final ClientId clientId = ClientId.randomId();
  private final LeadershipCheck leadershipCheck = new LeadershipCheck();
  private final long processId = new SecureRandom().nextLong();
  private final PeerIdentity identity;
  private final String address;
  private final Map<String, String> configuredAddresses;
  private final VoteGuard guard;
  private final LogDirectorySync directorySync;
  private final CommitMarker commitMarker;
  private final HistoryTracker history;
  private final RestoreMarkers restoreMarkers;

  /** Peers must not elect a log without this entry, even if this member's copy is damaged. */
  private final TermIndex committedBeforeStart;

  private final ConfigurationBackup configurationBackup;
  private final Runnable roleListener;
  private final Consumer<Throwable> failureListener;
  private final PeerRequestFilter filter;
  private final RaftServer server;

  /**
   * Creates a member that is not yet started.
   *
   * @param initialMembers the configuration until the log holds one; empty for a replacement
   */
  RaftMember(
      RaftSettings settings,
      PeerIdentity identity,
      List<String> initialMembers,
      RaftDirectory directory,
      StateMachineAdapter.Invoker invoker,
      Runnable roleListener,
      Consumer<Throwable> failureListener)
      throws IOException {
    this.identity = identity;
    address = Objects.requireNonNull(settings.addresses().get(settings.nodeId()));
    configuredAddresses = settings.addresses();
    this.roleListener = roleListener;
    this.failureListener = failureListener;
    guard = new VoteGuard(settings.addresses().size());
    guard.compareLogs(List.of(), false);
    history = new HistoryTracker(invoker);
    commitMarker = directory.openMarker(identity);
    restoreMarkers = directory.getRestoreMarkers();
    committedBeforeStart = directory.readCommittedEntry();
    Path storageDirectory = directory.getStorageDirectory(identity);
    Path logDirectory = directory.getLogDirectory(identity);
    directorySync = new LogDirectorySync(logDirectory);
    configurationBackup = new ConfigurationBackup(logDirectory);
    filter =
        new PeerRequestFilter(identity, guard, directorySync, this::getPeerStatus, this::onFailure);
    server =
        RaftServer.newBuilder()
            .setServerId(identity.toPeerId())
            .setGroup(RatisProperties.createGroup(settings, initialMembers))
            .setProperties(RatisProperties.createForServer(settings, storageDirectory))
            .setParameters(FilteredRpcType.createParameters(settings, filter, leadershipCheck))
            // RECOVER formats empty storage, which the guard treats as the oldest possible disk.
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setStateMachine(new StateMachineAdapter(history, this))
            .build();
  }

  void start() throws IOException {
    configurationBackup.restoreConfiguration();
    server.start();
  }

  /** After a failed {@link #start}, tells a damaged log from a port that is in use. */
  boolean hasLoadedLog() {
    return ((UnconnectedRpc) server.getServerRpc()).isStarted();
  }

  /** Ratis starts with such a gap, and then rejects every append or applies nothing. */
  boolean hasGapBetweenLogAndSnapshot() {
    RaftLog log = getDivision().getRaftLog();
    TermIndex lastEntry = log.getLastEntryTermIndex();
    return lastEntry != null
        && (lastEntry.getIndex() < log.getSnapshotIndex()
            || log.getStartIndex() > log.getSnapshotIndex() + 1);
  }

  PeerIdentity getIdentity() {
    return identity;
  }

  VoteGuard getGuard() {
    return guard;
  }

  boolean isAlive() {
    return !server.getLifeCycleState().isClosingOrClosed() && getDivision().getInfo().isAlive();
  }

  boolean isInConfiguration() {
    return getDivision().getRaftConf().getPeer(identity.toPeerId()) != null;
  }

  /** Returns the addresses with which the current replacements have joined, by peer id. */
  private Map<String, String> getJoinAddresses() {
    Map<String, String> addresses = new HashMap<>();
    for (RaftPeer peer : getDivision().getRaftConf().getCurrentPeers()) {
      PeerIdentity peerIdentity = PeerIdentity.of(peer.getId());
      if (!peerIdentity.isFounding()) {
        addresses.put(peerIdentity.value(), peer.getAddress());
      }
    }
    return addresses;
  }

  boolean isVoting() {
    return isInConfiguration() && guard.isCaughtUp(getLastEntry());
  }

  /**
   * Returns whether the configuration that this member replaces still needs its own majority. The
   * loss of another disk would then leave no leader, so the member must not be reported as up.
   */
  static boolean isJoining(RaftServer.Division division) {
    var previousPeers = division.getRaftConf().getPreviousPeers();
    return !previousPeers.isEmpty()
        && previousPeers.stream().noneMatch(peer -> peer.getId().equals(division.getId()));
  }

  /** Returns the term in which this member leads and has applied all earlier entries, or 0. */
  long getLeaderTerm() {
    DivisionInfo info = getDivision().getInfo();
    long term = info.getCurrentTerm();
    return info.isLeaderReady() && info.getCurrentTerm() == term ? term : 0;
  }

  RaftStatus getStatus(boolean leader) {
    DivisionInfo info = getDivision().getInfo();
    RaftPeerId leaderId = info.getLeaderId();
    return new RaftStatus(
        isVoting() && !isJoining(getDivision()),
        leader,
        leaderId == null ? null : PeerIdentity.of(leaderId).getNodeId(),
        info.getCurrentTerm(),
        info.getLastAppliedIndex());
  }

  /** Completes once a majority has accepted this member as its leader after this call. */
  CompletableFuture<@Nullable Void> confirmLeadership() {
    return leadershipCheck.confirmLeadership(getDivision());
  }

  /** Submits a request to the local server directly: no connection, and no retry. */
  CompletableFuture<RaftClientReply> submitRequest(RaftClientRequest.Type type, byte[] content) {
    try {
      return server.submitClientRequestAsync(
          RaftClientRequest.newBuilder()
              .setClientId(clientId)
              .setServerId(identity.toPeerId())
              .setGroupId(RatisProperties.GROUP_ID)
              .setCallId(CallId.getAndIncrement())
              .setType(type)
              .setMessage(Message.valueOf(ByteString.copyFrom(content)))
              .build());
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** A transfer of leadership without a successor makes a leader step down. */
  void stepDown() {
    try {
      server.transferLeadership(
          new TransferLeadershipRequest(
              clientId,
              identity.toPeerId(),
              RatisProperties.GROUP_ID,
              CallId.getAndIncrement(),
              /* newLeader= */ null,
              /* timeoutMs= */ 10_000));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void onLeaderReady() {
    roleListener.run();
  }

  @Override
  public void onStepDown() {
    leadershipCheck.onStepDown();
    roleListener.run();
  }

  @Override
  public void onConfigurationStored() {
    try {
      configurationBackup.saveConfiguration();
    } catch (IOException e) {
      onFailure(e);
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void onFailure(Throwable cause) {
    if (hasLoadedLog()) {
      failureListener.accept(cause);
    }
  }

  /** Call it before the guard has its floor, while neither the log nor the state can change. */
  void loadHistory() throws IOException {
    history.loadHistory(
        readUnappliedEntries(commitMarker.getEntry().getIndex()),
        readUnappliedEntries(Long.MAX_VALUE),
        getLastEntry().getTerm());
  }

  PeerStatus getPeerStatus() {
    TermIndex lastEntry = Collections.max(List.of(getLastEntry(), committedBeforeStart));
    return PeerStatus.newBuilder()
        .setPeerId(identity.value())
        .setProcessId(processId)
        .setAddress(address)
        .putAllConfiguredAddresses(configuredAddresses)
        .addAllRestoreMarkerIds(restoreMarkers.getMarkerIds())
        .addAllKnownRestoreIds(restoreMarkers.getKnownIds())
        .putAllJoinAddresses(getJoinAddresses())
        .setTerm(getDivision().getInfo().getCurrentTerm())
        .setLastEntryTerm(lastEntry.getTerm())
        .setLastEntryIndex(lastEntry.getIndex())
        .setLeader(getLeaderTerm() != 0)
        .setCaughtUp(isVoting())
        .setIsLoading(!history.isLoaded())
        .setHistory(history.getHistory(this::getHighestTerm))
        .addAllMemberIds(
            getDivision().getRaftConf().getCurrentPeers().stream()
                .map(peer -> peer.getId().toString())
                .toList())
        .build();
  }

  /** The stored term is behind the log if its file was lost. */
  private long getHighestTerm() {
    return Math.max(getDivision().getInfo().getCurrentTerm(), getLastEntry().getTerm());
  }

  @Override
  public void recordCommit(long index) throws IOException {
    if (index > commitMarker.getEntry().getIndex()) {
      // Ratis commits only entries that it has synced locally. One write covers a whole batch.
      RaftLog log = getDivision().getRaftLog();
      TermIndex committed = log.getTermIndex(log.getLastCommittedIndex());
      directorySync.syncIfChanged(getDivision().getInfo().getCurrentTerm());
      // Null if an installed snapshot has just replaced the log.
      if (committed != null) {
        commitMarker.advanceTo(committed);
      }
    }
  }

  /** Returns the state machine's unapplied entries up to {@code lastIndex}. */
  private List<byte[]> readUnappliedEntries(long lastIndex) throws IOException {
    RaftLog log = getDivision().getRaftLog();
    List<byte[]> entries = new ArrayList<>();
    for (long index = getDivision().getInfo().getLastAppliedIndex() + 1;
        index < log.getNextIndex() && index <= lastIndex;
        index++) {
      LogEntryProto entry = log.get(index);
      if (entry.hasStateMachineLogEntry()) {
        entries.add(entry.getStateMachineLogEntry().getLogData().toByteArray());
      }
    }
    return entries;
  }

  TermIndex getLastEntry() {
    TermIndex lastEntry = getDivision().getRaftLog().getLastEntryTermIndex();
    SnapshotInfo snapshot = getDivision().getStateMachine().getLatestSnapshot();
    TermIndex snapshotEntry = snapshot == null ? VoteGuard.EMPTY_LOG : snapshot.getTermIndex();
    return lastEntry != null && lastEntry.compareTo(snapshotEntry) > 0 ? lastEntry : snapshotEntry;
  }

  private RaftServer.Division getDivision() {
    try {
      return server.getDivision(RatisProperties.GROUP_ID);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    try (server) {
      filter.close();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
