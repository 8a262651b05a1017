package io.stagger.coordinator.core.scheduling;

import io.stagger.coordinator.metadata.StageState;

/**
 * What the leader does with an active job. Each reconciliation derives the phase from the metadata
 * and the heartbeats, so a new leader inherits none. The first phase whose condition holds applies.
 *
 * <pre>
 * From                  To                 When
 * submission            any below EXPIRED
 * any                   EXPIRED            the deadline passes; the job then fails
 * RUNNING               CONFIRMING         the last stage makes its final commit
 * CONFIRMING            (complete)         holders in two failure domains confirm every block
 * CONFIRMING            any below it       no holder of a result block answers, so it is recomputed
 * QUEUED, RUNNING       AWAITING_DOMAINS   too few failure domains answer
 * AWAITING_DOMAINS      (refused)          that lasts 4 s, and the job is not accepted
 * AWAITING_DOMAINS      QUEUED, RUNNING    enough domains answer again
 * QUEUED                RUNNING            an earlier job ends or is suspended
 * RUNNING               QUEUED             a suspended earlier job resumes
 * </pre>
 */
enum JobPhase {
  EXPIRED,
  CONFIRMING,
  AWAITING_DOMAINS,
  QUEUED,
  /** Its stages follow the transitions of {@link StageState}. */
  RUNNING
}
