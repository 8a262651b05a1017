package io.stagger.coordinator.raft;

import io.stagger.coordinator.raft.proto.PeerStatus;
import java.util.Collection;
import java.util.Comparator;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Keeps Raft safe when a member's disk is an old copy, which the member cannot detect.
 *
 * <p>Whatever a member helped to decide before its restart, a majority decided, so other members
 * remember it. After each start the member therefore takes no part in Raft until it has the status
 * of enough peers to intersect every such majority. Their highest term and last entry are its
 * <em>floor</em>. From then on it acts as if it had reached that term, had voted in it, and held
 * that log. Thread-safe.
 */
final class VoteGuard {
  static final TermIndex EMPTY_LOG = TermIndex.valueOf(0, -1);

  private record Floor(long term, TermIndex lastEntry) {}

  private final int memberCount;
  private volatile @Nullable Floor floor;

  VoteGuard(int memberCount) {
    this.memberCount = memberCount;
  }

  /**
   * Sets the floor, once, if {@code peers} suffice or {@code force} is set.
   *
   * @param peers statuses of distinct other members, all read after this member started
   */
  synchronized void compareLogs(Collection<PeerStatus> peers, boolean force) {
    // A majority with this member in it has memberCount / 2 of the memberCount - 1 others.
    boolean intersectsEveryMajority =
        peers.stream().filter(PeerStatus::getCaughtUp).count() >= memberCount - memberCount / 2;
    if (floor == null && (force || intersectsEveryMajority || peers.size() == memberCount - 1)) {
      floor =
          new Floor(
              peers.stream().mapToLong(PeerStatus::getTerm).max().orElse(0),
              peers.stream()
                  .map(VoteGuard::getLastEntry)
                  .max(Comparator.naturalOrder())
                  .orElse(EMPTY_LOG));
    }
  }

  static TermIndex getLastEntry(PeerStatus peer) {
    return TermIndex.valueOf(peer.getLastEntryTerm(), peer.getLastEntryIndex());
  }

  boolean hasComparedLogs() {
    return floor != null;
  }

  /** Returns whether a log that ends with {@code lastEntry} is no older than the floor. */
  boolean isCaughtUp(TermIndex lastEntry) {
    Floor current = floor;
    return current != null && lastEntry.compareTo(current.lastEntry()) >= 0;
  }

  /** Returns whether this member may vote for a candidate, which may be itself. */
  boolean allowsVote(long candidateTerm, TermIndex candidateLastEntry, boolean preVote) {
    Floor current = floor;
    return current != null
        && isCaughtUp(candidateLastEntry)
        && (preVote || candidateTerm > current.term());
  }

  /** Returns whether this member may acknowledge entries from the leader of {@code leaderTerm}. */
  boolean allowsLeader(long leaderTerm) {
    Floor current = floor;
    return current != null && leaderTerm >= current.term();
  }
}
