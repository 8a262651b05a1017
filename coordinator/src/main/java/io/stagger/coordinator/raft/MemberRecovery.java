package io.stagger.coordinator.raft;

import io.stagger.coordinator.raft.proto.PeerStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a member that has just started into the group: it compares logs with the peers, and joins
 * in place of its predecessor if the leader's configuration lacks it. A member is
 * <em>discarded</em> if a majority's logs {@linkplain HistoryConflicts conflict} with its own, as
 * after a restore that it has missed.
 */
final class MemberRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(MemberRecovery.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration WARNING_INTERVAL = Duration.ofSeconds(10);

  /** The election timeouts for which a member waits for absent peers before a forced vote. */
  private static final int FORCE_DELAY_TIMEOUTS = 5;

  private final RaftSettings settings;
  private final RaftDirectory directory;
  private final RaftMember member;

  /** Any status read since this start is recent enough for the guard, so they accumulate. */
  private final PeerStatuses startupStatuses = new PeerStatuses();

  /** Only a new disk evicts a running member. Two machines would otherwise evict each other. */
  private final boolean isNewDisk;

  private final Set<String> cloneAddresses = new TreeSet<>();
  private List<String> conflictingPeerIds = List.of();

  MemberRecovery(RaftSettings settings, RaftDirectory directory, RaftMember member)
      throws IOException {
    isNewDisk = directory.readIdentity().isEmpty();
    this.settings = settings;
    this.directory = directory;
    this.member = member;
  }

  /**
   * Recovers the member, and blocks until it is discarded or stops. Returns true for the former.
   */
  boolean runUntilDiscarded() throws IOException, InterruptedException {
    try (var peers = new PeerClient(settings)) {
      if (!recover(peers)) {
        return member.isAlive();
      }
      // A member that is paused or cut off during a restore does not start again.
      Thread.currentThread().setName("raft-history-check");
      while (true) {
        Thread.sleep(settings.electionTimeout().multipliedBy(2));
        var statuses = new PeerStatuses();
        if (member.isAlive()) {
          statuses.addStatuses(readStatuses(peers, member.getPeerStatus().getJoinAddressesMap()));
        }
        if (!member.isAlive()) {
          return false;
        }
        if (isDiscarded(statuses)) {
          return true;
        }
      }
    }
  }

  /**
   * Blocks until the member has caught up and is in a leader's configuration. Returns false if it
   * is discarded or stops before that.
   */
  private boolean recover(PeerClient peers) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    long forceDelayNanos = settings.electionTimeout().toNanos() * FORCE_DELAY_TIMEOUTS;
    long warningCount = 0;
    while (member.isAlive()) {
      List<PeerStatus> statuses =
          readStatuses(peers, startupStatuses.getJoinAddresses(member.getPeerStatus())).stream()
              .filter(peer -> !peer.getIsLoading() && !reachesClone(peers, peer))
              .toList();
      long elapsedNanos = System.nanoTime() - startNanos;
      startupStatuses.addStatuses(statuses);
      if (isDiscarded(startupStatuses)) {
        return false;
      }
      compareLogs(settings.forceVote() && elapsedNanos > forceDelayNanos);
      Optional<PeerStatus> leader = statuses.stream().filter(PeerStatus::getLeader).findAny();
      boolean confirmed =
          member.getLeaderTerm() != 0
              || (leader.isPresent() && confirmMembership(peers, leader.get()));
      if (confirmed && member.isVoting()) {
        directory.deleteStorageExcept(member.getIdentity());
        LOG.info("Coordinator {} has caught up", member.getIdentity().value());
        return true;
      }
      if (elapsedNanos / WARNING_INTERVAL.toNanos() > warningCount) {
        warningCount++;
        logWaitReason();
      }
      Thread.sleep(warningCount == 0 ? POLL_INTERVAL : POLL_INTERVAL.multipliedBy(10));
    }
    return false;
  }

  private List<PeerStatus> readStatuses(PeerClient peers, Map<String, String> joinAddresses) {
    List<PeerStatus> statuses = peers.readStatuses(joinAddresses);
    directory.getRestoreMarkers().recordPeerMarkers(statuses);
    return statuses;
  }

  /** A clone could form a majority with such a peer, and this member with the others. */
  private boolean reachesClone(PeerClient peers, PeerStatus peer) {
    PeerStatus own = member.getPeerStatus();
    String address = peer.getConfiguredAddressesOrDefault(settings.nodeId(), own.getAddress());
    boolean isClone =
        !address.equals(own.getAddress())
            && peers
                .readStatusAt(settings.nodeId(), address)
                .filter(other ->
                    other.getPeerId().equals(own.getPeerId())
                        && other.getProcessId() != own.getProcessId())
                .isPresent();
    if (isClone && cloneAddresses.add(address)) {
      LOG.warn(
          "A copy of this coordinator runs at {}, where {} reaches it. Stop one of the two",
          address,
          peer.getPeerId());
    }
    return isClone;
  }

  private boolean isDiscarded(PeerStatuses statuses) {
    PeerStatus ownStatus = member.getPeerStatus();
    return isDiscarded(ownStatus, statuses.listCountedPeers(ownStatus));
  }

  private boolean isDiscarded(PeerStatus candidate, Collection<PeerStatus> members) {
    return HistoryConflicts.countConflicts(candidate, members) > settings.addresses().size() / 2;
  }

  /** A discarded peer counts as absent. Any other conflict leaves the history undecided. */
  private void compareLogs(boolean isForced) {
    PeerStatus ownStatus = member.getPeerStatus();
    List<PeerStatus> members = new ArrayList<>(startupStatuses.listCountedPeers(ownStatus));
    members.add(ownStatus);
    List<PeerStatus> discarded =
        members.stream().filter(peer -> isDiscarded(peer, members)).toList();
    members.removeAll(discarded);
    startupStatuses.removeStatuses(discarded);
    conflictingPeerIds =
        members.stream()
            .filter(peer -> HistoryConflicts.countConflicts(peer, members) > 0)
            .map(PeerStatus::getPeerId)
            .toList();
    if (!conflictingPeerIds.isEmpty() && !isForced) {
      return;
    }
    List<PeerStatus> compatiblePeers =
        members.stream()
            .filter(peer -> !peer.equals(ownStatus))
            .filter(
                peer -> !HistoryConflicts.hasConflict(peer.getHistory(), ownStatus.getHistory()))
            .toList();
    member.getGuard().compareLogs(compatiblePeers, isForced);
  }

  /** Returns whether {@code leader} lists this member, and otherwise asks it to. */
  private boolean confirmMembership(PeerClient peers, PeerStatus leader) throws IOException {
    PeerIdentity identity = member.getIdentity();
    if (leader.getMemberIdsList().contains(identity.value())) {
      return true;
    }
    if (member.getGuard().hasComparedLogs()) {
      // A leader holds every committed entry, so a damaged local log is no longer needed.
      directory.writeIdentity(identity);
      try {
        peers.replaceMember(leader, identity, isNewDisk);
      } catch (IOException | RuntimeException e) {
        LOG.warn("Joining through {} failed and is retried: {}", leader.getPeerId(), e.toString());
      }
    }
    return false;
  }

  private void logWaitReason() {
    if (!conflictingPeerIds.isEmpty()) {
      LOG.warn(
          "The logs of {} continue different histories, as after a partial restore. Start the other"
              + " coordinators, or move aside the data directories of the unwanted history",
          conflictingPeerIds);
    } else if (!member.getGuard().hasComparedLogs()) {
      var silentNodes = new TreeSet<>(settings.addresses().keySet());
      silentNodes.remove(settings.nodeId());
      PeerStatus ownStatus = member.getPeerStatus();
      startupStatuses
          .listCountedPeers(ownStatus)
          .forEach(peer -> silentNodes.remove(PeerStatuses.getNodeId(peer.getPeerId())));
      LOG.warn(
          "Waiting to compare logs with {}. If they are gone for good, start replacements,"
              + " or restart this coordinator with --force-vote",
          silentNodes);
      for (String address : startupStatuses.listSupersededAddresses(ownStatus)) {
        LOG.warn(
            "The coordinator at {} was replaced, so its log does not count. Start its replacement,"
                + " or, if that is gone for good, restart it with an empty data directory",
            address);
      }
    } else if (!member.isInConfiguration()) {
      LOG.warn(
          "{} holds no usable log. Waiting for a leader, to join as a replacement."
              + " A new cluster must start on the data directories that were created with it",
          settings.directory());
    } else {
      LOG.warn("Waiting for a leader");
    }
  }
}
