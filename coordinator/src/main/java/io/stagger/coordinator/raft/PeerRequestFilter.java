package io.stagger.coordinator.raft;

import io.stagger.coordinator.raft.proto.PeerStatus;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.function.CheckedSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@link PeerProtocol} and the {@link VoteGuard} to the requests between peers, and syncs
 * the log directory before a vote or an acknowledgement leaves this member.
 *
 * <p>Requests run one at a time, each until it is durable. Ratis checks an append under its lock
 * but writes it afterwards, so a vote or another leader's append could otherwise come in between,
 * and an acknowledged entry could be lost.
 */
final class PeerRequestFilter {
  /**
   * Tells a member from a clone of its disk. Ratis knows only their common peer id, and would grant
   * both a vote in one term.
   */
  interface CandidateProbe {
    /** Returns whether the process of {@code candidate} answers at its member's address. Blocks. */
    boolean isAtMemberAddress(PeerStatus candidate);
  }

  /** A request never returns if Ratis has stopped its log writer before that request's write. */
  private static final int CLOSE_TIMEOUT_SECONDS = 10;

  private final PeerIdentity identity;
  private final VoteGuard guard;
  private final LogDirectorySync directorySync;
  private final Supplier<PeerStatus> status;
  private final Consumer<Throwable> failureListener;
  private final SnapshotInstaller snapshotInstaller = new SnapshotInstaller();
  private final Lock requestLock = new ReentrantLock();
  private volatile boolean closed;

  PeerRequestFilter(
      PeerIdentity identity,
      VoteGuard guard,
      LogDirectorySync directorySync,
      Supplier<PeerStatus> status,
      Consumer<Throwable> failureListener) {
    this.failureListener = failureListener;
    this.status = status;
    this.identity = identity;
    this.guard = guard;
    this.directorySync = directorySync;
  }

  /** Returns a view of {@code server} that filters requests from peers and delegates the rest. */
  RaftServer filterIncoming(RaftServer server, CandidateProbe probe) {
    InvocationHandler handler =
        (_, method, arguments) ->
            switch (arguments == null ? null : arguments[0]) {
              case RequestVoteRequestProto request ->
                  handleVote(
                      server,
                      request.toBuilder()
                          .setServerRequest(PeerProtocol.removeVersion(request.getServerRequest()))
                          .build(),
                      probe);
              case AppendEntriesRequestProto request ->
                  CompletableFuture.completedFuture(
                      runExclusively(() ->
                          handleAppend(
                              server,
                              request.toBuilder()
                                  .setServerRequest(
                                      PeerProtocol.removeVersion(request.getServerRequest()))
                                  .build())));
              case InstallSnapshotRequestProto request ->
                  runExclusively(() ->
                      handleSnapshot(
                          server,
                          request.toBuilder()
                              .setServerRequest(
                                  PeerProtocol.removeVersion(request.getServerRequest()))
                              .build()));
              case RaftClientRequest request
                  when request.is(RaftProtos.RaftClientRequestProto.TypeCase.STALEREAD) ->
                  handleStatusRequest(request);
              case null, default -> invokeDelegate(server, method, arguments);
            };
    return (RaftServer)
        Proxy.newProxyInstance(
            RaftServer.class.getClassLoader(), new Class<?>[] {RaftServer.class}, handler);
  }

  /** A request for votes carries this member's vote for itself. */
  void checkOutgoing(RequestVoteRequestProto request) throws IOException {
    checkCandidate(request);
    if (!request.getPreVote()) {
      directorySync.syncNow();
    }
  }

  /** Lets the voter compare histories and process ids. */
  RequestVoteRequestProto addCandidateStatus(RequestVoteRequestProto request) {
    return VoteRequests.addCandidateStatus(request, status.get());
  }

