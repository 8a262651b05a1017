package io.stagger.worker.stage;

import io.stagger.transport.proto.StageAssignment;

/**
 * The stage needs the disks of hosts that have no worker. The leader starts it again when they
 * return, and refuses the job with this message if they stay down.
 */
public final class AbsentHostsException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public AbsentHostsException(String reason, StageAssignment assignment) {
    super(reason + ": no worker answers in " + assignment.getAbsentHostsList());
  }
}
