package io.stagger.client.model;

import java.util.List;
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
 * @param earlierGenerations the latest generations that the path has had before {@code generation}
 * @param maxForgottenGeneration the path may also have had any generation up to this one
 * @param precedesCatalog whether an earlier release has exported it, so that a user may have
 *     withdrawn it by removing its directories
 */
public record OutputRecord(
    String path,
    long generation,
    State state,
    @Nullable String jobId,
    @Nullable String exportTime,
    boolean hasCentroids,
    boolean publishing,
    @Nullable JobStatus job,
    List<Long> earlierGenerations,
    long maxForgottenGeneration,
    boolean precedesCatalog) {
  /** Returns false for the generation of an output that was exported to another path. */
  public boolean hasHadGeneration(long number) {
    return number == generation
        || number <= maxForgottenGeneration
        || earlierGenerations.contains(number);
  }

  /** Whether {@code generation} is the output at the path. */
  public enum State {
    CURRENT,
    /** The path has no output. A directory of a generation that it has had is stale. */
    DELETED,
    /** A download of an earlier release has replaced a part, so the latest result is unknown. */
    REPLACED
  }
}
