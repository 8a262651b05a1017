package io.stagger.coordinator.core.term;

import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The consensus log under the coordinator core. Every method and callback runs on the event loop. A
 * failure is a {@code StaggerException}: {@code REFUSED} for an entry above the size limit, {@code
 * UNAVAILABLE} if any other request certainly had no effect, and {@code OUTCOME_UNKNOWN} otherwise.
 */
public interface ReplicatedLog {
  /**
   * Consecutive entries of one leader.
   *
   * @param id differs between the histories that continue one backup
   * @param lastVersion the number of entries up to the end of this segment
   */
  record HistorySegment(long id, long lastVersion) {}

  /** What the log replicates. The log calls it on the event loop, with one exception. */
  interface StateMachine {
    /** Applies a committed entry deterministically, and returns the reply for its proposer. */
    byte[] applyEntry(byte[] entry);

    /**
     * Any thread may call it, as long as no entry is applied and no snapshot restored meanwhile.
     */
    byte[] takeSnapshot();

    void restoreSnapshot(byte[] snapshot);

    /** This node leads in {@code term} and has applied every entry of earlier terms. */
    void onLeadershipGained(long term);

    void onLeadershipLost();

    /** Returns whether an applied entry has recorded the declared restore {@code restoreId}. */
    boolean hasRecordedRestore(long restoreId);

    /** Lists the applied entries and then {@code unappliedEntries}. The state does not change. */
    List<HistorySegment> listHistory(List<byte[]> unappliedEntries);
  }

  /**
   * Lists the ids of the restores that an operator has declared on any coordinator. The log may
   * omit those that the state machine has recorded.
   */
  default Set<Long> listDeclaredRestores() {
    return Set.of();
  }

  /** Commits {@code entry}, and passes on the reply once this node has applied it. */
  void appendEntry(byte[] entry, Consumer<byte[]> onApplied, Consumer<Throwable> onFailure);

  /** Runs {@code onCurrent} once this node has applied every entry committed before this call. */
  void awaitCurrentState(Runnable onCurrent, Consumer<Throwable> onFailure);
}
