package io.stagger.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.stagger.coordinator.raft.proto.PeerStatus;
import io.stagger.transport.security.ClusterCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One real Ratis follower, which gets the requests of two leaders at once. */
class PeerRequestFilterTest {
  private static final int RACE_COUNT = 100;
  private static final TermIndex SNAPSHOT = TermIndex.valueOf(1, 39);
  private static final RaftPeer FOLLOWER = RaftPeer.newBuilder().setId("follower").build();
  private static final RaftPeer LEADER = RaftPeer.newBuilder().setId("leader").build();
  private static final RaftRpcRequestProto HEADER =
      PeerProtocol.addVersion(
          RaftRpcRequestProto.newBuilder()
              .setRequestorId(LEADER.getId().toByteString())
              .setReplyId(FOLLOWER.getId().toByteString())
              .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RatisProperties.GROUP_ID))
              .build());

  private final CyclicBarrier barrier = new CyclicBarrier(2);
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final List<Long> termsAtTruncation = new CopyOnWriteArrayList<>();
  @AutoClose private final ExecutorService executor = Executors.newFixedThreadPool(2);
  @TempDir Path root;
  @AutoClose private RaftServer server;
  private RaftServer.Division division;
  private PeerRequestFilter filter;
  private PeerRequestFilter.CandidateProbe candidateProbe = _ -> true;
  private Runnable onPause = () -> {};

  /** Loads a snapshot without files, at {@link #SNAPSHOT}. */
  private final class EmptyStateMachine extends BaseStateMachine {
    private volatile @Nullable SnapshotInfo snapshot;

    @Override
    public CompletableFuture<Void> truncate(long index) {
      termsAtTruncation.add(division.getInfo().getCurrentTerm());
      return super.truncate(index);
    }

    @Override
    public void pause() {
      onPause.run();
      snapshot = new FileListSnapshotInfo(List.of(), SNAPSHOT);
    }

    @Override
    public LifeCycle.State getLifeCycleState() {
      return LifeCycle.State.PAUSED;
    }

    @Override
    public @Nullable SnapshotInfo getLatestSnapshot() {
      return snapshot;
    }
  }

  @BeforeEach
  void startFollower() throws IOException {
    startServer(root, FOLLOWER, LEADER);
  }

  private void startServer(Path directory, RaftPeer... peers) throws IOException {
    var credentials = ClusterCredentials.generate(directory, List.of());
    Path storage = Files.createDirectories(directory.resolve("data/storage"));
    var settings =
        new RaftSettings(
            "follower",
            Map.of("follower", "127.0.0.1:0"),
            "127.0.0.1",
            storage,
            credentials.createKeyManager(),
            credentials.createTrustManager(),
            false,
            Duration.ofHours(1),
            16);
    var guard = new VoteGuard(1);
    guard.compareLogs(List.of(), false);
    filter =
        new PeerRequestFilter(
            new PeerIdentity("follower"),
            guard,
            new LogDirectorySync(storage),
            () -> PeerStatus.newBuilder().setTerm(division.getInfo().getCurrentTerm()).build(),
            failures::add);
    var properties = RatisProperties.createForServer(settings, storage);
    Rpc.setFirstElectionTimeoutMax(
        properties, RatisProperties.convertDuration(Duration.ofHours(2)));
    Rpc.setFirstElectionTimeoutMin(
        properties, RatisProperties.convertDuration(Duration.ofHours(1)));
    server =
        filter.filterIncoming(
            RaftServer.newBuilder()
                .setServerId(FOLLOWER.getId())
                .setGroup(RaftGroup.valueOf(RatisProperties.GROUP_ID, peers))
                .setProperties(properties)
                .setParameters(
                    FilteredRpcType.createParameters(settings, filter, new LeadershipCheck()))
                .setStateMachine(new EmptyStateMachine())
                .build(),
            candidate -> candidateProbe.isAtMemberAddress(candidate));
    server.start();
    division = server.getDivision(RatisProperties.GROUP_ID);
    assertThat(appendEntries(1, VoteGuard.EMPTY_LOG, 1)).isTrue();
  }

  /** By default, Ratis closes a server whose JVM has paused for a minute. */
  @Test
  void noPauseReachesTheThresholdThatClosesTheServer() {
    assertThat(
            RaftServerConfigKeys.closeThreshold(division.getRaftServer().getProperties())
                .toLong(TimeUnit.DAYS))
        .isGreaterThan(3650);
  }

  /** Ratis starts the election timer in the transition to {@code RUNNING}. */
  @Test
  void joiningMemberStartsItsElectionTimerWithItsConfiguration() throws IOException {
    server.close();
    startServer(Files.createDirectory(root.resolve("joining")));
    assertThat(division.getInfo().getLifeCycleState()).isEqualTo(LifeCycle.State.STARTING);

    appendConfiguration(1, List.of(LEADER));
    assertThat(division.getInfo().getLifeCycleState()).isEqualTo(LifeCycle.State.RUNNING);
  }

  @Test
  void memberIsJoiningUntilTheJointConfigurationEnds() throws IOException {
    appendConfiguration(1, List.of(LEADER));
    assertThat(RaftMember.isJoining(division)).isTrue();
    appendConfiguration(2, List.of());
    assertThat(RaftMember.isJoining(division)).isFalse();
    appendConfiguration(3, List.of(LEADER, FOLLOWER));
    assertThat(RaftMember.isJoining(division)).isFalse();
  }

  private void appendConfiguration(long index, List<RaftPeer> oldPeers) throws IOException {
    var request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(HEADER)
            .setLeaderTerm(1)
            .setPreviousLog(TermIndex.valueOf(1, index - 1).toProto());
    request
        .addEntriesBuilder()
        .setTerm(1)
        .setIndex(index)
        .getConfigurationEntryBuilder()
        .addPeers(LEADER.getRaftPeerProto())
        .addPeers(FOLLOWER.getRaftPeerProto())
        .addAllOldPeers(ProtoUtils.toRaftPeerProtos(oldPeers));
    server.appendEntriesAsync(request.build()).join();
  }

  @Test
  void appendOfADeposedLeaderNeverDisplacesAcknowledgedEntries() throws Exception {
    for (int race = 1; race <= RACE_COUNT; race++) {
      long term = 2L * race;
      TermIndex previous = division.getRaftLog().getLastEntryTermIndex();
      Future<Boolean> deposed = submitConcurrently(() -> appendEntries(term, previous, 1));
      Future<Boolean> current = submitConcurrently(() -> appendEntries(term + 1, previous, 2));
      deposed.get();
      assertThat(current.get()).isTrue();
      assertThat(division.getRaftLog().getLastEntryTermIndex())
          .as("last entry after race %d", race)
          .isEqualTo(TermIndex.valueOf(term + 1, previous.getIndex() + 2));
    }
  }

  @Test
  void neverAcknowledgesAnEntryAndVotesForACandidateThatLacksIt() throws Exception {
    for (int race = 1; race <= RACE_COUNT; race++) {
      long term = 2L * race;
      TermIndex previous = division.getRaftLog().getLastEntryTermIndex();
      var request =
          RequestVoteRequestProto.newBuilder()
              .setServerRequest(HEADER)
              .setCandidateTerm(term + 1)
              .setCandidateLastEntry(previous.toProto())
              .build();
      Future<Boolean> acknowledged = submitConcurrently(() -> appendEntries(term, previous, 1));
      Future<Boolean> voted =
          submitConcurrently(() -> server.requestVote(request).getServerReply().getSuccess());
      assertThat(acknowledged.get()).as("acknowledged in race %d", race).isNotEqualTo(voted.get());
    }
  }

  @Test
  void onlyTheProcessAtTheMembersAddressGetsAVoteInATerm() throws IOException {
    candidateProbe = candidate -> candidate.getProcessId() == 1;

    assertThat(server.requestVote(createVoteRequest(1)).getServerReply().getSuccess()).isTrue();
    assertThat(catchThrowable(() -> server.requestVote(createVoteRequest(2))))
        .hasMessageContaining("does not answer at the address of leader");
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aBlockedProbeDelaysNoAppend() throws Exception {
    var probeStart = new CompletableFuture<Boolean>();
    var probeResult = new CompletableFuture<Boolean>();
    candidateProbe = _ -> probeStart.complete(true) && probeResult.join();
    var vote = executor.submit(() -> server.requestVote(createVoteRequest(1)));
    probeStart.join();

    assertThat(appendEntries(1, TermIndex.valueOf(1, 0), 1)).isTrue();

    probeResult.complete(true);
    assertThat(vote.get().getServerReply().getSuccess()).as("vote for a shorter log").isFalse();
  }

  private static RequestVoteRequestProto createVoteRequest(long processId) {
    return VoteRequests.addCandidateStatus(
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(HEADER)
            .setCandidateTerm(2)
            .setCandidateLastEntry(TermIndex.valueOf(1, 0).toProto())
            .build(),
        PeerStatus.newBuilder().setPeerId("leader").setProcessId(processId).build());
  }

  @Test
  void snapshotOfADeposedLeaderLeavesTheConfigurationUnchanged() throws IOException {
    assertThat(appendEntries(2, TermIndex.valueOf(1, 0), 1)).isTrue();
    var request =
        createSnapshotRequest(1)
            .setSnapshotChunk(InstallSnapshotRequestProto.SnapshotChunkProto.getDefaultInstance())
            .setLastRaftConfigurationLogEntryProto(
                LogEntryProto.newBuilder()
                    .setConfigurationEntry(
                        RaftConfigurationProto.newBuilder().addPeers(LEADER.getRaftPeerProto())))
            .build();
    Throwable failure = catchThrowable(() -> server.installSnapshot(request));
    assertThat(division.getRaftConf().getCurrentPeers()).containsOnly(FOLLOWER, LEADER);
    assertThat(failure).hasMessageContaining("snapshot of term 1");
  }

  @Test
  void snapshotChunkOutOfOrderLeavesNoOperationOutstanding() {
    var request = createSnapshotRequest(1);
    request.getSnapshotChunkBuilder().setRequestIndex(3);
    assertThat(catchThrowable(() -> server.installSnapshot(request.build())))
        .isInstanceOf(IOException.class);
    assertThat(division.getInfo().getRoleInfoProto().getFollowerInfo().getOutstandingOp()).isZero();
  }

  /** Ratis discards only a log that ends within the snapshot. */
  @Test
  void snapshotTruncatesALongerLogOnlyIfItConflicts() throws IOException {
    assertThat(appendEntries(1, TermIndex.valueOf(1, 0), 40)).isTrue();
    var request = createSnapshotRequest(2);
    request.getSnapshotChunkBuilder().setTermIndex(TermIndex.valueOf(1, 15).toProto());
    server.installSnapshot(request.build());
    assertThat(division.getRaftLog().getLastEntryTermIndex().getIndex()).isEqualTo(40);
    request.getSnapshotChunkBuilder().setTermIndex(TermIndex.valueOf(2, 31).toProto());
    server.installSnapshot(request.build());
    assertThat(division.getRaftLog().getLastEntryTermIndex().getIndex()).isEqualTo(30);
  }

  /** A member that still led its old term would append entries after the truncation. */
  @Test
  void snapshotTruncatesTheLogOnlyInTheTermOfItsSender() throws IOException {
    assertThat(appendEntries(1, TermIndex.valueOf(1, 0), 40)).isTrue();
    var request = createSnapshotRequest(2);
    request.getSnapshotChunkBuilder().setTermIndex(TermIndex.valueOf(2, 31).toProto());
    server.installSnapshot(request.build());
    assertThat(termsAtTruncation).containsExactly(2L);
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void appendSucceedsAfterASnapshotThatEndsWithinTheLog() throws IOException {
    assertThat(appendEntries(1, TermIndex.valueOf(1, 0), 40)).isTrue();
    var request = createSnapshotRequest(1);
    request.getSnapshotChunkBuilder().setTermIndex(SNAPSHOT.toProto()).setDone(true);
    server.installSnapshot(request.build());
    assertThat(appendEntries(1, TermIndex.valueOf(1, 40), 1)).isTrue();
  }

  @Test
  void closeWaitsForTheRunningSnapshotAndRejectsLaterRequests() throws Exception {
    var closing =
        new FutureTask<>(() -> {
          filter.close();
          return division.getRaftLog().getSnapshotIndex();
        });
    onPause =
        () -> {
          Thread thread = Thread.ofPlatform().start(closing);
          RaftCluster.waitUntil(
              () -> closing.isDone() || thread.getState() == Thread.State.TIMED_WAITING);
        };
    var request = createSnapshotRequest(1);
    request.getSnapshotChunkBuilder().setTermIndex(SNAPSHOT.toProto()).setDone(true);
    server.installSnapshot(request.build());
    assertThat(closing.get()).isEqualTo(SNAPSHOT.getIndex());
    assertThat(catchThrowable(() -> appendEntries(1, SNAPSHOT, 1)))
        .hasMessage("follower is closed");
  }

  @Test
  void appendThatTheLogRejectsFailsTheMember() {
    var request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(HEADER)
            .setLeaderTerm(1)
            .setPreviousLog(TermIndex.valueOf(1, 0).toProto());
    // The term of an entry may not decrease.
    request
        .addEntriesBuilder()
        .setTerm(0)
        .setIndex(1)
        .getStateMachineLogEntryBuilder()
        .setClientId(ClientId.randomId().toByteString());
    assertThat(catchThrowable(() -> server.appendEntriesAsync(request.build())))
        .isNotNull()
        .isIn(failures);
  }

  /** Earlier releases send the stored group id, and accept no other. */
  @Test
  void rejectsEveryRequestOfAnEarlierRelease() throws IOException {
    RaftRpcRequestProto header = PeerProtocol.removeVersion(HEADER);
    var vote = RequestVoteRequestProto.newBuilder().setServerRequest(header).setCandidateTerm(2);
    var append = AppendEntriesRequestProto.newBuilder().setServerRequest(header).setLeaderTerm(2);
    var snapshot = createSnapshotRequest(2).setServerRequest(header);
    assertThat(
            new Throwable[] {
              catchThrowable(() -> server.requestVote(vote.build())),
              catchThrowable(() -> server.appendEntriesAsync(append.build())),
              catchThrowable(() -> server.installSnapshot(snapshot.build()))
            })
        .allSatisfy(failure -> assertThat(failure).hasMessageContaining("protocol version"));
    assertThat(division.getInfo().getCurrentTerm()).isEqualTo(1);
    assertThat(ProtoUtils.toRaftGroupId(HEADER.getRaftGroupId()))
        .isNotEqualTo(RatisProperties.GROUP_ID);
  }

  @Test
  void snapshotTransferDeletesTheFilesOfInterruptedOnes() throws IOException {
    for (String transferId : List.of("first", "second")) {
      var request = createSnapshotRequest(1);
      request.getSnapshotChunkBuilder().setRequestId(transferId).setTermIndex(SNAPSHOT.toProto());
      server.installSnapshot(request.build());
    }
    assertThat(division.getRaftStorage().getStorageDir().getTmpDir().list())
        .containsExactly("snapshot-second");
  }

  private static InstallSnapshotRequestProto.Builder createSnapshotRequest(long leaderTerm) {
    return InstallSnapshotRequestProto.newBuilder()
        .setServerRequest(HEADER)
        .setLeaderTerm(leaderTerm);
  }

  /** The request starts when a second one is submitted. */
  private Future<Boolean> submitConcurrently(Callable<Boolean> request) {
    return executor.submit(() -> {
      barrier.await();
      return request.call();
    });
  }

  /** Returns whether the follower acknowledged the entries. */
  private boolean appendEntries(long term, TermIndex previous, int entryCount) throws IOException {
    var request =
        AppendEntriesRequestProto.newBuilder().setServerRequest(HEADER).setLeaderTerm(term);
    if (previous.getIndex() >= 0) {
      request.setPreviousLog(previous.toProto());
    }
    for (int offset = 1; offset <= entryCount; offset++) {
      request.addEntries(
          LogEntryProto.newBuilder()
              .setTerm(term)
              .setIndex(previous.getIndex() + offset)
              .setStateMachineLogEntry(
                  StateMachineLogEntryProto.newBuilder()
                      .setClientId(ClientId.randomId().toByteString())));
    }
    return server.appendEntriesAsync(request.build()).join().getResult() == AppendResult.SUCCESS;
  }
}
