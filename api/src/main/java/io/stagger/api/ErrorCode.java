package io.stagger.api;

/** The cause of a {@link StaggerException}. */
public enum ErrorCode {
  /** A parameter or an input file is invalid. */
  INVALID_INPUT,
  /** No worker sees the input or the output directory, so the client must transfer the data. */
  PATH_NOT_VISIBLE,
  /** The named job, dataset, worker or round does not exist. */
  NOT_FOUND,
  /** The request contradicts existing state, such as a dataset name that is in use. */
  CONFLICT,
  /** The credentials are missing or belong to another cluster. */
  UNAUTHENTICATED,
  /** The job was certainly not accepted: too few failure domains, or too little memory or disk. */
  REFUSED,
  /** No leader or no holder of a block answers. The request had no effect. */
  UNAVAILABLE,
  /** Contact was lost, and the request may have taken effect. */
  OUTCOME_UNKNOWN,
  /** The job's code threw an exception. */
  JOB_FAILED,
  /** The job did not finish before its deadline. */
  DEADLINE_EXCEEDED,
  /** Every copy of a block is gone. */
  DATA_LOST
}
