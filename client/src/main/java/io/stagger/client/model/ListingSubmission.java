package io.stagger.client.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/listings}.
 *
 * @param acceptLostShards the absent hosts that the listing does not wait for, separated by commas
 * @param checksumDirectories whose files the input's version identifies by content, not by time
 * @param uploadable as in {@link JobSubmission.Input}
 * @param role {@code vertex-values} or {@code pagerank-warm-start}, to list only the files that a
 *     job reads from such a side input
 * @param fileCount the value of the input option {@code file-count}
 */
public record ListingSubmission(
    @Nullable String location,
    @Nullable String acceptLostShards,
    @Nullable List<String> checksumDirectories,
    boolean uploadable,
    @Nullable String role,
    @Nullable String fileCount) {}
