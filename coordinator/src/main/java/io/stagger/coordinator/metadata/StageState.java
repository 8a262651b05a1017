package io.stagger.coordinator.metadata;

/**
 * The replicated state of one stage of an active job. Only a log entry changes it.
 *
 * <pre>
 * From                    To             Entry
 * BLOCKED                 STARTABLE      the previous stage's final commit, or its layout
 * STARTABLE               RUNNING        start_attempt
 * STARTABLE               BLOCKED        the end of the attempt that has the layout; a recomputation
 * RUNNING                 HANDING_OVER   change_slots that requests a handover
 * RUNNING, HANDING_OVER   STARTABLE      a handover commit; abort_attempt; a loss that no slot covers
 * RUNNING, HANDING_OVER   BLOCKED        the end of the attempt that has the layout; a recomputation
 * RUNNING, HANDING_OVER   FINISHED       a final commit
 * FINISHED                STARTABLE      recompute_stage of this stage
 * FINISHED                BLOCKED        recompute_stage of an earlier stage
 * any                     STARTABLE, BLOCKED   switch_dataset
 * BLOCKED, FINISHED       FINISHED       a repeated join has only a warm start, and is skipped
 * any                     any but RUNNING and HANDING_OVER   abandon_recomputation
 * </pre>
 *
 * A checkpoint, a binding and the loss of a slot leave the state as it is.
 */
public enum StageState {
  /** An earlier stage has yet to provide the input. */
  BLOCKED,
  STARTABLE,
  RUNNING,
  /** The attempt runs until its next commit, after which a new grid continues. */
  HANDING_OVER,
  FINISHED
}
