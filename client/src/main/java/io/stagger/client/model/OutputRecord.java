package io.stagger.client.model;

import org.jspecify.annotations.Nullable;

/**
 * The catalog's record of an output on the workers, from {@code GET /v1/outputs}.
 *
 * @param path the name by which the query has found the output's directory
 * @param jobId the id of the exported job; null if an earlier release has not recorded it
 * @param exportTime the submit time of the export, as an ISO 8601 instant; null likewise
 * @param hasCentroids whether {@code GET /v1/outputs/centroids} returns the result's centroids
 * @param publishing whether the export has not ended, so that directories may be incomplete
 * @param job the status of the exported job, if it is recorded
 */
public record OutputRecord(
    String path,
    long generation,
    State state,
    @Nullable String jobId,
    @Nullable String exportTime,
    boolean hasCentroids,
    boolean publishing,
    @Nullable JobStatus job) {
  /** Whether {@code generation} is the output at the path. */
  public enum State {
    CURRENT,
    /** The path has no output. A directory of at most this generation is stale. */
    DELETED,
    /** A download of an earlier release has replaced a part, so the latest result is unknown. */
    REPLACED
  }
}