  /**
   * Rejects later requests and waits for the running one. Ratis closes without doing so, and a
   * snapshot would then be written to a directory that this process has unlocked.
   */
  void close() throws InterruptedException {
    closed = true;
    if (requestLock.tryLock(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
      requestLock.unlock();
    }
  }

  private <T> T runExclusively(CheckedSupplier<T, IOException> handler) throws IOException {
    requestLock.lock();
    try {
      if (closed) {
        throw new IOException("%s is closed".formatted(identity.value()));
      }
      return handler.get();
    } finally {
      requestLock.unlock();
    }
  }

  private RequestVoteReplyProto handleVote(
      RaftServer server, RequestVoteRequestProto request, CandidateProbe probe) throws IOException {
    checkRecipient(request.getServerRequest());
    checkCandidate(request);
    PeerStatus candidate = VoteRequests.readCandidateStatus(request);
    // Under the lock, a probe of a silent address would delay the leader's appends.
    boolean isAtMemberAddress = probe.isAtMemberAddress(candidate);
    return runExclusively(() -> {
      // Ratis itself rejects a replaced peer, and tells it to stop.
      if (!isAtMemberAddress
          && isInConfiguration(server, new PeerIdentity(candidate.getPeerId()))) {
        throw new IOException(
            "%s cannot vote for a process that does not answer at the address of %s"
                .formatted(identity.value(), candidate.getPeerId()));
      }
      return decideVote(server, request, candidate);
    });
  }

  private RequestVoteReplyProto decideVote(
      RaftServer server, RequestVoteRequestProto request, PeerStatus candidate) throws IOException {
    // A candidate that kept running through a restore has not compared logs since.
    PeerStatus ownStatus = status.get();
    if (!candidate.getKnownRestoreIdsList().containsAll(ownStatus.getRestoreMarkerIdsList())) {
      throw new IOException(
          "%s cannot vote for a candidate that does not know of its restore"
              .formatted(identity.value()));
    }
    if (HistoryConflicts.hasConflict(candidate.getHistory(), ownStatus.getHistory())) {
      throw new IOException(
          "%s cannot vote for a candidate whose log continues another history"
              .formatted(identity.value()));
    }
    RequestVoteReplyProto reply = server.requestVote(request);
    if (!request.getPreVote()) {
      directorySync.syncNow();
    }
    // A candidate discards a vote that shows an empty log. The guard is the stricter test, and
    // recovery from a lost majority needs such votes.
    return reply.toBuilder().clearLastEntry().build();
  }

  /** The gRPC transport calls only the asynchronous form. */
  private AppendEntriesReplyProto handleAppend(RaftServer server, AppendEntriesRequestProto request)
      throws IOException {
    checkLeader(request.getServerRequest(), request.getLeaderTerm());
    try {
      AppendEntriesReplyProto reply =
          isInConfiguration(server, identity)
              ? server.appendEntries(request)
              : appendWhileJoining(server, request);
      directorySync.syncIfChanged(reply.getTerm());
      return reply;
    } catch (IOException | RuntimeException e) {
      // If its log rejects an append, Ratis counts it as running and never starts an election
      // again.
      DivisionInfo info = server.getDivision(RatisProperties.GROUP_ID).getInfo();
      if (info.getRoleInfoProto().getFollowerInfo().getOutstandingOp() > 0) {
        failureListener.accept(e);
      }
      throw e;
    }
  }

  /**
   * The first append that is not marked as initializing starts the election timer. Ratis shuts down
   * a member whose timer expires before it has a configuration that names it.
   */
  private AppendEntriesReplyProto appendWhileJoining(
      RaftServer server, AppendEntriesRequestProto request) throws IOException {
    AppendEntriesReplyProto reply =
        server.appendEntries(request.toBuilder().setInitializing(true).build());
    if (isInConfiguration(server, identity)) {
      // The new configuration may need this member's vote before another heartbeat arrives.
      server.appendEntries(request.toBuilder().clearEntries().build());
    }
    return reply;
  }

  private static boolean isInConfiguration(RaftServer server, PeerIdentity peer)
      throws IOException {
    return server.getDivision(RatisProperties.GROUP_ID).getRaftConf().getPeer(peer.toPeerId())
        != null;
  }

  private InstallSnapshotReplyProto handleSnapshot(
      RaftServer server, InstallSnapshotRequestProto request) throws IOException {
    checkLeader(request.getServerRequest(), request.getLeaderTerm());
    return snapshotInstaller.installChunk(server, request);
  }

  /** Ratis itself answers no request until the member has joined. */
  private CompletableFuture<RaftClientReply> handleStatusRequest(RaftClientRequest request) {
    var message = Message.valueOf(ByteString.copyFrom(status.get().toByteArray()));
    return CompletableFuture.completedFuture(
        RaftClientReply.newBuilder().setRequest(request).setSuccess().setMessage(message).build());
  }

  private void checkCandidate(RequestVoteRequestProto request) throws IOException {
    TermIndex lastEntry =
        request.hasCandidateLastEntry()
            ? TermIndex.valueOf(request.getCandidateLastEntry())
            : VoteGuard.EMPTY_LOG;
    if (!guard.allowsVote(request.getCandidateTerm(), lastEntry, request.getPreVote())) {
      throw new IOException(
          "%s has restarted and cannot vote for term %d with last entry %s"
              .formatted(identity.value(), request.getCandidateTerm(), lastEntry));
    }
  }

  private void checkLeader(RaftRpcRequestProto header, long leaderTerm) throws IOException {
    checkRecipient(header);
    if (!guard.allowsLeader(leaderTerm)) {
      throw new IOException(
          "%s has restarted and cannot follow term %d".formatted(identity.value(), leaderTerm));
    }
  }

  /** Ratis would answer for whichever peer had this address before. */
  private void checkRecipient(RaftRpcRequestProto header) throws IOException {
    String recipient = header.getReplyId().toStringUtf8();
    if (!recipient.equals(identity.value())) {
      throw new IOException("%s has replaced %s".formatted(identity.value(), recipient));
    }
  }

  private static @Nullable Object invokeDelegate(
      RaftServer server, Method method, Object @Nullable [] arguments) throws Throwable {
    try {
      return method.invoke(server, arguments);
    } catch (InvocationTargetException e) {
      throw e.getTargetException();
    }
  }
}
