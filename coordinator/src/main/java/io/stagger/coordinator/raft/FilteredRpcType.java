package io.stagger.coordinator.raft;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.RaftServerAsynchronousProtocol;

/**
 * The transport between members: Ratis's gRPC with mutual TLS, behind a {@link PeerRequestFilter}.
 * Ratis instantiates this class by name.
 */
public final class FilteredRpcType implements RpcType {
  private static final String FACTORY_KEY = "stagger.factory";

  static Parameters createParameters(
      RaftSettings settings, PeerRequestFilter filter, LeadershipCheck leadershipCheck) {
    var parameters = new Parameters();
    parameters.put(FACTORY_KEY, new Factory(settings, filter, leadershipCheck), Factory.class);
    return parameters;
  }

  static GrpcServicesImpl getGrpcServices(RaftServer server, RaftPeerId peerId) {
    return ((FilteredRpc) server.getServerRpc()).connections.selectServices(peerId);
  }

  @Override
  public String name() {
    return FilteredRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return parameters.getNonNull(FACTORY_KEY, Factory.class);
  }

  private record Factory(
      RaftSettings settings, PeerRequestFilter filter, LeadershipCheck leadershipCheck)
      implements ServerFactory {
    @Override
    public RpcType getRpcType() {
      return new FilteredRpcType();
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
      if (settings.isSoleMember()) {
        return new UnconnectedRpc();
      }
      var grpc = new GrpcFactory(RatisProperties.createTlsParameters(settings));
      return new FilteredRpc(
          new PeerConnections(
              settings,
              probe ->
                  (GrpcServicesImpl) grpc.newRaftServerRpc(filter.filterIncoming(server, probe))),
          settings,
          filter);
    }

    @Override
    public LogAppender newLogAppender(
        RaftServer.Division division, LeaderState state, FollowerInfo follower) {
      var appender = new FollowerAppender(division, state, follower, leadershipCheck);
      leadershipCheck.addAppender(appender);
      return appender;
    }
  }

  private static final class FilteredRpc extends UnconnectedRpc {
    private final GrpcServicesImpl grpc;
    private final PeerConnections connections;
    private final PeerRequestFilter filter;
    private final VoteConfirmation votes;

    FilteredRpc(PeerConnections connections, RaftSettings settings, PeerRequestFilter filter) {
      grpc = connections.getConfiguredServices();
      this.connections = connections;
      this.filter = filter;
      votes = new VoteConfirmation(settings.addresses().size(), settings.electionTimeout());
    }

    @Override
    public void start() throws IOException {
      super.start();
      grpc.start();
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
      return grpc.getInetSocketAddress();
    }

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {
      peers.forEach(connections::addPeer);
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
      filter.checkOutgoing(request);
      return votes.requestVote(
          filter.addCandidateStatus(request).toBuilder()
              .setServerRequest(PeerProtocol.addVersion(request.getServerRequest()))
              .build(),
          connections.selectServices(RaftPeerId.valueOf(request.getServerRequest().getReplyId()))
              ::requestVote);
    }

    @Override
    public RaftServerAsynchronousProtocol async() {
      return grpc.async();
    }

    @Override
    public void handleException(RaftPeerId peerId, Exception exception, boolean reconnect) {
      connections.selectServices(peerId).handleException(peerId, exception, reconnect);
    }

    @Override
    public void notifyNotLeader(RaftGroupId groupId) {
      grpc.notifyNotLeader(groupId);
    }

    @Override
    public void close() throws IOException {
      connections.close();
    }
  }
}
