package io.stagger.coordinator.raft;

import io.stagger.coordinator.raft.proto.PeerStatus;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.client.RaftClient;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.proto.RaftProtos.ServerRpcProto;
import org.apache.ratis.protocol.GroupInfoReply;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.retry.RetryPolicies;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Blocking requests to the other members, addressed by node id. It never retries. */
final class PeerClient implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(PeerClient.class);

  /** The election timeouts without a reply after which a follower no longer counts as running. */
  private static final int SILENT_TIMEOUT_COUNT = 3;

  private final RaftSettings settings;
  private final RaftClient statusClient;

  PeerClient(RaftSettings settings) {
    this.settings = settings;
    statusClient = createClient(List.copyOf(settings.addresses().keySet()));
  }

  /**
   * Returns the status of every other member that answers. One that is silent at its configured
   * address is also asked at its entry of {@code joinAddresses}.
   */
  List<PeerStatus> readStatuses(Map<String, String> joinAddresses) {
    List<CompletableFuture<Optional<PeerStatus>>> replies =
        settings.addresses().keySet().stream()
            .filter(nodeId -> !nodeId.equals(settings.nodeId()))
            .map(nodeId ->
                CompletableFuture.supplyAsync(
                    () ->
                        readStatus(nodeId)
                            .or(() -> readStatusAt(nodeId, joinAddresses.get(nodeId))),
                    Thread::startVirtualThread))
            .toList();
    return replies.stream().flatMap(reply -> reply.join().stream()).toList();
  }

  /**
   * Asks {@code leader} to replace the member that has the node id of {@code identity}.
   *
   * @param mayEvict whether to replace even a member that is running at another address
   */
  void replaceMember(PeerStatus leader, PeerIdentity identity, boolean mayEvict)
      throws IOException {
    String leaderNodeId = new PeerIdentity(leader.getPeerId()).getNodeId();
    try (RaftClient client = createClient(List.of(leaderNodeId))) {
      GroupInfoReply info =
          client
              .getGroupManagementApi(RaftPeerId.valueOf(leaderNodeId))
              .info(RatisProperties.GROUP_ID);
      if (!mayEvict) {
        checkNoSuccessorRuns(info.getRoleInfoProto());
      }
      List<RaftPeer> currentMembers = List.copyOf(info.getGroup().getPeers());
      List<RaftPeer> newMembers = new ArrayList<>(currentMembers);
      newMembers.removeIf(
          peer -> PeerIdentity.of(peer.getId()).getNodeId().equals(identity.getNodeId()));
      if (newMembers.size() == currentMembers.size()) {
        throw new IOException(
            "%s replaces none of the members %s".formatted(identity.getNodeId(), currentMembers));
      }
      newMembers.add(RatisProperties.createPeer(settings, identity));
      RaftClientReply reply =
          client
              .admin()
              .setConfiguration(
                  SetConfigurationRequest.Arguments.newBuilder()
                      .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
                      .setServersInCurrentConf(currentMembers)
                      .setServersInNewConf(newMembers)
                      .build());
      if (!reply.isSuccess()) {
        throw new IOException("setConfiguration failed", reply.getException());
      }
    }
  }

  private void checkNoSuccessorRuns(RoleInfoProto leader) throws IOException {
    List<RaftPeerProto> runningPeers = new ArrayList<>(List.of(leader.getSelf()));
    for (ServerRpcProto follower : leader.getLeaderInfo().getFollowerInfoList()) {
      if (follower.getLastRpcElapsedTimeMs()
          < SILENT_TIMEOUT_COUNT * settings.electionTimeout().toMillis()) {
        runningPeers.add(follower.getId());
      }
    }
    for (RaftPeerProto peer : runningPeers) {
      if (new PeerIdentity(peer.getId().toStringUtf8()).getNodeId().equals(settings.nodeId())
          && !peer.getAddress().equals(settings.addresses().get(settings.nodeId()))) {
        throw new IOException(
            "%s was replaced and is running at %s; stop one of the two processes"
                .formatted(settings.nodeId(), peer.getAddress()));
      }
    }
  }

  Optional<PeerStatus> readStatus(String nodeId) {
    RaftPeerId peerId = RaftPeerId.valueOf(nodeId);
    try {
      RaftClientReply reply = statusClient.io().sendStaleRead(Message.EMPTY, -1, peerId);
      return Optional.of(PeerStatus.parseFrom(reply.getMessage().getContent().toByteArray()))
          .filter(status -> new PeerIdentity(status.getPeerId()).getNodeId().equals(nodeId));
    } catch (IOException | RuntimeException e) {
      LOG.debug("Coordinator {} does not answer", nodeId, e);
      // A new channel has no reconnection backoff.
      statusClient.getClientRpc().handleException(peerId, e, true);
      return Optional.empty();
    }
  }

  private Optional<PeerStatus> readStatusAt(String nodeId, @Nullable String address) {
    if (address == null || address.equals(settings.addresses().get(nodeId))) {
      return Optional.empty();
    }
    try (var client = new PeerClient(settings.withAddresses(Map.of(nodeId, address)))) {
      return client.readStatus(nodeId);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private RaftClient createClient(List<String> nodeIds) {
    return RaftClient.newBuilder()
        .setRaftGroup(RatisProperties.createGroup(settings, nodeIds))
        .setProperties(new RaftProperties())
        .setParameters(RatisProperties.createTlsParameters(settings))
        .setRetryPolicy(RetryPolicies.noRetry())
        .build();
  }

  @Override
  public void close() throws IOException {
    statusClient.close();
  }
}
