package io.stagger.worker.fixedpoint.control;

import io.stagger.worker.fixedpoint.proto.Directive;
import io.stagger.worker.runtime.Topology;

/** A directive with its roles. */
public record Step(Directive directive, Roles roles) {
  /** An id is the placement epoch, an ordinal, a bit that marks a restart, and the issuer. */
  private static final int PLACEMENT_SHIFT = 48;

  private static final int ORDINAL_SHIFT = 17;
  private static final long RESTART_BIT = 1 << 16;

  public long getId() {
    return directive.getStep();
  }

  public boolean isRestart() {
    return !directive.hasBaseStep();
  }

  public boolean hasSnapshot() {
    return directive.getSnapshot() != Directive.Snapshot.NONE;
  }

  static int getPlacementEpoch(long id) {
    return (int) (id >> PLACEMENT_SHIFT);
  }

  /** Returns an id above this step's that no other worker creates. */
  long createNextId(Topology topology, boolean isRestart) {
    long placementBase = (long) topology.getPlacement().getEpoch() << PLACEMENT_SHIFT;
    long ordinal = (Math.max(getId(), placementBase) >> ORDINAL_SHIFT) + 1;
    return (ordinal << ORDINAL_SHIFT) + (isRestart ? RESTART_BIT : 0) + topology.getLocalWorker();
  }
}
