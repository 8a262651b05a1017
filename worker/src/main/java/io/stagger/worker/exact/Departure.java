package io.stagger.worker.exact;

import io.stagger.worker.runtime.FailureDetector;
import io.stagger.worker.runtime.Topology;
import io.stagger.worker.stage.StageControl;

/**
 * The steps of a leaving worker. It starts no task at the beginning of a round, so that its peers
 * can take all of its slices. After a round without slices and roles, it lets the leader remove it.
 */
final class Departure {
  private final Topology topology;
  private final FailureDetector detector;
  private final StageControl control;
  private int remainingHoldTicks;
  private boolean hasReported;

  Departure(Topology topology, FailureDetector detector, StageControl control) {
    this.topology = topology;
    this.detector = detector;
    this.control = control;
  }

  /** {@code wasIdle} is whether this worker ended the previous round without a slice or role. */
  void startRound(boolean wasIdle) {
    if (!topology.getPlacement().isLeaving(topology.getLocalWorker())) {
      return;
    }
    remainingHoldTicks = detector.getTimeoutTicks();
    if (wasIdle && !hasReported) {
      hasReported = true;
      control.reportHandedOver();
    }
  }

  void onTick() {
    remainingHoldTicks = Math.max(0, remainingHoldTicks - 1);
  }

  /** Returns whether the pending slices should wait for a thief. */
  boolean isHoldingSlices() {
    return remainingHoldTicks > 0;
  }
}
