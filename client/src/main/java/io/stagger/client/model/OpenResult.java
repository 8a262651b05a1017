package io.stagger.client.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A committed round whose blocks are pinned until the lease is closed or expires.
 *
 * @param blockIndexes the blocks that hold encoded result parts
 * @param resultScale the factor for every float64 table value; 0.0 means none, and -0.0 means 0
 * @param job the job, with the round count and metrics of the pinned round
 * @param openTime the leader's time as an ISO 8601 instant; null from an earlier release
 */
public record OpenResult(
    String leaseId,
    List<Integer> blockIndexes,
    double resultScale,
    JobStatus job,
    @Nullable String openTime) {}
