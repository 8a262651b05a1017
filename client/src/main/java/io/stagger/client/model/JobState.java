package io.stagger.client.model;

/** The life cycle of a job. */
public enum JobState {
  QUEUED,
  RUNNING,
  COMPLETE,
  FAILED,
  CANCELLED;

  public boolean hasEnded() {
    return this != QUEUED && this != RUNNING;
  }
}
