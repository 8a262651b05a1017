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
   * Returns the status of every other node that answers at its configured address, and of every
   * replacement that answers only at its entry of {@code joinAddresses}, whose keys are peer ids.
   */
  List<PeerStatus> readStatuses(Map<String, String> joinAddresses) {
    List<CompletableFuture<List<PeerStatus>>> replies =
        settings.addresses().keySet().stream()
            .filter(nodeId -> !nodeId.equals(settings.nodeId()))
            .map(nodeId ->
                CompletableFuture.supplyAsync(
                    () -> readNodeStatuses(nodeId, joinAddresses), Thread::startVirtualThread))
            .toList();
    return replies.stream().flatMap(reply -> reply.join().stream()).toList();
  }

  private List<PeerStatus> readNodeStatuses(String nodeId, Map<String, String> joinAddresses) {
    List<PeerStatus> statuses = new ArrayList<>();
    readStatus(nodeId).ifPresent(statuses::add);
    joinAddresses.forEach((peerId, address) -> {
      if (PeerStatuses.getNodeId(peerId).equals(nodeId)
          && !address.equals(settings.addresses().get(nodeId))
          && statuses.stream().noneMatch(status -> status.getPeerId().equals(peerId))) {
        readStatusAt(nodeId, address).ifPresent(statuses::add);
      }
    });
    return statuses;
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

  Optional<PeerStatus> readStatusAt(String nodeId, String address) {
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
