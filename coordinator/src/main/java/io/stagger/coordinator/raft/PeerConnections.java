package io.stagger.coordinator.raft;

import io.stagger.coordinator.raft.PeerRequestFilter.CandidateProbe;
import io.stagger.coordinator.raft.proto.PeerStatus;
import java.io.Closeable;
import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.util.MemoizedSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects to each peer at its configured address, so a whole cluster can move. The address with
 * which a replacement joined may not be configured yet, so it is used until that peer has answered
 * at the configured one. Thread-safe.
 */
final class PeerConnections implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(PeerConnections.class);

  private final RaftSettings settings;
  private final GrpcServicesImpl configuredServices;

  /** Ratis never changes a peer's address, so these need a second instance. It never listens. */
  private final MemoizedSupplier<GrpcServicesImpl> joinAddressServices;

  private final Set<RaftPeerId> knownPeers = ConcurrentHashMap.newKeySet();

  private final Set<String> watchedNodeIds = new HashSet<>();

  /** Of the replacements that have not answered at their configured addresses. */
  private final Map<RaftPeerId, String> joinAddresses = new ConcurrentHashMap<>();

  private final PeerClient statusClient;
  private final Set<Long> reportedProcessIds = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  PeerConnections(
      RaftSettings settings, Function<CandidateProbe, GrpcServicesImpl> servicesFactory) {
    this.settings = settings;
    statusClient = new PeerClient(settings);
    configuredServices = servicesFactory.apply(this::isAtMemberAddress);
    joinAddressServices =
        MemoizedSupplier.valueOf(() -> servicesFactory.apply(this::isAtMemberAddress));
  }

  /** Returns the instance that also serves this member's port. */
  GrpcServicesImpl getConfiguredServices() {
    return configuredServices;
  }

  GrpcServicesImpl selectServices(RaftPeerId peerId) {
    return joinAddresses.containsKey(peerId) ? joinAddressServices.get() : configuredServices;
  }

  /** Asks only the address to which this member sends its own requests, so one process passes. */
  private boolean isAtMemberAddress(PeerStatus candidate) {
    var identity = new PeerIdentity(candidate.getPeerId());
    String joinAddress = joinAddresses.get(identity.toPeerId());
    Optional<PeerStatus> listener =
        joinAddress == null
            ? statusClient.readStatus(identity.getNodeId())
            : statusClient.readStatusAt(identity.getNodeId(), joinAddress);
    if (listener.isEmpty()) {
      return false;
    }
    boolean isSameProcess = listener.get().getProcessId() == candidate.getProcessId();
    if (!isSameProcess && reportedProcessIds.add(candidate.getProcessId())) {
      LOG.warn(
          "A second process runs as coordinator {}, and gets no vote. Stop the one that is not at {}",
          identity.getNodeId(),
          listener.get().getAddress());
    }
    return isSameProcess;
  }

  synchronized void addPeer(RaftPeer peer) {
    if (closed || !knownPeers.add(peer.getId())) {
      return;
    }
    PeerIdentity identity = PeerIdentity.of(peer.getId());
    String address = settings.addresses().getOrDefault(identity.getNodeId(), peer.getAddress());
    configuredServices.addRaftPeers(RaftPeer.newBuilder(peer).setAddress(address).build());
    String nodeId = identity.getNodeId();
    if (!nodeId.equals(settings.nodeId())
        && settings.addresses().containsKey(nodeId)
        && watchedNodeIds.add(nodeId)) {
      Thread.ofPlatform().daemon().name("raft-peer-watch").start(() -> watchNode(nodeId));
    }
    if (!identity.isFounding()
        && !identity.getNodeId().equals(settings.nodeId())
        && !address.equals(peer.getAddress())) {
      joinAddressServices.get().addRaftPeers(peer);
      joinAddresses.put(peer.getId(), peer.getAddress());
      Thread.ofPlatform()
          .daemon()
          .name("raft-address-probe")
          .start(() -> probeConfiguredAddress(identity));
    }
  }

  /**
   * Opens new connections whenever a node answers again or with another process. Ratis keeps a
   * connection whose peer has vanished, and so never resolves that node's name again. The status
   * client does not keep one.
   */
  private void watchNode(String nodeId) {
    Optional<Long> lastProcessId = Optional.empty();
    boolean hasAnswered = false;
    try {
      while (!closed) {
        Optional<Long> processId = statusClient.readStatus(nodeId).map(PeerStatus::getProcessId);
        if (hasAnswered && processId.isPresent() && !processId.equals(lastProcessId)) {
          knownPeers.stream()
              .filter(peerId -> PeerIdentity.of(peerId).getNodeId().equals(nodeId))
              .forEach(configuredServices.getProxies()::resetProxy);
        }
        hasAnswered |= processId.isPresent();
        lastProcessId = processId;
        Thread.sleep(settings.electionTimeout());
      }
    } catch (InterruptedException e) {
      LOG.warn("The watch of {} has ended: {}", nodeId, e.toString());
    }
  }

  private void probeConfiguredAddress(PeerIdentity identity) {
    try {
      while (!closed) {
        if (statusClient
            .readStatus(identity.getNodeId())
            .map(PeerStatus::getPeerId)
            .filter(identity.value()::equals)
            .isPresent()) {
          LOG.info("Coordinator {} answers at its configured address", identity.value());
          joinAddresses.remove(identity.toPeerId());
          // This fails the open streams, which would otherwise wait for the join address.
          joinAddressServices.get().getProxies().resetProxy(identity.toPeerId());
          return;
        }
        Thread.sleep(settings.electionTimeout());
      }
    } catch (InterruptedException e) {
      LOG.warn("The address probe of {} has ended: {}", identity.value(), e.toString());
    }
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    try (statusClient;
        configuredServices) {
      if (joinAddressServices.isInitialized()) {
        // close() does nothing for an instance that was never started.
        joinAddressServices.get().closeImpl();
      }
    }
  }
}
