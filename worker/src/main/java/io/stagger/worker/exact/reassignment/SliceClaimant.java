package io.stagger.worker.exact.reassignment;

import io.stagger.worker.exact.map.Slice;
import io.stagger.worker.exact.map.SliceScheduler;
import io.stagger.worker.exact.map.SliceTable;
import io.stagger.worker.exact.member.StageServices;
import io.stagger.worker.exact.proto.Claim;
import io.stagger.worker.exact.proto.ExactMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Computes the slices of suspected members as backups. Ownership changes only once such a member
 * answers and has missed a round, so a wrong suspicion costs no more than the started backups.
 */
final class SliceClaimant<M> {
  private final StageServices services;
  private final SliceTable<M> table;
  private final SliceScheduler<M> scheduler;

  /** The claimed slices whose owners have not been told. */
  private final Map<Integer, List<Slice<M>>> unsentClaims = new HashMap<>();

  SliceClaimant(StageServices services, SliceTable<M> table, SliceScheduler<M> scheduler) {
    this.services = services;
    this.table = table;
    this.scheduler = scheduler;
  }

  /** Called on each tick during which this member has no exact work. */
  void onWaitTick() {
    table
        .groupRemoteSlices()
        .forEach((owner, slices) -> {
          services.monitor().probeIfSilent(owner);
          if (services.monitor().isSuspected(owner)) {
            slices.forEach(slice -> slice.setClaimed(true));
            unsentClaims.computeIfAbsent(owner, _ -> new ArrayList<>()).addAll(slices);
            table.recordReassignments(slices, owner);
            scheduler.updatePendingSlices();
          }
        });
  }

  /** Asks {@code owner}, which is in {@code ownerRound}, for the claimed slices, or drops them. */
  void onSuspicionEnd(int owner, int ownerRound) {
    List<Slice<M>> slices = unsentClaims.remove(owner);
    if (slices == null) {
      return;
    }
    if (ownerRound < scheduler.getRound()) {
      Claim.Builder claim = Claim.newBuilder();
      slices.forEach(slice -> claim.addSlices(slice.getId()));
      services.messenger().send(owner, ExactMessage.newBuilder().setClaim(claim));
    } else {
      slices.forEach(slice -> table.releaseSlice(slice, owner, false));
      scheduler.updatePendingSlices();
    }
  }
}
