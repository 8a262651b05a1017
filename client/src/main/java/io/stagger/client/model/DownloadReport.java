package io.stagger.client.model;

import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/generations/GENERATION/downloads/MILLIS}.
 *
 * @param pathHash identifies the real path of {@code location} on the client's machine
 * @param replacesSameJob whether the replaced directory has the result of {@code jobId}
 * @param host the machine that has published the replaced directory
 */
public record DownloadReport(
    @Nullable String location,
    long pathHash,
    @Nullable String jobId,
    boolean replacesSameJob,
    @Nullable String host) {}
