package io.stagger.coordinator.raft;

import io.stagger.coordinator.raft.proto.LogHistory;
import io.stagger.coordinator.raft.proto.LogSegment;
import io.stagger.coordinator.raft.proto.PeerStatus;
import java.util.Collection;
import java.util.List;

/**
 * Tells apart the histories that continue one backup. They repeat terms and indexes, so Raft would
 * merge them or prefer the higher term. Two logs conflict only if no single run of Raft can have
 * produced both, so a lagging, old or empty disk conflicts with nothing.
 */
final class HistoryConflicts {
  private HistoryConflicts() {}

  static boolean hasConflict(LogHistory first, LogHistory second) {
    return hasDiverged(first.getCommittedList(), second.getCommittedList())
        || violatesLeaderCompleteness(first, second)
        || violatesLeaderCompleteness(second, first);
  }

  /** Returns the number of {@code members} whose logs conflict with that of {@code member}. */
  static long countConflicts(PeerStatus member, Collection<PeerStatus> members) {
    return members.stream()
        .filter(other -> hasConflict(member.getHistory(), other.getHistory()))
        .count();
  }

  /** The leader of a term holds every entry that was committed in that term or an earlier one. */
  private static boolean violatesLeaderCompleteness(LogHistory holder, LogHistory witness) {
    if (holder.getStoredTerm() > witness.getTerm()) {
      return !isPrefix(witness.getCommittedList(), holder.getStoredList());
    }
    return holder.getStoredTerm() == witness.getTerm()
        && hasDiverged(witness.getCommittedList(), holder.getStoredList());
  }

  private static boolean hasDiverged(List<LogSegment> first, List<LogSegment> second) {
    return !isPrefix(first, second) && !isPrefix(second, first);
  }

  static boolean isPrefix(List<LogSegment> prefix, List<LogSegment> history) {
    int lastIndex = prefix.size() - 1;
    return prefix.isEmpty()
        || (lastIndex < history.size()
            && prefix.subList(0, lastIndex).equals(history.subList(0, lastIndex))
            && prefix.getLast().getId() == history.get(lastIndex).getId()
            && prefix.getLast().getLastVersion() <= history.get(lastIndex).getLastVersion());
  }
}
