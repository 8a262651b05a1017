package io.stagger.coordinator.core.repair;

import io.stagger.coordinator.core.membership.WorkerSessions;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.BlockTable;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.ReplicaUpdate;
import io.stagger.coordinator.proto.ReplicaUpdates;
import io.stagger.transport.Peer;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.LeaderMessage;
import io.stagger.transport.proto.SurplusCopy;
import io.stagger.transport.proto.WorkerInfo;

/**
 * Deletes copies beyond the durable two, only while full disks block a job or repair. If a job's
 * workers have none, it first copies their blocks to emptier disks.
 *
 * <p>A copy is first committed as unreadable, so that no drain, repair or completion counts it. Its
 * worker stays a holder until it reports the deletion, which it makes only after the remaining
 * holders have verified their copies. If one fails, {@link RepairScheduler} recovers the copy.
 */
public final class SurplusCopyPolicy {
  /** Exceeds the age of the free space in a heartbeat. */
  private static final int TICKS_PER_SCAN = 20;

  private final Term term;
  private final BlockTable blocks;
  private final WorkerSessions sessions;
  private final RepairScheduler repair;
  private long tickCount;
  private boolean isProposing;

  public SurplusCopyPolicy(Term term, WorkerSessions sessions, RepairScheduler repair) {
    this.term = term;
    this.sessions = sessions;
    this.repair = repair;
    blocks = term.getState().getBlocks();
  }

  /** Frees space on the workers with less than {@code jobFreeBytes}, or than repair requires. */
  public void onTick(long jobFreeBytes) {
    long requiredFreeBytes = Math.max(jobFreeBytes, repair.getRequiredFreeBytes());
    if (requiredFreeBytes == 0 || isProposing || ++tickCount % TICKS_PER_SCAN != 0) {
      return;
    }
    ReplicaUpdates.Builder updates = ReplicaUpdates.newBuilder();
    for (CopyPlanner.Copy copy : createPlanner().selectDeletions(requiredFreeBytes)) {
      updates.addUpdates(
          ReplicaUpdate.newBuilder()
              .setBlock(copy.block())
              .setIncarnation(copy.holder().getIncarnation())
              .setUnreadable(true));
    }
    if (updates.getUpdatesCount() == 0) {
      requestDeletions();
      repair.replaceMoves(createPlanner().selectMoves(jobFreeBytes));
      return;
    }
    isProposing = true;
    term.proposeEntry(
        LogEntry.newBuilder().setUpdateReplicas(updates),
        _ -> {
          isProposing = false;
          requestDeletions();
        },
        _ -> isProposing = false);
  }

  /** Uses only committed state, so it also repeats lost requests and those of earlier leaders. */
  private void requestDeletions() {
    CopyPlanner planner = createPlanner();
    for (BlockId block : blocks.listBlocks()) {
      for (WorkerInfo holder : planner.listUncountedHolders(block)) {
        SurplusCopy.Builder surplus =
            SurplusCopy.newBuilder()
                .setBlock(blocks.describeBlock(block))
                .addAllRemainingHolders(planner.selectRemainingHolders(block));
        term.sendMessage(Peer.of(holder), LeaderMessage.newBuilder().setSurplusCopy(surplus));
      }
    }
  }

  private CopyPlanner createPlanner() {
    return new CopyPlanner(term.getState(), sessions);
  }
}
