package io.stagger.worker.stage;

import io.stagger.transport.proto.FailureKind;
import io.stagger.transport.proto.StageAssignment;

/**
 * The stage needs the disks of hosts that have no worker. The leader starts it again when they
 * return, and ends the job with this message and kind if they stay down.
 */
public final class AbsentHostsException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final FailureKind kind;

  public AbsentHostsException(String reason, StageAssignment assignment) {
    this(FailureKind.FAILURE_KIND_REFUSED, reason, assignment);
  }

  public AbsentHostsException(FailureKind kind, String reason, StageAssignment assignment) {
    super(reason + ": no worker answers in " + assignment.getAbsentHostsList());
    this.kind = kind;
  }

  public FailureKind getKind() {
    return kind;
  }
}
