package io.stagger.coordinator.raft;

import io.stagger.coordinator.raft.proto.PeerStatus;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The statuses that a member has read, of which one for each node counts. The member's own log may
 * be old, so the newest reported configuration decides which peer represents a node.
 */
final class PeerStatuses {
  /** In the order of reading. */
  private final SequencedMap<String, PeerStatus> statusesByPeerId = new LinkedHashMap<>();

  void addStatuses(List<PeerStatus> statuses) {
    statuses.forEach(status -> statusesByPeerId.putLast(status.getPeerId(), status));
  }

  void removeStatuses(List<PeerStatus> statuses) {
    statusesByPeerId.values().removeAll(statuses);
  }

  /** Returns the addresses with which the current replacements have joined, by peer id. */
  Map<String, String> getJoinAddresses(PeerStatus ownStatus) {
    return selectNewestConfiguration(ownStatus).getJoinAddressesMap();
  }

  /**
   * Lists at most one status for each node: that of its configured member, or else the last one
   * read of a peer that stands in for that member.
   */
  List<PeerStatus> listCountedPeers(PeerStatus ownStatus) {
    PeerStatus newest = selectNewestConfiguration(ownStatus);
    Map<String, PeerStatus> statusesByNodeId = new TreeMap<>();
    statusesByPeerId.values().stream()
        .filter(status -> !isSuperseded(status, newest))
        .sorted(
            Comparator.comparing(status -> newest.getMemberIdsList().contains(status.getPeerId())))
        .forEach(status -> statusesByNodeId.put(getNodeId(status.getPeerId()), status));
    return List.copyOf(statusesByNodeId.values());
  }

  /** Lists the addresses of the peers that answer, but do not count. */
  List<String> listSupersededAddresses(PeerStatus ownStatus) {
    PeerStatus newest = selectNewestConfiguration(ownStatus);
    return statusesByPeerId.values().stream()
        .filter(status -> isSuperseded(status, newest))
        .map(PeerStatus::getAddress)
        .toList();
  }

  /**
   * Returns whether {@code peer} has a log, and its node's member is another peer that joined at
   * another address. That member may be running with newer entries. A peer at the member's own
   * address, or one that was started with an empty disk, shows that the member's disk is lost.
   */
  private static boolean isSuperseded(PeerStatus peer, PeerStatus newest) {
    return peer.getMemberIdsCount() > 0
        && newest.getJoinAddressesMap().entrySet().stream()
            .anyMatch(member ->
                getNodeId(member.getKey()).equals(getNodeId(peer.getPeerId()))
                    && !member.getKey().equals(peer.getPeerId())
                    && !member.getValue().equals(peer.getAddress()));
  }

  private PeerStatus selectNewestConfiguration(PeerStatus ownStatus) {
    return Stream.concat(Stream.of(ownStatus), statusesByPeerId.values().stream())
        .filter(status -> status.getMemberIdsCount() > 0)
        .filter(
            status -> !HistoryConflicts.hasConflict(status.getHistory(), ownStatus.getHistory()))
        .max(Comparator.comparing(VoteGuard::getLastEntry))
        .orElse(ownStatus);
  }

  static String getNodeId(String peerId) {
    return new PeerIdentity(peerId).getNodeId();
  }
}
