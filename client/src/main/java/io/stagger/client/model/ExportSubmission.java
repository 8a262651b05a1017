package io.stagger.client.model;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The body of {@code POST /v1/jobs/ID/exports}: workers write the result to {@code location}. */
public record ExportSubmission(
    @Nullable String idempotencyKey, @Nullable String location, Map<String, String> options) {}
